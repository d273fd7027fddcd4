package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Members pay orders twice, refund, raise and draw on holds, and spend from an account that has a daily limit and from one whose owner must pay a fee.
// They do so at random, so about half of it breaks a rule. This file does that, and checks what commits.

const (
	limitedPayer domain.AccountID = 7000 + iota
	boundPayer
	schemeShop
	schemeFees

	boundMember = domain.MemberID(members + 2) // which only owns boundPayer
	dailyLimit  = 150
)

var schemeAccounts = []domain.AccountID{limitedPayer, boundPayer, schemeShop, schemeFees}

func (l *load) startScheme() {
	var runs []domain.AccountRun
	for _, id := range schemeAccounts {
		run := domain.AccountRun{First: id, Count: 1, Delegates: []domain.MemberID{1, 2, 3, 4}, AccountSettings: domain.AccountSettings{Owner: 1, Currency: euro, Opening: opening}}
		if id == boundPayer {
			run.Owner = boundMember
		}
		runs = append(runs, run)
	}
	demands := domain.Demands{Fees: []domain.Fee{{Currency: euro, Account: schemeFees, Fixed: 1}}}
	for shard := range domain.ShardID(l.topology.Shards()) {
		l.arrange(&call.OpenAccounts{OnShard: call.OnShard{To: shard}, Runs: runs})
		l.arrange(&call.SetRequirement{OnShard: call.OnShard{To: shard}, Member: boundMember, Demands: demands})
	}
	l.arrange(&call.SetDailyLimit{OnAccount: call.OnAccount{Account: limitedPayer}, Limit: dailyLimit})
	l.repeat(700*time.Millisecond, l.sell)
}

// purchase returns a payment to the shop, which usually has the fee.
func (l *load) purchase(t *terminal, payer domain.AccountID, most int64) *call.Pay {
	pay, price := l.transfer(t, payer, schemeAccounts[2:pick(l.world, 3, 4, 4)]...), l.rand.Int64N(most)
	pay.ID.Anchor = pick(l.world, schemeAccounts...)
	pay.Terms.VoteTimeout = maxVoteTimeout / 3
	pay.Terms.Legs[0].Amount -= price
	pay.Terms.Legs[1].Amount += price
	return pay
}

// sell makes a sale, an authorisation or a reservation.
func (l *load) sell() {
	t := l.anyone()
	pay := l.purchase(t, pick(l.world, limitedPayer, boundPayer), 30)
	switch terms := &pay.Terms; l.rand.IntN(3) {
	case 0:
		terms.Legs[0].Signer = l.anyone().id
		terms.CaptureWithin = l.between(100*time.Millisecond, 2*maxVoteTimeout/3)
	case 1:
		terms.Legs = terms.Legs[:1]
		terms.CaptureWithin = l.between(100*time.Millisecond, 2*maxVoteTimeout/3)
	default:
		if share := terms.Legs[1].Amount / 2; share > 0 && terms.Legs[0].Account != boundPayer { // which sells something too
			terms.Legs[1].Amount -= share
			terms.Legs = slices.Insert(terms.Legs, 2, domain.Leg{Account: boundPayer, Amount: share, Currency: euro})
		}
	}
	if !pay.Terms.Reservation() {
		pay.Terms.Remittance = domain.Purpose{Reference: l.orderNumber(), OnceWithin: pick(l.world, 0, time.Second, domain.MaxOnceWithin)}.Remittance()
	}
	l.followUp(t, pay)
	if pay.Terms.Remittance.Once() { // and its till forgets that it has paid
		again := l.purchase(t, boundPayer, 30)
		again.Terms.Remittance = pay.Terms.Remittance
		l.soon(pick(l.world, l.latency, 2*time.Second), func() { l.ask(t, again, ignore) })
	}
}

func (l *load) orderNumber() string { return fmt.Sprint("order ", l.rand.IntN(8)) }

// followUp proposes a payment, and then has several others race to refund it or to draw on it.
func (l *load) followUp(t *terminal, pay *call.Pay) {
	l.ask(t, pay, func(answer call.Answer) {
		if p, ok := answer.(*domain.Payment); ok && p.State == domain.Aborted {
			return
		}
		for range 3 {
			l.soon(pick(l.world, l.latency, time.Second), func() {
				if pay.Terms.Authorisation() {
					l.drawOn(t, pay)
				} else {
					l.refund(pay)
				}
			})
		}
	})
}

func (l *load) refund(sale *call.Pay) {
	t, charged := l.anyone(), sale.Terms.Payer()
	pay := l.transfer(t, schemeShop, pick(l.world, charged.Account, charged.Account, charged.Account, limitedPayer))
	pay.ID.Anchor = pick(l.world, schemeAccounts...)
	amount := 1 + l.rand.Int64N(-charged.Amount)
	pay.Terms.Legs[0].Amount = -amount
	pay.Terms.Legs[1].Amount = amount
	if moved(sale.Terms.Legs, boundPayer) > 0 && amount%3 != 0 {
		pay.Terms.Legs[0].Account = boundPayer
	}
	pay.Terms.Remittance = domain.Purpose{Refunds: &sale.ID}.Remittance()
	l.ask(t, pay, ignore)
	if l.chance(0.2) {
		l.soon(10*l.latency, func() { l.ask(t, &call.Cancel{ID: pay.ID}, ignore) })
	}
}

