// Package throttle keeps a client from feeding an overload. A refusal costs a
// server a read and a write, so clients that ask again and again take the time
// that would have served them. Once a shard has shed one of its calls, a client
// holds new work for that shard back, and sends it about as fast as it is served.
//
// Doors do not depend on this. journal/holding-back.md has the figures.
package throttle

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Sending a call takes credit, and any answer but a refusal gives it
// back. So refusals are as frequent as credit is earned, and no more.
const (
	callCost = 16
	// Each new call earns a little, so that clients share a shard in proportion
	// to what they ask of it. Each result does too, so that a backlog drains.
	earned = 1
	// A gate that has let nothing through for probeEvery lets one call try. If a call
	// is still out, its answer will say more, so the gate first waits for patientTicks.
	probeEvery   = 500 * time.Millisecond
	patientTicks = 4
	// A call that has been held for so many of those is sent round again, or it
	// would lie at the bottom for as long as the overload lasts.
	maxTicksHeld = 12
)

// While a throttle is Active, its client lets proposals, votes and polls gather for
// GatherFor after each write, unless GatherUpTo are waiting. Each write costs a
// server a read, whatever is in it. Leases are short, and their calls never wait.
const (
	GatherFor  = 100 * time.Millisecond
	GatherUpTo = 16
)

// A Call is new work, such as a proposal or a poll. Its methods must not block.
type Call interface {
	// Accounts yields the accounts whose shards it needs.
	Accounts() iter.Seq[domain.AccountID]
	// Expired reports whether its caller has stopped waiting.
	Expired() bool
	// Resume says that it is no longer held. Unless it is admitted, it must ask again or give up.
	Resume(admitted bool)
}

// A Throttle belongs to one client. It is safe for concurrent use, and costs
// next to nothing until a call is shed.
type Throttle struct {
	// After runs a function later. It must not block.
	After func(time.Duration, func())

	active atomic.Bool // there are gates, and a tick is due
	mu     sync.Mutex
	shards int
	closed bool
	ticks  int
	gates  map[domain.ShardID]*gate
}

// A gate stands before a shard that has lately shed this client's calls.
type gate struct {
	// Invariant: if calls are held, there is too little credit for one.
	credit int
	// The newest goes first. The oldest would reach the shard just as its caller
	// gave up, and all the work would be for nobody. Callers bound the lists.
	// Polls wait for all proposals, as at the door.
	proposals, polls []held
	out              int // calls that have paid, and have no answer yet
	idle             int // ticks since one went
	calm             int // ticks since the last refusal
}

type held struct {
	Call
	since    int // the tick
	admitted bool
}

// A Passage is one call's way through a throttle.
type Passage struct {
	Call
	Poll  bool
	gate  *gate // that the present attempt waits at or has paid, if any
	known bool  // it has asked before
}

// Active reports whether any shard has lately shed this client's calls.
func (t *Throttle) Active() bool { return t.active.Load() }

