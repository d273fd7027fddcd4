package admission

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// These pin the rules that matter only at a bound, which no scene of the simulation reaches.

func TestProposalsKeepToTheirMembersBudget(t *testing.T) {
	budgets := defaults
	budgets.Budget.Payments = 1000
	r := newRig()
	r.Queue = NewQueue[Work](budgets)
	r.run(10*time.Second, 100, func() { r.add(5, Work{1, call.Proposal, 1}) })
	if got := r.cost[1]; got < 10_000 || got > 10_200 {
		t.Errorf("%d were served in 10 s, at 1,000 a second", got)
	}
}

func TestFinishingWorkHasNoShareOfTheQueueToFill(t *testing.T) {
	if added := newRig().add(capacity, Work{1, call.Finishing, 1}); added != capacity {
		t.Errorf("only %d were added", added)
	}
}

func TestAMemberCannotSaveUpItsTurns(t *testing.T) {
	r := newRig()
	r.run(time.Second, 100, func() { r.add(1, Work{1, call.Proposal, 1}) })
	r.add(1000, Work{1, call.Proposal, 1})
	r.add(1, Work{2, call.Proposal, 1})
	r.run(time.Millisecond, 2*turn, func() {})
	if r.cost[2] != 1 {
		t.Errorf("the other member waited for %d calls", r.cost[1]-1000)
	}
}

func TestOperatorsCallsFillAnEntryLikeAnyOthers(t *testing.T) {
	r := newRig()
	r.add(100, Work{0, call.Control, 1})
	r.run(time.Millisecond, 10, func() {})
	if r.Len() != 90 {
		t.Errorf("%d are left", r.Len())
	}
}

func TestAFifoKeepsLittleMoreThanItHolds(t *testing.T) {
	var f fifo[int]
	f.push(0)
	for range 10_000 {
		f.push(0)
		f.pop()
	}
	steady := cap(f.items)
	for range 10_000 {
		f.push(0)
	}
	for f.len() > 0 {
		f.pop()
	}
	if steady > 16 || cap(f.items) > 256 {
		t.Errorf("it had room for %d while it held one, and for %d once a burst had gone", steady, cap(f.items))
	}
}

// spendAll returns how many bytes a caller can deposit at one moment.
func spendAll(l *Ledger, caller domain.TerminalID, gateway bool, now time.Duration) (bytes int) {
	const each = 1000
	for l.Deposit(caller, gateway, each, now) == 0 {
		bytes += each
	}
	return bytes
}

func TestEarningsCarryACallerThroughAnOutageButAreBounded(t *testing.T) {
	caller := domain.Terminal(1, 1)
	for gateway, rate := range map[bool]int{false: defaults.Budget.TerminalKeptBytes, true: defaults.Budget.GatewayKeptBytes} {
		ledger := NewLedger(defaults)
		spendAll(ledger, caller, gateway, 0) // so it is in debt, and has only what it earns
		ledger.Reward(caller, 1000*rate)
		if got := spendAll(ledger, caller, gateway, 0); got != 320*rate {
			t.Errorf("it could deposit %d seconds' worth, want 320", got/rate)
		}
	}
}

func TestACallerThatAbortsOneInThreeIsLimited(t *testing.T) {
	ledger := NewLedger(defaults)
	attempts := 0
	got := spend(ledger, false, []domain.TerminalID{domain.Terminal(1, 1)}, 100, func(int) bool {
		attempts++
		return attempts%3 != 0
	})
	if got > 10*defaults.Budget.TerminalKeptBytes {
		t.Errorf("it deposited %d bytes a second", got)
	}
}

func TestMembersThatSpendLittleTakeNoShareOfTheTotal(t *testing.T) {
	ledger := NewLedger(defaults)
	for member := range domain.MemberID(100) {
		ledger.Deposit(domain.Terminal(2+member, 1), false, 100, 0)
	}
	got := spend(ledger, true, []domain.TerminalID{domain.Terminal(1, 1)}, 2000, func(int) bool { return false })
	if got < defaults.Budget.GatewayKeptBytes*95/100 {
		t.Errorf("the one that spends was allowed %d bytes a second", got)
	}
}

func TestAWindowNeverShutsAndServesInOrder(t *testing.T) {
	w := NewWindow[int](10, 10)
	for range 10 {
		if w.Offer(0, 0) != Send {
			t.Fatal("with nothing under way, a call was not sent")
		}
		w.Answered(true)
	}
	w.Offer(1, 0)
	w.Offer(2, 0)
	w.Answered(true)
	late := w.Offer(3, 0)
	if next, step := w.Next(0); late != None || next != 2 || step != Send {
		t.Errorf("a newcomer got step %d, and call %d step %d", late, next, step)
	}
}

// A door has 300 ms for this, since its router may take 1.5 s of the promised 2.
func TestAWindowAsksToBeTendedWhenAWaitEnds(t *testing.T) {
	const want = 300 * time.Millisecond
	parked, delayed := NewWindow[int](10, 1), NewWindow[int](10, 1)
	parked.Offer(1, 0)
	parked.Offer(2, 0)
	delayed.Offer(1, 0)
	delayed.Delay(1, 0)
	for name, w := range map[string]Window[int]{"parked": parked, "delayed": delayed} {
		if at, waits := w.Due(want / 2); at != want || !waits {
			t.Errorf("a %s call is due at %v", name, at)
		}
	}
}

func TestAMarkNarrowsNewStreamsOnlyForASecond(t *testing.T) {
	var member Pressure
	member.Marked(time.Minute)
	for after, want := range map[time.Duration]int{999 * time.Millisecond: 4, time.Second: 512} {
		w := NewWindow[int](512, 512)
		w.Start(&member, time.Minute+after)
		if w.Size() != want {
			t.Errorf("%v after a mark, a window starts at %d, want %d", after, w.Size(), want)
		}
	}
}

func TestACallThatWasParkedTooLongIsNeverSentAndIsRefusedLate(t *testing.T) {
	w := NewWindow[int](10, 1)
	w.Offer(1, 0)
	w.Offer(2, 0)
	w.Answered(false)
	if _, step := w.Next(1699 * time.Millisecond); step != None || w.Held() != 1 {
		t.Errorf("it got step %d early, and %d calls are held", step, w.Held())
	}
	at, waits := w.Due(1699 * time.Millisecond)
	if _, step := w.Next(at); !waits || at != 1700*time.Millisecond || step != Refuse {
		t.Errorf("at %v it got step %d", at, step)
	}
}

func TestMarksThatComeTogetherTakeOnlyHalfACallEach(t *testing.T) {
	w := NewWindow[int](1000, 1000)
	for range 1000 {
		w.Offer(0, 0)
	}
	for range 600 { // the caller has had no time to send more
		w.Answered(true)
	}
	if w.Size() != 700 {
		t.Errorf("600 marks left %d of a window of 1000", w.Size())
	}
}

func TestTheTimeThatACallLayUnreadBringsItsRefusalForward(t *testing.T) {
	for unread, want := range map[time.Duration]time.Duration{0: RefuseAfter, time.Second: RefuseAfter - time.Second, time.Minute: ParkFor} {
		w := NewWindow[int](10, 1)
		w.Offer(1, 0)
		w.OfferLate(2, unread, 0)
		_, before := w.Next(want - 1)
		_, then := w.Next(want)
		if before != None || then != Refuse {
			t.Errorf("a call that lay unread for %v had step %d just before %v, and then %d", unread, before, want, then)
		}
	}
}
