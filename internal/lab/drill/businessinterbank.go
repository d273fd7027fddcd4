package drill

import (
	"bytes"
	"crypto/rand"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// unknownOrder is the code with which a bank's gateways decline.
const unknownOrder = "AC01"

// payAScreenedAccount has a shop pay a bank's new account: without asking the bank, with an order that it does not know, and with one that it does.
func (c *counter) payAScreenedAccount() {
	bank := c.bank[0].Self().Member
	account := c.openAccount(domain.MemberID(bank), c.currency, 0)
	order := func(voters ...client.Terminal) client.Terms {
		terms := client.Transfer(c.takings, account, 100, c.currency)
		terms.Reference = "order-" + client.NewKey().String()
		terms.Voters = voters
		terms.VoteTimeout = patience / 4
		terms.Details = make([]byte, domain.MaxDetails)
		_, _ = rand.Read(terms.Details) // it never fails
		return terms
	}
	c.pay(c.shop[0], order()) // so that its coordinator counts on the account
	_, err := c.bank[0].Screen(c.ctx, account)
	c.must(err)

	switch p := c.pay(c.shop[0], order()); {
	case p.Committed():
		c.violate("%s has credited a screened account without its owner's vote", p.ID)
	case p.Reason == client.RequirementUnmet && p.Culprit == client.Member(bank) && p.CulpritAccount == account:
		c.did(unaskedCreditRefused)
	}
	switch p := c.pay(c.shop[1], order(client.Member(bank))); {
	case p.Committed(), p.Reason == client.Declined && p.DeclineCode != unknownOrder:
		c.violate("%s should have been declined with %s, and is %+v", p.ID, unknownOrder, p)
	case p.Reason == client.Declined:
		c.did(declineWithACode)
	}
	known := order(client.Member(bank))
	c.office.orders.Store(known.Reference, &bankOrder{details: known.Details})
	if p := c.pay(c.shop[0], known); p.Committed() {
		c.did(screenedCredit)
		if kept := c.answer(c.bank[1].Explain(c.ctx, p.ID)).Detail.Terms.Details; !bytes.Equal(kept, known.Details) {
			c.violate("%s has other details than it was proposed with", p.ID)
		}
	}
}
