package client

import (
	"context"
	"iter"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/clientcore/throttle"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// newWork is a call that waits in the client while its shard is overloaded.
type newWork struct {
	ctx     context.Context
	request *pb.Request
	passage throttle.Passage
	resumed chan bool
}

// asNewWork returns nil unless a request proposes, polls or asks for an account's
// lease. A payment under a lease is not new: others wait for as long as it does.
func asNewWork(ctx context.Context, request *pb.Request) *newWork {
	pay, status := request.GetPay(), request.GetStatus()
	proposes, polls := pay != nil && len(pay.Terms.GetFences()) == 0, status != nil && !status.Wait
	if !proposes && !polls && request.GetAcquire().GetResource().GetAccount() == 0 {
		return nil
	}
	w := &newWork{ctx: ctx, request: request, resumed: make(chan bool, 1)}
	w.passage = throttle.Passage{Call: w, Poll: polls}
	return w
}

func mayGather(request *pb.Request) bool {
	pay := request.GetPay()
	return pay != nil && len(pay.Terms.GetFences()) == 0 || request.GetVote() != nil || request.GetStatus() != nil
}

func (c *Client) throttled() bool { return c.throttle.Active() }

func (w *newWork) Accounts() iter.Seq[domain.AccountID] {
	return func(yield func(domain.AccountID) bool) {
		if status := w.request.GetStatus(); status != nil {
			yield(domain.AccountID(status.Id.GetAnchor()))
		} else if acquire := w.request.GetAcquire(); acquire != nil {
			yield(domain.AccountID(acquire.Resource.Account))
		} else if !yield(domain.AccountID(w.request.GetPay().GetId().GetAnchor())) {
			return
		}
		for _, leg := range w.request.GetPay().GetTerms().GetLegs() {
			if !yield(domain.AccountID(leg.GetAccount())) {
				return
			}
		}
	}
}

func (w *newWork) Expired() bool        { return w.ctx.Err() != nil }
func (w *newWork) Resume(admitted bool) { w.resumed <- admitted }

// awaitTurn returns an error if the call ends while it is held back.
func (c *Client) awaitTurn(w *newWork) *Error {
	for admitted := false; !admitted && !c.throttle.Admit(&w.passage); {
		select {
		case admitted = <-w.resumed:
		case <-w.ctx.Done():
		case <-c.ctx.Done():
		}
		if cause := c.ended(w.ctx); cause != nil {
			return &Error{Code: Overloaded, Message: "not sent, since its shard is overloaded", cause: cause}
		}
	}
	return nil
}

// settle tells the throttle how an attempt ended.
func (c *Client) settle(w *newWork, err error) {
	switch e, failed := err.(*Error); {
	case !failed || !e.passing():
		c.throttle.Served(&w.passage)
	case e.shedBy != nil:
		c.throttle.Shed(&w.passage, domain.ShardID(e.shedBy.Number), int(e.shedBy.Of))
	default:
		c.throttle.Failed(&w.passage)
	}
}
