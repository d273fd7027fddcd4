package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/call"
	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
)

const (
	faultsFor = 10 * time.Second
	// recoverWithin is how long after the faults every replica must take part again. A disk may stay stalled for 3 s of it.
	recoverWithin = 10 * time.Second
	// clearWithin is how long a cluster that has at most one fault may take to commit a payment.
	clearWithin = 5 * time.Second
	// decideWithin is what termination allows after a vote deadline.
	decideWithin = 5 * time.Second
)

// A Result is what came of one seed.
type Result struct {
	// Err is the first breach of a promise, if any.
	Err error
	// Digest covers every packet and when it was sent.
	Digest uint64
	// Counts say what the run exercised.
	Counts map[string]int
}

// Run simulates the cluster, the load and the faults that a seed stands for. It tells the story to trace, unless that is nil.
func Run(seed uint64, trace io.Writer) Result {
	rng := rand.New(rand.NewPCG(seed, 0))
	shape := randomShape(rng)
	shape.sharePackets = seed%3 == 0
	w := newWorld(rng, shape, trace)
	w.note("%+v", w.shape)
	w.play()
	result := Result{w.failure, w.digest.Sum64(), w.counts}
	w.close()
	return result
}

func randomShape(rng *rand.Rand) shape {
	choose := func(from ...int) int { return from[rng.IntN(len(from))] }
	s := shape{shards: choose(1, 2, 2, 3, 3), replicas: choose(1, 3, 3, 3, 3, 5), keepEntries: uint64(choose(8, 30, 200)),
		pace:     time.Duration(choose(0, 1, 2, 5)) * time.Millisecond,
		latency:  time.Duration(choose(100, 1000, 8000)) * time.Microsecond,
		syncTime: time.Duration(choose(100, 1000, 4000)) * time.Microsecond, limits: domain.DefaultLimits().Shard}
	s.limits.MaxVoteTimeout, s.limits.MaxLease, s.limits.MaxHold = maxVoteTimeout, maxLease, maxLease
	if choose(0, 0, 0, 1) == 1 {
		s.limits.OpenPayments, s.limits.InvitationsPerVoter, s.limits.WaitersPerResource = 16, 4, 4
	}
	return s
}

// begin formats and starts every server.
func (w *world) begin() *load {
	for _, s := range w.servers {
		s.format()
		s.start()
	}
	return newLoad(w)
}

func (w *world) play() {
	defer w.survive()
	l := w.begin()
	l.lying = pick(w, 0, 0.1, 0.4)
	l.start(pick(w, 20*time.Millisecond, 50*time.Millisecond, 150*time.Millisecond))

	// A run that has only a few kinds of fault goes deeper into each.
	n, share := &nemesis{world: w, backups: map[*server][]image{}}, pick(w, 0.1, 0.3, 1)
	for len(n.faults) == 0 {
		n.faults = slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return !w.chance(share) })
	}
	n.start(pick(w, 150*time.Millisecond, 400*time.Millisecond, time.Second))
	w.runFor(faultsFor)
	n.stop()
	w.awaitRecovery()

	// Faults that come and go can hide a cluster that works only once all are gone.
	if w.replicas > 1 {
		f, s := pick(w, lasting...), n.victim()
		for _, r := range w.replicasOf(s.shard) {
			if r.corrupted { // it may yet read the bad place, and a fault elsewhere would then be the second
				s = r
			}
		}
		w.note("LASTING FAULT: %s at %v", f.name, s)
		undo := f.do(n, s)
		w.runFor(w.between(0, 2*time.Second))
		l.probe(fmt.Sprintf("the one fault is %s at %v", f.name, s))
		undo()
		w.awaitRecovery()
	}
	l.finish()
}

// poll is runUntil for a condition that costs too much to test after every event.
func (w *world) poll(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; !done(); w.runFor(50 * time.Millisecond) {
		if w.now >= end || w.failure != nil {
			return false
		}
	}
	return true
}

func (w *world) allTakePart() bool {
	for _, s := range w.servers {
		if !s.takesPart() || w.leaderOf(s.shard) == nil {
			return false
		}
	}
	return true
}

