package client

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
)

// A Proposal is one of many payments.
type Proposal struct {
	ID    PaymentID
	Terms Terms
}

// A Result is what [Client.Pay] would have returned.
type Result struct {
	Payment
	Err error
}

// NewIDs gives each proposal a new id, as [Client.NewID] would. Call [Client.FreshTime] first to make them fresh.
func (c *Client) NewIDs(proposals []Proposal) {
	self, made, now := c.Self(), c.Time(), time.Now()
	random := make([]byte, len(proposals)*len(Key{}))
	rand.Read(random)
	for i := range proposals {
		p := &proposals[i]
		p.ID = PaymentID{Proposer: self, Anchor: p.Terms.anchor(self), Time: made, Key: Key(random[i*len(Key{}):]).dated(now)}
	}
}

// PayAll is [Client.Pay] for each of any number of proposals, at a fraction of the cost. Results are in the same order.
// The payments are separate, and may be applied in any order. Each has its own outcome or error.
func (c *Client) PayAll(ctx context.Context, proposals []Proposal) []Result {
	results := make([]Result, len(proposals))
	c.decideAll(ctx, len(proposals), func(i int, r Result) { results[i] = r }, func(i int, call *call, w *writer) error {
		return proposals[i].prepare(call, w)
	})
	return results
}

// PayEach is like PayAll, but passes each result to done as soon as it is known, with the index of its proposal. So one slow voter
// delays no other result. It calls done on the caller's goroutine, once for each proposal, and returns after the last.
// Each is sent as it was at the call, whatever done changes.
func (c *Client) PayEach(ctx context.Context, proposals []Proposal, done func(i int, r Result)) {
	prepared, copied := 0, false
	tell := func(i int, r Result) {
		if !copied && prepared < len(proposals) {
			proposals = each(proposals, Proposal.clone)
			copied = true
		}
		done(i, r)
	}
	c.decideAll(ctx, len(proposals), tell, func(i int, call *call, w *writer) error {
		prepared++
		return proposals[i].prepare(call, w)
	})
}

func (p Proposal) clone() Proposal {
	p.Terms.Legs = slices.Clone(p.Terms.Legs)
	p.Terms.Voters = slices.Clone(p.Terms.Voters)
	p.Terms.Details = slices.Clone(p.Terms.Details)
	p.Terms.Fences = slices.Clone(p.Terms.Fences)
	return p
}

func (p *Proposal) prepare(call *call, w *writer) error {
	call.id = p.ID
	if p.Terms.VoteTimeout < 0 {
		return negativeTime("VoteTimeout")
	}
	if !p.Terms.usual() {
		return call.setMessage(payRequest(p.ID, p.Terms, true))
	}
	w.pay(&p.ID, &p.Terms, true)
	return call.setWritten(w)
}

// mostUnderWay bounds the calls that one decideAll has begun and not finished. The rest take no memory yet.
const mostUnderWay = 16 * maxBatchRequests

// decideAll makes n calls, each as prepare fills it in, and follows their payments until their outcomes.
func (c *Client) decideAll(ctx context.Context, n int, done func(int, Result), prepare func(int, *call, *writer) error) {
	var (
		ended          = make(chan []*call, min(n, mostUnderWay))
		next, underWay int
		begun          []*call // all that are under way, and some that have ended
		stop           = ctx.Done()
	)
	for next < n || underWay > 0 {
		if count := min(n-next, maxBatchRequests); count > 0 && underWay+count <= mostUnderWay {
			calls := c.prepareAll(ctx, next, count, done, prepare)
			c.step(func(now clientcore.Time) {
				if len(begun) > 2*mostUnderWay {
					begun = slices.DeleteFunc(begun, (*call).Ended)
				}
				c.core.Together(now, func() {
					for _, call := range calls {
						call.done = ended
						c.core.Start(now, &call.Call)
					}
				})
			})
			begun = append(begun, calls...)
			next += count
			underWay += len(calls)
			continue
		}
		select {
		case calls := <-ended:
			underWay -= len(calls)
			for _, call := range calls {
				p, err := c.outcome(ctx, call)
				done(call.index, Result{p, err})
			}
		case <-stop:
			stop = nil
			c.step(func(now clientcore.Time) {
				for _, call := range begun {
					c.core.Cancel(now, &call.Call)
				}
			})
		}
	}
}

// prepareAll returns those of count calls that can be sent, and reports the others.
func (c *Client) prepareAll(ctx context.Context, first, count int, done func(int, Result), prepare func(int, *call, *writer) error) []*call {
	const usualSize = 112
	calls, ready, unsent := make([]call, count), make([]*call, 0, count), c.ended(ctx)
	var w writer
	for i := range calls {
		if cap(w.Data) < usualSize {
			w.Data = make([]byte, 0, (count-i)*usualSize)
		}
		call := &calls[i]
		call.index = first + i
		call.Follows = true
		err := prepare(call.index, call, &w)
		if err == nil && unsent != nil {
			err = neverSent(unsent)
		}
		if err != nil {
			done(call.index, Result{Payment{ID: call.id}, err})
		} else {
			ready = append(ready, call)
		}
	}
	return ready
}
