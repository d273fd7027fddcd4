package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// A shop keeps its feed's cursor, as the API tells it to. After a restore that cursor must be
// refused, or else go on to give every payment that the shop has received since.
func TestAFeedsCursorFromBeforeARestoreSkipsNothing(t *testing.T) {
	t.Parallel()
	old := localtest.Start(t, localcluster.Options{Replicas: 1})
	localtest.Open(t, old,
		client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 1_000_000},
		client.AccountRun{First: 2, Count: 1, Owner: 2, Currency: "EUR"})
	pay := func(payer *client.Client, n int) map[client.PaymentID]bool {
		paid := map[client.PaymentID]bool{}
		for range n {
			terms := client.Transfer(1, 2, 100, "EUR")
			p, err := payer.Pay(t.Context(), payer.NewID(terms), terms)
			noError(t, committed(p, err))
			paid[p.ID] = true
		}
		return paid
	}
	readOn := func(ctx context.Context, shop *client.Client, cursor string) (postings []client.Posting, next string, _ error) {
		for page := (client.Page{Cursor: cursor, More: true}); page.More; next = page.Cursor {
			var err error
			page, err = shop.Feed(ctx, page.Cursor, 0)
			if err != nil {
				return nil, "", err
			}
			postings = append(postings, page.Postings...)
		}
		return postings, next, nil
	}

	backup := filepath.Join(t.TempDir(), "backup")
	newShell(t, "TOLLGATE_CLUSTER="+old.Dir, "BACKUP="+backup).play(`
$ tollgate backup "$BACKUP" 2>/dev/null
Backup ... is in ...
`)
	pay(localtest.Dial(t, old, "1.1", client.Config{}), 10) // which the restore loses
	_, cursor, err := readOn(t.Context(), localtest.Dial(t, old, "2.1", client.Config{}), "")
	noError(t, err)
	old.Kill(old.Servers()...)

	restored := localtest.Start(t, localcluster.Options{Replicas: 1, Restore: provision.Restore{Backup: backup, Replaces: old.Dir}})
	unseen := pay(localtest.Dial(t, restored, "1.1", client.Config{}), 15)
	postings, _, err := readOn(t.Context(), localtest.Dial(t, restored, "2.1", client.Config{}), cursor)
	if errors.Is(err, client.ErrRefused) {
		return // the shop has been told
	}
	noError(t, err)
	for _, posting := range postings {
		delete(unseen, posting.Payment)
	}
	if len(unseen) > 0 {
		t.Errorf("the restored cluster committed 15 payments to the shop. Its feed gave %d, ended without an error, and left out %d", len(postings), len(unseen))
	}
}

// An operator with the limited role "servers" activates the last generation, on a cluster that was never
// restored. It is revoked. The backups that are taken afterwards must still be good for a restore.
func TestOneActivationCannotMakeEveryBackupUseless(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	limited := identity.Identity{Role: identity.RoleServers, Terminal: domain.Terminal(0, 2)}
	credentials, err := c.Authority.Issue(limited)
	if err != nil {
		t.Fatal(err)
	}
	thief, err := client.Dial(t.Context(), client.Config{Servers: c.Config.Doors(), TLS: credentials.ClientTLS()})
	if err != nil {
		t.Fatal(err)
	}
	t.Log("the activation:", thief.Activate(t.Context(), uint32(domain.MaxGeneration)))
	thief.Close()
	if err := localtest.Operator(t, c).Revoke(t.Context(), client.Terminal{Number: 2}); err != nil {
		t.Fatal(err)
	}

	// Nothing seems wrong.
	till, terms := localtest.Dial(t, c, "1.1", client.Config{}), client.Transfer(1, 2, 1, "EUR")
	if p, err := till.Pay(t.Context(), till.NewID(terms), terms); !p.Committed() {
		t.Fatal(p, err)
	}
	t.Log("health problems:", c.States(t.Context(), 1)[0].GetHealthProblems())
	taken, err := cut.Take(t.Context(), c.Config.Doors(), c.Operator.ClientTLS())
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	backup := filepath.Join(t.TempDir(), "backup")
	manifest, err := taken.BackUp(t.Context(), backup)
	if err != nil {
		t.Fatal(err)
	}

	for _, way := range []provision.Restore{
		{Replaces: c.Dir},
		{Generation: manifest.Generation},
		{Generation: manifest.Generation + 1},
		{Rehearsal: true},
	} {
		way.Backup = backup
		restored, err := localcluster.Start(t.Context(), localcluster.Options{Replicas: 1, Binary: c.Binary, Restore: way})
		if err == nil {
			restored.Close()
			return
		}
		t.Log(err)
	}
	t.Error("the backup succeeded, and there is no way to restore it")
}

// This follows "What to repeat, and when" in docs/restore.md.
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
	localtest.Admit(t, restored)
	sh.play(`
$ export TOLLGATE_CLUSTER=` + restored.Dir + `

# Step 4. A suspension stands in for the freeze. It stops new debits, a delegate's too, and aborts no lost id.
` + opening + `
$ quietly tollgate member suspend 1
$ pay new 1.1 2 1 2>&1 | grep -q suspended
$ pay delegated 2.1 2 1 2>&1 | grep -q suspended
$ pay a 1.1 1 3 2>&1 | grep -q suspended

# Step 5.
$ quietly tollgate member resume 1

# The void frees the money. It is not called aborted, since the cluster cannot know that there was no capture.
$ tollgate cancel $(cat held) --as 1.1 2>&1 | grep -q '(lost).*holds no money'
` + payments + controls + `
$ quietly tollgate close-gap
$ tollgate account show 1 2 3 4 --json | grep '"balance' | diff balances -
`)
}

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

// Its doors still answer, as a restored cluster's do on the same hosts.
func TestNoCommandTakesTheFolderOfAReplacedCluster(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Replicas: 1})
	noError(t, os.WriteFile(filepath.Join(c.Dir, "REPLACED"), []byte("prod2\n"), 0o600))
	output, err := exec.Command(c.Binary, "revoke", "1.1", "--cluster", c.Dir).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "replaced by prod2") {
		t.Errorf("revoke gave %v: %s", err, output)
	}
}

// Server 1 has a file from before servers 2 and 3 were moved, and each is now where the other was.
func TestNoServerIsTakenForTheOneThatHadItsAddress(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 3, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 9, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	path := filepath.Join(c.Dir, "servers", "1", clusterfile.FileName)
	old, err := clusterfile.LoadAsWritten(path)
	noError(t, err)
	old.Servers[1].Door, old.Servers[2].Door = old.Servers[2].Door, old.Servers[1].Door
	noError(t, old.Save(path))
	localtest.Eventually(t, func(ctx context.Context) error {
		state, err := c.Describe(ctx, 1)
		if err == nil && state.Servers[1] != old.Servers[1].Door {
			return errors.New("server 1 has not read its file")
		}
		return err
	})

	door := c.Config.Doors()[:1]
	taken, err := cut.Take(t.Context(), door, c.Operator.ClientTLS())
	noError(t, err)
	defer taken.Close()
	if _, err := taken.BackUp(t.Context(), filepath.Join(t.TempDir(), "backup")); err == nil || !strings.Contains(err.Error(), "has that address") {
		t.Errorf("the backup gave %v", err)
	}
	output, err := exec.Command(c.Binary, "status", "--servers", door[0], "--credentials", filepath.Join(c.Dir, "operator")).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "server 2: server 3 has that address") {
		t.Errorf("status gave %v:\n%s", err, output)
	}
}
