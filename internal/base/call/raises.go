package call

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A raise in version 2 did not inherit its hold's order. These calls give it that as an upgrade is finished.
type (
	// ListOlderRaises is answered with *domain.Holds: some of the authorised raises whose orders are not yet known.
	ListOlderRaises struct {
		OnShard
		// Trace has the router trace them all, and answer with *domain.Done. No shard sees it.
		Trace bool
	}

	// PassOrders tells a shard what history says of such raises. It is answered with a *domain.Done.
	PassOrders struct {
		OnShard
		Raises []TracedRaise
	}
)

// A TracedRaise is a raise, and what the holds that it replaced have left it.
type TracedRaise struct {
	ID domain.PaymentID
	// Holds lead back from it to the first. There are none if history no longer has them all.
	Holds []domain.PaymentID
	// Reference and OnceWithin are the first hold's, if that was to be paid once to the raise's payee.
	Reference  string
	OnceWithin time.Duration
	// Paid says that one of the holds was captured in part.
	Paid bool
}

func (r *ListOlderRaises) Check(caller domain.TerminalID) *domain.Problem {
	return operatorsOnly(caller)
}

func (r *PassOrders) Check(caller domain.TerminalID) *domain.Problem { return operatorsOnly(caller) }

func (r *ListOlderRaises) Fields(c *codec.Coder) { codec.Uint(c, &r.To) }

func (r *PassOrders) Fields(c *codec.Coder) {
	codec.Uint(c, &r.To)
	codec.Slice(c, &r.Raises)
}

func (t *TracedRaise) Fields(c *codec.Coder) {
	t.ID.Fields(c)
	codec.Slice(c, &t.Holds)
	c.String(&t.Reference)
	codec.Int(c, &t.OnceWithin)
	c.Bool(&t.Paid)
}
