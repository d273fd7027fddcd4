package salvage_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	check(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		content, _ := os.ReadFile(path)
		files[path] = fmt.Sprint(info.ModTime(), string(content))
		return err
	}))
	return files
}

func TestAMajorityOfDisksLosesNothingAndIsNotChanged(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	till := localtest.Enrol(t, s.Cluster, "1.2")
	paid := []client.PaymentID{s.pay(0, 1), s.pay(1, 0), s.pay(0, 0)}
	_, err := salvage.Run(t.Context(), salvage.Options{Disks: []string{s.DataDir(1)}, To: t.TempDir(), Scratch: t.TempDir()})
	refuses(t, err, "still running")
	s.Kill(s.Servers()...)
	before := filesIn(t, s.DataDir(1))

	_, _, err = s.salvage(salvage.Options{}, 1, 1, 4, 5)
	refuses(t, err, "both server 1's")
	_, _, err = s.salvage(salvage.Options{}, 1, 2, 3)
	refuses(t, err, "nothing is left of shard 1")
	_, err = salvage.Run(t.Context(), salvage.Options{Disks: []string{s.DataDir(1)}, To: filepath.Join(s.DataDir(1), "out"), Scratch: t.TempDir()})
	refuses(t, err, "must not be changed")
	check(t, os.RemoveAll(filepath.Join(s.DataDir(3), "state")))
	report, dir := s.mustSalvage("", 1, 2, 3, 5, 6)
	if report.LaterPayments != 0 || len(report.Notes) != 1 {
		t.Errorf("two sound disks of each shard, and a damaged one, give:\n%s", report)
	}
	if !maps.Equal(before, filesIn(t, s.DataDir(1))) {
		t.Error("a data folder was changed")
	}

	next := s.replace(provision.Restore{Backup: dir})
	next.expect(true, paid...)
	refuses(t, next.connect(till), "enrolled before the restore")
	localtest.Admit(t, next.Cluster)
	check(t, next.connect(till))
}

func TestWhatAMoveLeftBehindIsUsedIfNothingElseIs(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	paid := s.pay(1, 1)
	s.Kill(s.Servers()...)
	for _, id := range []domain.MachineID{4, 5} {
		check(t, os.WriteFile(filepath.Join(s.DataDir(id), clusterfile.MovedFile), nil, 0o600))
	}
	_, dir := s.mustSalvage("", 1, 2, 3, 4, 5)
	s.replace(provision.Restore{Backup: dir}).expect(true, paid)
}

// connect makes one call at server 1.
func (s *scene) connect(credentials string) error {
	tls, err := client.LoadCredentials(credentials)
	check(s.t, err)
	conn, err := client.Connect(s.t.Context(), s.Config.Doors()[0], client.Config{TLS: tls})
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Do(s.t.Context(), &pb.Request{Body: &pb.Request_GetInviters{GetInviters: &pb.GetInvitersRequest{}}})
	return err
}

// Server 3 misses a payment within its shard, of which no link knows.
func TestEverySetOfDisksHasAllThatPrecedesItsReportedTime(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	from := s.backUp()
	s.fallBehind(3)
	s.pay(0, 0)
	confirmed := time.Now()
	s.payDated(3) // which show that it was applied
	for _, survivors := range [][]domain.MachineID{nil, {3, 4, 5, 6}, {3, 4}, {4, 5, 6}, {1, 2, 3}, {1, 4}, {1, 4, 5, 6}, {2, 3, 5, 6}} {
		report, _ := s.mustSalvage(from, survivors...)
		has := slices.Contains(survivors, 1) || slices.Contains(survivors, 2)
		if report.Shards[0].KeptThrough.After(confirmed) != has || report.NothingLost {
			t.Errorf("a payment was confirmed at %v, and servers %v give:\n%s", confirmed, survivors, report)
		}
	}
}

// fallBehind stops a server once it has all that has happened so far, and the links are at rest.
func (s *scene) fallBehind(id domain.MachineID) {
	c := s.cut()
	defer c.Close()
	if report := c.Audit(s.t.Context()); !report.Passed() {
		s.t.Fatal(report)
	}
	s.Kill(id)
}

