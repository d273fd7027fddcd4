package door

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// readOrder asks the account's shard which payment has an order, and then asks that payment's coordinator.
// One that has aborted may have freed the order meanwhile, or passed it to a raise. That shard knows before the abort is told, so it is asked again.
func (e *errand) readOrder(find *call.FindOrder) call.Answer {
	var aborted *domain.Payment
	for {
		answer := <-e.ask(new(*find))
		id, found := answer.(*domain.PaymentID)
		if !found {
			return answer
		}
		if aborted != nil && aborted.ID.Same(*id) {
			return aborted
		}
		if late := e.outOfTime(); late != nil {
			return late
		}
		answer = <-e.ask(&call.Status{ID: *id, Detail: true})
		p, told := answer.(*domain.Payment)
		if !told || p.State != domain.Aborted {
			return answer
		}
		if late := e.outOfTime(); late != nil {
			return late
		}
		aborted = p
	}
}
