//go:build linux

package main

import (
	"context"
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var (
	line    = client.Resource{Owner: bystander, Name: "line"}    // its waiters never give up
	elastic = client.Resource{Owner: bystander, Name: "elastic"} // it is resized, and operators end its leases
)

// look reads a resource's holders, or its value, at any door.
func (s story) look() {
	r := oneOf(s.rng, lock, pool, line, elastic, client.Resource{Account: 1}, client.Resource{Account: 7}).Proto()
	s.once(s.rng, operator, oneOf(s.rng,
		&pb.Request{Body: &pb.Request_Inspect{Inspect: &pb.InspectRequest{Resource: r}}},
		&pb.Request{Body: &pb.Request_Watch{Watch: &pb.WatchRequest{Resource: r, Wait: s.chance(50)}}},
		&pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Resource: r}}}))
}

// useLease takes a lease, writes and pays under it, and records the last time at which its context was alive.
func (s story) useLease(load context.Context, r client.Resource) {
	who, start, abandons := term(bystander, 1), s.rec.now(), r == elastic && s.chance(10)
	ttl := s.rec.MaxLease
	if r == elastic {
		ttl = between(s.rng, 600, 2000)
	}
	c := s.as(who)
	lease, err := c.Acquire(load, r, client.LeaseOptions{TTL: ttl, NoRenewal: abandons})
	if r == line && load.Err() == nil {
		s.rec.op(Op{Kind: "waiter", Who: who}, start, err)
	}
	if err != nil {
		return
	}
	s.busy.Go(func() {
		alive := Time(0)
		for now := s.rec.now(); lease.Context().Err() == nil; now = s.rec.now() {
			alive = now
			sleep(lease.Context(), 10*time.Millisecond)
		}
		s.rec.op(Op{Kind: "context", N: lease.Token, Text: text(r.Proto())}, alive, nil)
	})
	s.together(func(s story) {
		if v, err := c.Get(patiently(), r); err == nil && r == line {
			_, _ = lease.Put(patiently(), v.Version+1, fmt.Appendf(nil, "%x", s.rng.Uint64()))
		}
	}, func(s story) {
		t := s.cleanTerms()
		t.Fences, t.VoteTimeout = []client.Fence{{Resource: r, Token: lease.Token}}, 3*time.Second
		s.once(s.rng, who, payRequest(c.NewID(t), t, false))
	}, func(s story) {
		if r == elastic && s.chance(20) {
			start := s.rec.now()
			_, err := s.as(operator).EndLease(patiently(), r, lease.Token)
			s.rec.op(Op{Kind: "end-lease", N: lease.Token}, start, err)
		}
		time.Sleep(between(s.rng, 0, 300))
	})
	if !abandons {
		_ = lease.Release(patiently())
	}
}

func (s story) resize() {
	_, _ = s.as(term(bystander, 1)).DeclarePool(patiently(), elastic, 1+s.rng.Uint32N(poolSlots))
}
