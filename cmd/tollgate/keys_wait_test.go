package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// As in docs/security.md, the authority is offline, and the operator and the servers have copies of their files.
func TestTheWaitsOfARotationWaitForAnOperatorWithItsOwnFolder(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	localtest.Enrol(t, c, "1.1")
	newShell(t, "CLUSTER="+c.Dir, "TOLLGATE_SERVERS="+c.Config.Server(1).Door, "TOLLGATE_CREDENTIALS=operator").play(`
$ mkdir -p offline/servers; cp -r "$CLUSTER"/{cluster.yaml,authority,operator,terminals} offline; cp -r offline/operator .
$ for n in 1 2 3; do mkdir offline/servers/$n; cp "$CLUSTER"/servers/$n/{*.pem,cluster.yaml} offline/servers/$n; done

# Step 1, before any copy.
$ tollgate authority rotate --dir offline | grep -o 'keys --until copied.*'
keys --until copied --version 2
$ tollgate keys --until servers
tollgate: only the authority's folder knows which ca.pem is the newest: give --version ...
[exit 1]
$ tollgate keys --until copied --version 2 --timeout 3s
tollgate: not yet: ...
[exit 1]

# The copy to server 3 fails.
$ for n in 1 2; do cp offline/servers/$n/ca.pem "$CLUSTER"/servers/$n; done
$ eventually 'test $(tollgate keys | grep -c "1, 2") = 2'
$ tollgate keys --until copied --timeout 3s >out 2>&1 && { echo "the wait is over:"; cat out; }; true
$ tollgate keys --until copied --version 1 --timeout 3s
tollgate: not yet: ...
[exit 1]

$ cp offline/servers/3/ca.pem "$CLUSTER"/servers/3
$ tollgate keys --until copied --version 2 >/dev/null
`)
}

// A revoked server counts as down until it has its new key, so a wait before that would never end.
func TestTheWaitOfARevocationComesAfterTheServersNewStart(t *testing.T) {
	t.Parallel()
	newShell(t).play(`
$ tollgate init --dir c --shards 1 --replicas 3 >/dev/null 2>&1
$ tollgate authority revoke-server 3 --dir c
Server 3's certificates so far are revoked. ...
1. Copy ca.pem to every other server, ...
"tollgate keys" shows which servers have version 2. It shows server 3 as down until step 2.
2. Copy ...servers/3, which has a new key, to a machine that you trust, and start the server there.
Wait with: tollgate keys --until copied --version 2
`)
}
