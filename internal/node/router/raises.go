package router

import (
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/past"
)

// tracers has, by shard, the tracing of older raises that a call left unfinished, so that its repeat goes on from there.
type tracers struct{ unfinished sync.Map }

// traceRaises returns a call that gives all of a shard's older raises their orders.
func (c *chain) traceRaises(r *call.ListOlderRaises) Submission {
	t := &past.Tracer{Shard: r.OnShard}
	if kept, found := c.tracers.unfinished.LoadAndDelete(r.To); found {
		t = kept.(*past.Tracer)
	}
	first := c.Call
	first.Request = t.Next()
	return Submission{Call: first, Waited: c.Waited, Done: c.goOnTracing(t)}
}

func (c *chain) goOnTracing(t *past.Tracer) Done {
	return func(answer call.Answer, marked bool) {
		problem := t.Take(answer)
		next := t.Next()
		switch {
		case next == nil:
			c.Done(new(domain.Done), marked)
			return
		case problem != nil:
		case c.waited() > call.AnswerWithin-call.LeastTry:
			problem = domain.Refuse(domain.Unavailable, "shard %d is still reading the orders of raises from version 2: ask again", t.Shard.To).After(retryAfter)
		default:
			c.ask(next, c.goOnTracing(t))
			return
		}
		if problem.Reason == domain.Unavailable { // any other may be about a cursor, so the repeat begins afresh
			c.tracers.unfinished.Store(t.Shard.To, t)
		}
		c.Done(problem, marked)
	}
}
