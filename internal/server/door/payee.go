package door

import (
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// viaAccountWithin is when, after its arrival, a Status that needs further calls is given up. It is to be answered in 2 s.
const viaAccountWithin = 1800 * time.Millisecond

// readViaAccount answers a Status whose caller is no party to the payment. It may still be a payee, and only
// the accounts' shards know whose they are. So this reads each account in the caller's name, and at its expense.
func (r *request) readViaAccount(notFound *domain.Problem, wasMarked bool) {
	d, c := r.door, r.caller
	var marked atomic.Bool
	marked.Store(wasMarked)
	late := make(chan struct{})
	timer := time.AfterFunc(viaAccountWithin-(d.now()-r.arrived), func() { close(late) })
	defer timer.Stop()
	await := func(reply <-chan call.Answer) call.Answer {
		select {
		case answer := <-reply:
			return answer
		case <-late:
			return domain.Refuse(domain.Unavailable, "the shards did not answer in time: ask again")
		}
	}

	reads := make(chan call.Answer, len(notFound.Unless))
	for _, account := range notFound.Unless {
		reply := d.askNoting(c, &call.GetAccount{OnAccount: call.OnAccount{Account: account}}, &marked)
		go func() { reads <- <-reply }()
	}
	refusal := &domain.Problem{Reason: notFound.Reason, Message: notFound.Message}
	for range notFound.Unless {
		switch answer := await(reads).(type) {
		case *domain.Account:
			again := *r.call.(*call.Status)
			again.Via = answer.ID
			status := await(d.askNoting(c, &again, &marked))
			r.answered(status, marked.Load())
			return
		case *domain.Problem:
			if answer.Reason != domain.NotPermitted { // it may be the caller's. The message would show which account that is.
				refusal = domain.Refuse(answer.Reason, "payment %s could not be looked up: ask again", r.call.(*call.Status).ID).After(answer.RetryAfter)
				refusal.FromShard = answer.FromShard
			}
		}
	}
	r.answered(refusal, marked.Load())
}
