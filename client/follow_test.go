package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// startFollowed starts a cluster with a window of two seconds. Member 1 owns account 1, and member 2 the next eight.
func startFollowed(t testing.TB, shards int) (c *localcluster.Cluster, payer, follower *client.Client) {
	limits := domain.DefaultLimits()
	limits.Shard.Window = 2 * time.Second
	limits.Shard.SegmentRows = 8
	c = localtest.Start(t, localcluster.Options{Shards: shards, Replicas: 3, Limits: &limits})
	localtest.Open(t, c,
		client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: opening},
		client.AccountRun{First: 2, Count: 8, Owner: 2, Currency: "EUR"})
	return c, localtest.Dial(t, c, "1.1", client.Config{}), localtest.Dial(t, c, "2.1", client.Config{})
}

// payOne pays a cent, with another id if one expires on its way.
func payOne(ctx context.Context, payer *client.Client, to uint64) client.PaymentID {
	for terms := client.Transfer(1, to, 1, "EUR"); ; {
		if p := must(payer.Pay(ctx, payer.NewID(terms), terms)); p.State == client.Committed {
			return p.ID
		}
	}
}

func TestAFollowerGetsEachPostingOnceUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c, payer, follower := startFollowed(t, 2)
	const payments = 48
	var paying sync.WaitGroup
	defer paying.Wait()
	pay := func(n int) { paying.Go(func() { payOne(ctx, payer, uint64(2+n%8)) }) }

	pay(0)
	received, balances, shards := 0, map[uint64]int64{}, map[uint32]bool{}
	for page, err := range follower.Follow(ctx, "") {
		if e, ok := errors.AsType[*client.Error](err); ok && e.Code == client.Revoked && received == payments {
			break
		}
		if err != nil || received == payments {
			t.Fatalf("after %d postings: %+v, %v", received, page, err)
		}
		for _, p := range page.Postings {
			balances[p.Account]++
			shards[p.Shard] = true
			if p.Balance.Int64() != balances[p.Account] {
				t.Fatalf("got %+v, want the balance %d", p, balances[p.Account])
			}
			received++
			switch received {
			case payments / 2:
				door := domain.MachineID(follower.Server())
				c.Kill(door)
				if err := c.Restart(door); err != nil {
					t.Fatal(err)
				}
			case payments:
				localtest.Revoke(t, c, "2.1")
			}
			pay(received)
		}
	}
	if len(shards) != 2 {
		t.Errorf("the postings came from the shards %v, want both", shards)
	}
}

// BenchmarkFollow times a posting's way to its follower, from when its payer hears that it has
// committed, while 1,000 other members follow their own feeds and get nothing.
func BenchmarkFollow(b *testing.B) {
	ctx := b.Context()
	c, payer, follower := startFollowed(b, 1)
	const idle = 1000
	for member := range idle {
		other := localtest.Dial(b, c, fmt.Sprintf("%d.1", 10+member), client.Config{})
		go other.Follow(ctx, "")(func(client.Page, error) bool { return true })
	}
	pages := make(chan client.Page)
	go follower.Follow(ctx, "")(func(page client.Page, err error) bool {
		if err == nil {
			pages <- page
		}
		return err == nil
	})
	time.Sleep(2 * time.Second)
	reads := c.Sum(ctx, "history_reads_total")
	var waits []time.Duration
	for b.Loop() {
		time.Sleep(time.Duration(len(waits)%50) * time.Millisecond) // so as not to keep step with the door
		payOne(ctx, payer, 2)
		committed := time.Now()
		<-pages
		waits = append(waits, time.Since(committed))
	}
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(c.Sum(ctx, "history_reads_total")-reads)/float64(len(waits)), "reads/op")
}
