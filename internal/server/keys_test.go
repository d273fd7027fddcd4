package server_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

func failures(port string, reason identity.Reason) string {
	return fmt.Sprintf("authentication_failures_total{port=%q,reason=%q}", port, reason)
}

func awaitThat(t *testing.T, what string, holds func(context.Context) bool) {
	t.Helper()
	localtest.Eventually(t, func(ctx context.Context) error {
		if !holds(ctx) {
			return errors.New("it has not happened that " + what)
		}
		return nil
	})
}

func TestARotationLosesNoCallAndShutsOutTheOldCertificates(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1e9})
	inMemory, err := c.Authority.Issue(identity.Terminal(domain.Terminal(1, 3)))
	check(t, err)
	lab, err := client.Dial(t.Context(), client.Config{Servers: c.Config.Doors(), TLS: inMemory.ClientTLS()})
	check(t, err)
	defer lab.Close()
	payers := []*client.Client{localtest.Dial(t, c, "1.1", client.Config{Listen: true}), localtest.Dial(t, c, "1.2", client.Config{GRPC: true}), lab}

	left := t.TempDir() // which nobody renews
	check(t, os.CopyFS(left, os.DirFS(localtest.Enrol(t, c, "1.4"))))
	old, err := client.LoadCredentials(left)
	check(t, err)
	lingering, err := client.Connect(t.Context(), c.Config.Doors()[0], client.Config{TLS: old})
	check(t, err)

	terms := client.Transfer(1, 2, 1, "EUR")
	var paying sync.WaitGroup
	var stop atomic.Bool
	var paid atomic.Int64
	defer paying.Wait()
	defer stop.Store(true)
	for _, payer := range payers {
		paying.Go(func() {
			var slowest time.Duration
			defer func() { t.Logf("%s waited at most %v", payer.Self(), slowest.Round(time.Millisecond)) }()
			for last := false; !last; paid.Add(1) {
				last = stop.Load()
				began := time.Now()
				if p, err := payer.Pay(t.Context(), payer.NewID(terms), terms); err != nil || p.State != client.Committed {
					t.Errorf("%s got %v and %v", payer.Self(), p, err)
					return
				}
				slowest = max(slowest, time.Since(began))
			}
		})
	}
	check(t, c.RotateAuthority(t.Context()))
	awaitThat(t, "an old certificate's connection is closed", func(context.Context) bool { return lingering.Err() != nil })
	stop.Store(true)
	paying.Wait()
	t.Logf("%d payments were made", paid.Load())
	account, err := localtest.Operator(t, c).Account(t.Context(), 2)
	check(t, err)
	if account.Balance.Int64() != 1e9+paid.Load() {
		t.Errorf("%d payments left a balance of %d", paid.Load(), account.Balance)
	}

	check(t, c.Authority.Trust().Save(left))
	if _, err := client.Connect(t.Context(), c.Config.Doors()[0], client.Config{TLS: old}); err == nil {
		t.Error("an old certificate was admitted")
	}
}

