package main

import (
	"os"
	"os/exec"
	"sync"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// hasNamespaces is false in most containers, and outside Linux. The tests' locks then do without, as a user's would.
var hasNamespaces = sync.OnceValue(func() bool {
	return exec.Command("unshare", "--pid", "--fork", "--mount-proc", "true").Run() == nil || hasUserNamespaces()
})

func hasUserNamespaces() bool {
	return exec.Command("unshare", "--map-root-user", "--pid", "--fork", "--mount-proc", "true").Run() == nil
}

func needNamespaces(t *testing.T) {
	if !hasNamespaces() {
		t.Skip("this machine allows no namespace of processes")
	}
}

func TestALocksCommandIsItselfInItsNamespace(t *testing.T) {
	t.Parallel()
	needNamespaces(t)
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1")
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "WHO=id -u; id -g; grep -E 'CapInh|CapAmb' /proc/self/status").play(`
# Its /proc has its own numbers, and the machine's is as it was.
$ tollgate lock --as 1.1 job -- sh -c 'cat /proc/$$/comm; true'; cat /proc/$$/comm
sh
bash

# It is the same user, and has been lent no privilege.
$ sh -c "$WHO" >outside; tollgate lock --as 1.1 job -- sh -c "$WHO" | diff outside -

# It has the lock's number, so two jobs do not share /tmp/name.$$.
$ bash -c 'echo $$ >number; exec tollgate lock --as 1.1 job -- sh -c "echo \$\$"' >own; test ! -e /proc/sys/kernel/ns_last_pid || diff number own

# A signal ends it as it would any process.
$ tollgate lock --as 1.1 job -- sh -c 'kill -TERM $$; sleep 300'
tollgate: sh: signal: terminated
[exit 143]
`)
}

// Within a user namespace, even root is an ordinary user, and may forbid further namespaces.
func TestLockAsAnOrdinaryUser(t *testing.T) {
	t.Parallel()
	if !hasUserNamespaces() {
		t.Skip("this machine allows no user namespace")
	}
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1-2")
	sh := newShell(t, "TOLLGATE_CLUSTER="+c.Dir, "user=unshare --map-user=1000 --map-group=1000")
	noError(t, os.WriteFile(sh.dir+"/forbidding", []byte(`echo 0 >/proc/sys/user/max_pid_namespaces && exec "$@"`), 0o600))
	sh.play(`
$ $user tollgate lock --as 1.1 job -- tollgate lock inner -- sh -c 'id -u; echo $PPID; grep -cE "Cap(Inh|Prm|Eff|Amb):.0{16}" /proc/self/status'
1000
1
4

# The lock and its supervisor are killed together.
$ $user tollgate lock --as 1.1 job --ttl 3s -- sh -c 'exec 9>alive; flock 9; setsid sleep 300 & echo >started; wait' & disown
$ eventually 'test -s started' && both="$! $(cat /proc/$!/task/*/children)" && kill -STOP $both && kill -KILL $both
$ tollgate lock --as 1.2 job --wait 30s -- flock -n alive true 2>/dev/null

$ unshare --map-root-user sh forbidding tollgate lock --as 1.1 job -- echo ran
tollgate: the command cannot have a namespace of processes ... give --no-namespace ...
[exit 1]
$ unshare --map-root-user sh forbidding tollgate lock --as 1.1 job --no-namespace -- echo ran
ran
`)
}
