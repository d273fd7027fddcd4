package commit

import (
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// An id from before a restore may have committed in the time that the restore lost, and somebody may hold a receipt for that.
//
// Invariant (durability): unless its abort or its hold's was restored or recorded, such an id is never called aborted.
// If it cannot commit again, its holds are freed as for an abort, and it is called lost.

func (c *Coordinator) mayHaveBeenLost(id domain.PaymentID) bool { return id.Time < c.LostBefore }

// absent is the answer about an id that is not here, or that the caller may not see.
func (c *Coordinator) absent(id domain.PaymentID) *domain.Problem {
	if !c.mayHaveBeenLost(id) {
		return notFound(id)
	}
	return domain.Refuse(domain.NotFound, "payment %s is from a time that a restore lost, or you are no party to it: it may have committed then, "+
		"so have its proposer send it again with the same id and terms", id)
}

// cannotCancel records nothing, so the payment can still be made again.
func cannotCancel(id domain.PaymentID) *domain.Problem {
	return domain.Refuse(domain.Lost, "payment %s is from a time that a restore lost: it is not in today's balances, but may have committed before, "+
		"so send it again with the same id and terms, or settle it with the operator", id).InDoubt()
}

// Told returns what a caller is told of a payment.
func Told(p *domain.Payment) call.Answer {
	if p.Reason != domain.Lost {
		return p
	}
	obstacle := ""
	if p.Account != 0 {
		obstacle = fmt.Sprintf(" (account %d stopped it)", p.Account)
	} else if p.Culprit != 0 {
		obstacle = fmt.Sprintf(" (%s stopped it, or was too late)", p.Culprit)
	}
	return domain.Refuse(domain.Lost, "payment %s may have committed in a time that a restore lost, and can no longer commit%s: "+
		"it is not in today's balances and holds no money, so settle it with the operator", p.ID, obstacle).InDoubt()
}