func TestARevokedServerIsCutOffAndComesBackWithItsNewKey(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	terminal := localtest.Enrol(t, c, "1.1")
	settings, err := client.LoadCredentials(terminal)
	check(t, err)
	folder, err := provision.Open(c.Dir)
	check(t, err)
	revoked, err := folder.Authority.Revoke(1)
	check(t, err)
	for _, dir := range []string{c.Bundle(2), c.Bundle(3), terminal} { // and not the thief's
		check(t, revoked.Trust().Save(dir))
	}
	// It dials again only if its connections were closed.
	awaitThat(t, "both servers refuse the thief", func(ctx context.Context) bool {
		states := c.States(ctx, 2, 3)
		return states[0].GetMetrics()[failures("peer", identity.Revoked)] > 0 && states[1].GetMetrics()[failures("peer", identity.Revoked)] > 0
	})
	user, err := client.Dial(t.Context(), client.Config{Servers: c.Config.Doors(), First: c.Config.Doors()[0], TLS: settings})
	check(t, err)
	defer user.Close()
	if user.Server() == 1 {
		t.Error("a terminal uses the revoked server")
	}
	operator, err := client.LoadCredentials(c.OperatorDir())
	check(t, err)
	admin, err := client.Dial(t.Context(), client.Config{Servers: c.Config.Doors()[1:], OnlyThese: true, TLS: operator})
	check(t, err)
	defer admin.Close()
	check(t, admin.OpenAccounts(t.Context(), client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR"}))
	var written uint64
	awaitThat(t, "an honest server answers", func(ctx context.Context) bool {
		written = c.States(ctx, 2)[0].GetAppliedIndex()
		return written > 0
	})

	check(t, folder.RevokeServer(1))
	awaitThat(t, "it has caught up", func(ctx context.Context) bool {
		state := c.States(ctx, 1)[0]
		return state.GetKeys().GetTrustVersion() == 2 && state.Leader != 0 && state.AppliedIndex >= written
	})
	conn, err := client.Connect(t.Context(), c.Config.Doors()[0], client.Config{TLS: settings})
	check(t, err)
	conn.Close()
}

func TestAnIdleClientTakesUpRenewedFilesAndIsNoLongerBehind(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Dial(t, c, "1.1", client.Config{Listen: true})
	folder, err := provision.Open(c.Dir)
	check(t, err)
	check(t, folder.Rotate(nil))
	// The cluster's own connection, as an operator, stays behind.
	awaitBehind := func(want uint32) {
		awaitThat(t, fmt.Sprint(want, " are behind"), func(ctx context.Context) bool {
			state := c.States(ctx, 1)[0]
			return state.GetKeys().GetBehindCount() == want && state.Metrics["sessions"] == 1
		})
	}
	awaitBehind(2)
	_, err = folder.RenewTerminals()
	check(t, err)
	awaitBehind(1)
}

func TestAServerThatStartsWithAnOldFileLearnsOfARevocation(t *testing.T) {
	t.Parallel()
	c := revokeWhileOneIsDown(t)
	refusesTheThief := func(id domain.MachineID) {
		awaitThat(t, fmt.Sprint("server ", id, " refuses the thief"), func(ctx context.Context) bool {
			return c.States(ctx, id)[0].GetMetrics()[failures("peer", identity.Revoked)] > 0
		})
	}
	refusesTheThief(2)
	check(t, c.Restart(3))
	refusesTheThief(3)
	awaitThat(t, "it reports its own file, which is still to be replaced", func(ctx context.Context) bool {
		return c.States(ctx, 3)[0].GetKeys().GetTrustVersion() == 1
	})
}

// refusedAThief asks the monitor port, since a server with an old ca.pem may not know the operator's authority.
func refusedAThief(c *localcluster.Cluster, id domain.MachineID) bool {
	answer, err := http.Get("http://" + c.Config.Server(id).Monitor + "/metrics")
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	page, _ := io.ReadAll(answer.Body)
	return regexp.MustCompile(`authentication_failures_total\{port="peer",reason="revoked".*\} [1-9]`).Match(page)
}

func awaitThiefRefused(t *testing.T, c *localcluster.Cluster, id domain.MachineID) {
	t.Helper()
	awaitThat(t, fmt.Sprint("server ", id, " refuses the thief"), func(context.Context) bool { return refusedAThief(c, id) })
}

func TestAServerLearnsOfARevocationFromOneThatWasOutOfReachAtItsStart(t *testing.T) {
	t.Parallel()
	c := revokeWhileOneIsDown(t)
	awaitThiefRefused(t, c, 2)
	time.Sleep(2 * time.Second) // it has tried to tell the others
	c.Freeze(2)
	check(t, c.Restart(3))
	time.Sleep(5 * time.Second) // longer than a call waits
	c.Thaw(2)
	awaitThiefRefused(t, c, 3)
}

func TestAServerWhoseFileIsFromBeforeARotationLearnsOfARevocation(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	folder, err := provision.Open(c.Dir)
	check(t, err)
	old := folder.Authority.Trust()
	c.Kill(3)
	check(t, folder.Rotate(nil))
	revoked, err := folder.Authority.Revoke(1)
	check(t, err)
	check(t, errors.Join(revoked.Trust().Save(c.Bundle(2)), old.Save(c.Bundle(3))))
	awaitThiefRefused(t, c, 2)
	check(t, c.Restart(3))
	awaitThiefRefused(t, c, 3)
}

// Server 3's ca.pem goes back with its disk, while the only other server that knows of the revocation is down.
func TestAServerWithAnOldFileRefusesAThiefThoughNobodyCanTellIt(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	folder, err := provision.Open(c.Dir)
	check(t, err)
	revoked, err := folder.Authority.Revoke(1)
	check(t, err)
	check(t, revoked.Trust().Save(c.Bundle(3)))
	awaitThiefRefused(t, c, 3)
	c.Kill(1, 2, 3) // so the thief too has only its old file to show
	check(t, folder.Authority.Trust().Save(c.Bundle(3)))
	check(t, c.Restart(1, 3))
	time.Sleep(10 * time.Second)
	if !refusedAThief(c, 3) {
		t.Error("server 3 takes the thief for a peer")
	}
}

// revokeServer gives some servers a ca.pem that revokes one, and waits until they refuse it.
func revokeServer(t *testing.T, c *localcluster.Cluster, thief domain.MachineID, told ...domain.MachineID) {
	t.Helper()
	folder, err := provision.Open(c.Dir)
	check(t, err)
	revoked, err := folder.Authority.Revoke(thief)
	check(t, err)
	for _, id := range told {
		check(t, revoked.Trust().Save(c.Bundle(id)))
	}
	for _, id := range told {
		awaitThiefRefused(t, c, id)
	}
}

func TestARevocationOutlastsAnOldBundleWithEitherARebootOrAnEmptyDisk(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	revokeServer(t, c, 1, 2) // server 3 only learns of it
	for _, fault := range []func(domain.MachineID) error{c.DropSyncMarker, c.WipeDisk} {
		localtest.Eventually(t, func(context.Context) error {
			_, err := os.Stat(c.DataDir(3) + "/newest-ca.pem")
			return err
		})
		c.Kill(1, 2, 3)
		check(t, errors.Join(c.WipeDisk(1), c.DropSyncMarker(1), fault(3), c.Restart(1, 3)))
		awaitThiefRefused(t, c, 3)
	}
}

// Server 3's whole machine goes back, and it meets only the thief, who knows the keys of the tickets from that time.
func TestAMachineThatWasPutBackHonoursNoTicketOfAThiefs(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	settings, resumed := withFirstTicket(t, c)
	resumesAt := func(id domain.MachineID) bool {
		localtest.Eventually(t, func(ctx context.Context) error {
			conn, err := client.Connect(ctx, c.Config.Server(id).Door, client.Config{TLS: settings})
			if err == nil {
				conn.Close()
			}
			return err
		})
		return resumed.Load()
	}
	awaitThat(t, "server 3 honours server 1's ticket", func(context.Context) bool { return resumesAt(1) && resumesAt(3) })
	c.Kill(3)
	check(t, errors.Join(c.CopyDisk(3), c.Restart(3)))
	revokeServer(t, c, 1, 2, 3)
	c.Kill(2)
	check(t, errors.Join(c.RollBackDisk(3), c.DropSyncMarker(3), c.Authority.Trust().Save(c.Bundle(3)), c.Restart(3)))
	for range 10 {
		if resumesAt(3) {
			t.Fatal("server 3 honours a ticket that the thief made")
		}
		time.Sleep(300 * time.Millisecond)
	}
	check(t, c.Restart(2))
	awaitThiefRefused(t, c, 3)
}

func TestServersThatRebootServeAgainThoughOneStaysDown(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 3})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 10, Owner: 1, Currency: "EUR"})
	c.Kill(1)
	for i, rebooted := range [][]domain.MachineID{{}, {2}, {2, 3, 4, 5, 6}} {
		c.Kill(rebooted...)
		for _, id := range rebooted {
			check(t, errors.Join(c.DropSyncMarker(id), c.Restart(id)))
		}
		localtest.Eventually(t, func(ctx context.Context) error {
			operator, err := client.Dial(ctx, client.Config{Servers: []string{c.Config.Server(2).Door}, OnlyThese: true, TLS: c.Operator.ClientTLS()})
			if err != nil {
				return err
			}
			defer operator.Close()
			return operator.OpenAccounts(ctx, client.AccountRun{First: 100 * uint64(i+1), Count: 10, Owner: 1, Currency: "EUR"})
		})
	}
}

