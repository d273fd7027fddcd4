package main

import (
	"flag"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

var (
	cutAccounts = flag.Int("cut-accounts", 10_000, "accounts for BenchmarkAuditAndBackup")
	cutPayments = flag.Int("cut-payments", 10_000, "payments for BenchmarkAuditAndBackup")
)

// BenchmarkAuditAndBackup reads one shard of three real servers, with all its payments in the live state.
func BenchmarkAuditAndBackup(b *testing.B) {
	limits := domain.DefaultLimits()
	limits.Budget.KeptBytes = 1e9
	limits.Budget.GatewayKeptBytes = 1e9
	limits.Total.KeptBytes = 1e9
	c := localtest.Start(b, localcluster.Options{Limits: &limits})
	for first := 0; first < *cutAccounts; first += 50_000 {
		count := min(50_000, *cutAccounts-first)
		localtest.Open(b, c, client.AccountRun{First: uint64(first + 1), Count: uint64(count), Owner: 1, Currency: "EUR", OpeningBalance: 1e9})
	}
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	credentials, err := c.Authority.Issue(identity.Gateway(domain.Terminal(1, 1)))
	must(err)
	gateway, err := client.Dial(b.Context(), client.Config{Servers: c.Config.Doors(), TLS: credentials.ClientTLS(), Pace: time.Millisecond})
	must(err)
	defer gateway.Close()
	var started atomic.Uint64
	var group sync.WaitGroup
	for range 2000 {
		group.Go(func() {
			for n := started.Add(1); n <= uint64(*cutPayments); n = started.Add(1) {
				from := n * 7919 % uint64(*cutAccounts-1)
				terms := client.Transfer(from+1, from+2, 1, "EUR")
				if err := committed(gateway.Pay(b.Context(), gateway.NewID(terms), terms)); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	group.Wait()

	dir := b.TempDir()
	take := func() *cut.Cut {
		taken, err := cut.Take(b.Context(), c.Config.Doors(), c.Operator.ClientTLS())
		must(err)
		b.Cleanup(taken.Close)
		return taken
	}
	b.Run("audit", func(b *testing.B) {
		for b.Loop() {
			if report := take().Audit(b.Context()); !report.Passed() {
				b.Fatal(report)
			}
		}
	})
	b.Run("backup", func(b *testing.B) {
		for b.Loop() {
			m, err := take().BackUp(b.Context(), dir)
			if err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(m.Bytes())/1e6, "MB")
		}
	})
}