func (l *load) drawOn(t *terminal, hold *call.Pay) {
	held := hold.Terms.Payer()
	pay := l.purchase(t, held.Account, -held.Amount)
	pay.ID.Anchor = hold.ID.Anchor
	pay.Terms.Legs[0].Signer = held.Signer
	pay.Terms.Remittance = domain.Purpose{DrawsOn: &hold.ID}.Remittance()
	switch l.rand.IntN(8) {
	case 0:
		l.ask(l.twins[t], pick[call.Request](l.world, &call.Cancel{ID: hold.ID}, &call.Vote{ID: hold.ID, Yes: true}), ignore)
	case 1:
		pay.Terms.Legs[0].Amount -= 20
		pay.Terms.Legs[1].Amount += 20
		pay.Terms.CaptureWithin = hold.Terms.CaptureWithin
		l.followUp(t, pay)
	default:
		l.ask(t, pay, ignore)
	}
}

// schemeRules judge each commit by the oracle's own record of the payments, so they hold after a restore too.
type schemeRules struct {
	*oracle
	days    map[domain.Day]bool // that the limited account's shard has seen
	debited domain.Sum          // from that account, by so many of its postings
	counted int
}

func (r *schemeRules) applied(t *truth) {
	for _, logged := range t.Coordinator.Authorised {
		r.checkAgreed(r.payments.payment(logged.ID))
	}
	for _, logged := range t.Coordinator.Decided {
		if logged.State == domain.Committed {
			r.checkAgreed(r.payments.payment(logged.ID))
		}
	}
	if a := t.Ledger.Account(limitedPayer); a != nil && t.Owns(a.ID) && a.DailyLimits.InEffect() != 0 {
		r.checkSpending(t, a)
	}
}

// checkAgreed judges a payment that has committed, or been authorised.
func (r *schemeRules) checkAgreed(p *payment) {
	purpose := p.terms.Remittance.Purpose()
	switch {
	case purpose.Refunds != nil:
		r.checkRefund(p, r.payments.payment(*purpose.Refunds))
		return
	case purpose.DrawsOn != nil:
		r.checkDraws(r.payments.payment(*purpose.DrawsOn))
		r.world.counts["draws on holds"]++
	}
	if p.outcome.State == domain.Committed {
		r.checkOnce(p)
	}
	if paysFee(p) && r.feePaidBefore(p) {
		r.world.fail("holds", "%v has a fee that a capture has paid", p.id)
	}
	if p.outcome.Captured != 0 && p.terms.Payee() == schemeShop {
		r.checkDraws(p)
	}
	if p.terms.Payer().Account == boundPayer && !paysFee(p) && !p.terms.Reservation() && r.payments.holdCapturedBy(p) == nil && !r.feePaidBefore(p) {
		r.world.fail("requirements", "%v debits account %d, and pays no fee", p.id, boundPayer)
	}
}

// checkOnce judges a commit. No run lasts for the longest time of an order, whatever the clocks say.
func (r *schemeRules) checkOnce(p *payment) {
	order := r.payments.firstHold(p)
	if order.terms.Remittance.Purpose().OnceWithin != domain.MaxOnceWithin {
		return
	}
	r.world.counts["orders paid once"]++
	for _, other := range r.payments.all {
		if other.outcome.State != domain.Committed {
			continue
		}
		if rival := r.payments.firstHold(other); rival != order && rival.terms.Remittance == order.terms.Remittance && rival.id.Member() == order.id.Member() {
			r.world.fail("paying once", "%v and %v have both paid %+v", other.id, p.id, order.terms.Remittance.Purpose())
		}
	}
}

// firstHold follows a draw back through every raise. For any other payment it returns the same.
func (r *paymentRules) firstHold(p *payment) *payment {
	for p.terms.Remittance.Draw() {
		p = r.payment(*p.terms.Remittance.Purpose().DrawsOn)
	}
	return p
}

// feePaidBefore reports whether a payment is a raise, and a capture of a hold that it has replaced has paid the fee.
func (r *schemeRules) feePaidBefore(p *payment) bool {
	for hold := p; hold.terms.Remittance.Draw() && hold.terms.Authorisation(); {
		hold = r.payments.payment(*hold.terms.Remittance.Purpose().DrawsOn)
		if !hold.terms.Reservation() && slices.ContainsFunc(r.payments.naming(hold), func(draw *payment) bool { return !draw.authorised && paysFee(draw) }) {
			return true
		}
	}
	return false
}

// moved returns the amount of an account's leg, or 0.
func moved(legs []domain.Leg, account domain.AccountID) int64 {
	if i := slices.IndexFunc(legs, func(l domain.Leg) bool { return l.Account == account }); i >= 0 {
		return legs[i].Amount
	}
	return 0
}

