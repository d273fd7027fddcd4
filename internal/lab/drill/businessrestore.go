package drill

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// An affair is a story that spans a restore. Each allows two payments of some kind, and makes the first.
// The second commits and is lost. It must then commit again under its old id, and a third must abort.
type affair struct {
	second func() client.Payment
	third  func() client.Payment
	reason client.Code
}

var affairs = []func(*counter) affair{(*counter).refundInHalves, (*counter).captureInHalves, (*counter).spendAnAccountsLimit, (*counter).spendATillsLimit, (*counter).payTwoOrders}

// throughARestore replaces the cluster with one that has gone back a little, while every counter has its affairs half done.
func (d *day) throughARestore() {
	open, began := make([][]affair, len(d.counters)), d.counters[0].today()
	d.atEachCounter(func(i int, c *counter) {
		for _, begin := range affairs {
			open[i] = append(open[i], begin(c))
		}
	})
	d.awaitPoint(time.Now())
	until := time.Now()
	d.awaitPoint(until)
	payAgain := func(i int, c *counter) {
		for _, a := range open[i] {
			c.mustCommit(a.second())
		}
	}
	kept := len(d.committed)
	d.atEachCounter(payAgain)

	d.must(d.dismissClients())
	d.cluster.Kill(d.cluster.Servers()...)
	for _, id := range d.cluster.Servers() {
		d.must(os.RemoveAll(d.cluster.DataDir(id)))
	}
	d.inject("destroyed every server, and the last %d payments are to be lost", len(d.committed)-kept)
	d.restore(d.cluster.Config.Backups.Address, until)
	d.reconnect()

	d.atEachCounter(payAgain)
	d.must(d.operator.CloseGap(d.ctx))
	d.atEachCounter(func(i int, c *counter) {
		for _, a := range open[i] {
			if outcome := a.third(); outcome.Reason == a.reason {
				c.did(ruleRestored)
			} else if a.reason != client.OverLimit || c.today() == began {
				c.violate("after a restore, %s is %v (%v), and should have aborted as %v", outcome.ID, outcome.State, outcome.Reason, a.reason)
			}
		}
	})
}

func (d *day) atEachCounter(story func(int, *counter)) {
	d.each(len(d.counters), len(d.counters), func(i int) { d.counters[i].serve(func(c *counter) { story(i, c) }) })
}

// reconnect brings everyone back once the history has been checked. The checker cannot follow a restore.
func (d *day) reconnect() {
	d.unrecorded = true
	d.operator = d.connect(identity.Operator(2))
	for _, o := range d.offices {
		for i, gateway := range o.gateways {
			o.start(i, idOf(gateway))
		}
	}
	d.atEachCounter(func(_ int, c *counter) {
		for j := range 2 {
			c.bank[j] = d.dial(d.enrolled(idOf(c.bank[j])))
			c.shop[j] = d.dial(d.enrolled(idOf(c.shop[j])))
		}
	})
}

// mustCommit is for when there are no faults.
func (c *counter) mustCommit(outcome client.Payment) {
	if !outcome.Committed() {
		c.violate("%s should have committed, and is %v (%v)", outcome.ID, outcome.State, outcome.Reason)
	}
}

// inHalves pays some terms, by a terminal that will be replaced when it reconnects.
func (c *counter) inHalves(by **client.Client, terms client.Terms, reason client.Code) affair {
	c.mustCommit(c.pay(*by, terms))
	return affair{c.underOneID(by, terms), func() client.Payment { return c.pay(*by, terms) }, reason}
}

// underOneID returns a way to make one payment, which must be absent each time.
func (c *counter) underOneID(by **client.Client, terms client.Terms) func() client.Payment {
	o := c.newOrder(*by, terms)
	return func() client.Payment {
		c.mustBeAbsent(*by, o.id)
		outcome := c.answer((*by).Pay(c.ctx, o.id, terms))
		c.book(o, outcome)
		return outcome
	}
}

