//go:build linux

package main

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// An orderKey is a reference that a member asked to have paid once.
type orderKey struct {
	member    uint32
	account   uint64
	reference string
}

func isCredit(l *pb.Leg) bool { return l.Amount > 0 }

func firstLeg(t *pb.Terms, match func(*pb.Leg) bool) *pb.Leg {
	if i := slices.IndexFunc(t.GetLegs(), match); i >= 0 {
		return t.Legs[i]
	}
	return nil
}

func (p *payment) leg(account uint64) *pb.Leg {
	return firstLeg(p.terms, func(l *pb.Leg) bool { return l.Account == account })
}

func (p *payment) order() orderKey {
	return orderKey{p.id.Proposer.Member, firstLeg(p.terms, isCredit).GetAccount(), p.terms.GetReference()}
}

func (p *payment) abortedAs(reasons ...pb.Code) bool {
	return slices.Contains(reasons, p.outcome.GetReason())
}

// sum adds up what some payments' terms say of an account.
func sum(payments []*payment, account uint64, counts func(*payment) bool) (total int64) {
	for _, p := range payments {
		if counts(p) {
			total += p.leg(account).GetAmount()
		}
	}
	return total
}

// link finds the sale, hold, order and limited account that a payment's terms name.
func (c *checker) link(p *payment) {
	if sale := c.payments[keyOf(p.terms.Refunds)]; p.terms.Refunds != nil && sale != nil {
		p.sale, sale.refunds = sale, append(sale.refunds, p)
	}
	if hold := c.payments[keyOf(p.terms.DrawsOn)]; p.terms.DrawsOn != nil && hold != nil && hold.terms != nil {
		p.hold, hold.draws = hold, append(hold.draws, p)
	}
	if p.terms.OnceWithinMs != 0 {
		c.orders[p.order()] = append(c.orders[p.order()], p)
	}
	if a := firstLeg(p.terms, isDebit).GetAccount(); a >= firstLimited {
		c.spending[a] = append(c.spending[a], p)
	}
}

// reverses reports whether a refund's sale committed, and paid and charged the accounts that the refund debits and credits.
func (p *payment) reverses() bool {
	if p.sale == nil || p.sale.terms.GetRefunds() != nil {
		return false
	}
	moved := p.sale.moved()
	return !slices.ContainsFunc(p.terms.Legs, func(l *pb.Leg) bool { return moved[l.Account]*l.Amount >= 0 })
}

// mayExceed reports whether a refund could be too much, with the others to which every party had agreed by its end.
func (p *payment) mayExceed() bool {
	return p.sale != nil && slices.ContainsFunc(p.terms.Legs, func(l *pb.Leg) bool {
		others := sum(p.sale.refunds, l.Account, func(q *payment) bool {
			return q.agreed < p.told && q.leg(l.Account).GetAmount() > 0 && !q.abortedAs(pb.Code_CODE_EXCESS_REFUND, pb.Code_CODE_NOT_REFUNDABLE)
		})
		return isCredit(l) && l.Amount+others > -p.sale.moved()[l.Account]
	})
}

func (c *checker) checkRefund(p *payment) {
	if p.terms.Refunds == nil {
		return
	}
	if p.abortedAs(pb.Code_CODE_NOT_REFUNDABLE, pb.Code_CODE_EXCESS_REFUND) {
		unsigned := slices.ContainsFunc(p.terms.Legs, func(l *pb.Leg) bool { return isDebit(l) && p.yes[terminalOf(l.Signer)] > p.told })
		c.expect(135, !unsigned, "%v was %v before its debits were signed: %v", p, p.outcome, p.events)
		c.expect(135, p.abortedAs(pb.Code_CODE_NOT_REFUNDABLE) || p.mayExceed(), "only refunds that lacked a yes can have made %v too much: %v", p, p.events)
	}
	if !p.committed() || !c.expect(134, p.reverses() && p.sale.agreed < p.told, "%v committed, and reverses no sale: %v", p, p.terms) {
		return
	}
	for _, l := range p.terms.Legs {
		if isCredit(l) {
			back, charged := sum(p.sale.refunds, l.Account, (*payment).committed), -p.sale.moved()[l.Account]
			c.expect(134, back <= charged, "%v charged account %d with %d, and %v gave back %d", p.sale, l.Account, charged, p.sale.refunds, back)
		}
	}
}

