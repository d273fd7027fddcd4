package commit

import "github.com/tollgate-clearing/tollgate/internal/base/domain"

// claimLostOrder is for an id from before a restore. Two such payments, if neither is a hold, are judged by their ids even while the other is open.
// Otherwise: both had committed; they are sent again in order; the first waits for a vote; the second is lost for good.
func (s *Participant) claimLostOrder(p *part, once *Once) domain.Code {
	holder, taken := s.ledger.PaymentOf(once.Order)
	if taken && s.coordinator.paidItsOrder(p.ID) && s.hadItsOrder(once, holder) {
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

// hadItsOrder reports whether the payment that has an order had it in the lost cluster too: before the restored point, or by the record.
// Otherwise: the order looks unpaid, and is paid under another id; the recorded one is sent again, and pays it twice.
func (s *Participant) hadItsOrder(once *Once, holder domain.PaymentID) bool {
	paid := s.ledger.PaidAt(once.Order)
	return paid != 0 && paid < s.LostBefore || s.coordinator.paidItsOrder(holder)
}
