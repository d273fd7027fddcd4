package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

const opening = 1_000_000_000

// realCluster is one shard, in which member 1 owns accounts 7 and 8.
func realCluster(t testing.TB) *localcluster.Cluster {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	localtest.Open(t, c, client.AccountRun{First: 7, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: opening})
	return c
}

// A fault takes a server away, and returns a function that brings it back.
type fault func(*localcluster.Cluster, domain.MachineID) (mend func() error)

var faults = map[string]fault{
	"killed": func(c *localcluster.Cluster, id domain.MachineID) func() error {
		c.Kill(id)
		return func() error { return c.Restart(id) }
	},
	"stopped": func(c *localcluster.Cluster, id domain.MachineID) func() error {
		err := c.Stop(id)
		return func() error { return errors.Join(err, c.Restart(id)) }
	},
	"frozen": func(c *localcluster.Cluster, id domain.MachineID) func() error {
		c.Freeze(id)
		return func() error { c.Thaw(id); return nil }
	},
}

func TestEveryPaymentIsMadeOnceWhileItsServerFails(t *testing.T) {
	c := realCluster(t)
	payer := localtest.Dial(t, c, "1.1", client.Config{})
	var (
		paid  atomic.Int64
		stop  atomic.Bool
		group sync.WaitGroup
	)
	t.Cleanup(group.Wait)
	for range 8 {
		group.Go(func() {
			for !stop.Load() {
				if p, err := payer.Pay(t.Context(), payer.NewID(terms), terms); !p.Committed() {
					t.Error(p, err)
					return
				}
				paid.Add(1)
			}
		})
	}
	for _, fault := range faults {
		mend := fault(c, domain.MachineID(payer.Server()))
		enough := paid.Load() + 100
		localtest.Eventually(t, func(context.Context) error {
			if paid.Load() < enough {
				return errors.New("payments have stalled")
			}
			return nil
		})
		if err := errors.Join(mend(), c.WaitReady(t.Context())); err != nil {
			t.Error(err)
		}
	}
	stop.Store(true)
	group.Wait()
	if got := must(payer.Account(t.Context(), 8)).Balance.Int64() - opening; got != 250*paid.Load() {
		t.Fatalf("%d payments of 250 moved %d", paid.Load(), got)
	}
}

func TestOppositeOrdersNeitherDeadlockNorOverlap(t *testing.T) {
	c := realCluster(t)
	a, b := client.Resource{Account: 7}, client.Resource{Name: "counter"}
	var group sync.WaitGroup
	for name, resources := range map[string][]client.Resource{"1.1": {a, b}, "1.2": {b, a}} {
		holder := localtest.Dial(t, c, name, client.Config{GRPC: name == "1.2"})
		group.Go(func() {
			for range 20 {
				all := must(holder.AcquireAll(t.Context(), resources, client.LeaseOptions{}))
				ctx, fenced := all.Context(), terms
				fenced.Fences = all.Fences()
				version := must(holder.Get(ctx, b)).Version
				if p := must(holder.Pay(ctx, holder.NewID(fenced), fenced)); !p.Committed() {
					t.Error(p)
				}
				must(all.Each[0].Put(ctx, version+1, []byte(name)))
				if err := all.Release(t.Context()); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	if got := must(localtest.Dial(t, c, "1.3", client.Config{}).Get(t.Context(), b)).Version; got != 40 {
		t.Fatalf("40 turns counted to %d", got)
	}
}

func TestARevokedTerminalIsToldWhyOverFramesAndGRPC(t *testing.T) {
	c := realCluster(t)
	terminal := domain.Terminal(1, 9)
	if err := localtest.Operator(t, c).Revoke(t.Context(), client.Terminal{Member: 1, Number: 9}); err != nil {
		t.Fatal(err)
	}
	for _, config := range []client.Config{{}, {GRPC: true}} {
		config.TLS = must(c.Authority.Issue(identity.Terminal(terminal))).ClientTLS()
		localtest.Eventually(t, func(ctx context.Context) error {
			conn, err := client.Connect(ctx, c.Config.Server(1).Door, config)
			if err == nil {
				conn.Close()
			}
			if !errors.Is(err, client.Revoked) {
				return fmt.Errorf("with GRPC %v, connecting said: %v", config.GRPC, err)
			}
			return nil
		})
	}
}

func TestAListenerMovesOffTheLeader(t *testing.T) {
	c := realCluster(t)
	tls := must(c.Authority.Issue(identity.Terminal(domain.Terminal(1, 1)))).ClientTLS()
	localtest.Eventually(t, func(ctx context.Context) error { // since there may be an election
		leader := must(c.Leader(ctx, 0))
		listener, err := client.Dial(ctx, client.Config{Servers: []string{c.Config.Server(leader).Door}, TLS: tls, Listen: true})
		if err != nil {
			return err
		}
		defer listener.Close()
		if listener.Server() == uint32(leader) {
			return fmt.Errorf("it stayed on server %d, which leads", leader)
		}
		return nil
	})
}

// BenchmarkFailover times a payment made just after the client's server has
// failed. Run it with -benchtime 10x.
func BenchmarkFailover(b *testing.B) {
	for name, fault := range faults {
		b.Run("follower-"+name, func(b *testing.B) { failOver(b, fault, 1) })
		b.Run("leader-"+name, func(b *testing.B) { failOver(b, fault, 0) })
	}
}

func failOver(b *testing.B, fault fault, afterLeader domain.MachineID) {
	c := realCluster(b)
	var worst time.Duration
	for b.Loop() {
		b.StopTimer()
		victim := (must(c.Leader(b.Context(), 0))-1+afterLeader)%3 + 1
		payer := localtest.Dial(b, c, "1.1", client.Config{First: c.Config.Server(victim).Door})
		mend := fault(c, victim)
		b.StartTimer()
		began := time.Now()
		must(payer.Pay(b.Context(), payer.NewID(terms), terms))
		worst = max(worst, time.Since(began))
		b.StopTimer()
		payer.Close()
		if err := errors.Join(mend(), c.WaitReady(b.Context())); err != nil {
			b.Fatal(err)
		}
		b.StartTimer()
	}
	b.ReportMetric(worst.Seconds()*1000, "worst-ms")
}
