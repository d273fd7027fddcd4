package admission

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

type fixed struct{ domain.Limits }

func (f fixed) Of(domain.MemberID) domain.Budget { return f.Budget }
func (f fixed) Total() domain.TotalBudget        { return f.Limits.Total }

var defaults = fixed{domain.DefaultLimits()}

// A rig is a queue whose items are their own descriptions.
type rig struct {
	*Queue[Work]
	now time.Duration
	// cost is what each member has been served, and verdicts how its calls have fared.
	cost     map[domain.MemberID]int
	verdicts map[domain.MemberID][3]int
	order    []Work
}

func newRig() *rig {
	return &rig{Queue: NewQueue[Work](defaults), cost: map[domain.MemberID]int{}, verdicts: map[domain.MemberID][3]int{}}
}

func (r *rig) add(n int, w Work) (added int) {
	for range n {
		if r.Add(w, w, r.now) {
			added++
		}
	}
	return added
}

// run serves a cost of perMillisecond, for a time, calling offer before each step.
func (r *rig) run(d time.Duration, perMillisecond int, offer func()) {
	for end := r.now + d; r.now < end; r.now += time.Millisecond {
		offer()
		r.Take(r.now, perMillisecond, func(w Work, v Verdict) {
			counts := r.verdicts[w.Member]
			counts[v]++
			r.verdicts[w.Member] = counts
			if v != Dropped {
				r.cost[w.Member] += w.Cost
				r.order = append(r.order, w)
			}
		})
	}
}

func TestHeavyMembersShareByCostAndALightOneIsNeverMarked(t *testing.T) {
	r := newRig()
	r.run(3*time.Second, 100, func() {
		r.add(200, Work{1, call.Proposal, 1})
		r.add(20, Work{2, call.Proposal, 20})
		r.add(5, Work{3, call.Proposal, 1})
	})
	if ratio := float64(r.cost[1]) / float64(r.cost[2]); ratio < 0.95 || ratio > 1.05 {
		t.Errorf("small payments got %d, and large ones %d", r.cost[1], r.cost[2])
	}
	if heavy, light := r.verdicts[1], r.verdicts[3]; heavy[Marked] == 0 || heavy[Dropped] == 0 || light != [3]int{Served: 15_000} {
		t.Errorf("served, marked and dropped: %v of the heavy member's, and %v of the light one's", heavy, light)
	}
}

func TestOperatorsGoFirstAndThenEachMembersFinishingWork(t *testing.T) {
	r := newRig()
	for _, class := range []call.Class{call.Other, call.Proposal, call.Finishing, call.Control} {
		r.add(1, Work{1, class, 1})
		r.now++
	}
	r.run(time.Millisecond, 100, func() {})
	for i, want := range []call.Class{call.Control, call.Finishing, call.Other, call.Proposal} {
		if r.order[i].Class != want {
			t.Fatalf("the order was %v", r.order)
		}
	}
}

func TestFinishingWorkIsNeitherTurnedAwayNorDropped(t *testing.T) {
	r := newRig()
	if added := r.add(capacity, Work{1, call.Proposal, 1}); added != capacity/2 {
		t.Errorf("one member was given %d places of %d", added, capacity)
	}
	added := r.add(10, Work{1, call.Finishing, 1}) + r.add(10, Work{2, call.Proposal, 1})
	r.now += time.Minute
	r.run(time.Millisecond, 100, func() {})
	if added != 20 || r.cost[1] != 10 || r.Len() != 0 || r.Backlog() != 0 {
		t.Errorf("%d were added, and %d finishing calls served; %d are left", added, r.cost[1], r.Len())
	}
}

func TestOtherWorkKeepsToItsBudgetsAndHoldsNoPaymentUp(t *testing.T) {
	for members, want := range map[int]int{1: defaults.Budget.OtherWork, 10: defaults.Limits.Total.OtherWork} {
		r := newRig()
		r.run(4*time.Second, 1000, func() {
			for member := range members {
				r.add(50, Work{domain.MemberID(1 + member), call.Other, 1})
			}
			r.add(1, Work{1, call.Proposal, 1})
		})
		served := map[call.Class]int{}
		for _, w := range r.order {
			served[w.Class]++
		}
		if got := served[call.Other] / 4; got < want*9/10 || got > want*11/10 || served[call.Proposal] != 4000 {
			t.Errorf("%d members were served %d a second, want %d; and %d of 4,000 payments", members, got, want, served[call.Proposal])
		}
	}
}

func TestWaitSaysWhenABudgetAllowsMore(t *testing.T) {
	r := newRig()
	r.add(5000, Work{1, call.Other, 1})
	r.Take(0, 5000, func(Work, Verdict) {})
	left, wait := r.Len(), r.Wait(0)
	r.Take(wait, 5000, func(Work, Verdict) {})
	if wait <= 0 || wait > time.Millisecond || r.Len() >= left {
		t.Errorf("%d were left, and after %v there are %d", left, wait, r.Len())
	}
}

