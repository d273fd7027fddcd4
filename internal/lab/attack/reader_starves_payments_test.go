//go:build heavy

package attack

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// An operator whose role is only to read keeps a few hundred reads under way, through the
// ordinary client, which obeys its window. Members must still be able to pay and keep their leases.
func TestAReadOnlyOperatorCannotStopPayments(t *testing.T) {
	const readers = 512
	c := localtest.Start(t, localcluster.Options{Env: []string{"GOMAXPROCS=2"}})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	till := localtest.Dial(t, c, "1.1", client.Config{})

	auditor := identity.Identity{Role: identity.RoleReader, Terminal: domain.Terminal(0, 2)}
	if err := c.Enrol(auditor); err != nil {
		t.Fatal(err)
	}
	settings, err := client.LoadCredentials(c.TerminalDir(auditor.Terminal))
	if err != nil {
		t.Fatal(err)
	}
	reader, err := client.Dial(t.Context(), client.Config{Servers: c.Config.Doors(), TLS: settings})
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()

	payFive := func() (paid int, last error) {
		for range 5 {
			terms := client.Transfer(1, 2, 1, "EUR")
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			if p, err := till.Pay(ctx, till.NewID(terms), terms); err == nil && p.Committed() {
				paid++
			} else {
				last = err
			}
			cancel()
		}
		return paid, last
	}
	if paid, err := payFive(); paid != 5 {
		t.Fatal("before the reads:", err)
	}
	lease, err := till.Acquire(t.Context(), client.Resource{Name: "job"}, client.LeaseOptions{})
	if err != nil {
		t.Fatal(err)
	}

	reading, stop := context.WithCancel(t.Context())
	var all sync.WaitGroup
	var reads atomic.Int64
	for range readers {
		all.Go(func() {
			for reading.Err() == nil {
				if _, err := reader.Do(reading, &pb.Request{Body: &pb.Request_ListAccounts{ListAccounts: &pb.ListAccountsRequest{Member: 9}}}); err == nil {
					reads.Add(1)
				}
			}
		})
	}
	time.Sleep(time.Second)
	began, cpu := time.Now(), c.Sum(t.Context(), "cpu_us_total")
	paid, last := payFive()
	took := time.Since(began)
	t.Logf("%d reads a second; the three servers used %.1f cores together", int(float64(reads.Load())/(took.Seconds()+1)),
		float64(c.Sum(t.Context(), "cpu_us_total")-cpu)/float64(took.Microseconds()))
	lost := lease.Context().Err() != nil
	stop()
	all.Wait()
	if paid < 5 || lost {
		t.Errorf("while one read-only operator read, %d of 5 payments committed within 3 s each (%v); the lease was lost: %t", paid, last, lost)
	}
}
