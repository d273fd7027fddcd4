package server_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/archive/archivetest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// An archived cluster has one shard, whose replicas keep nothing that is in the archive.
type archived struct {
	*localcluster.Cluster
	t        testing.TB
	accounts uint64
	payer    *client.Client
	paid     []client.PaymentID
}

// startArchived gives it a folder unless other places are named.
func startArchived(t testing.TB, segmentRows int, places ...clusterfile.Place) *archived {
	limits := domain.DefaultLimits()
	limits.Shard.Window = 2 * time.Second
	limits.Shard.SegmentRows = segmentRows
	limits.Terminal = limits.Gateway
	limits.Budget.TerminalKeptBytes = limits.Budget.KeptBytes
	c := localtest.Start(t, localcluster.Options{Limits: &limits, Archive: &clusterfile.Archive{Places: places}})
	a := &archived{Cluster: c, t: t, accounts: 2000}
	localtest.Open(t, c, client.AccountRun{First: 1, Count: a.accounts, Owner: 1, Currency: "EUR", OpeningBalance: 1e9})
	a.payer = localtest.Dial(t, c, "1.1", client.Config{})
	return a
}

// payUntil pays until all the servers' states are as hoped. Every payment must commit.
func (a *archived) payUntil(what string, hoped func(*pb.ServerState) bool) {
	a.t.Helper()
	localtest.Eventually(a.t, func(ctx context.Context) error {
		for range 10 {
			p, err := payAtRandom(ctx, a.payer, a.accounts)
			if err != nil || !p.Committed() {
				a.t.Fatalf("while waiting until %s, a payment gave %+v, %v", what, p, err)
			}
			a.paid = append(a.paid, p.ID)
		}
		for _, state := range a.States(ctx, a.Servers()...) {
			if !hoped(state) {
				return fmt.Errorf("it is not so that %s: %v", what, state)
			}
		}
		return nil
	})
}

func hasDropped(segments int64) func(*pb.ServerState) bool {
	return func(s *pb.ServerState) bool { return s.GetMetrics()["segments_dropped_total"] >= segments }
}

func says(s *pb.ServerState, problem string) bool {
	return strings.Contains(strings.Join(s.GetHealthProblems(), "\n"), problem)
}

func (a *archived) mustKnowTheOldest() {
	a.t.Helper()
	if p, err := a.payer.Status(a.t.Context(), a.paid[0]); err != nil || !p.Committed() {
		a.t.Fatalf("the oldest payment is %+v, %v", p, err)
	}
}

// exported runs the command, and returns how many postings its files have.
func (a *archived) exported(from, to string) (postings int64) {
	a.t.Helper()
	localtest.Eventually(a.t, func(ctx context.Context) error {
		var uploaded int64
		for _, state := range a.States(ctx, a.Servers()...) {
			uploaded = max(uploaded, state.GetMetrics()["segments_archived"])
		}
		output, err := exec.Command(a.Binary, "export", from, to).CombinedOutput()
		if err == nil {
			return nil
		}
		// The cluster runs on, and an export refuses a segment that is half uploaded. It may refuse nothing else.
		var refused int64
		if _, rest, found := strings.Cut(string(output), "no sound copy of segment "); found {
			_, _ = fmt.Sscan(rest, &refused)
		}
		if refused <= uploaded {
			a.t.Fatalf("%v: %s", err, output)
		}
		return errors.New(string(output))
	})
	paths, err := filepath.Glob(filepath.Join(to, "postings", "*.parquet"))
	check(a.t, err)
	type posting struct {
		Number int64 `parquet:"number"`
	}
	for _, path := range paths {
		rows, err := parquet.ReadFile[posting](path)
		check(a.t, err)
		for _, row := range rows {
			postings++
			if row.Number != postings {
				a.t.Fatalf("%s has posting %d where %d belongs", path, row.Number, postings)
			}
		}
	}
	return postings
}

