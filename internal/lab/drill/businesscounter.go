package drill

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

const (
	fee      = 3
	longHold = 30 * 24 * time.Hour
)

// A counter is where one customer of a bank deals with one shop. Each of the two members has two terminals there.
//
// A fault may abort any payment that is not yet authorised. A story then ends early, and its deed is not counted.
// Every story follows its payments to their outcomes, so that the books are complete.
type counter struct {
	*day
	ctx                     context.Context // of the present story
	bank, shop              [2]*client.Client
	office                  *bankOffice // the bank's
	currency                string
	customer, takings, fees uint64

	bankKey  tls.Certificate // for forging
	receipts []filedReceipt
}

var counterStories = []func(*counter){
	(*counter).sellAndRefund, (*counter).captureAll, (*counter).captureTwice, (*counter).voidOrCapture,
	(*counter).captureAtTheDeadline, (*counter).freeze, (*counter).confine, (*counter).closeAnAccount, (*counter).prove,
	(*counter).sellThroughTheBank, (*counter).refundTooMuch, (*counter).spendTooMuch, (*counter).captureInParts, (*counter).drawOnAReservation, (*counter).payTwice,
	(*counter).payAScreenedAccount,
}

func (d *day) newCounter(i int, currency string, fees uint64) *counter {
	bank, shop := firstBank+domain.MemberID(i%banks), firstShop+domain.MemberID(i%shops)
	c := &counter{day: d, office: d.offices[i%banks], currency: currency, fees: fees}
	c.customer = d.openAccount(bank, currency, workload.OpeningBalance)
	c.takings = d.openAccount(shop, currency, workload.OpeningBalance)
	for j := range 2 {
		number := uint32(1 + 2*i + j)
		c.bank[j] = d.enrol(identity.Gateway(domain.Terminal(bank, number)))
		c.shop[j] = d.enrol(identity.Gateway(domain.Terminal(shop, number)))
	}
	credentials, err := client.LoadCredentials(d.cluster.TerminalDir(domain.Terminal(bank, c.bank[1].Self().Number)))
	d.must(err)
	c.bankKey = credentials.Certificates[0]
	return c
}

func (c *counter) serve(story func(*counter)) {
	ctx, cancel := context.WithTimeout(c.run.ctx, patience)
	defer cancel()
	c.ctx = ctx
	story(c)
}

// sellAndRefund sends one id through two of the bank's gateways at once. The shop finds the payment by its reference, and gives some back.
func (c *counter) sellAndRefund() {
	terms := c.purchase(c.takings)
	o := c.newOrder(c.bank[0], terms)
	var outcomes [2]client.Payment
	c.each(2, 2, func(i int) { outcomes[i] = c.answer(c.bank[i].Pay(c.ctx, o.id, terms)) })
	if !c.book(o, outcomes[0]) {
		return
	}
	c.did(sale)

	for posting, err := range c.shop[0].Find(c.ctx, c.takings, terms.Reference, time.Time{}, time.Time{}) {
		c.must(err)
		received := c.answer(c.shop[1].Explain(c.ctx, posting.Payment))
		back := client.Transfer(c.takings, c.customer, 1+rand.Int64N(posting.Amount), c.currency)
		back.Refunds = received.ID
		back.Reference = received.Detail.Terms.Reference
		if c.pay(c.shop[1], back).Committed() {
			c.did(refund)
		}
		return
	}
	c.violate("%s committed, and its payee cannot find it by its reference", o.id)
}

// captureAll has the payer try to take back its yes first.
func (c *counter) captureAll() {
	o, ok := c.authorise(longHold)
	if !ok {
		return
	}
	answer, err := c.bank[0].Cast(c.ctx, o.id, o.digest, false)
	if errors.Is(err, client.NotPermitted) {
		c.did(withdrawalRefused)
	} else {
		c.violate("the payer of %s withdrew its binding yes, and got %v", o.id, c.answer(answer, err).State)
	}
	c.mustCapture(o)
}

// captureTwice has two tills ask for different parts at once. Exactly one may succeed.
func (c *counter) captureTwice() {
	o, ok := c.authorise(longHold)
	if !ok {
		return
	}
	part := o.part()
	var outcomes [2]client.Payment
	c.each(2, 2, func(i int) {
		outcome, err := c.shop[i].CapturePart(c.ctx, o.id, part+int64(i))
		if !errors.Is(err, client.IDReused) {
			outcomes[i] = c.answer(outcome, err)
		}
	})
	if outcomes[0].Committed() == outcomes[1].Committed() {
		c.violate("two tills captured different parts of %s, and were told %+v", o.id, outcomes)
	}
	winner := max(0, slices.IndexFunc(outcomes[:], client.Payment.Committed))
	if c.book(o.capturedFor(part+int64(winner)), outcomes[winner]) {
		c.did(partialCapture)
	}
}

// voidOrCapture has one till void, and sometimes the other capture at the same moment.
func (c *counter) voidOrCapture() {
	o, ok := c.authorise(longHold)
	if !ok {
		return
	}
	if oneIn(2) {
		defer c.spawn(func() { c.answer(c.shop[0].Capture(c.ctx, o.id)) })()
	}
	outcome := c.answer(c.shop[1].Cancel(c.ctx, o.id))
	if !c.book(o, outcome) {
		c.did(void)
	}
}

