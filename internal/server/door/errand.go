package door

import (
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/router"
)

// An errand makes the calls that one request needs. They need no admission of their own, and share its deadline.
type errand struct {
	door    *Door
	caller  *caller
	gateway bool          // as in a request
	came    time.Duration // when the request did, on the door's clock
	marked  atomic.Bool   // any answer was
}

// errand is for a request that is answered by several calls.
func (r *request) errand() *errand {
	return &errand{door: r.door, caller: r.caller, gateway: r.gateway, came: r.arrived - r.unread}
}

// errandFor is for calls that begin now.
func (d *Door) errandFor(from *conn) *errand {
	return &errand{door: d, caller: from.caller(), gateway: from.gateway(), came: d.now()}
}

func (e *errand) waited() time.Duration { return e.door.now() - e.came }

// outOfTime refuses a request that could not be answered in time after another call.
func (e *errand) outOfTime() *domain.Problem {
	if e.waited() > call.AnswerWithin-call.LeastTry {
		return domain.Refuse(domain.Unavailable, "the shards did not answer in time: ask again")
	}
	return nil
}

// run answers a request on a goroutine of its own.
func (r *request) run(do func(*errand) call.Answer) {
	e := r.errand()
	go func() {
		answer := do(e)
		r.answered(answer, e.marked.Load())
	}()
}

func (e *errand) ask(r call.Request) <-chan call.Answer {
	d, reply := e.door, make(chan call.Answer, 1)
	d.counts.inFlight.Add(1)
	d.Backend.Submit(router.Submission{Call: e.caller.makes(r, e.gateway), Waited: e.waited(), Done: func(a call.Answer, marked bool) {
		if marked {
			e.marked.Store(true)
		}
		reply <- a
		d.counts.inFlight.Add(-1)
	}})
	d.Backend.Flush()
	return reply
}

// askAll asks every shard at once, and returns the answers by shard.
func (e *errand) askAll(request func(call.OnShard) call.Request) []call.Answer {
	replies := make([]<-chan call.Answer, e.door.Topology.Shards())
	for shard := range replies {
		replies[shard] = e.ask(request(call.OnShard{To: domain.ShardID(shard), Among: len(replies)}))
	}
	answers := make([]call.Answer, len(replies))
	for shard, reply := range replies {
		answers[shard] = <-reply
	}
	return answers
}
