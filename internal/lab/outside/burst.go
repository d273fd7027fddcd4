//go:build linux

package main

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// The shop's bursts go from several accounts to the last of them.
const (
	firstBursting = 70
	bursting      = 8
	burstSize     = 12_000
)

// playBurst sends two bursts beside the usual load. In the first a shard is short of processor time, and in the second its leader is killed.
func (w *world) playBurst() {
	const payee = firstBursting + bursting - 1
	for a := range uint64(bursting) {
		must(w.open(firstBursting+a, "EUR", 1_000_000))
	}
	burst := func() {
		c, proposals := w.as(term(shop, 1)), make([]client.Proposal, burstSize)
		for i := range proposals {
			proposals[i].Terms = client.Transfer(firstBursting+uint64(i)%(bursting-1), payee, 1, "EUR")
			proposals[i].Terms.VoteTimeout = 10 * time.Second
		}
		c.NewIDs(proposals)
		start := w.rec.now()
		c.PayEach(within(30*time.Second), proposals, func(i int, r client.Result) {
			w.rec.op(Op{Kind: "payAll", Who: term(shop, 1), ID: proposals[i].ID, Result: resultOf(r.Payment)}, start, r.Err)
		})
		progress("a burst went from %s to %s", seconds(start), seconds(w.rec.now()))
	}
	for _, kind := range []string{"throttle", "kill"} {
		time.Sleep(5 * time.Second)
		w.strike(kind, func(e *episode) {
			bursting, ended := context.WithCancel(context.Background())
			go func() { burst(); ended() }()
			if kind == "kill" {
				time.Sleep(between(e.rng, 100, 400))
				e.kill(e.leader(0))
			} else {
				e.throttle(bursting, e.ofShard(0))
			}
			<-bursting.Done()
		})
	}
	time.Sleep(5 * time.Second)
}

// throttle lets some servers run for only a small part of each moment, so that a burst which the record can hold is too much for them.
func (e *episode) throttle(ctx context.Context, servers []uint32) {
	e.Doors = append(e.Doors, servers...)
	for ctx.Err() == nil {
		for _, n := range servers {
			e.signal(n, syscall.SIGSTOP)
		}
		time.Sleep(20 * time.Millisecond)
		for _, n := range servers {
			e.signal(n, syscall.SIGCONT)
		}
		time.Sleep(time.Millisecond)
	}
}

// checkBursts needs each payment of a burst to commit, unless it was refused and left nothing. The bystander, who sends little, must not be turned away.
func (c *checker) checkBursts() {
	var during []Span
	for _, o := range c.Ops {
		p := c.payments[keyOf(o.ID.Proto())]
		if o.Kind != "payAll" || o.Who.Member != shop {
			continue
		}
		if n := len(during) - 1; n >= 0 && during[n].From == o.Start {
			during[n].To = o.End
		} else {
			during = append(during, Span{o.Start, o.End})
		}
		c.expect(168, p.committed() && o.OK || (o.Refused || p.abortedAs(pb.Code_CODE_EXPIRED)) && p.terms == nil, "it began and did not commit, or got no answer: %v after %v", o, p.events)
	}
	for _, o := range c.Ops {
		if p := c.payments[keyOf(o.ID.Proto())]; o.Kind == "clean" && p != nil && overlapsAny(Span{o.Start, o.End}, during) {
			refused := slices.ContainsFunc(p.events, func(e *Event) bool { return e.code() == pb.Code_CODE_OVERLOADED })
			c.expect(168, o.OK && !refused, "a member that sends little was held back: %v", p.events)
		}
	}
}