// checkRefundTotals holds an answer to GetRefunds between what had surely committed, and what may have.
func (c *checker) checkRefundTotals(e *Event) {
	sale, totals := c.payments[keyOf(e.Request.GetGetRefunds().Id)], e.Response.GetRefunds().Totals
	if sale == nil {
		return
	}
	c.expect(134, len(totals) > 0 || !sale.committed() || e.Sent < sale.told, "%v had committed, but %v", sale, e)
	for _, t := range totals {
		least := sum(sale.refunds, t.Account, func(q *payment) bool { return q.committed() && q.told < e.Sent })
		most := sum(sale.refunds, t.Account, func(q *payment) bool { return q.committed() && q.agreed < e.Got })
		c.expect(134, t.Charged == -sale.moved()[t.Account] && least <= t.Refunded && t.Refunded <= most, "%v moved %v, and had given back %d to %d, but %v", sale, sale.moved(), least, most, e)
	}
}

// limitsOf returns an account's own two limits, and the confinement of the till that spends from it, each with the debits that it counts.
func (c *checker) limitsOf(a uint64) map[*setting][]*payment {
	till := term(firm, 2)
	tills := slices.DeleteFunc(slices.Clone(c.spending[a]), func(p *payment) bool { return terminalOf(p.leg(a).Signer) != till })
	return map[*setting][]*payment{c.dailyLimit(a, false): c.spending[a], c.dailyLimit(a, true): c.spending[a], c.confinement(till): tills}
}

func (v value) dailyLimit() int64 { return max(v.daily, v.limits.GetDailyLimit()) }

// mayBeOverLimit reports whether a debit could pass a limit, with all others that had been sent by its end.
func (c *checker) mayBeOverLimit(p *payment) bool {
	a := firstLeg(p.terms, isDebit).Account
	for limit, debits := range c.limitsOf(a) {
		most := -sum(debits, a, func(q *payment) bool { return q == p || q.sent < p.told && !q.abortedAs(pb.Code_CODE_OVER_LIMIT) })
		if slices.Contains(debits, p) && limit.possibly(Span{p.sent, p.told}, func(v value) bool { return v.dailyLimit() != 0 && v.dailyLimit() < most }) {
			return true
		}
	}
	return false
}

// checkDailyLimits judges no run that may have had two days, even by a clock that is ten minutes wrong.
func (c *checker) checkDailyLimits() {
	if c.Began.Add(-11*time.Minute).UTC().Day() != c.Began.Add(30*time.Minute).UTC().Day() {
		return
	}
	for a := range c.spending {
		for limit, debits := range c.limitsOf(a) {
			var most, spent, uncounted int64 // each setting has only one limit, until that is lifted
			for _, ch := range limit.changes {
				most = max(most, ch.dailyLimit())
			}
			for _, p := range debits {
				held := p
				for held.hold != nil {
					held = held.hold
				}
				if limit.surely(Span{held.sent, p.bound()}, func(v value) bool { return v.dailyLimit() != 0 }) {
					spent -= p.moved()[a]
				} else {
					uncounted -= p.moved()[a]
				}
			}
			c.expect(136, spent <= most, "account %d paid %d under a limit of %d: %v", a, spent, most, debits)
			if limit == c.dailyLimit(a, true) && uncounted == 0 {
				c.expect(136, c.final[a].GetSpentToday() == spent, "it paid %d, but in the end it is %v", spent, c.final[a])
			}
		}
	}
}

// fallsShort reports whether terms with one debit lack the fee or the voter of a requirement.
func (v value) fallsShort(t *pb.Terms) bool {
	if voter := v.demands.GetVoter(); voter != nil && !slices.Contains(parties(t), terminalOf(voter)) {
		return true
	}
	return slices.ContainsFunc(v.demands.GetFees(), func(f *pb.Fee) bool {
		due := f.Fixed + (-firstLeg(t, isDebit).Amount*int64(f.BasisPoints)+9999)/10000
		return t.Refunds == nil && firstLeg(t, func(l *pb.Leg) bool { return l.Account == f.Account }).GetAmount() < due
	})
}

func (c *checker) isRegulated(p *payment) bool {
	return p.terms.Proposer.GetMember() == regulated || slices.ContainsFunc(p.terms.Legs, func(l *pb.Leg) bool {
		return isDebit(l) && (l.Signer.GetMember() == regulated || c.Accounts[l.Account].Owner == regulated)
	})
}

func (c *checker) checkRequirement(p *payment) {
	if c.isRegulated(p) && c.requirement().surely(Span{p.sent, min(p.bound(), p.told)}, func(v value) bool { return v.fallsShort(p.terms) }) {
		c.expect(137, p.bound() == never, "%v went through without its fee or voter: %v", p, p.events)
	}
}

