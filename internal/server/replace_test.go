package server_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// oneShard starts three replicas, whose budgets hold no payer back and whose archive is out of reach.
// It opens accounts from 1 for member 1.
func oneShard(t testing.TB, accounts uint64, window time.Duration, segmentRows int) *localcluster.Cluster {
	limits := domain.DefaultLimits()
	limits.Shard.Window = window
	limits.Shard.SegmentRows = segmentRows
	limits.Terminal = limits.Gateway
	limits.Budget.KeptBytes = 1e9
	limits.Budget.TerminalKeptBytes = 1e9
	limits.Total.KeptBytes = 1e9
	nowhere := clusterfile.Place{Name: "nowhere", Address: filepath.Join(t.TempDir(), "unmounted"), Replicated: true}
	archive := clusterfile.Archive{Places: []clusterfile.Place{nowhere}}
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3, Limits: &limits, Archive: &archive})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: accounts, Owner: 1, Currency: "EUR", OpeningBalance: 1e9})
	return c
}

func payAtRandom(ctx context.Context, payer *client.Client, accounts uint64) (client.Payment, error) {
	from := rand.Uint64N(accounts)
	terms := client.Transfer(from+1, (from+1+rand.Uint64N(accounts-1))%accounts+1, 1, "EUR")
	return payer.Pay(ctx, payer.NewID(terms), terms)
}

// askOnce is for a refusal that the client would ask again after. A deadline that ended such a call
// might find an attempt on its way, and the error would then say only that no answer had come.
func askOnce(t *testing.T, caller *client.Client, request *pb.Request) (*pb.Response, error) {
	t.Helper()
	conn, err := caller.Conn(t.Context())
	check(t, err)
	return conn.Do(t.Context(), request)
}

func replace(t testing.TB, c *localcluster.Cluster, id domain.MachineID) {
	t.Helper()
	check(t, c.WipeDisk(id))
	check(t, c.Restart(id))
	check(t, c.WaitReady(t.Context()))
}

func wholeFeed(t *testing.T, reader *client.Client) (all []client.Posting) {
	for page := (client.Page{More: true}); page.More; all = append(all, page.Postings...) {
		var err error
		page, err = reader.Feed(t.Context(), page.Cursor, 0)
		check(t, err)
	}
	return all
}

func TestHistoryIsWholeAfterEveryDiskIsReplaced(t *testing.T) {
	const accounts = 2000
	c := oneShard(t, accounts, time.Second, 100)
	payer := localtest.Dial(t, c, "1.1", client.Config{})
	oldest, err := payAtRandom(t.Context(), payer, accounts)
	check(t, err)
	localtest.Eventually(t, func(ctx context.Context) error {
		for range 20 {
			_, err := payAtRandom(ctx, payer, accounts)
			check(t, err)
		}
		for _, state := range c.States(ctx, c.Servers()...) {
			if m := state.GetMetrics(); m["segments_sealed"]-m["segments_uncollected"] < 2 {
				return errors.New("too few segments have replaced their rows")
			}
		}
		return nil
	})
	before := wholeFeed(t, payer)
	for _, id := range c.Servers() {
		replace(t, c, id)
	}
	for _, id := range c.Servers() {
		reader := localtest.Dial(t, c, fmt.Sprint("1.", id+1), client.Config{First: c.Config.Server(id).Door})
		got, err := reader.Status(t.Context(), oldest.ID)
		if !got.Committed() {
			t.Errorf("at server %d the oldest payment is %v: %v", id, got, err)
		}
		if after := wholeFeed(t, reader); len(after) <= accounts || !reflect.DeepEqual(before, after) {
			t.Errorf("the feed had %d postings, and at server %d it has %d, or other ones", len(before), id, len(after))
		}
	}
	// A door turns to another replica if one cannot answer, so also see that none lacked anything.
	for _, state := range c.States(t.Context(), c.Servers()...) {
		if m := state.GetMetrics(); m["segments_copied_total"] < 2 || m["segments_lacking"] != 0 {
			t.Errorf("server %d copied %d segments, and lacks %d", state.GetServer(), m["segments_copied_total"], m["segments_lacking"])
		}
	}
}

var livePayments = flag.Int64("payments", 3_000_000, "how many payments BenchmarkReplace makes first")

// BenchmarkReplace times a follower from an empty disk to ready, while 2,500 payments
// a second go on, and reports the longest that one of those waited. Run it with -benchtime 3x.
func BenchmarkReplace(b *testing.B) {
	const accounts, rate = 1_250_000, 2500
	c := oneShard(b, accounts, 24*time.Hour, 1_000_000)
	payer := localtest.Dial(b, c, "1.1", client.Config{})
	var paid, longest atomic.Int64
	var group sync.WaitGroup
	for range 2000 {
		group.Go(func() {
			for paid.Load() < *livePayments && b.Context().Err() == nil {
				if p, _ := payAtRandom(b.Context(), payer, accounts); p.Committed() {
					paid.Add(1)
				}
			}
		})
	}
	group.Wait()
	leader, err := c.Leader(b.Context(), 0)
	check(b, err)
	payer = localtest.Dial(b, c, "1.2", client.Config{First: c.Config.Server(leader).Door})
	b.Cleanup(group.Wait)
	group.Go(func() {
		for start, n := time.Now(), 0; b.Context().Err() == nil; n++ {
			due := start.Add(time.Duration(n) * time.Second / rate)
			time.Sleep(time.Until(due))
			group.Go(func() {
				_, _ = payAtRandom(b.Context(), payer, accounts) // one that fails shows as a long wait
				waited := int64(time.Since(due))
				for old := longest.Load(); waited > old && !longest.CompareAndSwap(old, waited); {
					old = longest.Load()
				}
			})
		}
	})
	follower := leader%3 + 1
	for b.Loop() {
		replace(b, c, follower)
	}
	b.ReportMetric(time.Duration(longest.Load()).Seconds()*1000, "longest-wait-ms")
	b.ReportMetric(megabytesIn(b, filepath.Join(c.DataDir(follower), "state")), "state-MB")
}

func megabytesIn(b *testing.B, folder string) (sum float64) {
	check(b, filepath.Walk(folder, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // Pebble removes files meanwhile
			sum += float64(info.Size()) / 1e6
		}
		return nil
	}))
	return sum
}
