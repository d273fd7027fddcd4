package leader

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
)

// A waiter's place is replicated, but whether it still waits is known only here.
// Those silent for the grace period are dropped together, so that 5,000 dead
// waiters do not cost 5,000 leases. So is one whose turn came, and which has not
// accepted its lease. A new leader gives everyone a new period.
const (
	grace      = 6 * time.Second
	sweepEvery = 500 * time.Millisecond
	maxDropped = 8192 // in one entry
	// mostPerEntry is the most of the time between two entries that counts as silence.
	mostPerEntry = 500 * time.Millisecond
	// After a gap of outageGap, doors have given calls up, and clients are waiting to ask
	// again or looking for another server. So everyone gets a new period then too, and the gap does not count against leases.
	outageGap = 1500 * time.Millisecond
	// longestSilence ends those new periods, or a shard that stalls every few seconds would never drop anyone.
	longestSilence = 3 * grace
	// timeToRenew is how long a lease must be sure to last, for its waiter to be told of it before it has accepted it.
	timeToRenew = grace / 2
	// A call shows that its waiter is alive for freshFor, which is no more than it might spend on its way.
	freshFor = 50 * time.Millisecond
)

// A silenceClock times the waiters. It runs only while this leader applies entries. Otherwise:
// the leader is paused, or its log stalls, and it blames the waiters for what it could not hear or answer.
type silenceClock struct {
	listened  time.Duration // what it shows
	resumed   time.Duration // what it showed when the last outage ended
	appliedAt domain.LeaseTime
	sweptAt   domain.LeaseTime
	found     []lease.Key // by the last sweep, and not yet in an entry
	cutOff    bool        // it found half of the servers out of reach
}

// lastHeard is when, on the silenceClock, and where a waiter was last heard from.
type lastHeard struct {
	at      time.Duration
	excused time.Duration    // when its door was last found to be out of reach
	door    domain.MachineID // or 0 if only an earlier leader has heard it
	era     uint16           // that door's, which ends if it restarts or connects again
	left    bool             // that door has been away since, so the waiter may be looking for another
}

func keyOf(a *ask, r domain.Resource, ticket domain.Ticket) lease.Key {
	return lease.Key{Resource: r, Terminal: a.call.Caller, Ticket: ticket}
}

// holds reports whether a terminal has the lease or the place that it names.
func (l *Leader) holds(terminal domain.TerminalID, r domain.Resource, token domain.Token, ticket domain.Ticket) bool {
	var problem *domain.Problem
	if ticket != 0 {
		_, problem = l.shard.Leases.Standing(lease.Key{Resource: r, Terminal: terminal, Ticket: ticket}, 0)
	} else {
		_, problem = l.shard.Leases.Check(domain.Fence{Resource: r, Token: token, Holder: terminal})
	}
	return problem == nil
}

// renewalIsDue reports whether a renewal is its holder's, and asks for noticeably more than it has.
func (l *Leader) renewalIsDue(holder domain.TerminalID, r *call.Renew) bool {
	held, problem := l.shard.Leases.Check(domain.Fence{Resource: r.Resource, Token: r.Token, Holder: holder})
	if problem != nil {
		return false
	}
	left := held.ValidFor - l.now().Sub(l.shard.Now.Lease)
	return left < min(r.TTL, l.shard.Limits.MaxLease)*7/8
}

func (l *Leader) receiveRelease(a *ask, r *call.Release) {
	class := l.claim(a, l.holds(a.call.Caller, r.Resource, r.Token, r.Ticket))
	if class == call.Finishing {
		l.hurryQueue(r.Resource)
	}
	l.enqueue(a, class)
}

// passOn follows a release into its entry. A waiter that will not renew must show that it is alive before it has its lease,
// which takes a second entry. So while a queue moves, each is made to ask again one turn early, and that call accepts the lease in the entry that grants it.
func (l *Leader) passOn(r *round, holder domain.TerminalID, release *call.Release) {
	if !l.queueMoving() || release.Resource != l.handedOn || release.Ticket != 0 || !l.holds(holder, release.Resource, release.Token, 0) {
		return
	}
	for before := range 2 {
		k := l.shard.Leases.Waiter(release.Resource, before)
		a := l.onLease[k]
		switch {
		case a == nil || a.call.Request.(*call.Await).Renews:
		case l.shard.Now.Lease.Sub(a.arrived) > freshFor:
			l.answerAwait(a, k)
		case before == 0:
			delete(l.onLease, k)
			l.held.Stop(a)
			a.read = false
			l.log(r, a)
		}
	}
}

// receivePut keeps a value out of the log unless its token is good.
func (l *Leader) receivePut(a *ask, r *call.Put) {
	a.read = !l.holds(a.call.Caller, r.Resource, r.Token, 0)
	if a.read {
		l.enqueue(a, call.Other)
	} else {
		l.enqueueWithDeposit(a, call.Other)
	}
}

