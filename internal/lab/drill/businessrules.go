package drill

import (
	"errors"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// race has both of a member's terminals send the same terms twice, all at once and under different ids. Only so many may commit.
func (c *counter) race(by [2]*client.Client, terms client.Terms, most int, reason client.Code, shown deed) {
	var outcomes [4]client.Payment
	began := c.today()
	c.each(len(outcomes), len(outcomes), func(i int) { outcomes[i] = c.pay(by[i%2], terms) })
	committed := 0
	for _, outcome := range outcomes {
		if outcome.Committed() {
			committed++
		} else if outcome.Reason == reason {
			c.did(shown)
		}
	}
	if reason == client.OverLimit && c.today() != began {
		most *= 2
	}
	if committed > most {
		c.violate("%d payments of %+v committed, and all but %d should have aborted as %v", committed, terms, most, reason)
	}
}

func (c *counter) today() domain.Day { return domain.IDTime(c.operator.Time()).Day() }

// refundTooMuch has the shop refund over half of a sale again and again, and refund it to another account.
func (c *counter) refundTooMuch() {
	terms := c.purchase(c.takings)
	sale := c.pay(c.bank[0], terms)
	if !sale.Committed() {
		return
	}
	back := client.Transfer(c.takings, c.customer, 1-terms.Legs[0].Amount/2, c.currency)
	back.Refunds = sale.ID
	c.race(c.shop, back, 1, client.ExcessRefund, excessRefundRefused)
	back.Legs = client.Transfer(c.takings, c.fees, 1, c.currency).Legs
	c.mustAbort(c.pay(c.shop[0], back), client.NotRefundable, strayRefundRefused)
}

// spendTooMuch has the bank spend as a delegate of the network, of which a fee is required. First one of its tills has a daily limit, and then the account.
func (c *counter) spendTooMuch() {
	account := c.openNetworkAccount()
	c.mustAbort(c.pay(c.bank[0], client.Transfer(account, c.takings, 100, c.currency)), client.RequirementUnmet, missingFeeRefused)

	terms, till := c.purchase(c.takings), c.bank[1]
	terms.Legs[0].Account = account
	limit := -2 * terms.Legs[0].Amount
	_, err := c.bank[0].Confine(c.ctx, till.Self(), client.Restrictions{Accounts: []uint64{account}, DailyLimit: limit, Currency: c.currency})
	c.must(err)
	c.race([2]*client.Client{till, till}, terms, 2, client.OverLimit, tillOverLimitRefused)
	_, err = c.bank[0].Loosen(c.ctx, till.Self(), client.Restrictions{})
	c.must(err)

	_, err = c.operator.SetDailyLimit(c.ctx, account, limit)
	c.must(err)
	c.race(c.bank, terms, 2, client.OverLimit, overLimitRefused)
}

// openNetworkAccount returns one of which the bank is a delegate.
func (c *counter) openNetworkAccount() uint64 {
	account := c.openAccount(network, c.currency, workload.OpeningBalance)
	_, err := c.operator.SetDelegates(c.ctx, account, c.bank[0].Self().Member)
	c.must(err)
	return account
}

// captureInParts raises a hold to three times its price. Both tills then send each of two captures at once, and a third is too large.
func (c *counter) captureInParts() {
	first, ok := c.authorise(longHold)
	if !ok {
		return
	}
	price := first.price()
	terms := first.capturedFor(3 * price).terms
	terms.DrawsOn = first.id
	hold, ok := c.askToHold(terms)
	if !ok {
		c.mustCapture(first)
		return
	}
	c.did(raise)
	for _, legs := range [][]client.Leg{first.terms.Legs, client.Transfer(c.customer, c.takings, price, c.currency).Legs} {
		o := c.newOrder(c.shop[0], client.Terms{Legs: legs, Reference: terms.Reference, DrawsOn: hold.id})
		var outcomes [2]client.Payment
		c.each(2, 2, func(i int) { outcomes[i] = c.answer(c.shop[i].CaptureMore(c.ctx, o.id, hold.id, price)) })
		if c.book(o, outcomes[0]) {
			c.did(furtherCapture)
		} else {
			c.violate("%s was authorised, and a further capture aborted as %v", hold.id, outcomes[0].Reason)
		}
	}
	last := c.shop[1].NewID(client.Terms{DrawsOn: hold.id})
	c.mustAbort(c.answer(c.shop[1].CaptureMore(c.ctx, last, hold.id, price+1)), client.NotHeld, excessDrawRefused)
	c.answer(c.shop[0].Cancel(c.ctx, hold.id))
}

// drawOnAReservation reserves enough for two payments and a half.
func (c *counter) drawOnAReservation() {
	hold := c.pay(c.shop[0], client.Reservation(c.takings, 250, c.currency, longHold))
	if hold.State != client.Authorised {
		return
	}
	wage := client.Transfer(c.takings, c.customer, 100, c.currency)
	wage.DrawsOn = hold.ID
	c.race(c.shop, wage, 2, client.NotHeld, excessDrawRefused)
	c.answer(c.shop[1].Cancel(c.ctx, hold.ID))
}

// payTwice has tills pay one order under several ids. The bank and the shop then look it up.
func (c *counter) payTwice() {
	terms := c.purchase(c.takings)
	terms.OnceWithin = longHold
	c.race(c.bank, terms, 1, client.DuplicateReference, secondPaymentRefused)
	c.lookUp(terms.Reference)
}

// lookUp returns the payment of an order that is paid once, if there is one.
func (c *counter) lookUp(reference string) (found []client.PaymentID) {
	var paid []client.PaymentID
	switch p, err := c.bank[1].Order(c.ctx, c.takings, reference); {
	case errors.Is(err, client.NotFound):
	case c.answer(p, err).Committed():
		paid = append(paid, p.ID)
	}
	for posting, err := range c.shop[0].LookUp(c.ctx, reference, time.Time{}, time.Time{}) {
		c.must(err)
		found = append(found, posting.Payment)
	}
	if !slices.Equal(paid, found) {
		c.violate("%q was paid by %v, and its payee finds %v", reference, paid, found)
	}
	return found
}
