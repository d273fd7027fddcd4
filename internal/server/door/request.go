package door

import (
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
)

// bulky is the weight of a request whose answer can be a page or more. Others weigh 1.
const bulky = 32

// A request is one call on its way through the door, whether it came on a
// stream, as a plain call or as JSON.
type request struct {
	door   *Door
	caller *caller
	call   call.Request

	// The answer goes to session under tag, or else to reply.
	session *session
	tag     uint64
	reply   chan<- call.Answer

	weight int
	rank   rank
	pass   passKey // in use by this request, or zero
	usesUp bool    // the pass
	held   bool    // for a payment's outcome
	sample
	shards   []domain.ShardID // the one that answers comes first
	shardBuf [6]domain.ShardID

	done func(call.Answer) // finish, bound once
}

// requests are reused once they are answered, since a gateway makes thousands a second.
var requests = sync.Pool{New: func() any { return new(request) }}

func (s *session) newRequest(a wire.Ask) *request {
	r := requests.Get().(*request)
	r.door, r.caller, r.call, r.session, r.tag = s.door, s.conn.caller(), a.Call, s, a.Tag
	return r
}

func (r *request) recycle() {
	*r = request{done: r.done}
	requests.Put(r)
}

// submit admits a request and passes it on, or returns why not. Either way the
// request is no longer the caller's. The backend must be flushed afterwards.
func (r *request) submit(now time.Duration) *domain.Problem {
	d := r.door
	d.counts.requests.Add(1)
	// Counted first, so that Stop either waits for this request or is seen by it.
	d.counts.inFlight.Add(1)
	r.sent = now
	if p := r.admit(); p != nil {
		d.counts.inFlight.Add(-1)
		r.recycle()
		return p
	}
	if r.done == nil {
		r.done = r.finish
	}
	if f, ok := r.call.(*wire.Feed); ok {
		go func() { r.finish(d.readFeed(r.caller, f)) }()
	} else {
		d.Backend.Submit(r.caller.makes(r.call), r.done)
	}
	return nil
}

func (c *caller) holder() holder { return holder{c.id.Member(), c.gateway} }

func (c *caller) makes(r call.Request) call.Call {
	return call.Call{Caller: c.id, Gateway: c.gateway, Request: r}
}

func (r *request) admit() *domain.Problem {
	d, c := r.door, r.caller
	if d.stopping.Err() != nil {
		return d.stopped()
	}
	r.classify()
	if p := c.take(r); p != nil {
		d.counts.overQuota.Add(1)
		return p
	}
	if r.pass != 0 || c.id.Operator() {
		r.rank = neverShed
	}
	ahead, full, after := d.shedder.admit(c.holder(), r.shards, r.rank, r.sent)
	if after > 0 {
		d.counts.shed.Add(1)
		p := domain.Shed(d.Topology, full, after)
		c.giveBack(r, p, r.sent)
		return p
	}
	r.ahead = ahead
	return nil
}

func (d *Door) stopped() *domain.Problem {
	return domain.Refuse(domain.Unavailable, "server %d is stopping: ask another", d.Server)
}

func (r *request) classify() {
	t := r.door.Topology
	r.weight, r.rank = 1, shedLast
	r.shards = append(r.shardBuf[:0], r.call.Shard(t))
	switch k := r.call.(type) {
	case *call.Pay:
		r.rank, r.held = shedFirst, k.Wait
		r.mayHaveWaited = k.Wait && awaitsOthers(&k.Terms, r.caller.id, 0)
		for _, leg := range k.Terms.Legs[:min(len(k.Terms.Legs), domain.MaxLegs)] {
			if shard := t.ShardOfAccount(leg.Account); !slices.Contains(r.shards, shard) {
				r.shards = append(r.shards, shard)
			}
		}
	case *call.Vote:
		r.held, r.mayHaveWaited, r.mayHaveJumped = k.Wait, k.Wait, true
	case *call.Renew, *call.Release:
		r.mayHaveJumped = true
	case *call.Status:
		r.rank, r.held, r.mayHaveWaited = shedPoll, k.Wait, k.Wait
		if k.Wait {
			r.rank = shedFirst
		}
	case *call.Await:
		r.mayHaveWaited, r.mayHaveJumped = k.Wait, true
	case *call.Acquire:
		r.rank = shedFirst
	case *call.Statement, *call.Inspect:
		r.weight = bulky
	case *wire.Feed:
		r.weight, r.rank, r.shards = bulky, shedFirst, nil
	}
	r.weight = min(r.weight, r.caller.limits.InFlight, r.caller.limits.RequestsPerSecond)
}

