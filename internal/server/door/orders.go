package door

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// readOrder asks the account's shard which payment has an order, and then asks that payment's coordinator.
func (e *errand) readOrder(find *call.FindOrder) call.Answer {
	answer := <-e.ask(find)
	id, found := answer.(*domain.PaymentID)
	if !found {
		return answer
	}
	if late := e.outOfTime(); late != nil {
		return late
	}
	return <-e.ask(&call.Status{ID: *id, Detail: true})
}
