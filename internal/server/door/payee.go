package door

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// mayBePayee reports whether a request is a Status whose caller may have a right to the payment without being a party.
func (r *request) mayBePayee() bool {
	status, ok := r.call.(*call.Status)
	return ok && r.caller.mayBePayeeOf(status.ID)
}

func (c *caller) mayBePayeeOf(id domain.PaymentID) bool {
	return !c.id.Operator() && id.Member() != c.id.Member()
}

// coordinatorAnswered takes the first answer to such a Status.
func (r *request) coordinatorAnswered(answer call.Answer, marked bool) {
	if problem, refused := answer.(*domain.Problem); refused && problem.Reason == domain.NotFound {
		status := *r.call.(*call.Status)
		r.run(func(e *errand) call.Answer {
			e.marked.Store(marked)
			return e.readViaAccount(status, problem)
		})
		return
	}
	r.answered(answer, marked)
}

// readViaAccount goes on with a Status that found no payment to which its caller is a party. It may still be a payee, and
// only the accounts' shards know whose they are. So this asks in the caller's name, and at its expense.
//
// Invariant: every shard is asked once, whether or not there is a payment, and wherever its accounts are.
// Otherwise: a shard is down; a stranger is told "unavailable" of one id and "not found" of another; it knows that the first exists.
func (e *errand) readViaAccount(status call.Status, notFound *domain.Problem) call.Answer {
	late := make(chan struct{})
	timer := time.AfterFunc(call.TimeLeft(e.waited()), func() { close(late) })
	defer timer.Stop()
	await := func(reply <-chan call.Answer) call.Answer {
		select {
		case answer := <-reply:
			return answer
		case <-late:
			return domain.Refuse(domain.Unavailable, "the shards did not answer in time: ask again")
		}
	}

	shards := domain.ShardID(e.door.Topology.Shards())
	answers := make(chan call.Answer, shards)
	for shard := range shards {
		reply := e.ask(&call.FindReadable{OnShard: call.OnShard{To: shard, Among: int(shards)}, Accounts: notFound.Unless})
		go func() { answers <- <-reply }()
	}
	refusal := &domain.Problem{Reason: notFound.Reason, Message: notFound.Message}
	for range shards {
		switch answer := await(answers).(type) {
		case *call.Readable:
			if answer.Account != 0 {
				status.Via = answer.Account
				return await(e.ask(&status))
			}
		case *domain.Problem:
			refusal = domain.Refuse(answer.Reason, "payment %s could not be looked up, since one that you are no party to needs every shard: ask again", status.ID).After(answer.RetryAfter)
			refusal.FromShard = answer.FromShard
		}
	}
	return refusal
}
