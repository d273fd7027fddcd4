package ledger

import (
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// CheckInvariants compares every account with the legs that are prepared, and with its floor.
func (l *Ledger) CheckInvariants(prepared []domain.Leg) error {
	held := map[domain.AccountID]domain.Sum{}
	incoming := map[domain.AccountID]domain.Sum{}
	for _, leg := range prepared {
		switch {
		case l.find(leg.Account) == nil:
			return fmt.Errorf("%+v is prepared on no account", leg)
		case leg.Debit():
			held[leg.Account] = held[leg.Account].Minus(domain.SumOf(leg.Amount))
		default:
			incoming[leg.Account] = incoming[leg.Account].Plus(domain.SumOf(leg.Amount))
		}
	}
	for place := range l.count {
		switch a := l.at(place); {
		case a.held != held[a.id]:
			return fmt.Errorf("account %d holds %v, and its prepared debits come to %v", a.id, a.held, held[a.id])
		case a.incoming != incoming[a.id]:
			return fmt.Errorf("account %d expects %v, and its prepared credits come to %v", a.id, a.incoming, incoming[a.id])
		case a.balance.Minus(a.held).Less(domain.SumOf(a.Floor)):
			return fmt.Errorf("account %d has %v and holds %v, which is below its floor of %d", a.id, a.balance, a.held, a.Floor)
		}
	}
	return nil
}