func TestAClientWithAnOldFileLearnsOfARevocationFromADoor(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	dial := func(name string, grpc bool) *tls.Config {
		settings, err := client.LoadCredentials(localtest.Enrol(t, c, name))
		check(t, err)
		user, err := client.Dial(t.Context(), client.Config{Servers: c.Config.Doors()[1:], OnlyThese: true, TLS: settings, GRPC: grpc})
		check(t, err)
		t.Cleanup(func() { user.Close() })
		return settings
	}
	early := dial("1.1", false)
	revokeServer(t, c, 1, 2)
	awaitThiefRefused(t, c, 3)
	c.Kill(2) // so they hear it from a server that has only learnt it
	for _, settings := range []*tls.Config{early, dial("1.2", false), dial("1.3", true)} {
		awaitThat(t, "the client refuses the thief", func(ctx context.Context) bool {
			conn, err := client.Connect(ctx, c.Config.Doors()[0], client.Config{TLS: settings})
			if err == nil {
				conn.Close()
			}
			return err != nil && strings.Contains(err.Error(), "has been revoked")
		})
	}
}

// revokeWhileOneIsDown revokes server 1, and tells only server 2. Server 3 is down.
func revokeWhileOneIsDown(t *testing.T) *localcluster.Cluster {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	folder, err := provision.Open(c.Dir)
	check(t, err)
	revoked, err := folder.Authority.Revoke(1)
	check(t, err)
	c.Kill(3)
	check(t, revoked.Trust().Save(c.Bundle(2)))
	return c
}
