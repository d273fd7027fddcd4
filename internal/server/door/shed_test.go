package door

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/metrics"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
)

// A scene is doors in front of one shard, in simulated time. The shard serves
// in order, and an answer that takes 2 s is too late to be of use.
type scene struct {
	doors    int
	capacity float64       // requests a second
	distance time.Duration // added to every answer
	// load gives the rates at a time, as multiples of the capacity: of many small members, and of one heavy one.
	load func(time.Duration) (light, heavy float64)
	// The heavy member may use a gateway.
	gateway bool
	// The shard does nothing for stallFor from stallAt, as in an election.
	stallAt, stallFor time.Duration
	// From starvedAt, if set, every answer takes 300 ms more, however short the queue.
	starvedAt time.Duration
}

// A tally covers the requests that were sent in one second.
type tally struct {
	light, lightShed, shed, useful int
	delays                         []time.Duration
}

type event struct {
	at time.Duration
	do func()
}

type events []event

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at < e[j].at }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(event)) }
func (e *events) Pop() (last any) {
	last, *e = (*e)[len(*e)-1], (*e)[:len(*e)-1]
	return last
}

func (s scene) run(seconds int) []tally {
	random := rand.New(rand.NewPCG(1, 2))
	doors := make([]*shedder, s.doors)
	for i := range doors {
		doors[i] = newShedder(1)
	}
	tallies, shard := make([]tally, seconds), []domain.ShardID{0}
	var due events
	var now, free time.Duration
	for {
		light, heavy := s.load(now)
		now += time.Duration(random.ExpFloat64() / ((light + heavy) * s.capacity) * 1e9)
		if now >= time.Duration(seconds)*time.Second {
			return tallies
		}
		for len(due) > 0 && due[0].at <= now {
			heap.Pop(&due).(event).do()
		}
		t, door, who := &tallies[now/time.Second], doors[random.IntN(s.doors)], holder{1, s.gateway}
		isLight := random.Float64()*(light+heavy) < light
		if isLight {
			who = holder{member: 2 + domain.MemberID(random.IntN(1000))}
			t.light++
		}
		ahead, _, retryAfter := door.admit(who, shard, shedFirst, now)
		if retryAfter > 0 {
			if t.shed++; isLight {
				t.lightShed++
			}
			continue
		}
		free = max(free, now) + time.Duration(1e9/s.capacity)
		if free > s.stallAt && free < s.stallAt+s.stallFor {
			free = s.stallAt + s.stallFor
		}
		sent, delay := now, free+s.distance-now
		if s.starvedAt > 0 && now > s.starvedAt {
			delay += 300 * time.Millisecond
		}
		delay = min(delay, 2*time.Second)
		t.delays = append(t.delays, delay)
		if delay < 2*time.Second {
			t.useful++
		}
		heap.Push(&due, event{sent + delay, func() {
			if answer := (sample{sent: sent, answered: sent + delay, ahead: ahead}); delay < 2*time.Second {
				door.observe(0, answer)
			} else {
				door.timedOut(0, answer)
			}
			door.release(who, shard)
		}})
	}
}

func total(tallies []tally) (sum tally) {
	for _, t := range tallies {
		sum = tally{sum.light + t.light, sum.lightShed + t.lightShed, sum.shed + t.shed, sum.useful + t.useful, append(sum.delays, t.delays...)}
	}
	slices.Sort(sum.delays)
	return sum
}

func (t tally) p99() time.Duration { return t.delays[len(t.delays)*99/100].Round(time.Millisecond) }

func TestOverloadKeepsGoodputAndRecovers(t *testing.T) {
	for _, c := range []struct {
		name         string
		doors        int
		capacity     float64
		light, heavy float64
		gateway      bool
	}{
		{"one door, everyone", 1, 2500, 3, 0, false},
		{"one door, one heavy member", 1, 2500, 0.5, 2.5, false},
		{"48 doors, everyone", 48, 2500, 3, 0, false},
		{"48 doors, one heavy member", 48, 2500, 0.5, 2.5, false},
		{"12 doors, a fast shard", 12, 10_000, 0, 3, false},
		{"12 doors, a slow shard", 12, 500, 3, 0, false},
		{"12 doors, ten times over", 12, 2500, 10, 0, false},
		{"one door, one heavy gateway", 1, 2500, 0.5, 2.5, true},
		{"48 doors, one heavy gateway", 48, 2500, 0.5, 2.5, true},
	} {
		tallies := scene{doors: c.doors, capacity: c.capacity, gateway: c.gateway, distance: 5 * time.Millisecond, load: func(now time.Duration) (float64, float64) {
			if now > 2*time.Second && now < 22*time.Second {
				return c.light, c.heavy
			}
			return 0.7, 0
		}}.run(27)
		storm, settled, after := total(tallies[2:22]), total(tallies[12:22]), total(tallies[24:])
		goodput := float64(storm.useful) / (20 * c.capacity)
		t.Logf("%-28s goodput %.2f, settled p99 %v, light shed %d of %d, p99 after %v", c.name, goodput, settled.p99(), settled.lightShed, settled.light, after.p99())
		if goodput < 0.8 || settled.p99() > 500*time.Millisecond {
			t.Errorf("%s: too little goodput, or too long a queue", c.name)
		}
		if c.heavy > 0 && settled.lightShed > settled.light/50 {
			t.Errorf("%s: light members suffered for the heavy one", c.name)
		}
		if after.shed > 0 || after.p99() > 50*time.Millisecond {
			t.Errorf("%s: no recovery 2 s after the storm: %d shed", c.name, after.shed)
		}
	}
}

