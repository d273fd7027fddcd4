//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// longLease is longer than any scene's faults, so no waiter's turn comes while they last.
var longLease = client.LeaseOptions{TTL: 2 * time.Minute}

// queueUp has waiters queue behind a holder, after some that fall silent. When the faults are over, the holder lets go.
// Each live waiter must then be served, sooner than one silent waiter's lease would end. The usual rules judge the order.
func (w *world) queueUp(promise int, r client.Resource, waiters []terminal, faults func()) {
	holder, err := w.as(term(1, 2)).Acquire(patiently(), r, longLease)
	must(err)
	rng := w.random("silent waiters")
	for ticket := range uint64(20) {
		acquire := &pb.AcquireRequest{Resource: r.Proto(), Ticket: ticket + 1, Serial: uint64(time.Now().UnixMicro()), TtlMs: 120_000, WaitLimitMs: 600_000}
		w.once(rng, term(1, 3), &pb.Request{Body: &pb.Request_Acquire{Acquire: acquire}})
	}
	var queued, served sync.WaitGroup
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	for _, who := range waiters {
		queued.Add(1)
		placed := sync.OnceFunc(queued.Done)
		options := longLease
		options.Queued = func(int) { placed() }
		served.Go(func() {
			defer placed()
			lease, err := w.as(who).Acquire(ctx, r, options)
			w.rec.probe(promise, err == nil, "%v kept asking, and was not served: %v", who, err)
			if err == nil {
				persist(func() error { return lease.Release(patiently()) })
			}
		})
		time.Sleep(time.Millisecond)
	}
	queued.Wait()
	faults()
	time.Sleep(10 * time.Second) // every waiter has a new 6 s after a fault
	persist(func() error { return holder.Release(patiently()) })
	time.AfterFunc(100*time.Second, cancel)
	served.Wait()
}

// crowd connects many terminals, each with a client of its own, and makes a lock that they share.
func (w *world) crowd() (r client.Resource, waiters []terminal) {
	r = client.Resource{Owner: 1, Name: "queue"}
	must(second(w.as(term(1, 1)).DeclarePool(patiently(), r, 1, 2, 3, 4, 5)))
	for n := range uint32(traders * doomedEach) {
		if w.as(doomedTerminal(n)) == nil {
			must(w.connect(doomedTerminal(n)))
		}
		waiters = append(waiters, doomedTerminal(n))
	}
	return r, waiters
}

// pauseAll is longer than a waiter's grace, and nobody can replace a leader meanwhile.
func (w *world) pauseAll() {
	w.strike("long-pause", func(e *episode) {
		e.pause(e.servers()...)
		time.Sleep(8 * time.Second)
	})
}

func (w *world) playLongPause() {
	r, waiters := w.crowd()
	w.queueUp(96, r, waiters, func() {
		w.pauseAll()
		w.strike("kill", func(e *episode) {
			e.kill(e.leader(0), e.leader(1))
			time.Sleep(8 * time.Second)
		})
		w.strike("kill-all", func(e *episode) { e.kill(e.servers()...) })
	})
}

// longOutage lets the clients back off for long. Then every site but one comes back.
func (w *world) longOutage() {
	w.strike("long-pause", func(e *episode) {
		e.pause(e.servers()...)
		time.Sleep(25 * time.Second)
		back := e.others(e.site()...)
		e.kill(back...)
		for _, n := range back {
			e.start(n)
		}
		time.Sleep(15 * time.Second)
	})
}

func (w *world) playLongOutage() {
	r, waiters := w.crowd()
	w.queueUp(96, r, waiters, w.longOutage)
}

func (w *world) playLongQueue() {
	w.queueUp(15, client.Resource{Account: 1}, slices.Repeat([]terminal{term(1, 1)}, 5000), func() {
		for _, n := range w.servers() {
			megabytes := w.residentBytes(n) >> 20
			w.rec.probe(15, megabytes < 1024, "server %d takes %d MiB", n, megabytes)
		}
		w.pauseAll()
		w.longOutage()
	})
}

func (c *cluster) residentBytes(n uint32) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running[n] == nil {
		return 0
	}
	statm, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", c.running[n].Process.Pid))
	must(err)
	var size, resident int
	must(second(fmt.Sscan(string(statm), &size, &resident)))
	return resident * os.Getpagesize()
}
