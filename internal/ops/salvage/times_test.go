package salvage_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
)

// expectUnclaimed is given a time by which something was confirmed that the cut lacks.
func expectUnclaimed(t *testing.T, report *salvage.Report, confirmed time.Time, shards ...domain.ShardID) {
	t.Helper()
	for _, id := range shards {
		if s := report.Shards[id]; !s.KeptThrough.Before(confirmed) || !s.MayBeLost.From.Before(confirmed) || report.NothingLost {
			t.Errorf("shard %d lacks what was confirmed by %v, and the report is:\n%s", id, confirmed, report)
		}
	}
}

// A dated payment has the time at which it was told that it had committed.
type dated struct {
	id client.PaymentID
	at time.Time
}

// payDated makes some payments within shard 0.
func (s *scene) payDated(count int) (paid []dated) {
	for range count {
		id := s.pay(0, 0)
		paid = append(paid, dated{id, time.Now()})
	}
	return paid
}

// expectKeptThrough fails unless the cluster has every payment from before the time that its folder gives for shard 0. The first must be one.
func (s *scene) expectKeptThrough(paid []dated) {
	s.t.Helper()
	text, err := os.ReadFile(filepath.Join(s.Dir, salvage.ReportFile))
	check(s.t, err)
	_, rest, _ := strings.Cut(string(text), "shard 0 is kept through ")
	through, err := time.Parse(time.RFC3339, strings.TrimSuffix(strings.Fields(rest)[0], ","))
	check(s.t, err)
	if !paid[0].at.Before(through) || strings.Contains(string(text), "Nothing is lost") {
		s.t.Errorf("the first payment was confirmed at %v, and the report is:\n%s", paid[0].at, text)
	}
	for _, p := range paid {
		if p.at.Before(through) {
			s.expect(true, p.id)
		}
	}
}

// settled makes payments within shard 0, of which every disk knows that the first was applied.
func (s *scene) settled() []dated {
	paid := s.payDated(1)
	time.Sleep(2 * time.Millisecond) // the report has no finer dates
	return append(paid, s.payDated(2)...)
}

// The copy of server 2 is made after server 3, the only true survivor of shard 0, has stopped. So nothing shows it to be old.
func TestAnOldCopyHasAllThatPrecedesTheReportedTime(t *testing.T) {
	for name, booted := range map[string]bool{"as it was": false, "booted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, localcluster.Options{})
			paid := s.settled()
			s.fallBehind(3)
			old := s.snapshots()[s.DataDir(2)]
			check(t, s.Restart(1, 2, 4, 5, 6))
			paid = append(paid, s.payDated(3)...)
			s.Kill(s.Servers()...)
			check(t, errors.Join(os.RemoveAll(s.DataDir(2)), os.CopyFS(s.DataDir(2), os.DirFS(old)), s.DropSyncMarker(2)))
			if booted {
				check(t, s.Restart(2))
				time.Sleep(2 * time.Second)
			}
			report, dir, err := s.salvage(salvage.Options{Disks: []string{s.withoutWitness(4), s.withoutWitness(5)}}, 2, 3)
			check(t, err)
			expectUnclaimed(t, report, paid[3].at, 0)
			s.replace(provision.Restore{Backup: dir}).expectKeptThrough(paid)
		})
	}
}

func TestASalvageFromBeforeTheClusterRanAgainHasAllThatPrecedesItsTime(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	paid := s.settled()
	report, dir := s.mustSalvage("", s.Servers()...)
	check(t, s.Restart(s.Servers()...))
	paid = append(paid, s.payDated(3)...)
	expectUnclaimed(t, report, paid[3].at, 0)
	s.awaitShipped()
	next := s.replace(provision.Restore{Backup: dir})
	next.expectKeptThrough(paid)

	// A second recovery takes the same point, and so drops what the cluster in between did.
	paid = append(paid, next.payDated(3)...)
	next.replace(provision.Restore{Backup: dir}).expectKeptThrough(paid)
}

// A leader logs a call after its successor has confirmed a payment. Only that leader's disk survives, and no witness.
func TestTheLastEntryOfADeposedLeaderDatesNothing(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	deposed, near := s.dialLeader()
	terms := client.Transfer(s.accounts[0][0], s.accounts[0][1], 1, "EUR")
	id := near.NewID(terms)
	s.Kill(deposed%3+1, (deposed+1)%3+1)
	cutOff := time.Now() // from here on a successor might confirm anything
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, _ = near.Pay(ctx, id, terms)
	report, _, err := s.salvage(salvage.Options{Disks: []string{s.withoutWitness(4), s.withoutWitness(5)}}, deposed)
	check(t, err)
	expectUnclaimed(t, report, cutOff, 0)
}

func TestATailThatALaterLeaderMayHaveReplacedIsKeptOrListed(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	first, err := s.Leader(t.Context(), 0)
	check(t, err)
	paid := s.pay(0, 0)
	s.Kill(first)
	s.pay(0, 0)
	_, dir := s.mustSalvage("", first, 4, 5, 6)
	listed := slices.ContainsFunc(later(t, dir, "payment"), func(l line) bool { return l.ID == paid.String() && l.State == "committed" })
	s.replace(provision.Restore{Backup: dir}).expect(!listed, paid)
}