func TestChangesOfDelegatesAreReadFromTheArchive(t *testing.T) {
	t.Parallel()
	const changes = 250 // more than a page
	a := startArchived(t, 30)
	change := func(member uint32) {
		_, err := a.payer.SetDelegates(t.Context(), 1, member)
		check(t, err)
	}
	for n := range uint32(changes) {
		change(2 + n)
	}
	operator := localtest.Operator(t, a.Cluster)
	localtest.Eventually(t, func(ctx context.Context) error {
		a.payUntil("time has passed", func(*pb.ServerState) bool { return true })
		_, err := operator.Acts(ctx, 0, client.ByMembers, changes-1)
		if err == nil && a.Sum(ctx, "archive_reads_total") == 0 {
			err = errors.New("the last change was not read from the archive")
		}
		return err
	})
	change(2 + changes)

	for after := uint64(0); after <= changes; {
		page, err := operator.Acts(t.Context(), 0, client.ByMembers, after)
		if err != nil || len(page.Acts) == 0 || page.Count != changes+1 {
			t.Fatalf("after act %d comes %+v, %v", after, page, err)
		}
		for _, act := range page.Acts {
			after++
			if act.Number != after || !strings.Contains(act.Details["delegates"], fmt.Sprint(1+after)) {
				t.Fatalf("act %d is %+v", after, act)
			}
		}
	}
	a.exported(filepath.Join(a.Dir, clusterfile.LocalArchive), t.TempDir())
}

func TestHistoryMovesToAFolderAndIsReadFromThere(t *testing.T) {
	t.Parallel()
	a := startArchived(t, 30)
	var feed []client.Posting
	localtest.Eventually(t, func(ctx context.Context) error { // since a replica may still have the postings in memory
		a.payUntil("segments are dropped", hasDropped(2))
		feed = wholeFeed(t, a.payer)
		if len(feed) != int(a.accounts)+2*len(a.paid) {
			t.Fatalf("the feed has %d postings of %d payments", len(feed), len(a.paid))
		}
		if a.Sum(ctx, "archive_reads_total") == 0 {
			return errors.New("the feed did not come from the archive")
		}
		return nil
	})
	for _, id := range a.Servers() {
		replace(t, a.Cluster, id)
	}
	a.mustKnowTheOldest()
	if again := wholeFeed(t, a.payer); !reflect.DeepEqual(feed, again) {
		t.Errorf("the feed had %d postings, and now has %d, or other ones", len(feed), len(again))
	}

	// A folder that is not mounted is not an empty history.
	folder := filepath.Join(a.Dir, clusterfile.LocalArchive)
	check(t, os.Rename(folder, folder+"-away"))
	a.mustNotAnswer()
	check(t, os.Rename(folder+"-away", folder))
	a.mustKnowTheOldest()
	if a.exported(folder, t.TempDir()) == 0 {
		t.Error("no posting was exported")
	}
}

func (a *archived) mustNotAnswer() {
	a.t.Helper()
	ctx, cancel := context.WithTimeout(a.t.Context(), 1500*time.Millisecond)
	defer cancel()
	if p, err := a.payer.Status(ctx, a.paid[0]); !errors.Is(err, context.DeadlineExceeded) {
		a.t.Fatalf("without the archive, the oldest payment is %+v, %v", p, err)
	}
}

func startS3(t *testing.T) (*archivetest.Server, clusterfile.Place) {
	s3, err := archivetest.Start(t.TempDir())
	check(t, err)
	t.Cleanup(s3.Close)
	return s3, clusterfile.Place{Name: "bucket", Address: s3.Address + "&timeout=2s", Replicated: true}
}

func TestAFailingStoreCostsAnAlertAndNoPayment(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]archivetest.Faults{
		"down": {Down: true}, "slow": {Delay: time.Hour}, "full": {Full: true}, "corrupting": {CorruptUploads: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s3, place := startS3(t)
			s3.Set(faults)
			a := startArchived(t, 30, place)
			a.payUntil("the leader reports it", func(s *pb.ServerState) bool {
				m := s.GetMetrics()
				return s.GetRole() == "follower" || says(s, "cannot archive") && m["archive_failures_total"] > 0 && m["segments_unarchived"] > 0
			})
			a.mustKnowTheOldest()
			if n := a.Sum(t.Context(), "segments_archived") + a.Sum(t.Context(), "segments_dropped_total"); n > 0 {
				t.Fatal("a segment was archived or dropped")
			}
			s3.Set(archivetest.Faults{})
			a.payUntil("it has recovered", func(s *pb.ServerState) bool { return hasDropped(1)(s) && !says(s, "cannot archive") })
			a.mustKnowTheOldest()
			a.exported(place.Address, t.TempDir()) // past what the failed uploads left
		})
	}
}

func TestAStoreThatMisreadsGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	s3, place := startS3(t)
	a := startArchived(t, 30, place)
	a.payUntil("segments are dropped", hasDropped(2))
	for _, faults := range []archivetest.Faults{{Down: true}, {CorruptReads: true}, {StallReads: true}} {
		s3.Set(faults)
		a.mustNotAnswer()
	}
	if !slices.ContainsFunc(a.States(t.Context(), a.Servers()...), func(s *pb.ServerState) bool { return says(s, "failed to read from the archive") }) {
		t.Error("no server reports it")
	}
	a.payUntil("payments have gone on", func(*pb.ServerState) bool { return true })
	s3.Set(archivetest.Faults{})
	a.mustKnowTheOldest()
}

func TestTwoPlacesStandInForEachOther(t *testing.T) {
	t.Parallel()
	s3, bucket := startS3(t)
	bucket.Replicated = false
	folder := clusterfile.Place{Name: "folder", Address: t.TempDir()}
	a := startArchived(t, 30, bucket, folder)
	a.payUntil("segments are dropped", hasDropped(2))
	s3.Set(archivetest.Faults{StallReads: true})
	a.mustKnowTheOldest()
	s3.Set(archivetest.Faults{})
	check(t, os.Rename(folder.Address, filepath.Join(t.TempDir(), "lost")))
	a.mustKnowTheOldest()
}

func TestANearlyFullDiskRefusesOnlyNewPayments(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1e9})
	payer := localtest.Dial(t, c, "1.1", client.Config{})
	lease, err := payer.Acquire(t.Context(), client.Resource{Account: 1}, client.LeaseOptions{})
	check(t, err)

	c.Config.ReserveMegabytes = 1 << 40
	check(t, c.Publish())
	localtest.Eventually(t, func(ctx context.Context) error {
		if state := c.States(ctx, 1)[0]; !says(state, "nearly full") {
			return fmt.Errorf("it reports no problem: %v", state)
		}
		return nil
	})
	terms := client.Transfer(2, 1, 1, "EUR")
	id := payer.NewID(terms)
	pay := &pb.Request{Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: id.Proto(), Terms: terms.Proto(), Wait: true}}}
	for range 3 {
		if response, err := askOnce(t, payer, pay); !errors.Is(err, client.DiskFull) || !errors.Is(err, client.ErrRefused) {
			t.Fatalf("a new payment gave %v, %v", response, err)
		}
	}
	check(t, lease.Release(t.Context()))
	_, err = payer.Statement(t.Context(), 1, "", 0)
	check(t, err)
	localtest.Open(t, c, client.AccountRun{First: 3, Count: 1, Owner: 1, Currency: "EUR"})

	c.Config.ReserveMegabytes = 0
	check(t, c.Publish())
	if p, err := payer.Pay(t.Context(), id, terms); err != nil || !p.Committed() {
		t.Fatalf("with room again, it gave %+v, %v", p, err)
	}
}

// BenchmarkOldStatus asks real servers, one call at a time, about payments that are only in a folder archive.
func BenchmarkOldStatus(b *testing.B) {
	a := startArchived(b, 1000)
	a.payUntil("there are many payments", func(*pb.ServerState) bool { return len(a.paid) >= 300 })
	old := slices.Clone(a.paid)
	a.payUntil("their segments are dropped", hasDropped(2))
	before := a.Sum(b.Context(), "archive_reads_total")
	var waits []time.Duration
	for b.Loop() {
		began := time.Now()
		_, err := a.payer.Status(b.Context(), old[rand.IntN(len(old))])
		check(b, err)
		waits = append(waits, time.Since(began))
	}
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(a.Sum(b.Context(), "archive_reads_total")-before)/float64(len(waits)), "archive-reads/op")
}