// spend has each caller try a deposit a thousand times a second, and returns the bytes a
// second that they were allowed in the second of two minutes.
func spend(l *Ledger, gateway bool, callers []domain.TerminalID, bytes int, commits func(i int) bool) (perSecond int) {
	for i := range 120_000 {
		for _, caller := range callers {
			if l.Deposit(caller, gateway, bytes, time.Duration(i)*time.Millisecond) > 0 {
				continue
			}
			if i >= 60_000 {
				perSecond += bytes
			}
			if commits(i) {
				l.Reward(caller, bytes)
			}
		}
	}
	return perSecond / 60
}

func TestDepositsLimitOnlyWhatIsNotRewarded(t *testing.T) {
	never := func(int) bool { return false }
	var gateways, members []domain.TerminalID
	for i := range uint32(10) {
		gateways = append(gateways, domain.Terminal(1, 1+i))
		members = append(members, domain.Terminal(domain.MemberID(1+i), 1))
	}
	for name, test := range map[string]struct {
		gateway bool
		callers []domain.TerminalID
		bytes   int
		commits func(int) bool
		want    int
	}{
		"a terminal that commits nothing": {false, gateways[:1], 100, never, defaults.Budget.TerminalKeptBytes},
		"a gateway":                       {true, gateways[:1], 2000, never, defaults.Budget.GatewayKeptBytes},
		"ten gateways of one member":      {true, gateways, 2000, never, defaults.Budget.KeptBytes},
		"ten members":                     {true, members, 2000, never, defaults.Limits.Total.KeptBytes},
		"a terminal that mostly commits":  {false, gateways[:1], 100, func(i int) bool { return i%5 != 0 }, 100_000},
	} {
		ledger := NewLedger(defaults)
		if got := spend(ledger, test.gateway, test.callers, test.bytes, test.commits); got < test.want*95/100 || got > test.want*105/100 {
			t.Errorf("%s: %d bytes a second, want %d", name, got, test.want)
		}
	}
}

func TestIdleCallersAreForgotten(t *testing.T) {
	ledger := NewLedger(defaults)
	for i := range uint32(100) {
		ledger.Deposit(domain.Terminal(1, 1+i), false, 100, time.Duration(i)*savedFor)
	}
	if n := ledger.newer.Len() + ledger.older.Len(); n > 2 {
		t.Errorf("%d callers are remembered", n)
	}
}

func TestAWindowShrinksWithMarksAndGrowsWithout(t *testing.T) {
	w := NewWindow[int](1000, 1000)
	round := func(sent int, marked bool) {
		for i := range sent {
			w.Offer(i, 0)
		}
		for range sent {
			w.Answered(marked)
			w.Offer(0, 0) // as a busy caller would
			w.Next(0)
		}
		for w.Held() > 0 {
			w.underWay = max(w.underWay-1, 0)
			w.Next(time.Hour)
		}
	}
	round(100, true)
	halved := w.Size()
	round(halved, false)
	if halved < 45 || halved > 55 || w.Size() != halved+halved/4 && w.Size() != halved+halved/4+1 {
		t.Errorf("100 marked calls left a window of %d, and a round without marks made it %d", halved, w.Size())
	}
}

func TestAWindowGrowsBeyondItsStartOnlyWhileItIsUsed(t *testing.T) {
	w := NewWindow[int](1000, 100)
	for _, c := range []struct{ underWay, want int }{{10, 100}, {90, 180}, {170, 340}, {330, 660}, {650, 1000}} {
		for range 10_000 {
			for w.Held() < c.underWay {
				w.Offer(0, 0)
			}
			w.Answered(false)
		}
		if w.Size() != c.want {
			t.Errorf("with %d under way the window became %d, want %d", c.underWay, w.Size(), c.want)
		}
	}
}

func TestAnImpoliteCallerIsRefusedSlowly(t *testing.T) {
	const limit = 100
	w := NewWindow[int](limit, limit)
	w.Offer(0, 0)
	w.Answered(true)
	refused := 0
	for now := time.Duration(0); now < 3*time.Second; now += time.Millisecond {
		for _, step := w.Next(now); step != None; _, step = w.Next(now) {
			if step == Send {
				w.Delay(0, now)
			} else {
				refused++
			}
		}
		for w.Held() < limit {
			if w.Offer(0, now) == Send {
				w.Delay(0, now)
			}
		}
	}
	if most := limit * int(3*time.Second/ParkFor); refused == 0 || refused > most {
		t.Errorf("%d calls were refused, want at most %d", refused, most)
	}
	if w.Offer(0, 0) != Refuse {
		t.Error("a call beyond the limit was kept")
	}
}

func TestAStallBesideAFloodMarksOnlyTheFlood(t *testing.T) {
	r := newRig()
	r.add(10_000, Work{Member: 1, Class: call.Proposal, Cost: 1})
	r.add(400, Work{Member: 2, Class: call.Proposal, Cost: 1})
	r.now += 2 * markAfter
	r.run(100*time.Millisecond, 50, func() {})
	if flood, light := r.verdicts[1], r.verdicts[2]; flood[Served] > 0 || light[Served] != 400 {
		t.Errorf("served, marked and dropped: %d of the flood's calls, and %d of the light member's", flood, light)
	}
}
