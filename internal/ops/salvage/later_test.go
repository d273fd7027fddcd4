package salvage_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
)

func backingUpOften(t *testing.T) localcluster.Options {
	options := shipping(t)
	options.Backups.Every = 2 * time.Second
	return options
}

// mark returns a time that is after all that has happened so far, and before all that follows.
func (s *scene) mark() time.Time {
	s.awaitShipped()
	defer s.awaitShipped()
	return time.Now()
}

func (s *scene) place() backup.Place {
	place, err := backup.OpenPlace(s.Config.Backups.Address)
	check(s.t, err)
	return place
}

// awaitBases waits until each of so many shards has a base with all that has happened so far.
func (s *scene) awaitBases(shards domain.ShardID) {
	now := domain.WallTime(time.Now().UnixNano())
	localtest.Eventually(s.t, func(ctx context.Context) error {
		bases, err := s.place().Bases(ctx, s.Config.ID)
		for id := range shards {
			if !slices.ContainsFunc(bases, func(b *backup.Base) bool { return b.Shard == id && b.At.Wall > now }) {
				return errors.Join(err, fmt.Errorf("shard %d has no later base", id))
			}
		}
		return nil
	})
}

// logsAfter returns the files of a shard's logs that begin after a time.
func (s *scene) logsAfter(id domain.ShardID, t time.Time) (paths []string) {
	for l, err := range s.place().Logs(s.t.Context(), backup.Source{Cluster: s.Config.ID, Shard: id}, 0) {
		check(s.t, err)
		if int64(l.From.Wall) > t.UnixNano() {
			paths = append(paths, filepath.Join(s.Config.Backups.Address, l.Name))
		}
	}
	return paths
}

func hold(from, to uint64, amount int64) client.Terms {
	terms := client.Transfer(from, to, amount, "EUR")
	terms.CaptureWithin = time.Hour
	return terms
}

// Each account is funded, and its money held, in one call. The hold is drawn on and voided, and what that frees is spent.
func TestRepeatingTheLaterPaymentsInOrderRestoresEveryBalance(t *testing.T) {
	t.Parallel()
	s := start(t, backingUpOften(t))
	const first, count = 100, 12
	check(t, s.operator.OpenAccounts(t.Context(), client.AccountRun{First: first, Count: count, Owner: 1, Currency: "EUR"}))
	until := s.mark()

	sent := map[string]client.Proposal{}
	send := func(proposals ...client.Proposal) {
		s.payer.NewIDs(proposals)
		s.payer.PayAll(t.Context(), proposals)
		for _, p := range proposals {
			sent[p.ID.String()] = p
		}
	}
	for account := uint64(first); account < first+count; account++ {
		near := s.accounts[s.Topology.ShardOfAccount(domain.AccountID(account))]
		pair := []client.Proposal{{Terms: client.Transfer(near[0], account, 10, "EUR")}, {Terms: hold(account, near[1], 10)}}
		send(pair...)
		draw := client.Transfer(account, near[1], 3, "EUR")
		draw.DrawsOn = pair[1].ID
		send(client.Proposal{Terms: draw})
		_, err := s.payer.Cancel(t.Context(), pair[1].ID)
		check(t, err)
		send(client.Proposal{Terms: client.Transfer(near[0], account, 5, "EUR")}, client.Proposal{Terms: client.Transfer(account, near[1], 11, "EUR")})
	}
	balances := func(s *scene) (all []int64) {
		for id := range uint64(count) {
			account, err := s.payer.Account(t.Context(), first+id)
			check(t, err)
			all = append(all, account.Balance.Int64())
		}
		return all
	}
	want := balances(s)
	if !slices.Contains(want, 1) {
		t.Fatalf("no account had all its payments: the balances are %v", want)
	}
	s.awaitBases(2)
	s.awaitShipped()

	next := s.replace(provision.Restore{Backup: s.Config.Backups.Address, Until: until})
	for _, l := range later(t, next.Dir, "payment") {
		p := sent[l.ID]
		if l.State == "aborted" {
			_, _ = next.payer.Cancel(t.Context(), p.ID) // which is refused unless it is a hold
		} else if again, err := next.payer.Pay(t.Context(), p.ID, p.Terms); fmt.Sprint(again.State) != l.State {
			t.Errorf("%+v is now %v, with error %v", l, again.State, err)
		}
	}
	if got := balances(next); !slices.Equal(got, want) {
		t.Errorf("the balances were %v, and are now %v", want, got)
	}
}