// mayBeDuplicate reports whether another payment can have had a payment's reference. An abort has freed it by when that is told.
// A commit's time begins once the other shard has heard of it, and stands still while that has no majority.
func (c *checker) mayBeDuplicate(p *payment) bool {
	return slices.ContainsFunc(c.orders[p.order()], func(q *payment) bool {
		free := q.told
		if q.committed() {
			free += millis(q.terms.OnceWithinMs)
			for _, f := range c.Faults {
				if f.Majority && overlap(Span{q.told, free}, Span{f.Start, f.Whole}) {
					free += f.Whole - max(f.Start, q.told)
				}
			}
			free = c.promised(free)
		}
		return q != p && !q.abortedAs(pb.Code_CODE_DUPLICATE_REFERENCE) && q.sent < p.told && p.sent < free
	})
}

func (c *checker) checkOrders() {
	for _, rivals := range c.orders {
		for i, p := range rivals {
			for _, q := range rivals[:i] {
				apart := max(p.told-q.agreed, q.told-p.agreed) + clockSlack
				if p.committed() || q.committed() {
					c.expect(141, !p.committed() || !q.committed() || apart > millis(p.terms.OnceWithinMs), "%v and %v both paid %q, at most %v apart", p, q, p.terms.Reference, apart)
				}
			}
			if p.abortedAs(pb.Code_CODE_DUPLICATE_REFERENCE) {
				c.expect(141, c.mayBeDuplicate(p), "no payment of its member had the reference of %v: %v", p, p.events)
			}
		}
	}
}

func (c *checker) checkGetOrder(e *Event) {
	r := e.Request.GetGetOrder()
	rivals := c.orders[orderKey{e.Who.Member, r.Account, r.Reference}]
	found := c.payments[keyOf(e.Response.GetPayment().GetId())]
	if e.ok() {
		c.expect(141, slices.Contains(rivals, found), "that is no such order of its member: %v", e)
	}
	for _, p := range rivals {
		if p.committed() && p.told < e.Sent && e.Got < p.agreed+millis(p.terms.OnceWithinMs)-clockSlack {
			c.expect(141, found == p, "%v had paid it, but %v", p, e)
		}
	}
}

// checkScheme needs the final state, since it goes by other payments' outcomes.
func (c *checker) checkScheme() {
	for _, p := range c.inOrder {
		if p.terms != nil {
			c.checkRefund(p)
			c.checkRequirement(p)
			c.checkDraw(p)
			c.checkHold(p)
		}
	}
	for _, e := range c.events {
		if e.Response.GetRefunds() != nil {
			c.checkRefundTotals(e)
		} else if e.Request.GetGetOrder() != nil && (e.ok() || e.code() == pb.Code_CODE_NOT_FOUND) {
			c.checkGetOrder(e)
		}
	}
	c.checkDailyLimits()
	c.checkOrders()
	c.checkPayrolls()
}

func (c *checker) checkLookUp(l *Listing) {
	given := map[Place]int{}
	for _, item := range l.Items {
		var p Place
		must(second(fmt.Sscan(item, &p.Shard, &p.Number)))
		given[p]++
	}
	var missing []*posting
	for _, x := range c.postings {
		if x.Reference != l.Reference || c.Accounts[x.Account].Owner != l.Who.Member || x.PostedAtUs < l.From || l.Until != 0 && x.PostedAtUs >= l.Until {
			continue
		}
		if given[x.place()] == 1 {
			delete(given, x.place())
		} else if x.visible() < l.Start {
			missing = append(missing, x)
		}
	}
	c.expect(142, len(missing)+len(given) == 0, "%v looked %q up at %s, and was given %v wrongly or twice, and not %v", l.Who, l.Reference, seconds(l.Start), given, missing)
}

func (c *checker) checkReport(l *Listing) {
	closing := never // the period was open until then at least
	for _, o := range c.Ops {
		if o.Kind == "settle" && o.N == uint64(l.Period) {
			closing = min(closing, o.Start)
		}
	}
	matched := 0
	for a, opening := range c.Accounts {
		if opening.Owner != l.Who.Member {
			continue
		}
		var in, out, credits, debits, paid, earlier int64
		for _, x := range c.accounts[a] {
			if x.of == nil || x.Period > l.Period {
				continue
			}
			paid += x.Amount
			switch {
			case x.Period < l.Period:
				earlier++
			case x.Amount > 0:
				in, credits = in+x.Amount, credits+1
			default:
				out, debits = out-x.Amount, debits+1
			}
		}
		line := fmt.Sprint(a, in, out, credits, debits, opening.Balance+paid)
		openedLater := opening.Done > closing && earlier+credits+debits == 0
		if slices.Contains(l.Items, line) || openedLater && slices.Contains(l.Items, fmt.Sprint(a, 0, 0, 0, 0, 0)) {
			matched++
		} else {
			c.expect(143, opening.Done > l.Start, "the report of %v for period %d lacks %q: %q", l.Who, l.Period, line, l.Items)
		}
	}
	c.expect(143, matched == len(l.Items), "only %d lines are right in the report of %v for period %d: %q", matched, l.Who, l.Period, l.Items)
}
