package drill

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// books are a business day's own record, which owes nothing to feeds or settlements.
type books struct {
	// The last periods that the operator has begun to close, and has seen settled.
	begun, settled atomic.Uint32
	settlements    []client.Settlement // as each was first told
	settledBy      []time.Time         // when each was answered

	mu        sync.Mutex
	owners    map[uint64]uint32 // of the accounts
	committed map[client.PaymentID]booking

	mismatches atomic.Int64
}

// An order is a payment that a counter is making. Its terms have the amounts that will move if it commits.
type order struct {
	id       client.PaymentID
	terms    client.Terms
	digest   []byte
	earliest uint32 // of the periods that it can be in
}

// A booking is an order that committed.
type booking struct {
	order
	latest uint32 // period
}

func (b *books) noteOwner(account uint64, owner domain.MemberID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.owners[account] = uint32(owner)
}

func (b *books) earliestPeriod() uint32 { return b.settled.Load() + 1 }

func (b *books) newOrder(by *client.Client, terms client.Terms) order {
	return order{id: by.NewID(terms), terms: terms, earliest: b.earliestPeriod()}
}

func (o order) price() int64 { return -o.terms.Legs[0].Amount }

// part returns an amount to capture that covers the fee. One more is still not the whole price.
func (o order) part() int64 { return fee + 1 + rand.Int64N(o.price()-fee-2) }

func (o order) capturedFor(amount int64) order {
	released := o.price() - amount
	o.terms.Legs = slices.Clone(o.terms.Legs)
	o.terms.Legs[0].Amount += released
	o.terms.Legs[1].Amount -= released
	return o
}