func paysFee(p *payment) bool { return p.terms.Legs[len(p.terms.Legs)-1].Account == schemeFees }

// naming returns the payments that refund one or draw on it, and have committed or been authorised.
func (r *paymentRules) naming(origin *payment) (found []*payment) {
	for _, p := range r.all {
		if t := p.terms.Remittance; (t.Refund() || t.Draw()) && (p.authorised || p.outcome.State == domain.Committed) {
			if purpose := t.Purpose(); cmp.Or(purpose.Refunds, purpose.DrawsOn).Same(origin.id) {
				found = append(found, p)
			}
		}
	}
	return found
}

// usedUp reports whether draws have taken all of a hold, or a raise has replaced it.
func (r *paymentRules) usedUp(hold *payment) bool {
	left := -hold.terms.Payer().Amount
	for _, draw := range r.naming(hold) {
		if draw.authorised {
			return true
		}
		left += draw.terms.Payer().Amount
	}
	return left == 0
}

// holdCapturedBy returns the authorisation whose yeses a further capture has, or nil for any other payment.
func (r *paymentRules) holdCapturedBy(p *payment) *payment {
	if !p.terms.Remittance.Draw() || p.terms.Authorisation() {
		return nil
	}
	hold := r.payment(*p.terms.Remittance.Purpose().DrawsOn)
	if !hold.authorised || hold.terms.Reservation() {
		return nil
	}
	return hold
}

func (r *schemeRules) checkRefund(p, sale *payment) {
	r.world.counts["refunds"]++
	if sale.outcome.State != domain.Committed || moved(sale.legs, p.legs[0].Account) <= 0 || p.legs[1].Account != sale.legs[0].Account {
		r.world.fail("refunds", "%v committed with %v, and does not reverse %+v", p.id, p.legs, *sale)
		return
	}
	left, share := -sale.legs[0].Amount, moved(sale.legs, boundPayer)+moved(sale.legs, schemeFees)
	for _, refund := range r.payments.naming(sale) {
		left -= refund.legs[1].Amount
		share += moved(refund.legs, boundPayer)
	}
	if p.legs[0].Account == boundPayer {
		r.world.counts["refunds of a share"]++
		if share < 0 {
			r.world.fail("refunds", "account %d has given back %d more than its share of %v, with no fee", boundPayer, -share, sale.id)
		}
	}
	if left < 0 {
		r.world.fail("refunds", "the refunds of %v exceed it by %d", sale.id, -left)
	}
}

func (r *schemeRules) checkDraws(hold *payment) {
	if !hold.authorised {
		r.world.fail("holds", "%v was drawn on, and was never authorised", hold.id)
		return
	}
	left, fees, captures, raises := -hold.terms.Payer().Amount, 0, 0, 0
	for _, draw := range r.payments.naming(hold) {
		if hold.outcome.State == domain.Committed {
			r.world.fail("holds", "%v has committed, though %v drew on it", hold.id, draw.id)
		}
		if draw.authorised {
			raises++
			continue
		}
		left += draw.legs[0].Amount
		captures++
		if paysFee(draw) {
			fees++
		}
	}
	if ended := hold.outcome.Reason; raises > 1 || raises == 1 && ended != domain.Drawn && ended != domain.Lost {
		r.world.fail("holds", "%v has been replaced %d times, and is %+v", hold.id, raises, hold.outcome)
	}
	if left < 0 || captures > 0 && paysFee(hold) && fees != 1 {
		r.world.fail("holds", "the draws on %v have left %d of it, and paid its fee %d times", hold.id, left, fees)
	}
}

// checkSpending is exact until the clocks' faults have brought another day.
func (r *schemeRules) checkSpending(t *truth, a *domain.Account) {
	for balances := r.payments.balances[a.ID]; r.counted+1 < len(balances); r.counted++ {
		if before, after := balances[r.counted], balances[r.counted+1]; after.Less(before) {
			r.debited = r.debited.Plus(before).Minus(after)
		}
	}
	r.days[t.Ledger.Today()] = true
	if midnights := int((epoch+r.world.now)/(24*time.Hour) - epoch/(24*time.Hour)); len(r.days) > 1+midnights && !t.clocks.misled {
		r.world.fail("daily limits", "account %d has had %d days, with %d midnights", a.ID, len(r.days), midnights)
	}
	spent := r.debited.Plus(a.Held)
	if len(r.days) == 1 && spent != domain.SumOf(a.SpentToday) || domain.SumOf(dailyLimit*int64(len(r.days))).Less(spent) {
		r.world.fail("daily limits", "account %d has paid and holds %v in %d days, and counts %d of its %d", a.ID, spent, len(r.days), a.SpentToday, dailyLimit)
	}
}

// accounts returns the scheme's, if they were opened.
func (r *schemeRules) accounts() []domain.AccountID {
	if r.ofAccount(limitedPayer).Ledger.Account(limitedPayer) == nil {
		return nil
	}
	return schemeAccounts
}
