package sim

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// The rules of time go by the world's clock, as of when each entry was stamped, and each has two sides.

const (
	// clocksAgreeWithin is how far a leader's stamps may be out although it is in no doubt.
	clocksAgreeWithin = 250 * time.Millisecond
	// lateWithin is how far the deadline clock may fall behind the world's at each election, although no leader is in doubt.
	lateWithin = 2 * clocksAgreeWithin
)

type stampKey struct {
	shard domain.ShardID
	domain.Stamp
}

// A stamping is how things stood when an entry was stamped.
type stamping struct {
	at time.Duration
	// behind is how much earlier than the world's time that is, for a resumed leader.
	behind time.Duration
	// wrong counts the replicas whose clocks had ever jumped.
	wrong int
	// wrongStandIn says that a replica's clock was unheard, and most witnesses' had jumped.
	wrongStandIn bool
}

// A clockTruth is what the oracle knows of a shard's time.
type clockTruth struct {
	stamping                  // of the last entry
	ledSince domain.LeaseTime // the present leader's first entry
	doubt    time.Duration    // in the last entry
	// unmeasured says that the last entry may have gone by wall clocks alone. owed is the time that was then still in doubt for deadlines.
	unmeasured bool
	owed       time.Duration
	// excused is how much time the shard may have failed to count so far, because leaders could not tell whether it had passed.
	excused time.Duration
	// misled says that an entry may have counted time by the wall clocks, though most of them have been wrong.
	misled bool
	// progress is what the last entry's leader had applied. It had not come so far at progressAfter.
	progress      shard.Progress
	progressAfter domain.LeaseTime
	lease         domain.LeaseTime // of the last entry
	// idClocks has the id clock in each entry that is less than a window old, and windowAgo that in the one before.
	idClocks  []loggedIDClock
	windowAgo domain.IDTime
}

type loggedIDClock struct {
	clock domain.IDTime
	at    time.Duration
}

// A timing is when a payment's time began to run, and how much its shard had been excused by then.
type timing struct{ from, excused time.Duration }

// timingOf is for a payment whose time begins with a shard's last entry. If that was stamped before
// a resumption and is applied after it, the forgotten time has been excused already, and lies within the payment's.
func (o *oracle) timingOf(t *truth) timing {
	c := &t.clocks
	if past := o.world.resumed; past.ofShard(t.Self) && c.at <= past.at {
		return timing{c.at, c.excused - past.forgotten}
	}
	return timing{c.at, c.excused - c.behind}
}

func (o *oracle) proposing(s *server, entry *shard.Entry) {
	if entry.Bare() { // which keeps the last stamp
		return
	}
	now := stamping{at: o.world.now}
	// Until a resumed leader hears its followers' clocks again, it goes by what they read before the snapshot.
	if past := o.world.resumed; past != nil && s.process != nil && past.program == s.process.program {
		now.at = min(max(time.Duration(entry.Wall)-epoch, now.at-past.forgotten), now.at)
		now.behind = o.world.now - now.at
	}
	for _, r := range o.world.replicasOf(s.shard) {
		if r.clockWasWrong() {
			now.wrong++
		}
	}
	now.wrongStandIn = now.wrong > 0 && s.hasWrongStandIn()
	o.stamped[stampKey{s.shard, entry.Stamp}] = now
}

func (m *machine) clockWasWrong() bool { return m.clockJumped || m.skew != 0 }

// hasWrongStandIn is for a leader.
func (s *server) hasWrongStandIn() bool {
	if s.node() == nil {
		return false
	}
	witnesses, wrong := s.process.topology.Witnesses(s.shard), 0
	for _, id := range witnesses {
		if s.world.server(id).clockWasWrong() {
			wrong++
		}
	}
	return wrong > len(witnesses)/2 && len(s.node().Raft.OtherClocks(nil)) < s.world.replicas-1
}

// checkClocks follows each entry.
func (o *oracle) checkClocks(t *truth, entry *shard.Entry) {
	c := &t.clocks
	now := o.stamped[stampKey{t.Self, entry.Stamp}]
	if entry.Bare() {
		o.checkDeadlines(t)
		return
	}
	if entry.NewLeader {
		c.unmeasured = entry.Gap.Slack == 0 || c.owed > clocksAgreeWithin
	} else {
		c.unmeasured = c.unmeasured && c.doubt > 0
	}
	c.owed = t.Coordinator.Doubt()
	if c.unmeasured && now.wrongStandIn { // only then do the witnesses count, as one clock
		now.wrong++
	}
	now.wrong = max(now.wrong, c.wrong)
	if entry.NewLeader {
		c.ledSince = entry.Lease
		c.excused += lateWithin + min(c.doubt, now.at-c.at) // after one gap that is in doubt, the next may not be told from it
	}
	c.stamping = now
	c.misled = c.misled || !o.mostClocksAreRight(t) && (entry.NewLeader || c.doubt > 0)
	o.checkStall(t, entry)
	c.doubt = entry.Doubt.Most
	o.checkStamp(t, entry)
	o.checkDeadlines(t)
	o.checkFloor(t)
}

