package router

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
)

// Version 1 kept no totals of refunds. So those of its sales are added up from the payer's postings, from the newest back to the sale's proposal.
// It may have been refunded before it committed, since version 1 looked no sale up.

const (
	// maxRecounts bounds those that are remembered. When it is reached, they are all forgotten.
	maxRecounts = 4096
	// recountLasts is for how long one is remembered, so that a repeat goes on where a call ran out of time.
	recountLasts = time.Minute
	// postingSlack allows for a sale that was posted after the last time that its record shows.
	postingSlack = time.Minute
)

type recount struct {
	domain.Refunded
	cursor uint64
	from   domain.WallTime // zero until the sale's own posting has dated it
	whole  bool
	exact  bool // it began in version 4, so it goes back far enough and has waited for every shard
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

func (k *recount) add(page *domain.Postings, openFor time.Duration) {
	for _, p := range page.Postings {
		if p.Amount < 0 { // the sale
			k.from = p.At - domain.WallTime(openFor+postingSlack)
			continue
		}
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
func (c *chain) recount(p ledger.Purchase, openFor time.Duration, then func(domain.Refunded)) {
	k := c.recounts.get(p, c.clock.Now())
	if !k.exact && c.mesh.Version() >= version.Fourth {
		k = recount{exact: true}
	}
	if k.whole {
		then(k.Refunded)
		return
	}
	if c.waited() > call.AnswerWithin-call.LeastTry {
		c.Done(domain.Refuse(domain.Unavailable, "the earlier refunds of payment %s are still being added up: ask again", p.Sale).After(retryAfter), false)
		return
	}
	request := &call.Statement{OnAccount: call.OnAccount{Account: p.Account}, Cursor: k.cursor, RefundsOf: &p.Sale}
	if k.exact {
		request.From = max(k.from, 1)
	}
	c.ask(request, func(answer call.Answer, marked bool) {
		page, read := answer.(*domain.Postings)
		if !read {
			c.Done(answer, marked)
			return
		}
		k.add(page, openFor)
		k.at = c.clock.Now()
		c.recounts.put(p, k)
		c.recount(p, openFor, then)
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
		c.recount(ledger.Purchase{Account: r.Account, Sale: r.Sale}, r.OpenFor, func(found domain.Refunded) {
			total.Include(&found)
			c.Done(total, marked)
		})
	}
	return s
}
