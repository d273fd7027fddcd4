package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestScriptsGetJSONAndTheDocumentedExitCodes(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1", "2.1")
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ tollgate account open 7 --count 2 --owner 1 --currency EUR --balance 100.00
2 accounts are open
opening balances: ...
$ id=$(tollgate payment new-id 7 --as 1.1)
$ tollgate pay --as 1.1 --id $id --from 7 --to 8 --amount 5.00 --currency EUR --voter 2.1,3.1 --vote-timeout 2m --no-wait
pending ...

# However soon its time runs out, a vote says why.
$ tollgate vote $id yes --as 2.1 --json --timeout 2s 2>/dev/null | grep -c '"error"'
1

$ tollgate cancel $id --as 1.1
aborted ...
$ tollgate payment status $id --as 1.1 --wait 2>/dev/null
aborted ...
[exit 3]

$ tollgate receipt get $id --as 1.1 >/dev/full 2>&1
[exit 4]
$ tollgate get x --as 1.1 >/dev/full 2>&1
[exit 4]

# Each of these mistakes is found before the command runs.
$ tollgate account show 7 --nonsense --json 2>/dev/null
{"error":...
[exit 1]
$ tollgate vote --json 2>/dev/null
{"error":...
[exit 1]
$ tollgate pay --from 7 --json 2>/dev/null
{"error":...
[exit 1]
`)
}

// A script takes 1 from cancel for "had committed", and from find for "was not paid".
func TestAnOutageDoesNotExitAsAnAnswer(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1")
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ id=$(tollgate payment new-id 7 --as 1.1)
$ cut_off='--as 1.1 --servers 127.0.0.1:1 --timeout 100ms'
$ tollgate cancel $id $cut_off 2>/dev/null
[exit 4]
$ tollgate payment find order-1042 $cut_off --json 2>/dev/null
{"error":{"code":"unavailable",...,"unknown":true}}
[exit 4]
$ tollgate payment find order-1042 --as 1.1
tollgate: refused (not_found): ...
[exit 1]
`)
}

// An operator has credentials and some addresses, and not the cluster's folder, which can make any identity.
func TestADeadLastShardIsNotLeftOutInSilence(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 3})
	sh := newShell(t, "TOLLGATE_SERVERS="+c.Config.Server(c.Topology.MachinesOf(0)[0]).Door, "TOLLGATE_CREDENTIALS="+c.OperatorDir())
	sh.play(`
$ tollgate status | grep 'have a leader'
6 of 6 servers are up, and 2 of 2 shards have a leader.
`)
	c.Kill(c.Topology.MachinesOf(1)...)
	sh.play(`
$ tollgate status >out 2>&1; echo "status exits with $?"; grep 'have a leader' out
status exits with 1
3 of 6 servers are up, and 1 of 2 shards have a leader.
$ tollgate status --json 2>/dev/null | grep -o '"serving":[a-z]*'
"serving":false
$ for list in acts evidence 'payment pending'; do tollgate $list --timeout 3s >/dev/null 2>&1 && echo "$list succeeded without shard 1"; done; true
`)
}
