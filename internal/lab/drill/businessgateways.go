package drill

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	rand "github.com/tollgate-clearing/tollgate/internal/base/randtest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// firstVotingGateway is the number of the first of each bank's two. Its counters' terminals have lower ones.
const firstVotingGateway = 1000

// A bankOffice is the two gateways that vote for a bank, and the orders that they share.
type bankOffice struct {
	*day
	orders sync.Map // of *bankOrder, by reference

	// changing is held while a gateway is killed and started again, so that the other lives.
	changing sync.Mutex
	gateways [2]*client.Client
}

// A bankOrder is what a customer has approved.
type bankOrder struct {
	consent client.Consent
	details []byte
	// The first gateway that is asked about a fatal order sends itself here, and never votes.
	fatal chan int
	asked sync.Once
}

func (d *day) openOffice(bank domain.MemberID) *bankOffice {
	o := &bankOffice{day: d}
	for i := range o.gateways {
		id := domain.Terminal(bank, firstVotingGateway+uint32(i))
		d.must(d.cluster.Enrol(identity.Gateway(id)))
		o.start(i, id)
	}
	return o
}

func (o *bankOffice) start(i int, id domain.TerminalID) {
	config := o.enrolled(id)
	config.ForMember = true
	config.Vote = func(ctx context.Context, invitation client.Invitation) (bool, error) {
		return o.vote(ctx, i, invitation)
	}
	config.Consent = func(_ context.Context, invitation client.Invitation) (client.Consent, error) {
		return o.order(invitation).consent, nil
	}
	o.gateways[i] = o.dial(config)
}

func (o *bankOffice) order(i client.Invitation) *bankOrder {
	order, _ := o.orders.Load(i.Terms.Reference)
	known, _ := order.(*bankOrder)
	return known
}

func (o *bankOffice) vote(ctx context.Context, gateway int, i client.Invitation) (bool, error) {
	order, dies := o.order(i), false
	if order == nil {
		return false, client.Decline(unknownOrder)
	}
	if !bytes.Equal(i.Terms.Details, order.details) {
		o.violate("the invitation to %s has other details than it was proposed with", i.ID)
	}
	order.asked.Do(func() { dies = order.fatal != nil })
	if dies {
		order.fatal <- gateway
		<-ctx.Done()
		return false, errors.New("killed")
	}
	return true, nil
}

// sellThroughTheBank has a shop name only the customer's bank. Unless one of that bank's gateways is down already,
// the one that is asked is killed before it can vote, with whatever else it was doing, and stays down until the outcome.
func (c *counter) sellThroughTheBank() {
	office, terms := c.office, c.purchase(c.takings)
	terms.Legs[0].Signer = client.Member(c.bank[0].Self().Member)
	terms.VoteTimeout = patience / 2 // which outlasts the faults of the servers
	approved := &bankOrder{consent: client.Consent{Debits: []client.Debit{{Account: c.customer, Currency: c.currency, AtMost: -terms.Legs[0].Amount}}}}
	killed := func() {}
	decided := make(chan struct{})
	if office.changing.TryLock() {
		approved.fatal = make(chan int, 1)
		killed = c.spawn(func() { office.killTheOneAsked(approved.fatal, decided) })
	}
	office.orders.Store(terms.Reference, approved)
	outcome := c.pay(c.shop[rand.N(2)], terms)
	close(decided)
	killed()

	switch {
	case outcome.Committed():
		c.did(saleThroughABank)
		castBy := c.answer(c.bank[0].Explain(c.ctx, outcome.ID)).Detail.CastBy
		if !slices.ContainsFunc(castBy, func(t client.Terminal) bool { return t.Number >= firstVotingGateway }) {
			c.violate("%s committed, and says that its bank's vote was cast by %v", outcome.ID, castBy)
		}
	case outcome.Culprit == terms.Legs[0].Signer:
		c.did(failedByLostGateway)
		c.violate("%s aborted as %v, though one of its bank's gateways was alive", outcome.ID, outcome.Reason)
	}
}

func (o *bankOffice) killTheOneAsked(asked <-chan int, decided <-chan struct{}) {
	defer o.changing.Unlock()
	select {
	case <-decided: // it aborted before anyone was asked
	case i := <-asked:
		id := idOf(o.gateways[i])
		o.gateways[i].Close()
		o.did(gatewayKilled)
		<-decided
		o.start(i, id)
	}
}