func TestDistanceAndElectionsAreNotOverload(t *testing.T) {
	steady := func(time.Duration) (float64, float64) { return 0.2, 0.3 }
	for name, s := range map[string]scene{
		"far away":    {doors: 3, capacity: 2500, distance: 300 * time.Millisecond, load: steady},
		"an election": {doors: 12, capacity: 2500, distance: 5 * time.Millisecond, load: steady, stallAt: 3 * time.Second, stallFor: time.Second},
	} {
		if sum := total(s.run(10)); sum.shed > 0 {
			t.Errorf("%s: %d were shed", name, sum.shed)
		}
	}
}

func TestDeadShardFillsOnlyItsOwnWindow(t *testing.T) {
	s := newShedder(4)
	admits := func(r rank, shards ...domain.ShardID) bool {
		_, _, retryAfter := s.admit(holder{member: 1}, shards, r, 0)
		return retryAfter == 0
	}
	admitted := 0
	for admits(shedFirst, domain.ShardID(admitted%3), 3) {
		admitted++
	}
	if admitted > restingWindow/2+1 {
		t.Errorf("one member holds %d of %d", admitted, restingWindow)
	}
	if !admits(shedFirst, 0, 1, 2) {
		t.Error("a request that avoids the dead shard was shed")
	}
	if !admits(shedLast, 3) {
		t.Error("a later rank was shed with the first")
	}
}

func TestInventedVotesLeaveRoomForOthersProposals(t *testing.T) {
	s := newShedder(1)
	fill := func(member domain.MemberID, r rank) (admitted int) {
		for ; ; admitted++ {
			if _, _, retryAfter := s.admit(holder{member: member}, []domain.ShardID{0}, r, 0); retryAfter > 0 {
				return admitted
			}
		}
	}
	if votes, proposals := fill(1, shedLast), fill(2, shedFirst); proposals < votes/3 {
		t.Errorf("after %d invented votes there was room for %d proposals", votes, proposals)
	}
}

func TestDeadShardNarrowsNoOtherWindow(t *testing.T) {
	d := &Door{Config: Config{Topology: topology}, shedder: newShedder(topology.Shards())}
	d.declareMetrics(metrics.NewRegistry())
	id, terms := paymentID(alice, 1), wire.TermsIn(alice.Terminal, pay(1).Terms)
	if topology.ShardOfAccount(terms.Legs[1].Account) == topology.ShardOfAccount(id.Anchor) {
		t.Fatal("the payment must involve a second shard")
	}
	d.shedder.windows[topology.ShardOfAccount(id.Anchor)].inFlight = 100
	for now := time.Duration(0); now < 10*time.Second; now += 10 * time.Millisecond {
		for _, k := range []call.Request{&call.Pay{ID: id, Terms: terms, Wait: true}, &call.Vote{ID: id}, &call.Status{ID: id}} {
			r := &request{door: d, caller: &caller{id: alice.Terminal}, call: k, sample: sample{sent: now, answered: now + 1500*time.Millisecond}}
			r.classify()
			r.measure(domain.Refuse(domain.Unavailable, "the other shard does not answer").InDoubt())
			if r.held {
				r.measure(payment(id, domain.Pending))
			}
		}
	}
	if size := d.shedder.narrowest(); size < restingWindow {
		t.Errorf("a healthy shard's window fell to %d", size)
	}
}

// Here the flood is in before the first answer, and every answer after that is a timeout.
func TestDrownedShardComesUpAgain(t *testing.T) {
	tallies := scene{doors: 12, capacity: 1000, stallFor: 2 * time.Second, load: func(time.Duration) (float64, float64) { return 10, 0 }}.run(60)
	if late := total(tallies[50:]); late.useful < 8000 {
		t.Errorf("%d useful answers in the last 10 s, of a possible 10,000", late.useful)
	}
}

func TestDelayThatSheddingCannotCureDoesNotCloseTheWindow(t *testing.T) {
	tallies := scene{doors: 3, capacity: 5000, starvedAt: 3 * time.Second, load: func(time.Duration) (float64, float64) { return 3, 0 }}.run(13)
	useful := total(tallies[8:]).useful / 5
	if t.Logf("%d a second", useful); useful < 600 {
		t.Errorf("only %d useful answers a second", useful)
	}
}