// Admit reports whether a call may be sent now. If not, it will be resumed.
func (t *Throttle) Admit(p *Passage) bool {
	first := !p.known
	if p.gate, p.known = nil, true; !t.active.Load() {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	g := t.tightest(p.Call)
	if p.gate = g; g == nil || t.closed {
		return true
	}
	if first {
		g.credit += earned
	}
	if g.credit < callCost {
		list := &g.proposals
		if p.Poll {
			list = &g.polls
		}
		*list = append(*list, held{Call: p.Call, since: t.ticks})
		return false
	}
	g.pay()
	return true
}

func (g *gate) pay() { g.credit, g.out, g.idle = g.credit-callCost, g.out+1, 0 }

// settle notes that a call's attempt has ended, and returns the gate that it paid, or nil. The caller holds the lock.
func (p *Passage) settle() *gate {
	if p.gate != nil {
		p.gate.out--
	}
	return p.gate
}

// tightest returns the gate that governs a call, or nil. One is enough: the
// shard that is shortest of time sets the pace of all the calls that need it.
func (t *Throttle) tightest(c Call) (tightest *gate) {
	for account := range c.Accounts() {
		g := t.gates[domain.ShardAmong(t.shards, account)]
		if g != nil && (tightest == nil || g.room() < tightest.room()) {
			tightest = g
		}
	}
	return tightest
}

func (g *gate) room() int { return g.credit - callCost*g.holding() }

func (g *gate) holding() int { return len(g.proposals) + len(g.polls) }

// Served says that an attempt has a result, or a lasting problem.
func (t *Throttle) Served(p *Passage) {
	if !t.active.Load() {
		return
	}
	t.mu.Lock()
	g := p.settle()
	if g == nil { // it left before there was one, and shows how many the shard can take
		g = t.tightest(p.Call)
	}
	t.unlockAndResume(g.add(callCost+g.reward(), nil))
}

// reward is what a result earns. It grows with each whole tick that had no
// refusal, or a backlog would outlast its overload by many seconds.
func (g *gate) reward() int {
	switch {
	case g == nil || g.calm < 2:
		return earned
	case g.calm == 2:
		return callCost / 4
	}
	return callCost
}

// Failed says that an attempt came to nothing, though no shard shed it.
func (t *Throttle) Failed(p *Passage) {
	if p.gate != nil {
		t.mu.Lock()
		t.unlockAndResume(p.settle().add(callCost, nil))
	}
}

// Shed says that an attempt was refused because one shard, of so many, has no room.
func (t *Throttle) Shed(p *Passage, shard domain.ShardID, shards int) {
	shards = max(shards, 1) // it came over the wire
	t.mu.Lock()
	if !t.active.Swap(true) {
		t.gates = map[domain.ShardID]*gate{}
		t.After(probeEvery, t.tick)
	}
	g := t.gates[shard]
	if g == nil {
		g = &gate{credit: callCost}
		t.gates[shard] = g
	}
	t.shards, g.calm, g.credit = shards, 0, min(g.credit, callCost)
	var resumed []held
	if paid := p.settle(); paid != nil && paid != g {
		g.credit -= callCost // or, with two full shards, half of all refusals would be free
		resumed = paid.add(callCost, nil)
	}
	t.unlockAndResume(resumed)
}

// add gives a gate credit, and appends the calls that it then lets go. g may be nil.
func (g *gate) add(credit int, resumed []held) []held {
	if g == nil {
		return resumed
	}
	for g.credit += credit; g.credit >= callCost && g.holding() > 0; {
		list := &g.proposals
		if len(*list) == 0 {
			list = &g.polls
		}
		last := len(*list) - 1
		newest := (*list)[last]
		if newest.admitted = !newest.Expired(); newest.admitted {
			g.pay()
		}
		resumed, *list = append(resumed, newest), slices.Delete(*list, last, last+1)
	}
	return resumed
}

// tick lets old calls go, probes, and removes the gates that are no longer needed.
func (t *Throttle) tick() {
	t.mu.Lock()
	var resumed []held
	t.ticks++
	for shard, g := range t.gates {
		g.proposals, resumed = t.takeOld(g.proposals, resumed)
		g.polls, resumed = t.takeOld(g.polls, resumed)
		if g.holding() == 0 && g.calm > 0 {
			delete(t.gates, shard)
		} else if g.idle > 0 && g.out == 0 || g.idle >= patientTicks {
			resumed = g.add(max(callCost-g.credit, 0), resumed)
		}
		g.calm, g.idle = g.calm+1, g.idle+1
	}
	if len(t.gates) > 0 {
		t.After(probeEvery, t.tick)
	} else {
		t.gates = nil
		t.active.Store(false)
	}
	t.unlockAndResume(resumed)
}

func (t *Throttle) takeOld(list, taken []held) (_, _ []held) {
	for len(list) > 0 && (t.ticks-list[0].since > maxTicksHeld || list[0].Expired()) {
		taken, list[0], list = append(taken, list[0]), held{}, list[1:]
	}
	return list, taken
}

// Close resumes every call that is held, and holds no more.
func (t *Throttle) Close() {
	t.mu.Lock()
	t.closed = true
	var resumed []held
	for _, g := range t.gates {
		resumed, *g = slices.Concat(resumed, g.proposals, g.polls), gate{}
	}
	clear(t.gates)
	t.unlockAndResume(resumed)
}

func (t *Throttle) unlockAndResume(calls []held) {
	t.mu.Unlock()
	for _, c := range calls {
		c.Resume(c.admitted)
	}
}
