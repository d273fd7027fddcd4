package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
)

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
	return w.filesOnTheWay == 0
}

// twoLossesHideAQuorum is the budget's row for two lost disks. They heal by themselves unless the rest
// of a quorum may be old copies: most witnesses, and as many replicas as a majority still needs.
func (w *world) twoLossesHideAQuorum(shard domain.ShardID) bool {
	replicas := w.replicasOf(shard)
	lost := count(replicas, func(s *server) bool { return s.forgot })
	unproven := count(replicas, func(s *server) bool { return !s.forgot && !s.takesPart() })
	proven := count(w.witnessesOf(shard), func(s *server) bool { return s.proven(shard) })
	return lost >= 2 && lost+unproven >= w.majority() && proven < w.majority()
}

// vouchAfterLoss is the operator of a shard that has lost a disk, and has no witnesses or has lost one of theirs too,
// or that has lost two while most witnesses are unproven.
// It vouches only as advised, and only for true disks.
func (w *world) vouchAfterLoss() {
	advises := func(problem string) bool { return strings.Contains(problem, "has lost a disk, and has no witnesses") }
	advised := func(s *server) bool { return slices.ContainsFunc(s.status().HealthProblems, advises) }
	// A corrupt disk may take part for a while, and be set aside only when the bad place is read.
	forgot := func(s *server) bool {
		return s.forgot || s.corrupted && s.status().Role == "rejoining" && s.status().LastIndex == 0
	}
	for _, s := range w.servers {
		lost := slices.ContainsFunc(w.replicasOf(s.shard), forgot) || w.resumed.ofShard(s.shard)
		unwitnessed := !w.hasWitnesses() || slices.ContainsFunc(w.witnessesOf(s.shard), func(witness *server) bool { return witness.blank(s.shard) })
		isTrue := !s.forgot || w.resumed != nil && slices.Contains(w.trueAgain, s)
		twoLost := w.twoLossesHideAQuorum(s.shard) && slices.ContainsFunc(w.replicasOf(s.shard), advised) // a sound one is named by the others
		if isTrue && (lost && unwitnessed && advised(s) || twoLost) {
			s.post(func(n *node.Replica) { _ = n.Raft.Vouch() }) // if it refuses, the shard does not recover
		}
	}
}

func (w *world) awaitRecovery() {
	recovered := func() bool {
		w.vouchAfterLoss()
		return w.allTakePart()
	}
	if w.poll(recoverWithin, recovered) {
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

// awaitPayments stops the terminals for good, and checks that the cluster finishes their work, leaks nothing and still clears payments.
func (l *load) awaitPayments() {
	l.stopped = true
	payments := &l.oracle.payments
	if !l.poll(maxVoteTimeout+decideWithin, func() bool { return payments.unfinished() == nil }) && l.failure == nil {
		l.fail("termination", "%+v is not finished", *payments.unfinished())
	}
	l.awaitQuiet()
	l.probe("the faults are over")
	l.awaitQuiet()
}

// finish is awaitPayments, and then checks all that the cluster keeps.
func (l *load) finish() {
	l.awaitPayments()
	l.oracle.payments.checkBooks(slices.Concat(l.oracle.controls.finish(), l.oracle.guards.accounts(), l.oracle.screening.accounts(), l.oracle.scheme.accounts(), l.accounts))
	l.oracle.periods.finish()
	l.awaitDoors()
	l.awaitFloors()
	l.awaitCollection()
	l.awaitBackups()
	unchecked := len(l.servers)
	for _, s := range l.servers {
		s.post(l.oracle.checkRows)
		s.post(l.oracle.history.readThrough)
		s.post(func(*node.Replica) { unchecked-- })
	}
	l.poll(time.Second, func() bool { return unchecked == 0 })
}

// probe checks that every shard soon commits a payment to an account on the next shard.
// If not, the failure begins with circumstances.
func (l *load) probe(circumstances string) {
	committed, stop := l.keepPaying(func(shard int) int { return (shard + 1) % l.shards })
	defer stop()
	if !l.runUntil(clearWithin, func() bool { return !slices.Contains(committed, false) }) {
		l.fail("progress", "%s, and in %v shard %d has committed no payment", circumstances, clearWithin, slices.Index(committed, false))
	}
}

// keepPaying proposes payments from each shard to its payee until one commits, or stop is called. committed is kept up to date, by shard.
func (l *load) keepPaying(payee func(shard int) int) (committed []bool, stop func()) {
	committed = make([]bool, l.shards)
	stopped := false
	var try func(shard int)
	try = func(shard int) {
		pay := l.transfer(l.prober, l.account(shard, accountsPerShard), l.account(payee(shard), accountsPerShard+1))
		l.prober.send(pick(l.world, l.hosts...), pay, func(answer call.Answer) {
			if p, ok := answer.(*domain.Payment); ok && p.State == domain.Committed {
				committed[shard] = true
			}
		})
		l.after(200*time.Millisecond, func() {
			if !committed[shard] && !stopped {
				try(shard)
			}
		})
	}
	for shard := range l.shards {
		try(shard)
	}
	return committed, func() { stopped = true }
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
		if last := l.oracle.listed[s.shard].lastNews; s.status().AppliedIndex < last {
			return fmt.Sprintf("%v has not reached entry %d: %+v", s, last, s.status())
		}
	}
	return ""
}
