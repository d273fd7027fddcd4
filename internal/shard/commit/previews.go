package commit

import "github.com/tollgate-clearing/tollgate/internal/base/domain"

// WouldStart reports whether Propose would start a payment that invites its voters. It changes nothing.
func (c *Coordinator) WouldStart(id domain.PaymentID, terms *domain.Terms) bool {
	if c.Find(id) != nil || c.Ahead(id) || c.Captures(terms) {
		return false
	}
	var p Payment
	p.ID = id
	p.Terms = *terms
	return c.admit(p.derive(c.Topology), new(domain.Sale)) == nil
}