func (l *Leader) rereadPut(a *ask, r *call.Put) {
	if problem := l.shard.Leases.Verify(domain.Fence{Resource: r.Resource, Token: r.Token, Holder: a.call.Caller}); problem != nil {
		l.reply(a, problem)
	} else {
		l.receivePut(a, r)
	}
}

// heardFrom notes that a waiter is alive, and reports whether it is still in its queue. Its silence counts until it has accepted its lease.
func (l *Leader) heardFrom(k lease.Key, door domain.MachineID) bool {
	waits := l.shard.Leases.Waits(k)
	if waits && l.waiters[k].left { // the outage lasts while they come back, since thousands of handshakes hold every door up
		l.silence.resumed = l.silence.listened
	}
	if waits || l.shard.Leases.Unaccepted(k) {
		l.waiters[k] = lastHeard{at: l.silence.listened, door: door, era: l.Presence.Era(door)}
	} else {
		delete(l.waiters, k)
	}
	return waits
}

// receiveAcquire takes a repeat for a sign of life as it arrives, and not only once it is applied. Otherwise: its entry is
// in flight; a sweep finds the waiter silent; the waiter is told its place, and the next entry drops it.
// A lease that is yet to be accepted needs no such care, since the repeat's own entry makes it firm.
func (l *Leader) receiveAcquire(a *ask, r *call.Acquire) {
	if k := keyOf(a, r.Resource, r.Ticket); l.shard.Leases.Waits(k) || l.shard.Leases.Aside(k) {
		l.heardFrom(k, a.door)
	}
	l.enqueueWithDeposit(a, call.Other)
}

// receiveAwait holds a waiter's call without asking for an entry. Thousands of
// waiters call every second, and a tick will come before the answer is due.
// An Await that would only displace a fresh one takes its turn as Other work.
func (l *Leader) receiveAwait(a *ask, r *call.Await) {
	k := keyOf(a, r.Resource, r.Ticket)
	waits, earlier := l.heardFrom(k, a.door), l.onLease[k]
	switch {
	case waits && r.Wait && (earlier == nil || a.arrived.Sub(earlier.arrived) > tickEvery):
		l.holdForLease(a, k)
	case waits:
		l.enqueue(a, call.Other)
	default: // the grant may have come between two of its calls
		class := l.claim(a, l.holds(k.Terminal, k.Resource, 0, k.Ticket))
		a.read = !l.shard.Leases.Unaccepted(k)
		if !a.read && class == call.Finishing {
			l.hurryQueue(r.Resource)
		}
		l.enqueue(a, class)
	}
}

func (l *Leader) rereadAwait(a *ask, r *call.Await) {
	if k := keyOf(a, r.Resource, r.Ticket); l.heardFrom(k, a.door) && r.Wait {
		l.holdForLease(a, k)
	} else {
		l.answerAwait(a, k)
	}
}

func (l *Leader) holdForLease(a *ask, k lease.Key) {
	if earlier := l.onLease[k]; earlier != nil {
		l.answerAwait(earlier, k)
	}
	l.onLease[k] = a
	l.held.Set(a, a.Due)
}

func (l *Leader) waiterMoved(k lease.Key) {
	// A turn is no sign of life, so the silence of a waiter that has a lease to accept goes on counting.
	if heard, timed := l.waiters[k]; !timed || !l.shard.Leases.Unaccepted(k) {
		l.heardFrom(k, heard.door) // it may have queued again in the same entry
	}
	if a := l.onLease[k]; a != nil {
		l.noteHandedOn(k.Resource)
		l.answerAwait(a, k)
	}
}

func (l *Leader) answerAwait(a *ask, k lease.Key) {
	if l.onLease[k] == a {
		delete(l.onLease, k)
	}
	// The answer must come from an entry stamped after the call arrived.
	// Otherwise this server could have been suspended, clock and all, and deposed
	// between the stamp and the call, and the lease be long over.
	if l.shard.Now.Lease < a.arrived {
		l.held.Stop(a)
		a.read = !l.shard.Leases.Unaccepted(k)
		l.enqueue(a, call.Finishing)
	} else if l.shard.Leases.Unaccepted(k) && !(a.call.Request.(*call.Await).Renews && l.shard.Leases.FirmFor(k) >= timeToRenew) {
		// The call came before the grant, and its caller may have died since. The next will be logged, and accept the lease.
		// One that will renew is told the firm part at once instead, so a queue moves in one entry.
		l.reply(a, &domain.Standing{Position: 1})
	} else if standing, problem := l.shard.Leases.Standing(k, a.arrived); problem != nil {
		l.reply(a, problem)
	} else {
		l.reply(a, standing)
	}
}

// noteListening follows each entry that is applied. While anyone waits, there is one every tickEvery.
func (l *Leader) noteListening(now domain.LeaseTime) {
	gap := now.Sub(l.silence.appliedAt)
	l.silence.appliedAt = now
	l.silence.listened += min(gap, mostPerEntry)
	if gap > outageGap {
		l.silence.resumed = l.silence.listened
	}
}