// Shard 0 is left with one disk, which has missed a revocation and a suspension.
func TestASalvageReadmitsNobodyWhoWasRevokedOrSuspended(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	stolen, suspect := localtest.Enrol(t, s.Cluster, "1.2"), localtest.Enrol(t, s.Cluster, "2.1")
	s.fallBehind(3)
	s.Kill(6)
	check(t, s.operator.Revoke(t.Context(), client.Terminal{Member: 1, Number: 2}))
	check(t, s.operator.Suspend(t.Context(), 2))

	_, dir := s.mustSalvage("", 3, 4, 5)
	if acts := later(t, dir, "act"); len(acts) != 1 || acts[0].Act != "set_confinement" {
		t.Errorf("the acts to repeat are %+v", acts)
	}
	next := s.replace(provision.Restore{Backup: dir})
	if next.connect(suspect) == nil {
		t.Error("a terminal was let in before its suspension could be repeated")
	}
	check(t, next.AddRevoked())
	_, err := next.Activate(t.Context(), domain.Terminal(0, 1))
	check(t, err)
	localtest.Eventually(t, func(context.Context) error { return next.connect(suspect) })
	if err := next.connect(stolen); !errors.Is(err, client.Revoked) {
		t.Errorf("the shard that missed the revocation answers %v", err)
	}
}

// Each shard's one disk has missed a payment, an activation and a lease. Then the same disks are used again, which forgets the first recovery too.
func TestASalvageGivesNoTokenAndNoCursorTwice(t *testing.T) {
	t.Parallel()
	limits := domain.DefaultLimits()
	limits.Shard.MaxLease = domain.DefaultLease
	s := start(t, localcluster.Options{Limits: &limits})
	s.fallBehind(3)
	s.Kill(6)
	_, err := s.Activate(t.Context(), domain.Terminal(0, 1))
	check(t, err)

	var dir, cursor string
	var held *client.Lease
	for range 3 {
		if cursor != "" {
			if _, err := s.payer.Feed(t.Context(), cursor, 100); !errors.Is(err, client.Lost) {
				t.Errorf("a cursor from the lost time gives error %v", err)
			}
		}
		s.pay(0, 0)
		page, err := s.payer.Feed(t.Context(), "", 100)
		check(t, err)
		cursor = page.Cursor
		lease, err := s.payer.Acquire(t.Context(), client.Resource{Account: s.accounts[0][1]}, client.LeaseOptions{NoRenewal: true})
		check(t, err)
		if held != nil && (lease.Token <= held.Token || time.Until(held.Expiry()) > 0) {
			t.Errorf("token %d follows token %d, which lasts until %v", lease.Token, held.Token, held.Expiry())
		}
		held = lease
		if dir == "" {
			_, dir = s.mustSalvage("", 3, 6)
		}
		s = s.replace(provision.Restore{Backup: dir})
	}
}

// Shard 0's one disk has missed payments that crossed shards, and the close of a period.
func TestShardsWhoseLinksDisagreeGoBackTogetherAndWorkAgain(t *testing.T) {
	t.Parallel()
	s := start(t, sealing(localcluster.Options{}))
	check(t, s.operator.OpenAccounts(t.Context(), client.AccountRun{First: 100, Count: 1, Owner: 1, Currency: "EUR"}))
	kept := s.pay(0, 1)
	from := s.backUp()
	s.fallBehind(3)
	began := time.Now()
	lost := []client.PaymentID{s.pay(1, 1), s.pay(1, 0), s.pay(0, 1), s.pay(1, 1)}
	_, err := s.operator.Settle(t.Context(), 1)
	check(t, err)
	_, err = s.operator.Freeze(t.Context(), s.accounts[1][2])
	check(t, err)

	report, dir := s.mustSalvage(from, 3, 4, 5, 6)
	expectUnclaimed(t, report, began, 0, 1)
	exported := slices.DeleteFunc(later(t, dir, "payment"), func(l line) bool { return l.State != "committed" })
	if !slices.EqualFunc(exported, lost, func(l line, id client.PaymentID) bool { return l.ID == id.String() }) {
		t.Fatalf("it exports %+v, and %v were lost", exported, lost)
	}
	if legs := exported[1].Terms.Legs; len(legs) != 2 || legs[0].Account != fmt.Sprint(s.accounts[1][0]) || legs[0].Amount != "-1" {
		t.Errorf("a payment's legs are exported as %+v", legs)
	}
	if acts := later(t, dir, "act"); !slices.ContainsFunc(acts, func(l line) bool { return l.Act == "set_controls" }) {
		t.Errorf("the acts are %+v", acts)
	}

	next := s.replace(provision.Restore{Backup: dir})
	next.expect(true, kept, next.pay(0, 1), next.pay(1, 0))
	next.expect(false, lost...)
	check(t, next.operator.CloseGap(t.Context()))
	_, err = next.operator.CloseAccount(t.Context(), 100)
	check(t, err)
	localtest.Eventually(t, func(ctx context.Context) error {
		if account, err := next.operator.Account(ctx, 100); !account.Closed {
			return fmt.Errorf("the account is %+v, with error %v", account, err)
		}
		_, err := next.operator.Settle(ctx, 1)
		return err
	})
}

