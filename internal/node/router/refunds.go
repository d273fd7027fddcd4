package router

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// beforeRefund returns a call that looks a refund's sale up, and then submits the refund with what it has found.
// A shard cannot do that as it applies its log, since the sale may be on another shard, or in the archive.
//
// The caller may be no party to the sale, so the question is asked by way of the account that it would debit.
// The caller is never given the answer, and the coordinator uses it only once that account's signer has said yes.
func (r *Router) beforeRefund(c call.Call, refund call.Pay, waited time.Duration, done Done) Submission {
	question, began := c, r.clock.Now()
	question.Request = &call.Status{ID: *refund.Terms.Remittance.Purpose().Refunds, Detail: true, Via: refund.Terms.Payer().Account}
	return Submission{Call: question, Waited: waited, Done: func(answer call.Answer, marked bool) {
		switch a := answer.(type) {
		case *domain.Payment:
			refund.Sale = commit.SaleOf(a, refund.Terms.Legs)
		case *domain.Problem:
			if a.Reason != domain.NotFound && a.Reason != domain.Lost {
				done(a, marked)
				return
			}
			refund.Sale = new(domain.Sale)
		}
		c.Request = &refund
		// The two share one deadline, which a slow look-up must not renew.
		r.SubmitAll(Submission{Call: c, Waited: max(waited, min(waited+r.clock.Now()-began, call.AnswerWithin-call.LeastTry)), Done: done})
		r.mesh.Flush()
	}}
}