func (l *Leader) isSilent(heard lastHeard) bool {
	s := &l.silence
	return s.listened-max(heard.at, heard.excused, s.resumed) > grace || s.listened-heard.at > longestSilence
}

// excuseWaiters gives a new period to those whose doors are out of reach, or have restarted. A client spends 1.5 s at each door that cannot
// reach this leader, so if this leader is cut off, it may never find one. Then its silence does not count at all, even if its old door returns.
func (l *Leader) excuseWaiters() {
	dark := map[domain.MachineID]bool{}
	for _, id := range l.shard.Topology.Machines() {
		if !l.hears(id) {
			dark[id] = true
		}
	}
	s := &l.silence
	s.cutOff = l.shard.Topology.CutOff(func(id domain.MachineID) bool { return !dark[id] })
	var excused []lease.Key
	for k, heard := range l.waiters {
		era := l.Presence.Era(heard.door)
		away := dark[heard.door] || heard.era != era
		heard.era = era
		heard.left = heard.left || away
		switch {
		case s.cutOff && (heard.door == 0 || heard.left):
			heard.at = s.listened
		case away:
			heard.excused = s.listened
		default:
			continue
		}
		l.waiters[k] = heard
		excused = append(excused, k)
	}
	l.prolongTurns(&l.next.entry, slices.Values(excused))
	l.urgent = l.urgent || len(l.next.entry.Unheard) > 0
}

// notePause marks the first entry after an outage, and each that is stamped while no entry gets applied. Heartbeats need
// no sync, so a leader goes on stamping while disks hang, and those entries could grant a lease and end it before anyone is told.
func (l *Leader) notePause(e *shard.Entry, now domain.LeaseTime) {
	if len(l.inFlight) > 0 && l.version >= version.Third {
		stuckFrom := max(l.silence.appliedAt, l.Oldest().Lease).Add(mostPerEntry)
		e.Stalled = max(now.Sub(max(stuckFrom, l.stamped)), 0)
	}
	e.AfterPause = now.Sub(l.stamped) > outageGap
	if e.AfterPause {
		l.prolongTurns(e, maps.Keys(l.waiters))
	}
}

// prolongTurns is for a shard whose upgrade is not finished. By version 1's rules a lease runs from its grant, unless an entry names its waiter.
func (l *Leader) prolongTurns(e *shard.Entry, waiters iter.Seq[lease.Key]) {
	if l.shard.Version >= version.Second {
		return
	}
	for k := range waiters {
		if l.shard.Leases.Unaccepted(k) {
			e.Unheard = append(e.Unheard, k)
		}
	}
	slices.SortFunc(e.Unheard, compareKeys)
	e.Unheard = e.Unheard[:min(len(e.Unheard), maxDropped)]
}

// dropSilentWaiters has the next entry remove the waiters that were not heard from in the grace period.
// Those that do not fit go in the entries that follow it, and the next sweep waits for them.
func (l *Leader) dropSilentWaiters(now domain.LeaseTime) {
	s := &l.silence
	if len(s.found) == 0 && now.Sub(s.sweptAt) >= sweepEvery {
		s.sweptAt = now
		l.excuseWaiters()
		s.found = l.silentWaiters()
	}
	for len(s.found) > 0 && len(l.next.entry.Silent) < maxDropped {
		k := s.found[0]
		s.found = s.found[1:]
		if l.shard.Leases.Unaccepted(k) && l.shard.Leases.FirmFor(k) > 0 {
			continue // the shard would refuse, so it is left for a later sweep
		}
		if heard, waits := l.waiters[k]; waits && l.isSilent(heard) {
			delete(l.waiters, k)
			l.next.entry.Silent = append(l.next.entry.Silent, k)
			l.urgent = true
		}
	}
}

// silentWaiters puts those that have leases to accept last. Otherwise: one is dropped, and
// its lease goes to a waiter that is just as silent, whose lease is then firm for a while.
func (l *Leader) silentWaiters() []lease.Key {
	var queued, granted []lease.Key
	for k, heard := range l.waiters {
		switch {
		case !l.isSilent(heard):
		case l.shard.Leases.Unaccepted(k):
			granted = append(granted, k)
		default:
			queued = append(queued, k)
		}
	}
	slices.SortFunc(queued, compareKeys)
	slices.SortFunc(granted, compareKeys)
	return append(queued, granted...)
}

func compareKeys(a, b lease.Key) int {
	if order := cmp.Or(cmp.Compare(a.Terminal, b.Terminal), cmp.Compare(a.Ticket, b.Ticket)); order != 0 {
		return order
	}
	p, q := a.Resource, b.Resource
	return cmp.Or(cmp.Compare(p.Account, q.Account), cmp.Compare(p.Owner, q.Owner), cmp.Compare(p.Name, q.Name))
}