func TestAShardThatMissedItsActivationCanBeSalvaged(t *testing.T) {
	t.Parallel()
	first := start(t, localcluster.Options{})
	kept := first.pay(0, 1)
	first.fallBehind(3)
	from := first.backUp()
	s := first.replace(provision.Restore{Backup: from})
	activated := time.Now()
	since := s.pay(1, 1)
	s.Kill(s.Servers()...)
	check(t, os.RemoveAll(s.DataDir(3)))
	check(t, server.Restore(t.Context(), server.Options{Bundle: s.Bundle(3), Log: slog.Default()}, from, ""))

	report, dir := s.mustSalvage("", 3, 4, 5, 6)
	expectUnclaimed(t, report, activated, 0)
	next := s.replace(provision.Restore{Backup: dir})
	next.expect(true, kept, since, next.pay(0, 1))
}

// The first release could go on after an accepted loss, with a link whose ends disagree.
// Here the whole cluster goes back and goes on, and shard 1's disks are from the history that it gave up.
func TestHistoriesThatForkedGoBackToTheBackup(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{Replicas: 1})
	kept := s.pay(0, 1)
	from := s.backUp()
	keepDisks := func() (copies []string) {
		s.Kill(s.Servers()...)
		for _, id := range s.Servers() {
			copies = append(copies, t.TempDir())
			check(t, os.CopyFS(copies[id-1], os.DirFS(s.DataDir(id))))
		}
		return copies
	}
	putBack := func(id domain.MachineID, copies []string) {
		check(t, errors.Join(s.DropSyncMarker(id), os.RemoveAll(s.DataDir(id)), os.CopyFS(s.DataDir(id), os.DirFS(copies[id-1]))))
	}
	early := keepDisks()
	check(t, s.Restart(s.Servers()...))
	first := s.pay(1, 0)
	confirmed := time.Now()
	givenUp := keepDisks()
	putBack(1, early)
	putBack(2, early)
	check(t, s.Restart(1, 2))
	second := s.pay(0, 1)
	s.Kill(s.Servers()...)
	putBack(2, givenUp)
	check(t, s.Restart(2))
	s.pay(1, 1)

	report, dir := s.mustSalvage(from, 1, 2)
	expectUnclaimed(t, report, confirmed, 0, 1)
	if report.LaterPayments != 3 {
		t.Errorf("it reports:\n%s", report)
	}
	next := s.replace(provision.Restore{Backup: dir})
	next.expect(true, kept)
	next.expect(false, first, second)
}

// A leader logs a payment that no other replica gets. Its successor cancels the id, and then only the first leader's disk survives.
func TestATailThatALaterLeaderReplacedMovesNoMoney(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	kept := s.pay(0, 0)
	deposed, near := s.dialLeader()
	terms := client.Transfer(s.accounts[0][0], s.accounts[0][1], 1, "EUR")
	id := near.NewID(terms)
	others := []domain.MachineID{deposed%3 + 1, (deposed+1)%3 + 1}
	s.Kill(others...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, _ = near.Pay(ctx, id, terms)
	s.Kill(deposed)
	check(t, s.Restart(others...))
	if p, err := s.payer.Cancel(t.Context(), id); p.Reason != client.Cancelled {
		t.Fatalf("the payment is %+v, with error %v", p, err)
	}

	_, dir := s.mustSalvage("", deposed, 4, 5, 6)
	if slices.ContainsFunc(later(t, dir, "payment"), func(l line) bool { return l.ID == id.String() && !l.Unconfirmed }) {
		t.Error("the payment is listed as confirmed")
	}
	next := s.replace(provision.Restore{Backup: dir})
	next.expect(true, kept)
	next.expect(false, id)
}
