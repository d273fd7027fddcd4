// Package overload is the yardstick for admission and for failing over: a seeded simulation of the whole
// loop from clients through doors to leaders and back, in virtual time and with no socket.
//
// The client core, the door, the router, the mesh, the leader and its shard are the real ones. The processors, the
// poller, the network and the log are modelled, and a shard's first replica always leads it.
// Everything that a server does costs it processor time, so that refusing can crowd out serving.
package overload

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// What things cost a server's one processor. They are of the order of the real costs, and
// the scenes depend on their proportions only.
const (
	packetCost    = 8 * time.Microsecond // to read or to write one, however much it holds
	handshakeCost = 500 * time.Microsecond
	requestCost   = 6 * time.Microsecond // at a door, whether it is passed on or refused
	refusalCost   = 3 * time.Microsecond // more, at a door or at a leader
	askCost       = 4 * time.Microsecond // at a leader, to take a call and to answer it
	applyCost     = 30 * time.Microsecond
	linkByteCost  = 2 * time.Microsecond // to apply another shard's messages
	entryCost     = 100 * time.Microsecond
)

const (
	// latency is one way, between any two machines.
	latency = 250 * time.Microsecond
	// replication is the time from proposing an entry until it may be applied.
	replication = 3 * time.Millisecond
	// The servers start so long before a scene does.
	head = time.Second
	// Each shard has so many replicas, on a server each.
	replicas = 3
)

// A world is one run of a scene.
type world struct {
	now    time.Duration
	random *rand.Rand
	events events
	serial uint64

	scene       *Scene
	layout      domain.Layout
	topology    *domain.Topology
	addresses   []string
	doors       []domain.MachineID // the servers for terminals
	servers     []*server          // the latest run of each
	shards      []*shard.Shard
	uplink      ratelimit.Bucket // what waits to cross it
	term        uint64
	lastAccount domain.AccountID
}

type event struct {
	at     time.Duration
	serial uint64 // breaks ties, so that a run is repeatable
	do     func()
}

// events is a heap, the earliest first.
type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(*event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (w *world) at(when time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, &event{max(when, w.now), w.serial, do})
}

// openAccount returns a new one on a shard.
func (w *world) openAccount(on domain.ShardID, owner domain.MemberID) domain.AccountID {
	w.lastAccount++
	for w.topology.ShardOfAccount(w.lastAccount) != on {
		w.lastAccount++
	}
	w.shards[on].Ledger.Open(w.lastAccount, domain.AccountSettings{Owner: owner, Currency: euro, Opening: 1 << 40}, nil, 1, 0)
	return w.lastAccount
}

func (w *world) runUntil(end time.Duration) {
	for w.events[0].at < end {
		next := heap.Pop(&w.events).(*event)
		w.now = next.at
		next.do()
	}
}

// A processor is a server's one core. Its door and its replica are a thread each, and share
// it equally when both are busy. A thread runs its tasks in the order that they were woken.
type processor struct {
	world *world
	// now is the server's clock. While a task runs, it is ahead of the world's by what that has cost.
	now, spent          time.Duration
	door, replica       thread
	running, slow, dead bool
}

// mostOwed keeps a thread from saving up its share while it is idle.
const mostOwed = 50 * time.Millisecond

type thread struct {
	ready []*task
	owed  time.Duration // how much longer the other has run
}

// A task sleeps until it is woken, and then does all that has gathered.
type task struct {
	on     *processor
	thread *thread
	run    func()
	woken  bool
	alarm  time.Duration // the earliest that is set, or zero
}

// newTask returns one of the door's.
func (p *processor) newTask(run func()) *task { return &task{on: p, thread: &p.door, run: run} }

func (p *processor) spend(cost time.Duration) {
	if p.slow {
		cost *= slowBy
	}
	p.now += cost
	p.spent += cost
}

func (p *processor) Now() time.Duration    { return head + p.now }
func (p *processor) Wall() domain.WallTime { return domain.WallTime(head + p.now) }

// After runs f as a task of the door's.
func (p *processor) After(wait time.Duration, f func()) { p.newTask(f).wakeAt(p.now + wait) }

func (t *task) wake() {
	if t.woken || t.on.dead {
		return
	}
	t.woken = true
	p := t.on
	t.thread.ready = append(t.thread.ready, t)
	if !p.running {
		p.running = true
		p.world.at(p.now, p.runNext)
	}
}

// wakeAt does nothing if an earlier alarm is set, so a task must set its next each time that it runs.
func (t *task) wakeAt(when time.Duration) {
	if t.alarm != 0 && t.alarm <= when {
		return
	}
	t.alarm = when
	t.on.world.at(when, func() {
		if t.alarm == when {
			t.alarm = 0
			t.wake()
		}
	})
}

func (p *processor) runNext() {
	if p.dead {
		return
	}
	next, other := &p.door, &p.replica
	if len(next.ready) == 0 || len(other.ready) > 0 && other.owed > next.owed {
		next, other = other, next
	}
	t := next.ready[0]
	next.ready = next.ready[1:]
	p.now = max(p.now, p.world.now)
	began := p.now
	t.woken = false
	t.run()
	// The other may have been woken meanwhile, so it is owed the time whether or not it was ready.
	other.owed = min(other.owed+p.now-began, mostOwed)
	next.owed = -other.owed
	p.running = len(next.ready)+len(other.ready) > 0
	if p.running {
		p.world.at(p.now, p.runNext)
	}
}