func TestDefiantCallerGetsOnlyRoomThatNobodyElseWants(t *testing.T) {
	s := newShedder(1)
	admits := func(member domain.MemberID, r rank, now time.Duration) bool {
		_, _, retryAfter := s.admit(holder{member: member}, []domain.ShardID{0}, r, now)
		return retryAfter == 0
	}
	for admits(1, shedDefiant, 0) {
	}
	if !admits(2, shedDefiant, 0) {
		t.Error("one defiant caller shut another out")
	}
	for admits(3, shedFirst, 0) {
	}
	if admits(4, shedDefiant, wantedFor/2) || !admits(5, shedFirst, wantedFor/2) {
		t.Error("while others were being shed, the room did not go to them")
	}
	if !admits(4, shedDefiant, wantedFor) {
		t.Error("a defiant caller was refused room that nobody else wanted")
	}
}

// A leader takes votes first, so they are quick however long proposals wait.
func TestQuickVotesDoNotHideAQueueOfProposals(t *testing.T) {
	d := &Door{Config: Config{Topology: topology}, shedder: newShedder(topology.Shards())}
	id := paymentID(alice, 1)
	d.shedder.windows[topology.ShardOfAccount(id.Anchor)].inFlight = 500
	answer := func(k call.Request, now, delay time.Duration) {
		r := &request{door: d, caller: &caller{id: alice.Terminal}, call: k, sample: sample{sent: now - delay, answered: now}}
		r.classify()
		r.measure(payment(id, domain.Committed))
	}
	for now := time.Second; now < 3*time.Second; now += 10 * time.Millisecond {
		answer(&call.Vote{ID: id}, now, 10*time.Millisecond)
		answer(&call.Pay{ID: id}, now, 500*time.Millisecond)
	}
	if size := d.shedder.narrowest(); size >= restingWindow {
		t.Errorf("the window is still %d", size)
	}
}

// A commit is not told until the payee's shard has it, even to a proposer that does not wait.
func TestProposalThatWaitsForADeadShardNarrowsNoOtherWindow(t *testing.T) {
	d := &Door{Config: Config{Topology: topology}, shedder: newShedder(topology.Shards())}
	r := &request{door: d, caller: &caller{id: alice.Terminal}, call: &call.Pay{ID: domain.PaymentID{Anchor: 1}}, sample: sample{answered: 1200 * time.Millisecond}}
	r.classify()
	r.measure(&domain.Problem{Reason: domain.Unavailable, Unknown: true, FromShard: true})
	if size := d.shedder.narrowest(); size != restingWindow {
		t.Errorf("a healthy shard's window is %d", size)
	}
}

func TestAGatewayHoldsMoreThanTerminalsDoButItsMemberLeavesRoom(t *testing.T) {
	for _, order := range [][]holder{{{1, true}, {1, false}}, {{1, false}, {1, true}}} {
		s := newShedder(1)
		fill := func(h holder, r rank) (admitted int) {
			for ; ; admitted++ {
				if _, _, retryAfter := s.admit(h, []domain.ShardID{0}, r, 0); retryAfter > 0 {
					return admitted
				}
			}
		}
		held := fill(order[0], shedLast) + fill(order[1], shedLast)
		if other := fill(holder{member: 2}, shedFirst); other < restingWindow/8 || order[0].gateway && held < restingWindow*2/3 {
			t.Errorf("of %d, one member holds %d, and another gets %d", restingWindow, held, other)
		}
	}
}

// A leader refuses a member that has its share of the queue, which says nothing of the others.
func TestWhatALeaderRefusesOneMemberNarrowsNoWindow(t *testing.T) {
	d := &Door{Config: Config{Topology: topology}, shedder: newShedder(topology.Shards())}
	id := paymentID(alice, 1)
	for now := time.Duration(0); now < 10*time.Second; now += 10 * time.Millisecond {
		r := &request{door: d, caller: &caller{id: alice.Terminal}, call: &call.Pay{ID: id}, sample: sample{sent: now, answered: now + time.Millisecond}}
		r.classify()
		r.measure(domain.Shed(topology, r.shards[0], retrySoon))
	}
	if size := d.shedder.narrowest(); size < restingWindow {
		t.Errorf("everyone's window fell to %d", size)
	}
}

func TestAShedSessionsPaceEndsWithTheQueue(t *testing.T) {
	d := &Door{shedder: newShedder(2)}
	o := &outbox{session: &session{door: d, conn: &conn{under: &metered{caller: new(caller)}}}}
	now := time.Second
	answer := func(shard domain.ShardID, delay time.Duration) {
		for until := now + 4*roundLength; now < until; now += time.Millisecond {
			d.shedder.observe(shard, sample{sent: now - delay, answered: now})
		}
	}
	overload := func() {
		for retryAfter := time.Duration(0); retryAfter == 0; {
			_, _, retryAfter = d.shedder.admit(holder{member: 1}, []domain.ShardID{0}, shedFirst, now)
		}
		o.noteShed(now, retrySoon)
	}
	answer(0, time.Millisecond)
	overload()
	answer(0, 200*time.Millisecond)
	if answer(1, time.Millisecond); !o.shed() {
		t.Error("the pace ended though the shard still has a queue")
	}
	if answer(0, time.Millisecond); o.shed() {
		t.Error("the pace outlasted the queue")
	}
	if overload(); !o.shed() {
		t.Error("a second overload brought no pace")
	}
}