// awaitsOthers reports whether a payment needs any vote but voter's.
func awaitsOthers(t *domain.Terms, proposer, voter domain.TerminalID) bool {
	other := func(party domain.TerminalID) bool { return party != 0 && party != proposer && party != voter }
	return t.VoteLater || slices.ContainsFunc(t.Voters, other) ||
		slices.ContainsFunc(t.Legs, func(l domain.Leg) bool { return other(l.Signer) }) ||
		slices.ContainsFunc(t.Fences, func(f domain.Fence) bool { return other(f.Holder) })
}

// take charges a request to its caller's quotas, and finds its pass if it has one.
func (c *caller) take(r *request) *domain.Problem {
	key, once := passFor(r.call)
	c.mu.Lock()
	defer c.mu.Unlock()
	if p, ok := c.passes.use(key); ok {
		r.pass, r.usesUp = key, once
		r.mayHaveWaited = r.mayHaveWaited && !p.last
	}
	if r.pass == 0 && c.inFlight+r.weight > c.limits.InFlight {
		return &domain.Problem{Reason: domain.Quota, RetryAfter: retrySoon,
			Message: "too many of your requests are in flight at this server: wait for some answers"}
	}
	if !r.usesUp {
		if debt := c.requests.try(r.weight, c.limits.RequestsPerSecond, r.sent); debt > 0 {
			c.passes.putBack(r.pass)
			return &domain.Problem{Reason: domain.Quota, RetryAfter: max(debt, retrySoon),
				Message: "you are over your rate of requests at this server: slow down, or ask the operator for a higher limit"}
		}
	}
	if r.pass == 0 {
		c.inFlight += r.weight
	}
	if c.defiant(r.sent) {
		r.rank = shedDefiant
	}
	return nil
}

// giveBack undoes take, and learns from the answer.
func (c *caller) giveBack(r *request, answer call.Answer, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, failed := answer.(*domain.Problem)
	switch {
	case r.pass == 0:
		c.inFlight -= r.weight
	case failed && passing(p), !failed && !r.usesUp:
		c.passes.putBack(r.pass)
	default:
		c.passes.drop(r.pass)
	}
	c.learn(r.call, answer, now)
	if r.pass == 0 && invented(r.call, answer) {
		c.chargeInvention(now)
	}
}

// invented reports whether a vote or a release turned out to be about nothing.
func invented(r call.Request, answer call.Answer) bool {
	switch a := answer.(type) {
	case *domain.Problem:
		_, vote := r.(*call.Vote)
		return vote && !passing(a)
	case *domain.Released:
		return !a.Ended
	}
	return false
}

// passing reports whether the same request should be made again.
func passing(p *domain.Problem) bool {
	return p.Reason == domain.Unavailable || p.Reason == domain.Overloaded || p.Reason == domain.Quota
}

// finish runs on the backend's goroutine, so it only takes short locks.
func (r *request) finish(answer call.Answer) {
	d, now := r.door, r.door.now()
	r.answered = now
	r.measure(answer)
	if r.rank != neverShed {
		d.shedder.release(r.caller.holder(), r.shards)
	}
	r.caller.giveBack(r, answer, now)
	if r.session != nil {
		r.session.out.respond(response{r.tag, r.weight, answer})
	} else {
		r.reply <- answer
	}
	d.counts.inFlight.Add(-1)
	r.recycle()
}

// measure passes on what an answer's delay says of its shard.
func (r *request) measure(answer call.Answer) {
	d := r.door
	telling := len(r.shards) > 0 && !r.caller.id.Operator()
	switch a := answer.(type) {
	case *domain.Problem:
		if a.Reason == domain.Unavailable {
			d.counts.unavailable.Add(1)
		}
		// Only a proposal that waits for no other shard shows whose fault a timeout is. A shard's own answer is none.
		if _, pay := r.call.(*call.Pay); pay && a.Unknown && !a.FromShard && r.delay() > time.Second && (!r.held || len(r.shards) == 1) {
			d.shedder.timedOut(r.shards[0], r.sample)
		}
		return // a refusal may never have queued
	case *domain.Payment:
		if r.held && !r.mayHaveWaited && a.State != domain.Aborted {
			d.counts.waits.Observe(r.delay().Seconds())
		}
		// If a hold ran out, the shard has logged the request and waits for another, which may be dead.
		telling = telling && !(r.held && a.State == domain.Pending)
	}
	if telling {
		d.shedder.observe(r.shards[0], r.sample)
	}
}
