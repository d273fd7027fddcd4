package router

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
)

// Version 1 kept no totals of refunds. So those of its sales are added up from the payer's postings, from the newest back to the sale's own.

const (
	// maxRecounts bounds those that are remembered. When it is reached, they are all forgotten.
	maxRecounts = 4096
	// recountLasts is for how long one is remembered, so that a repeat goes on where a call ran out of time.
	recountLasts = time.Minute
)

type recount struct {
	domain.Refunded
	cursor uint64
	whole  bool
	at     time.Duration
}

type recounts struct {
	mu  sync.Mutex
	all map[ledger.Purchase]recount
}

func (r *recounts) get(p ledger.Purchase, now time.Duration) recount {
	r.mu.Lock()
	defer r.mu.Unlock()
	if k := r.all[p]; now-k.at < recountLasts {
		return k
	}
	return recount{}
}

func (r *recounts) put(p ledger.Purchase, k recount) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.all == nil || len(r.all) >= maxRecounts {
		r.all = map[ledger.Purchase]recount{}
	}
	r.all[p] = k
}

func (k *recount) add(page *domain.Postings) {
	for _, p := range page.Postings {
		k.Committed = min(k.Committed, math.MaxInt64-p.Amount) + p.Amount
		k.Count++
		if len(k.Latest) < domain.MaxListedRefunds {
			k.Latest = slices.Concat([]domain.Refund{{ID: p.Payment, Amount: p.Amount}}, k.Latest)
		}
	}
	k.cursor = page.Cursor
	k.whole = !page.More
}

// A chain is the calls that one submission needs. They share its deadline, which a slow one must not renew.
type chain struct {
	*Router
	Submission
	began time.Duration
}

func (c *chain) waited() time.Duration { return c.Waited + c.clock.Now() - c.began }

func (c *chain) ask(request call.Request, done Done) {
	next := c.Call
	next.Request = request
	c.SubmitAll(Submission{Call: next, Waited: max(c.Waited, min(c.waited(), call.AnswerWithin-call.LeastTry)), Done: done})
	c.mesh.Flush()
}

// recount goes on with a purchase's total, or else answers the submission with a refusal.
func (c *chain) recount(p ledger.Purchase, then func(domain.Refunded)) {
	k := c.recounts.get(p, c.clock.Now())
	if k.whole {
		then(k.Refunded)
		return
	}
	if c.waited() > call.AnswerWithin-call.LeastTry {
		c.Done(domain.Refuse(domain.Unavailable, "the earlier refunds of payment %s are still being added up: ask again", p.Sale).After(retryAfter), false)
		return
	}
	c.ask(&call.Statement{OnAccount: call.OnAccount{Account: p.Account}, Cursor: k.cursor, RefundsOf: &p.Sale}, func(answer call.Answer, marked bool) {
		page, read := answer.(*domain.Postings)
		if !read {
			c.Done(answer, marked)
			return
		}
		k.add(page)
		k.at = c.clock.Now()
		c.recounts.put(p, k)
		c.recount(p, then)
	})
}

// withRecount has the answer to a GetRefunded include what the ledger has not counted.
func (c *chain) withRecount(r *call.GetRefunded) Submission {
	s := c.Submission
	s.Done = func(answer call.Answer, marked bool) {
		total, read := answer.(*domain.Refunded)
		if !read {
			c.Done(answer, marked)
			return
		}
		c.recount(ledger.Purchase{Account: r.Account, Sale: r.Sale}, func(found domain.Refunded) {
			total.Include(&found)
			c.Done(total, marked)
		})
	}
	return s
}
