package commit

import "github.com/tollgate-clearing/tollgate/internal/base/domain"

// claimLostOrder is for an id from before a restore. Two such payments, if neither is a hold, are judged by their ids even while the other is open.
// Otherwise: both had committed; they are sent again in order; the first waits for a vote; the second is lost for good.
func (s *Participant) claimLostOrder(p *part, once *Once) domain.Code {
	holder, taken := s.ledger.PaymentOf(once.Order)
	if taken && s.hadItInTurn(once, holder, p.ID) {
		if p.ID.Compare(holder) > 0 {
			s.ledger.PassOrder(once.Order, p.ID)
		}
		return domain.OK
	}
	if taken && p.Payee == 0 && s.coordinator.mayHaveBeenLost(holder) {
		later := p.ID.Time.Millis() - holder.Time.Millis()
		switch open := s.holdOn(once.Account, holder); {
		case open == nil || open.Payee != 0 || open.Origin == nil || open.Origin.Once == nil:
		case -later >= once.Within.Milliseconds():
			return domain.OK
		case later >= open.Origin.Once.Within.Milliseconds():
			s.ledger.PassOrder(once.Order, p.ID)
			return domain.OK
		}
	}
	return s.ledger.ClaimLostOrder(once.Order, p.ID, once.Within)
}

// hadItInTurn reports whether a recorded id, and the payment that has its order now, both had that in one lost history.
// The holder did if one list has them both, or if it paid before the restored point, and its time was over when the other began.
// Otherwise: the order looks unpaid, and is paid under another id; the recorded one is sent again, and pays it twice.
func (s *Participant) hadItInTurn(once *Once, holder, id domain.PaymentID) bool {
	var recorded, holders ListedOrder
	if !s.coordinator.findRecorded(paidOrder, id, &recorded) {
		return false
	}
	paid, within := s.ledger.PaidAt(once.Order)
	wasOver := recorded.from == 0 || paid.Add(within) <= domain.IDTimeAt(paid.Generation(), recorded.from)
	return paid != 0 && paid < s.LostBefore && wasOver || s.coordinator.findRecorded(paidOrder, holder, &holders) && recorded.listedWith(&holders)
}
