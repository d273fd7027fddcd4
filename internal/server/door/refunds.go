package door

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// readRefunds reads a sale as its caller, and so shows the totals only to those who may see the sale.
func (e *errand) readRefunds(status call.Status) call.Answer {
	answer := <-e.ask(new(status))
	if problem, refused := answer.(*domain.Problem); refused && problem.Reason == domain.NotFound && e.caller.mayBePayeeOf(status.ID) {
		answer = e.readViaAccount(status, problem)
	}
	sale, found := answer.(*domain.Payment)
	if !found {
		return answer
	}
	refunds := new(wire.Refunds)
	if sale.State != domain.Committed {
		return refunds
	}
	if late := e.outOfTime(); late != nil {
		return late
	}
	var debits []domain.Leg
	var replies []<-chan call.Answer
	for _, leg := range (&commit.Record{Terms: sale.Detail.Terms, Outcome: sale.Outcome}).Posted() {
		if leg.Debit() {
			debits = append(debits, leg)
			read := &call.GetRefunded{OnAccount: call.OnAccount{Account: leg.Account}, Sale: sale.ID, Recount: sale.Detail.FromVersion1, OpenFor: sale.Detail.OpenFor()}
			replies = append(replies, e.ask(read))
		}
	}
	for i, reply := range replies {
		answer := <-reply
		total, ok := answer.(*domain.Refunded)
		if !ok {
			return answer
		}
		refunds.Add(debits[i], total)
	}
	return refunds
}