// book notes an order's outcome, and reports whether it committed.
func (b *books) book(o order, outcome client.Payment) bool {
	if !outcome.Committed() {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.committed[o.id] = booking{o, b.begun.Load() + 1}
	return true
}

func (d *day) settle() {
	ctx, cancel := context.WithTimeout(d.ctx, patience)
	defer cancel()
	period := d.begun.Add(1)
	s, err := d.operator.Settle(ctx, period)
	d.must(err)
	d.settled.Store(period)
	d.settlements = append(d.settlements, s)
	d.settledBy = append(d.settledBy, time.Now())
	d.say("period %d is settled, with %d positions", period, len(s.Positions))
	d.did(settlement)
}

// mismatch describes only the first few, since one wrong rule makes thousands.
func (d *day) mismatch(format string, args ...any) {
	if d.mismatches.Add(1) <= 10 {
		d.violate(format, args...)
	}
}

// positions are members' net amounts.
type positions map[position]int64

type position struct {
	Period, Member uint32
	Currency       string
}

func positionsOf(settlements ...client.Settlement) positions {
	all := positions{}
	for _, s := range settlements {
		for _, p := range s.Positions {
			all[position{s.Period, p.Member, p.Currency}] = p.Net.Int64()
		}
	}
	return all
}

// An entry is a posting in a member's feed.
type entry struct {
	client.Posting
	member uint32
}

// reconcile holds the settlements to every member's feed, and both to the books. The
// load's payments are not in the books, but the history checker has counted all that committed.
func (d *day) reconcile(loadMembers, committed int) {
	feed, shown := d.readAsEach(loadMembers)
	told := positionsOf(d.settlements...)
	d.compare(told, positionsOf(shown...), "what the member is shown at the end")
	sums := positions{}
	for p, net := range told {
		sums[position{Period: p.Period, Currency: p.Currency}] += net
	}
	d.compare(nil, sums, "the sum over all members")

	byFeed, payments := addUp(feed)
	d.compare(told, byFeed, "its feed")
	if len(payments) != committed {
		d.mismatch("%d payments committed, and the feeds have %d", committed, len(payments))
	}
	for id, entries := range payments {
		period := entries[0].Period
		if period < 1 || period > d.settled.Load() || slices.ContainsFunc(entries, func(e entry) bool { return e.Period != period }) {
			d.mismatch("%s is not in exactly one settled period: %+v", id, entries)
		}
	}

	maps.DeleteFunc(told, isUnbooked)
	d.compare(told, d.byTheBooks(payments), "the drill's own record")
	d.checkReport(max(1, d.settled.Load()-1), feed)
	d.figure("payments_reconciled", float64(len(payments)))
}

// reconcileRestored holds the shops' and banks' feeds to the books again. The period that is open cannot be settled for an id window.
func (d *day) reconcileRestored() {
	feed, shown := d.readAsEach(0)
	byFeed, payments := addUp(feed)
	told, restored := positionsOf(d.settlements...), positionsOf(shown...)
	for _, all := range []positions{told, restored, byFeed} {
		maps.DeleteFunc(all, isUnbooked)
	}
	d.compare(told, restored, "what the member is shown after the restore")
	d.compare(d.byTheBooks(payments), byFeed, "its feed after the restore")
	d.figure("payments_booked", float64(len(d.committed)))
	d.figure("settlement_mismatches", float64(d.mismatches.Load()))
}

func isUnbooked(p position, _ int64) bool { return p.Member < uint32(network) }

func addUp(feed []entry) (positions, map[client.PaymentID][]entry) {
	sums, payments := positions{}, map[client.PaymentID][]entry{}
	for _, e := range feed {
		if e.Payment != (client.PaymentID{}) {
			sums[position{e.Period, e.member, e.Currency}] += e.Amount
			payments[e.Payment] = append(payments[e.Payment], e)
		}
	}
	return sums, payments
}

// readAsEach is readAs for so many of the load's members, and all of the drill's own.
func (d *day) readAsEach(loadMembers int) ([]entry, []client.Settlement) {
	var members []domain.MemberID
	for i := range loadMembers {
		members = append(members, domain.MemberID(1+i))
	}
	for member := ownMember; member < firstShop+shops; member++ {
		members = append(members, member)
	}
	feeds, shown := make([][]entry, len(members)), make([][]client.Settlement, len(members))
	d.each(len(members), 8, func(i int) { feeds[i], shown[i] = d.readAs(members[i]) })
	return slices.Concat(feeds...), slices.Concat(shown...)
}

// afterSettling returns whether a posting came after its shard had settled a period. The shard's own word counts only between the close and the operator's answer.
func (d *day) afterSettling(period uint32) func(entry) bool {
	ctx, cancel := context.WithTimeout(d.ctx, patience)
	defer cancel()
	answer, err := d.operator.Do(ctx, &pb.Request{Body: &pb.Request_GetSettlement{GetSettlement: &pb.GetSettlementRequest{Period: period}}})
	d.must(err)
	last := answer.GetSettlement().GetLastPostings()
	return func(e entry) bool {
		return e.Posted.After(d.settledBy[period-1]) || e.Posted.After(d.settlements[period-1].Closed) && e.Number > last[e.Shard]
	}
}

// checkReport holds each account's figures for a period to the members' feeds.
func (d *day) checkReport(period uint32, feed []entry) {
	type figures struct{ in, out, postings, closing int64 }
	want, follows := map[uint64]figures{}, d.afterSettling(period)
	for _, e := range feed {
		f := want[e.Account]
		openedLater := e.Act != 0 && follows(e)
		if e.Period <= period && !openedLater {
			f.closing += e.Amount
		}
		if e.Period == period {
			f = figures{f.in + max(e.Amount, 0), f.out - min(e.Amount, 0), f.postings + 1, f.closing}
		}
		want[e.Account] = f
	}
	ctx, cancel := context.WithTimeout(d.ctx, patience)
	defer cancel()
	report, err := d.operator.Report(ctx, period)
	d.must(err)
	for _, a := range report.Accounts {
		got := figures{a.In.Int64(), a.Out.Int64(), int64(a.Credits + a.Debits), a.Closing.Int64()}
		if f, posted := want[a.Account]; posted && got != f {
			d.mismatch("period %d's report has %+v for account %d, and its feed has %+v", period, got, a.Account, f)
		}
		delete(want, a.Account)
	}
	if len(want) > 0 {
		d.mismatch("period %d's report lacks %d accounts", period, len(want))
	}
}

// accountant is the number of a terminal that is in no workload.
const accountant = 1 << 20

// readAs reads a member's feed and settlements, and has the client check one against the other.
func (d *day) readAs(member domain.MemberID) (feed []entry, shown []client.Settlement) {
	ctx, cancel := context.WithTimeout(d.ctx, patience)
	defer cancel()
	c := d.connect(identity.Gateway(domain.Terminal(member, accountant)))
	began, pages, slowest := time.Now(), 0, time.Duration(0)
	defer func() { // also if it fails, to tell a feed that stalled from one that is long
		d.say("member %d: %d postings in %d pages, of which the slowest took %.0f ms; %.1f s in all", member, len(feed), pages, ms(slowest), time.Since(began).Seconds())
	}()
	for page := (client.Page{More: true}); page.More; pages++ {
		var err error
		asked := time.Now()
		page, err = c.Feed(ctx, page.Cursor, 0)
		slowest = max(slowest, time.Since(asked))
		d.must(err)
		for _, posting := range page.Postings {
			feed = append(feed, entry{posting, uint32(member)})
		}
	}
	for _, told := range d.settlements {
		s, err := c.Settlement(ctx, told.Period)
		d.must(err)
		shown = append(shown, s)
		if _, err := c.CheckSettlement(ctx, s); errors.Is(err, client.ErrMismatch) {
			d.mismatch("member %d: %v", member, err)
		} else {
			d.must(err)
		}
	}
	return feed, shown
}

// byTheBooks adds up the orders that committed. The feeds say only which period each is in, of those that it can be in.
func (d *day) byTheBooks(payments map[client.PaymentID][]entry) positions {
	sums := positions{}
	for id, b := range d.committed {
		entries := payments[id]
		if len(entries) != len(b.terms.Legs) {
			d.mismatch("%s committed with %d legs, and has the postings %+v", id, len(b.terms.Legs), entries)
			continue
		}
		period := entries[0].Period
		if period < b.earliest || period > b.latest {
			d.mismatch("%s committed within periods %d to %d, and is in %d", id, b.earliest, b.latest, period)
		}
		for _, leg := range b.terms.Legs {
			owner := d.owners[leg.Account]
			sums[position{period, owner, leg.Currency}] += leg.Amount
			posted := func(e entry) bool {
				return e.member == owner && e.Account == leg.Account && e.Amount == leg.Amount && e.Reference == b.terms.Reference && e.Refunds == b.terms.Refunds
			}
			if !slices.ContainsFunc(entries, posted) {
				d.mismatch("%s committed as %+v, and has the postings %+v", id, b.terms, entries)
			}
		}
	}
	return sums
}

func (d *day) compare(told, found positions, source string) {
	either := positions{}
	maps.Copy(either, told)
	maps.Copy(either, found)
	for p := range either {
		if told[p] != found[p] {
			d.mismatch("the position %+v should be %d, and by %s it is %d", p, told[p], source, found[p])
		}
	}
}