func (c *counter) captureAtTheDeadline() {
	within := 50 * time.Millisecond << rand.N(6) // a slow machine sees only the longer ones authorised
	o, ok := c.authorise(within)
	if !ok {
		return
	}
	c.sleep(within/2 + rand.N(within))
	part := o.part()
	outcome := c.answer(c.shop[1].CapturePart(c.ctx, o.id, part))
	if c.book(o.capturedFor(part), outcome) {
		c.did(partialCapture)
	} else {
		c.did(lapse)
	}
}

// freeze races a payment. The frozen account must then take no new debit, and still honour its authorisation.
func (c *counter) freeze() {
	o, ok := c.authorise(longHold)
	if !ok {
		return
	}
	raced := c.spawn(func() { c.pay(c.bank[1], c.purchase(c.takings)) })
	_, err := c.operator.Freeze(c.ctx, c.customer)
	c.must(err)
	raced()
	c.mustAbort(c.pay(c.bank[0], c.purchase(c.takings)), client.AccountFrozen, freeze)
	c.mustCapture(o)
	_, err = c.operator.Unfreeze(c.ctx, c.customer)
	c.must(err)
}

// confine lets a till only receive. It must then pay nothing out, and still capture.
func (c *counter) confine() {
	restrict := func(to client.Restrictions) {
		_, err := c.shop[0].Loosen(c.ctx, c.shop[1].Self(), to)
		c.must(err)
	}
	restrict(client.Restrictions{ReceiveOnly: true})
	c.mustAbort(c.pay(c.shop[1], client.Transfer(c.takings, c.customer, 1, c.currency)), client.Confined, confinement)
	if o, ok := c.authorise(longHold); ok {
		c.mustCapture(o)
	}
	restrict(client.Restrictions{})
}

// closeAnAccount closes one of the shop's while credits are on their way to it. The shop empties it, and then it must take no more.
func (c *counter) closeAnAccount() {
	account := c.openAccount(domain.MemberID(c.shop[0].Self().Member), c.currency, 0)
	c.pay(c.bank[0], c.purchase(account)) // after which the customer's shard credits it without asking
	raced := c.crowd(4, func(i int) {
		c.sleep(rand.N(20 * time.Millisecond))
		c.pay(c.bank[i%2], c.purchase(account))
	})
	_, err := c.operator.CloseAccount(c.ctx, account)
	c.must(err)
	c.must(localcluster.Poll(c.ctx, func() error {
		state, err := c.shop[0].Account(c.ctx, account)
		if err != nil || state.Closed {
			return err
		}
		if left := state.Available.Int64(); left > 0 {
			c.pay(c.shop[0], client.Transfer(account, c.takings, left, c.currency))
		}
		return fmt.Errorf("account %d has not closed: %+v", account, state)
	}))
	raced()
	c.mustAbort(c.pay(c.bank[0], c.purchase(account)), client.AccountClosed, closing)
}

// purchase returns terms by which the customer pays into an account, less the network's fee.
func (c *counter) purchase(to uint64) client.Terms {
	price := 100 + rand.Int64N(10_000)
	return client.Terms{Reference: "order-" + client.NewKey().String(), Legs: []client.Leg{
		{Account: c.customer, Amount: -price, Currency: c.currency},
		{Account: to, Amount: price - fee, Currency: c.currency},
		{Account: c.fees, Amount: fee, Currency: c.currency},
	}}
}

func (c *counter) pay(by *client.Client, terms client.Terms) client.Payment {
	o := c.newOrder(by, terms)
	outcome := c.answer(by.Pay(c.ctx, o.id, terms))
	c.book(o, outcome)
	return outcome
}

// authorise has the shop ask, and the bank agree. If it is not ok, the payment has aborted.
func (c *counter) authorise(within time.Duration) (o order, ok bool) {
	terms := c.purchase(c.takings)
	terms.Legs[0].Signer = c.bank[0].Self()
	terms.CaptureWithin = within
	return c.askToHold(terms)
}

func (c *counter) askToHold(terms client.Terms) (o order, ok bool) {
	o = c.newOrder(c.shop[0], terms)
	if c.answer(c.shop[0].Propose(c.ctx, o.id, terms)).Decided() {
		return o, false
	}
	o.digest = c.answer(c.bank[0].Explain(c.ctx, o.id)).Detail.Digest
	debit := client.Debit{Account: c.customer, Currency: c.currency, AtMost: o.price()}
	c.answer(c.bank[0].Sign(c.ctx, o.id, o.digest, client.Consent{Debits: []client.Debit{debit}, CaptureWithin: terms.CaptureWithin}))
	if c.answer(c.shop[0].Wait(c.ctx, o.id)).State != client.Authorised {
		return o, false
	}
	c.did(authorisation)
	o.earliest = c.earliestPeriod() // it is in the period of its capture
	return o, true
}

// mustCapture takes all of an authorisation, from the till that did not ask for it.
func (c *counter) mustCapture(o order) {
	outcome := c.answer(c.shop[1].Capture(c.ctx, o.id))
	if c.book(o, outcome) {
		c.did(fullCapture)
	} else {
		c.violate("%s was authorised, and its capture aborted as %v", o.id, outcome.Reason)
	}
}

// mustAbort counts a deed if a forbidden payment aborted for the reason that forbade it.
func (c *counter) mustAbort(outcome client.Payment, reason client.Code, shown deed) {
	if outcome.Committed() {
		c.violate("%s committed, and should have aborted as %v", outcome.ID, reason)
	} else if outcome.Reason == reason {
		c.did(shown)
	}
}

func (c *counter) answer(payment client.Payment, err error) client.Payment {
	c.must(err)
	return payment
}