func TestHoldsFromBeforeASplitAreExportedFromTheLogsOrTheRows(t *testing.T) {
	t.Parallel()
	s := start(t, sealing(backingUpOften(t)))
	until := s.mark()
	var lost []client.PaymentID
	for account := uint64(1); account <= 20; account++ {
		localtest.Eventually(t, func(ctx context.Context) error {
			terms := hold(account, account%20+1, 1)
			p, err := s.payer.Pay(ctx, s.payer.NewID(terms), terms)
			if p.State != client.Authorised {
				return fmt.Errorf("a hold is %+v, with error %v", p, err)
			}
			lost = append(lost, p.ID)
			return nil
		})
	}
	s.grow(3)
	sealed := func(ctx context.Context) int64 { return s.States(ctx, 1)[0].GetMetrics()["segments_sealed"] }
	atSplit := sealed(t.Context())
	localtest.Eventually(t, func(ctx context.Context) error {
		s.fillBlocks()
		lost = append(lost, s.pay(0, 0))
		if sealed(ctx) < atSplit+2 {
			return errors.New("no segment that was begun after the split is sealed")
		}
		return nil
	})
	s.awaitBases(3)
	s.awaitShipped()
	expectAll := func() {
		t.Helper()
		_, dir, err := s.salvage(salvage.Options{From: s.Config.Backups.Address, Until: until})
		check(t, err)
		expectOnce(t, later(t, dir, "payment"), lost)
	}
	expectAll()

	damaged := s.logsAfter(0, until)[0]
	check(t, errors.Join(os.Remove(damaged), os.WriteFile(damaged, []byte("rot"), 0o600)))
	expectAll()

	for _, path := range slices.Concat(s.logsAfter(0, until), s.logsAfter(1, until), s.logsAfter(2, until)) {
		check(t, os.Remove(path))
	}
	expectAll()
}

func TestWithoutAChildsDisksAllBeforeItsBirthIsKept(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	from := s.backUp()
	early := s.payAround()
	s.grow(3)
	s.Kill(s.Servers()...)
	for _, id := range s.Servers() {
		check(t, os.RemoveAll(filepath.Join(s.DataDir(id), "shard-2")))
	}
	_, dir := s.mustSalvage(from, s.Servers()...)
	s.replace(provision.Restore{Backup: dir}).expect(true, early...)
}

func TestABackupByHandWithAnotherKeyBlocksNoEarlierPoint(t *testing.T) {
	t.Parallel()
	own, ownFile := newKey(t)
	other, _ := newKey(t)
	options := shipping(t)
	options.Backups.Recipients = []string{own.Recipient().String()}
	s, place := start(t, options), options.Backups.Address
	kept := s.pay(0, 1)
	until := s.mark()
	c := s.cut()
	_, err := c.BackUpTo(t.Context(), s.place(), other.Recipient().String())
	check(t, err)
	s.Kill(s.Servers()...)
	c.Close()

	_, _, err = s.salvage(salvage.Options{From: place, Until: until, Keys: []age.Identity{own}})
	check(t, err)
	// A point that is stored with both keys at hand must open with the cluster's.
	_, err = salvage.Run(t.Context(), salvage.Options{From: place, Until: until, Keys: []age.Identity{own, other}, Cut: salvage.InPlace, Scratch: t.TempDir()})
	check(t, err)
	s.replace(provision.Restore{Backup: place, Until: until, Key: ownFile}).expect(true, kept)
}

func TestATimeAfterAReplacedClustersEndDoesNotBringItsMistakeBack(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	place, until := s.Config.Backups.Address, s.mark()
	s.pay(0, 1)
	s.awaitShipped()
	s.Kill(s.Servers()...)
	tooEarly := time.Now()
	next := s.replace(provision.Restore{Backup: place, Until: until})
	next.awaitShipped()
	_, _, err := next.salvage(salvage.Options{From: place, Until: tooEarly})
	refuses(t, err, "--cluster-id "+s.Config.ID)
	_, _, err = next.salvage(salvage.Options{From: place, Until: until})
	check(t, err)
}

func TestASecondRestoreLetsNoPaymentCommitThatTheFirstLostForGood(t *testing.T) {
	t.Parallel()
	s := start(t, sealing(shipping(t)))
	s.awaitShipped()
	place, until := s.Config.Backups.Address, s.mark()
	terms := client.Transfer(s.accounts[0][0], s.accounts[1][1], 1, "EUR")
	repeated, givenUp := s.pay(0, 1), s.pay(0, 1)
	s.awaitShipped()
	expect := func(s *scene) {
		t.Helper()
		if p, err := s.payer.Pay(t.Context(), repeated, terms); !p.Committed() {
			t.Fatalf("the payment that is made again is %+v, with error %v", p, err)
		}
	}

	second := s.replace(provision.Restore{Backup: place, Until: until})
	expect(second)
	check(t, second.operator.CloseGap(t.Context()))
	for shard := range uint32(2) {
		localtest.Eventually(t, func(ctx context.Context) error {
			second.pay(int(shard), int(shard))
			id := givenUp
			id.Anchor = second.accounts[shard][0]
			if _, err := second.payer.Status(ctx, id); !errors.Is(err, client.Lost) {
				return fmt.Errorf("the gap is still open: %v", err)
			}
			return nil
		})
	}
	second.awaitShipped()

	third := second.replace(provision.Restore{Backup: place, Until: until})
	expect(third)
	if p, err := third.payer.Pay(t.Context(), givenUp, terms); !errors.Is(err, client.Lost) {
		t.Errorf("the payment that was lost is %+v, with error %v", p, err)
	}
}
