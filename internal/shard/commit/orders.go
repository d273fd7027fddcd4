package commit

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
)

// Once is a payment's wish that its reference be paid only once. The shard of its first credit sees to that, and is always asked to prepare it.
// The coordinator could not: a till that has lost its id may give the next another anchor, since the customer may use another account.
type Once struct {
	ledger.Order
	Within time.Duration
}

func (o *Once) Fields(c *codec.Coder) {
	o.Order.Fields(c)
	codec.Int(c, &o.Within)
}

// onceOn returns the order that a leg pays, or nil.
func (p *part) onceOn(leg domain.Leg) *Once {
	if p.Origin == nil || p.Origin.Once == nil || p.Origin.Once.Account != leg.Account {
		return nil
	}
	return p.Origin.Once
}

// endOrder follows the end of a prepared leg. A hold that was drawn on aborts, and yet has paid its order.
func (s *Participant) endOrder(p *part, leg domain.Leg, paid bool) {
	switch once := p.onceOn(leg); {
	case once == nil:
	case paid:
		s.ledger.KeepOrder(once.Order, p.ID, once.Within)
	default:
		s.ledger.FreeOrder(once.Order)
	}
}
