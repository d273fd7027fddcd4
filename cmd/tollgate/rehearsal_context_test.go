package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// These are the commands of docs/restore.md.
func TestARehearsalLeavesTheCurrentContextAlone(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1")
	newShell(t, "PROD="+c.Dir).play(`
$ tollgate context save prod --cluster "$PROD"
saved and using context prod
$ tollgate account open 7 --count 2 --owner 1 --currency EUR --balance 10.00
2 accounts are open
opening balances: ...
$ tollgate backup monday
Backup ...
$ tollgate up --dir rehearsal --shards 1 --replicas 1 --port 0 --restore monday >up.log 2>&1 & up=$!
$ eventually 'grep Ctrl-C up.log'

# Meanwhile, in another window, a theft is reported.
$ tollgate account freeze 7
account 7 is frozen
$ tollgate revoke 1.1
revoked 1.1
$ tollgate pay --context prod --as 1.1 --from 7 --to 8 --amount 10.00 --currency EUR
...
tollgate: refused (revoked): ...
[exit 1]

# The scheduled backup still runs after the rehearsal.
$ kill $up; wait $up
$ tollgate backup monday
Backup ...
`)
}

func TestUpBecomesTheCurrentContextOnlyIfThereIsNone(t *testing.T) {
	t.Parallel()
	newShell(t).play(`
$ tollgate up --dir first --shards 1 --replicas 1 --port 0 >first.log 2>&1 & first=$!
$ eventually 'grep Ctrl-C first.log'
$ tollgate up --dir second --shards 1 --replicas 1 --port 0 >second.log 2>&1 & second=$!
$ eventually 'grep Ctrl-C second.log'
$ grep status second.log
TOLLGATE_CLUSTER=.../second tollgate status
$ kill $second; wait $second; tollgate context list
NAME ...
local (current) .../first
$ kill $first; wait $first; tollgate context list
NAME ...
`)
}