// checkStall fails an entry that stops the leases' clock for time within half a second of its leader's last progress.
func (o *oracle) checkStall(t *truth, entry *shard.Entry) {
	c := &t.clocks
	if entry.Leader != c.progress {
		c.progress = entry.Leader
		c.progressAfter = c.lease
	}
	c.lease = entry.Lease
	if stuck := entry.Lease.Sub(c.progressAfter); entry.Stalled > max(stuck-500*time.Millisecond, 0) {
		o.world.fail("fairness", "shard %d's leases were stopped for %v, and its log was stuck for at most %v", t.Self, entry.Stalled, stuck)
	}
}

func (o *oracle) mostClocksAreRight(t *truth) bool { return t.clocks.wrong <= o.world.replicas/2 }

func (o *oracle) checkStamp(t *truth, entry *shard.Entry) {
	w := o.world
	switch ahead := time.Duration(entry.Wall) - epoch - t.clocks.at; {
	case !o.mostClocksAreRight(t):
	case ahead > 0:
		w.fail("clocks", "most of shard %d's clocks are right, and an entry is stamped %v ahead", t.Self, ahead)
	case -ahead > entry.Doubt.Most+clocksAgreeWithin:
		w.fail("clocks", "most of shard %d's clocks are right, and an entry is stamped %v behind, with a doubt of %v", t.Self, -ahead, entry.Doubt.Most)
	}
}

// checkDeadlines fails a payment that times out before its time is up, or goes on after that.
func (o *oracle) checkDeadlines(t *truth) {
	w, c := o.world, &t.clocks
	overdue := func(p *payment, allowed time.Duration) time.Duration { return c.at - p.timing.from - allowed }
	goesOn := func(p *payment, allowed time.Duration) {
		late := overdue(p, allowed)
		if o.mostClocksAreRight(t) && late > lateWithin+c.doubt+c.excused-p.timing.excused {
			w.fail("clocks", "%v went on %v after its deadline", p.id, late)
		}
	}
	for _, logged := range t.Coordinator.Proposed {
		o.payments.payment(logged.ID).timing = o.timingOf(t)
	}
	for _, logged := range t.Coordinator.Authorised {
		p := o.payments.payment(logged.ID)
		goesOn(p, p.terms.VoteTimeout)
		p.timing = o.timingOf(t)
	}
	for _, logged := range t.Coordinator.Decided {
		p := o.payments.payment(logged.ID)
		allowed := p.terms.VoteTimeout
		if p.authorised {
			allowed = p.terms.CaptureWithin
		}
		if logged.State == domain.Committed {
			goesOn(p, allowed)
		} else if logged.Reason == domain.TimedOut {
			o.checkTimeout(t, logged, -overdue(p, allowed))
		}
	}
}

func (o *oracle) checkTimeout(t *truth, logged *commit.Payment, early time.Duration) {
	// Under one leader no clock can make it early at all. Across leaders, only most of them can.
	oneLeader := o.payments.payment(logged.ID).timedFrom > t.clocks.ledSince
	if early > 0 && (oneLeader || o.mostClocksAreRight(t)) {
		o.world.fail("clocks", "%v timed out %v early", logged.ID, early)
	}
}

// checkFloor fails a floor that passes a time less than a window after the id clock did.
func (o *oracle) checkFloor(t *truth) {
	c := &t.clocks
	if c.idClocks == nil && t.IDClock > 0 { // before its first entry, a shard can only count back
		c.windowAgo = t.IDClock.Add(-t.Limits.Window)
	}
	c.idClocks = append(c.idClocks, loggedIDClock{t.IDClock, c.at})
	for len(c.idClocks) > 0 && c.at-c.idClocks[0].at >= t.Limits.Window {
		c.windowAgo = c.idClocks[0].clock
		c.idClocks = c.idClocks[1:]
	}
	if t.Floor > c.windowAgo {
		o.world.fail("clocks", "shard %d's floor is %d, and its id clock was %d a window ago", t.Self, t.Floor, c.windowAgo)
	}
}

// awaitFloors checks that the floors of a cluster with nothing to do still pass the present, in little more than a window.
func (w *world) awaitFloors() {
	if !w.seals() {
		return
	}
	var present []domain.IDTime
	for _, t := range w.oracle.truths {
		present = append(present, t.IDClock)
	}
	lags := func(t *truth) bool { return !t.Catalogue.FloorWaits && t.Floor <= present[t.Self] }
	if within := w.limits.Window*5/4 + time.Second; !w.poll(within, func() bool { return !slices.ContainsFunc(w.oracle.truths, lags) }) {
		w.fail("clocks", "the cluster has been idle for %v, and a floor has not passed the id clocks of before, %v", within, present)
	}
}
