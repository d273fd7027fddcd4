package main

import (
	"testing"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestUpCanBeRunAgainAfterItsRestoreFailed(t *testing.T) {
	t.Parallel()
	key, err := age.GenerateX25519Identity()
	noError(t, err)
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	sh := newShell(t, "OLD="+c.Dir, "SECRET="+key.String(), "PUBLIC="+key.Recipient().String())
	sh.play(`
$ tollgate account open 7 --owner 1 --currency EUR --balance 10.00 --cluster "$OLD"
account 7 is open
$ echo $SECRET >key; tollgate backup monday --cluster "$OLD" --encrypt-to $PUBLIC
Backup ...
`)
	c.Kill(c.Servers()...)
	sh.play(`
$ restore='--dir new --shards 1 --replicas 1 --port 0 --restore monday'

# The operator forgets --key.
$ tollgate up $restore --replaces "$OLD" 2>&1 | grep -o 'is encrypted'
is encrypted

$ tollgate up $restore --replaces "$OLD" --key key >log 2>&1 & up=$!
$ eventually 'grep Ctrl-C log'
$ tollgate enrol 1.1 --dir new >/dev/null; tollgate account show 7 --cluster new --as 1.1
ACCOUNT ...
7 1 EUR 10.00 ...
$ kill $up; wait $up

# From now on, an empty data folder is a lost disk.
$ rm -r new/servers/1/data; timeout 3 tollgate up --dir new --key key >log 2>&1; grep -c Ctrl-C log
0
[exit 1]
`)
}