func (c *counter) mustBeAbsent(by *client.Client, id client.PaymentID) {
	if _, err := by.Status(c.ctx, id); err == nil {
		c.violate("%s was made after the time of a restore, and is there", id)
	}
}

// refundInHalves has the network, which must pay fees, give back its share of a sale.
func (c *counter) refundInHalves() affair {
	terms, seller := c.purchase(c.takings), c.openNetworkAccount()
	terms.Legs[0].Amount -= 100 - fee
	terms.Legs = append(terms.Legs, client.Leg{Account: seller, Amount: 100 - fee, Currency: c.currency})
	sale := c.pay(c.bank[0], terms)
	c.mustCommit(sale)
	back := client.Transfer(seller, c.customer, 50, c.currency)
	back.Refunds = sale.ID
	a := c.inHalves(&c.bank[0], back, client.ExcessRefund)
	beyondTheShare := a.third
	a.third = func() client.Payment {
		if totals, err := c.bank[0].Refunds(c.ctx, sale.ID); len(totals) != 1 || totals[0].Refunded != 100 {
			c.violate("100 of %s was refunded across a restore, and its totals are %+v, with error %v", sale.ID, totals, err)
		}
		return beyondTheShare()
	}
	return a
}

func (c *counter) captureInHalves() affair {
	terms := client.Transfer(c.customer, c.takings, 250, c.currency)
	terms.Legs[0].Signer = c.bank[0].Self()
	terms.CaptureWithin = longHold
	hold, ok := c.askToHold(terms)
	if !ok {
		c.must(fmt.Errorf("%s was not authorised, though there are no faults", hold.id))
	}
	capture := func() func() client.Payment {
		o := c.newOrder(c.shop[0], client.Terms{Legs: client.Transfer(c.customer, c.takings, 100, c.currency).Legs, DrawsOn: hold.id})
		return func() client.Payment {
			c.mustBeAbsent(c.shop[0], o.id)
			outcome := c.answer(c.shop[0].CaptureMore(c.ctx, o.id, hold.id, 100))
			c.book(o, outcome)
			return outcome
		}
	}
	c.mustCommit(capture()())
	return affair{capture(), func() client.Payment { return capture()() }, client.NotHeld}
}

func (c *counter) spendAnAccountsLimit() affair {
	terms := c.purchase(c.takings)
	terms.Legs[0].Account = c.openNetworkAccount()
	_, err := c.operator.SetDailyLimit(c.ctx, terms.Legs[0].Account, -2*terms.Legs[0].Amount)
	c.must(err)
	return c.inHalves(&c.bank[0], terms, client.OverLimit)
}

func (c *counter) spendATillsLimit() affair {
	restrict := func(to client.Restrictions) {
		_, err := c.bank[0].Loosen(c.ctx, c.bank[1].Self(), to)
		c.must(err)
	}
	terms := c.purchase(c.takings)
	restrict(client.Restrictions{Accounts: []uint64{c.customer}, DailyLimit: -2 * terms.Legs[0].Amount, Currency: c.currency})
	a := c.inHalves(&c.bank[1], terms, client.OverLimit)
	beyondTheLimit := a.third
	a.third = func() client.Payment {
		defer restrict(client.Restrictions{})
		return beyondTheLimit()
	}
	return a
}

// payTwoOrders then pays the one that was kept again, once the shop has looked both up.
func (c *counter) payTwoOrders() affair {
	kept, lost := c.purchase(c.takings), c.purchase(c.takings)
	kept.OnceWithin = longHold
	lost.OnceWithin = longHold
	c.mustCommit(c.pay(c.bank[0], kept))
	return affair{c.underOneID(&c.bank[0], lost), func() client.Payment {
		if paid := slices.Concat(c.lookUp(kept.Reference), c.lookUp(lost.Reference)); len(paid) != 2 {
			c.violate("two orders were paid across a restore, and the shop finds %v", paid)
		}
		return c.pay(c.bank[0], kept)
	}, client.DuplicateReference}
}
