package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

// This follows "What to repeat, and when" in docs/deployment.md.
func TestLostPaymentsCommitAgainInTheOrderOfTheRestoresSteps(t *testing.T) {
	t.Parallel()
	old, backup := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1}), t.TempDir()
	localtest.Open(t, old, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1000}, client.AccountRun{First: 3, Count: 1, Owner: 1, Currency: "EUR"})
	localtest.Enrol(t, old, "1.1", "2.1")
	const opening = `
$ quietly tollgate account open 4 --owner 2 --currency EUR
$ quietly tollgate account floor 4 --to -5.00
$ quietly tollgate account delegates 2 2 --as 1.1
`
	const voids = `
$ quietly tollgate cancel $(cat held) --as 1.1
`
	const payments = `
$ quietly pay a 1.1 1 3 && quietly pay b 1.1 3 2 && quietly pay c 2.1 2 1 && quietly pay d 2.1 4 1 && quietly pay e 1.1 1 4
`
	const controls = `
$ quietly tollgate account close 3
$ quietly tollgate account freeze 2
$ quietly tollgate account floor 4 --to 0
$ quietly tollgate confinement set 2.1 --receive-only
`
	sh := newShell(t, "TOLLGATE_CLUSTER="+old.Dir, "BACKUP="+backup)
	sh.play(`
$ quietly() { "$@" >said 2>&1 || { cat said; false; }; }
$ pay() { test -e $1 || tollgate payment new-id $3 --as $2 >$1; tollgate pay --id $(cat $1) --as $2 --from $3 --to $4 --amount 1.00 --currency EUR; }
$ tollgate payment new-id 1 --as 1.1 >held
$ quietly tollgate pay --id $(cat held) --as 1.1 --from 1 --to 2 --amount 10.00 --currency EUR --capture-within 168h
$ quietly tollgate backup "$BACKUP"
` + opening + voids + payments + controls + `
$ tollgate account show 1 2 3 4 --json | grep '"balance' >balances
`)
	old.Kill(old.Servers()...)
	restored := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1, Restore: provision.Restore{Backup: backup, Replaces: old.Dir}})
	sh.play(`
$ export TOLLGATE_CLUSTER=` + restored.Dir + `

# Step 5. A suspension stands in for the freeze. It stops new debits, a delegate's too, and aborts no lost id.
` + opening + `
$ quietly tollgate member suspend 1
$ pay new 1.1 2 1 2>&1 | grep -q suspended
$ pay delegated 2.1 2 1 2>&1 | grep -q suspended
$ pay a 1.1 1 3 2>&1 | grep -q suspended

# Step 6.
$ quietly tollgate member resume 1
` + voids + payments + controls + `
$ quietly tollgate close-gap
$ tollgate account show 1 2 3 4 --json | grep '"balance' | diff balances -
`)
}
