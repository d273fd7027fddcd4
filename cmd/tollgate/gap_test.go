package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// A cluster with sealed history is backed up, commits more, and is replaced while it still runs.
func TestARestoreWithHistoryAndAGap(t *testing.T) {
	t.Parallel()
	limits := localtest.QuickSealing()
	old := localtest.Start(t, localcluster.Options{Limits: &limits, Archive: &clusterfile.Archive{}}) // it keeps nothing that is archived
	localtest.Open(t, old, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1_000_000})
	credentials, err := client.LoadCredentials(localtest.Enrol(t, old, "1.1"))
	noError(t, err)
	dial := func(cfg client.Config) *client.Client {
		cfg.TLS = credentials
		c, err := client.Dial(t.Context(), cfg)
		noError(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	payer, terms := dial(client.Config{Servers: old.Config.Doors()}), client.Transfer(1, 2, 1, "EUR")
	pay := func() (id client.PaymentID) {
		localtest.Eventually(t, func(ctx context.Context) error { // on a busy machine, an id may expire on its way
			id = payer.NewID(terms)
			return committed(payer.Pay(ctx, id, terms))
		})
		return id
	}
	// awaitFloor keeps the shard busy until an id is old, and so gets the answer that it always will.
	awaitFloor := func(id client.PaymentID) (p client.Payment, err error) {
		localtest.Eventually(t, func(ctx context.Context) error {
			pay()
			p, err = payer.Status(ctx, id)
			if errors.Is(err, client.NotFound) {
				return err
			}
			return nil
		})
		return p, err
	}

	key, err := age.GenerateX25519Identity()
	noError(t, err)
	backup, keyFile := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "key")
	noError(t, os.WriteFile(keyFile, []byte(key.String()), 0o600))
	sh := newShell(t, "TOLLGATE_CLUSTER="+old.Dir, "BACKUP="+backup, "KEY="+key.Recipient().String())
	sealed, neverSent := pay(), payer.NewID(terms)
	_, _ = awaitFloor(neverSent)
	localtest.Eventually(t, func(context.Context) error {
		pay()
		archived, _ := filepath.Glob(filepath.Join(old.Dir, clusterfile.LocalArchive, "*", "shard-0", "00000002-*"))
		for _, id := range old.Servers() {
			if kept, _ := filepath.Glob(filepath.Join(old.DataDir(id), history.Folder, "00000001-*")); len(kept) > 0 || len(archived) == 0 {
				return errors.New("the first segment is not yet in the archive alone")
			}
		}
		return nil
	})
	sh.play(`
$ tollgate audit --full 2>/dev/null | tail -n 1
No sealed row has changed, on any replica.
`)
	for range 2 {
		_, _ = awaitFloor(payer.NewID(terms))
		sh.play(`
$ tollgate backup "$BACKUP" --encrypt-to "$KEY" 2>/dev/null
Backup ... is in ...
`)
	}
	if files, _ := filepath.Glob(filepath.Join(backup, "history-0", "*.seg.age")); len(files) == 0 {
		t.Fatal("the backup has no segment")
	}
	repeated, lost := pay(), pay()

	old.Kill(old.Servers()...)
	restored := localtest.Start(t, localcluster.Options{Limits: &limits, Restore: provision.Restore{Backup: backup, Key: keyFile, Replaces: old.Dir}})
	localtest.Admit(t, restored)
	noError(t, old.Restart(old.Servers()...))
	payer = dial(client.Config{Servers: restored.Config.Doors()}) // with the credentials that it had
	time.Sleep(2 * limits.Shard.Window)
	pay()
	noError(t, committed(payer.Status(t.Context(), sealed)))
	noError(t, committed(payer.Pay(t.Context(), repeated, terms)))

	sh = newShell(t, "TOLLGATE_CLUSTER="+restored.Dir)
	sh.play(`
$ tollgate status | grep -o 'run tollgate.*'
run tollgate close-gap
$ tollgate close-gap
The gap is closed. ...
$ tollgate status | grep -c 'run tollgate' || true
0
`)
	for _, id := range []client.PaymentID{payer.NewID(terms), neverSent} {
		if p, err := awaitFloor(id); p.Reason != client.Expired {
			t.Errorf("an id from outside the gap is %+v, with error %v", p, err)
		}
	}
	_, byStatus := payer.Status(t.Context(), lost)
	_, byPay := payer.Pay(t.Context(), lost, terms)
	_, byCancel := payer.Cancel(t.Context(), lost)
	for _, err := range []error{byStatus, byPay, byCancel} {
		if e, ok := errors.AsType[*client.Error](err); !ok || e.Code != client.Lost || !e.Unknown {
			t.Errorf("a payment that the restore lost gives error %v", err)
		}
	}
	noError(t, committed(payer.Status(t.Context(), repeated)))
	sh.play(`
$ tollgate audit --full 2>/dev/null | tail -n 1
No sealed row has changed, on any replica.
`)
	files, _ := filepath.Glob(filepath.Join(restored.DataDir(2), history.Folder, "00000001-*.seg"))
	content, err := os.ReadFile(files[0])
	noError(t, err)
	content[10] ^= 1
	noError(t, os.WriteFile(files[0], content, 0o600))
	sh.play(`
$ tollgate audit --full 2>/dev/null | grep DIFFERS
DIFFERS: shard 0: server 2: segment 1: damaged segment...
`)

	// A client that has met the new cluster does not fall back on the old.
	both := dial(client.Config{Servers: append(old.Config.Doors(), restored.Config.Doors()[0]), First: restored.Config.Doors()[0], OnlyThese: true})
	restored.Kill(restored.Servers()...)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if p, err := both.Status(ctx, lost); err == nil {
		t.Errorf("the old cluster told it %+v", p)
	}
	// The old cluster refuses credentials that the new one issued.
	credentials, err = client.LoadCredentials(restored.OperatorDir())
	noError(t, err)
	if _, err := client.Dial(t.Context(), client.Config{Servers: old.Config.Doors(), TLS: credentials}); err == nil || !strings.Contains(err.Error(), "do not trust") {
		t.Errorf("the new cluster's operator called the old, and got error %v", err)
	}
}

func committed(p client.Payment, err error) error {
	if err == nil && !p.Committed() {
		return fmt.Errorf("payment %v is %v: %v", p.ID, p.State, p.Reason)
	}
	return err
}