func (w *world) awaitRecovery() {
	if w.poll(recoverWithin, w.allTakePart) || w.vouchIfStuck() && w.poll(recoverWithin, w.allTakePart) {
		return
	}
	for _, s := range w.servers {
		w.note("%v: %+v", s, s.status())
	}
	for _, s := range w.servers {
		if !s.takesPart() {
			w.fail("progress", "the faults are over, and %v is still %+v", s, s.status())
		}
	}
	w.fail("progress", "the faults are over, and a shard has no leader")
}

// vouchIfStuck is the operator, for the one stall that the design allows. A
// replica that rebooted waits for an entry that was never committed, and the only
// disk that had it is lost. The replica cannot know that it was not committed.
func (w *world) vouchIfStuck() (vouched bool) {
	for _, s := range w.servers {
		var floor domain.Position
		fmt.Sscanf(strings.Join(s.status().Troubles, ""), "it waits for a leader that has entry %d of term %d", &floor.Index, &floor.Term)
		lostOne := slices.ContainsFunc(w.replicasOf(s.shard), func(r *server) bool { return r.forgot })
		oneHasIt := slices.ContainsFunc(w.replicasOf(s.shard), func(r *server) bool { return !r.logEnd.Behind(floor) })
		if lostOne && !oneHasIt && !s.forgot {
			s.errand(func(n *node.Node) { n.Replica.Vouch() })
			w.counts["vouched for"]++
			vouched = true
		}
	}
	return vouched
}

// finish stops the terminals for good, and checks that the cluster finishes their work, leaks nothing and still clears payments.
func (l *load) finish() {
	l.stopped = true
	payments := &l.oracle.payments
	if !l.poll(maxVoteTimeout+decideWithin, func() bool { return payments.unfinished() == nil }) && l.failure == nil {
		l.fail("termination", "%+v is not finished", *payments.unfinished())
	}
	l.awaitQuiet()
	l.probe("the faults are over")
	l.awaitQuiet()
	payments.checkBooks(l.accounts)
	for _, s := range l.servers {
		s.errand(l.oracle.checkRows)
	}
	l.runFor(100 * time.Millisecond)
}

// probe checks that every shard soon commits a payment with the next.
func (l *load) probe(though string) {
	committed, end := 0, l.now+clearWithin
	var try func(shard int)
	try = func(shard int) {
		pay := l.transfer(l.prober, l.account(shard, accountsPerShard), l.account((shard+1)%l.shards, accountsPerShard+1))
		l.prober.send(pick(l.world, l.servers...), pay, func(answer call.Answer) {
			if p, ok := answer.(*domain.Payment); ok && p.State == domain.Committed {
				committed |= 1 << shard
			}
		})
		l.after(200*time.Millisecond, func() {
			if committed&(1<<shard) == 0 && l.now < end {
				try(shard)
			}
		})
	}
	for shard := range l.shards {
		try(shard)
	}
	if !l.runUntil(clearWithin, func() bool { return committed == 1<<l.shards-1 }) {
		l.fail("progress", "%s, and in %v only shards %b (a bit each) have committed a payment", though, clearWithin, committed)
	}
}

func (l *load) awaitQuiet() {
	if !l.poll(30*time.Second, func() bool { return l.leftOver() == "" }) {
		l.fail("progress", "the terminals have gone, and %s", l.leftOver())
	}
}

// leftOver says what a quiet cluster should not have.
func (l *load) leftOver() string {
	for _, t := range l.oracle.truths {
		leases, waiters := t.Leases.Count()
		if open, parts, messages := t.Coordinator.Open(), t.Participant.Open(), t.Ends.Backlog(); open+parts+messages+leases+waiters > 0 {
			return fmt.Sprintf("shard %d keeps %d payments, %d parts, %d messages, %d leases and %d waiters", t.Self, open, parts, messages, leases, waiters)
		}
	}
	for _, s := range l.servers {
		if last := l.oracle.truths[s.shard].last(); s.status().AppliedIndex != last {
			return fmt.Sprintf("%v has not reached entry %d: %+v", s, last, s.status())
		}
	}
	return ""
}
