package server_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// With no old folder to inherit from, only the backup says who is revoked.
func TestABackupIsRestoredLocallyAlthoughItHasTheFirstOperatorRevoked(t *testing.T) {
	old, saved := localtest.Start(t, localcluster.Options{Replicas: 1}), filepath.Join(t.TempDir(), "backup")
	check(t, old.Enrol(identity.Operator(2)))
	for _, args := range [][]string{{"revoke", "0.1"}, {"backup", saved}} {
		if output, err := exec.Command(old.Binary, append(args, "--as", "0.2", "--cluster", old.Dir)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	old.Kill(1)
	for name, r := range map[string]provision.Restore{
		"as a rehearsal":     {Backup: saved, Rehearsal: true},
		"without the folder": {Backup: saved, Generation: 5, Authority: old.AuthorityDir()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			c, err := localcluster.Start(ctx, localcluster.Options{Replicas: 1, Restore: r, Binary: old.Binary})
			check(t, err)
			check(t, c.Close())
		})
	}
}

func TestADoorThatIsCutOffServesARevokedTerminalNoCall(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Replicas: 3, Partitionable: true})
	credentials, err := client.LoadCredentials(localtest.Enrol(t, c, "1.1"))
	check(t, err)
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 100})
	c.Isolate(1)
	check(t, localtest.Operator(t, c).Revoke(t.Context(), client.Terminal{Member: 1, Number: 1}))
	thief, err := client.Dial(t.Context(), client.Config{Servers: []string{c.Config.Server(1).Door}, OnlyThese: true, TLS: credentials})
	check(t, err) // a door that asked a leader first could welcome nobody during an outage
	defer thief.Close()
	briefly := func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		t.Cleanup(cancel)
		return ctx
	}
	if account, err := thief.Account(briefly(), 1); err == nil {
		t.Errorf("the revoked terminal read %+v", account)
	}
	terms := client.Transfer(1, 2, 1, "EUR")
	if p, err := thief.Pay(briefly(), thief.NewID(terms), terms); err == nil {
		t.Errorf("the revoked terminal's payment is %v", p.State)
	}

	c.Heal()
	localtest.Eventually(t, func(ctx context.Context) error {
		if _, err := thief.Account(ctx, 1); !errors.Is(err, client.Revoked) {
			return fmt.Errorf("the revoked terminal got error %v", err)
		}
		return nil
	})
	account, err := localtest.Operator(t, c).Account(t.Context(), 1)
	check(t, err)
	if account.Balance.Int64() != 100 {
		t.Errorf("the balance is %v, want 100", account.Balance)
	}
}
