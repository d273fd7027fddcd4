package check

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// checkAccounts compares each account's reads with the legs that name it.
func (w *worker) checkAccounts(part int) {
	w.ownLegs = w.legs.take(w, part, w.ownLegs)
	legs, reads := w.ownLegs, w.sorted(w.accountReads, part)
	slices.SortFunc(legs, func(a, b leg) int { return cmp.Compare(a.account, b.account) })
	for len(legs) > 0 || len(reads) > 0 {
		number := uint64(math.MaxUint64)
		if len(legs) > 0 {
			number = legs[0].account
		}
		if len(reads) > 0 {
			number = min(number, reads[0].key)
		}
		a := account{id: resourceID{account: number}, opening: w.setup.opening(number)}
		var own []entry
		a.legs, legs = splitRun(legs, number, func(l leg) uint64 { return l.account })
		own, reads = splitRun(reads, number, func(e entry) uint64 { return e.key })
		w.fetchAhead(own, reads)
		a.reads = w.readAll(own)

		w.checkReads(&a)
		w.checkClosed(&a)
		if a.opening != nil {
			w.checkBalances(&a)
			w.checkOverdraft(&a)
		}
	}
}

type account struct {
	id      resourceID
	opening *pb.AccountRun // nil if not on record
	legs    []leg
	reads   []*event // in order of Start
}

// checkReads checks what each read must show whatever the payments were.
func (w *worker) checkReads(a *account) {
	for i, e := range a.reads {
		shown, trace := e.Response.GetAccount(), a.reads[i:i+1]
		wellFormed := true
		parse := func(text string) sum {
			amount, ok := parseSum(text)
			wellFormed = wellFormed && ok
			return amount
		}
		balance := parse(shown.Balance)
		held := parse(shown.Held)
		available := parse(shown.Available)
		incoming := parse(shown.Incoming)
		final := e.Kind == recording.KindFinal && i == len(a.reads)-1
		switch {
		case !wellFormed || held.high < 0 || incoming.high < 0 || available != balance.minus(held):
			w.report.breach(Balance, a.id, trace, "its amounts do not add up")
		case available.less(sumOf(shown.Floor)):
			w.report.breach(Floor, a.id, trace, "%v is available, and its floor is %d", available, shown.Floor)
		case final && (held != sum{} || incoming != sum{}):
			w.report.breach(NothingHeld, a.id, trace, "%v is held and %v incoming in the final state", held, incoming)
		case e.Terminal.Member() != 0 && w.setup.stranger(e.Terminal.Member(), a.id.account):
			w.report.breach(OnlyTheParties, a.id, trace, "%v was allowed to read it", e.Terminal)
		}
		if final && a.opening != nil {
			w.report.FinalBalances++
		}
	}
}

// checkBalances checks that each read shows every leg that was certain before
// it began, and none that was impossible until after it ended. A read of the
// final state has nothing in between, so it must be exact.
func (w *worker) checkBalances(a *account) {
	starts, ends := make([]instant, len(a.reads)), make([]instant, len(a.reads))
	for i, e := range a.reads {
		starts[i] = e.Start
		ends[i] = e.End
	}
	slices.Sort(ends)
	certain := totalsBefore(starts, a.legs, func(l leg) instant { return l.by })
	possible := totalsBefore(ends, a.legs, func(l leg) instant { return l.from - 1 })

	opening := sumOf(a.opening.OpeningBalance)
	w.report.BalanceReads += len(a.reads)
	for i, e := range a.reads {
		j, _ := slices.BinarySearch(ends, e.End)
		least := opening.plus(certain[i].credits).plus(possible[j].debits)
		most := opening.plus(possible[j].credits).plus(certain[i].debits)
		balance, ok := parseSum(e.Response.GetAccount().Balance)
		switch {
		case !ok || !balance.less(least) && !most.less(balance):
			continue
		case least == most:
			w.report.breach(Balance, a.id, a.reads[i:i+1], "its balance is %v, and its opening balance and committed legs make %v: a difference of %v",
				balance, least, balance.minus(least))
		default:
			w.report.breach(Balance, a.id, a.reads[i:i+1], "its balance is %v, and the payments under way allow only %v to %v", balance, least, most)
		}
		return
	}
}

type totals struct{ credits, debits sum }

// totalsBefore returns, for each of the sorted times, the total of the legs
// whose own time is earlier.
func totalsBefore(times []instant, legs []leg, timeOf func(leg) instant) []totals {
	t := make([]totals, len(times)+1)
	for _, l := range legs {
		at := timeOf(l)
		first := &t[sort.Search(len(times), func(i int) bool { return at < times[i] })]
		if l.amount > 0 {
			first.credits = first.credits.plus(sumOf(l.amount))
		} else {
			first.debits = first.debits.plus(sumOf(l.amount))
		}
	}
	for i := 1; i < len(times); i++ {
		t[i] = totals{t[i].credits.plus(t[i-1].credits), t[i].debits.plus(t[i-1].debits)}
	}
	return t
}

// checkOverdraft finds a balance that was below its floor while nobody looked,
// even with every credit as early and every debit as late as can be.
func (w *worker) checkOverdraft(a *account) {
	balance := sumOf(a.opening.OpeningBalance)
	worst := balance
	for _, l := range a.legs {
		worst = worst.plus(sumOf(min(l.amount, 0)))
	}
	if !worst.less(sum{}) { // no floor is above zero
		return
	}
	kindest := func(l leg) instant {
		if l.amount > 0 {
			return l.from - 1
		}
		return l.by
	}
	slices.SortFunc(a.legs, func(a, b leg) int { return cmp.Compare(kindest(a), kindest(b)) })
	for _, l := range a.legs {
		balance = balance.plus(sumOf(l.amount))
		if l.amount > 0 || l.by == never || !balance.less(sum{}) {
			continue
		}
		if floor := sumOf(w.setup.lowestFloor(a.id.account, a.opening.Floor, l.by)); balance.less(floor) {
			w.report.breach(Floor, a.id, nil, "a debit of %d that had committed by %v left at most %v, and its floor is %v", -l.amount, l.by, balance, floor)
			return
		}
	}
}