// Shard 0's folders all go back, and run. Its link shows that.
func TestDisksThatNoticedTheirLossAreSalvagedWithNoBackup(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	kept := s.pay(0, 1)
	early := s.snapshots()
	s.goBack(early)
	began := time.Now()
	lost := s.pay(1, 0)
	s.fallBehind(1)
	s.Kill(s.Servers()...)
	for _, id := range []domain.MachineID{4, 5, 6} {
		s.withoutWitness(id)
		delete(early, s.DataDir(id))
	}
	s.goBack(early)
	s.awaitLossNoticed()
	report, dir := s.mustSalvage("", s.Servers()...)
	expectUnclaimed(t, report, began, 0)
	expectOnce(t, later(t, dir, "payment"), []client.PaymentID{lost})
	next := s.replace(provision.Restore{Backup: dir})
	next.expect(true, kept, next.pay(0, 1))
}

// Only the place shows the loss, and it is not given. So the links agree, and nothing says when the disks went back.
func TestAShardThatKnowsOfALossIsKeptAndClaimsNoTime(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	kept := s.pay(0, 1)
	s.awaitShipped()
	early := s.snapshots()
	s.goBack(early)
	s.pay(0, 0)
	confirmed := time.Now()
	s.awaitShipped()
	s.Kill(s.Servers()...)
	delete(early, s.Config.Backups.Address)
	s.goBack(early)
	s.awaitLossNoticed()
	s.awaitLossLogged()
	report, dir := s.mustSalvage("", s.Servers()...)
	expectUnclaimed(t, report, confirmed, 0)
	next := s.replace(provision.Restore{Backup: dir})
	next.expect(true, kept, next.pay(0, 1))
}

func TestALaterClusterThatIsPassedOverIsListedWithItsCancels(t *testing.T) {
	t.Parallel()
	first := start(t, shipping(t))
	place := first.Config.Backups.Address
	until := first.mark()
	s := first.replace(provision.Restore{Backup: place})
	s.awaitShipped()
	paid := s.pay(1, 1)
	cancelled := s.payer.NewID(client.Transfer(s.accounts[1][0], s.accounts[1][1], 1, "EUR"))
	_, err := s.payer.Cancel(t.Context(), cancelled)
	check(t, err)
	s.awaitShipped()
	s.Kill(s.Servers()...)
	expectListed := func(until time.Time) {
		t.Helper()
		dir := filepath.Join(t.TempDir(), "backup")
		report, err := salvage.Run(t.Context(), salvage.Options{From: place, Until: until, To: dir, Scratch: t.TempDir()})
		check(t, err)
		lines := later(t, dir, "payment")
		expectOnce(t, lines, []client.PaymentID{paid, cancelled})
		if report.Cluster != first.Config.ID || lines[len(lines)-1].Reason != "cancelled" {
			t.Errorf("it lists %+v, and reports:\n%s", lines, report)
		}
	}
	expectListed(until)
	check(t, os.RemoveAll(filepath.Join(place, "rows", s.Config.ID, "shard-0")))
	expectListed(time.Time{})
}

// Shard 1's only survivor was filled after shard 0's had stopped, and has no fallbacks, as if it were short of room.
func TestDisksThatGiveNoCutAreStillListed(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	paid := []client.PaymentID{s.pay(0, 0)}
	s.fallBehind(3)
	paid = append(paid, s.pay(1, 0))
	check(t, errors.Join(s.WipeDisk(4), s.Restart(4), s.WaitShard(t.Context(), 1)))
	s.Kill(s.Servers()...)
	check(t, os.RemoveAll(filepath.Join(s.DataDir(4), store.FallbacksDir)))
	_, dir, err := s.salvage(salvage.Options{}, 3, 4)
	refuses(t, err, dir+"-"+salvage.LaterFile)
	listed := t.TempDir()
	check(t, os.Rename(dir+"-"+salvage.LaterFile, filepath.Join(listed, salvage.LaterFile)))
	expectOnce(t, later(t, listed, "payment"), paid)
}

func (s *scene) awaitLossNoticed() {
	localtest.Eventually(s.t, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := s.payer.Account(ctx, s.accounts[0][0])
		if err == nil || !strings.Contains(err.Error(), "lost confirmed") {
			return errors.Join(err, errors.New("shard 0 has yet to notice"))
		}
		return nil
	})
}

// awaitLossLogged is needed because a leader refuses calls as soon as it notices. An audit reads what the replicas have applied.
func (s *scene) awaitLossLogged() {
	localtest.Eventually(s.t, func(ctx context.Context) error {
		c, err := cut.Take(ctx, s.Config.Doors(), s.Operator.ClientTLS())
		if err != nil {
			return err
		}
		defer c.Close()
		if report := c.Audit(ctx); !slices.Contains(report.Differences, "shard 0 has lost confirmed data") {
			return fmt.Errorf("shard 0 has yet to log its loss: %v", report)
		}
		return nil
	})
}
