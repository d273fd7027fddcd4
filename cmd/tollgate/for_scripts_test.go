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
