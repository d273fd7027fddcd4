package check

import (
	"cmp"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A resource is what the history shows of one lock, pool or leased account.
type resource struct {
	id     resourceID
	events []*event
	writes []paymentWrite

	tickets      map[ticketID]*ticket
	byTerminal   map[terminal][]*ticket
	byToken      map[uint64]*lease
	leases       []*lease // in order of token
	declarations []*event // and deletions, that may have had effect
	longestTTL   time.Duration
	// Releases that may have ended a lease of the caller's whose ticket is not known.
	blindReleases map[terminal][]*event
	forced        bool // an operator tried to end some lease
}

type ticketID struct {
	waiter terminal
	number uint64
}

// A ticket is one acquisition. If an Acquire is repeated with a higher serial after
// its ticket has left the queue, the ticket joins again, so it can have several leases.
type ticket struct {
	ticketID
	acquires    []*event // that were not refused
	answers     []*event // standings, and refusals as not waiting
	leases      []*lease
	withdrawnAt instant // the first Release that names it
}

func (w *worker) checkResources(part int) {
	writes := map[resourceID][]paymentWrite{}
	for _, poster := range w.workers {
		for _, write := range poster.writes[part] {
			writes[write.resource] = append(writes[write.resource], write)
		}
		poster.writes[part] = nil
	}
	for id, events := range subjects(w, w.resources, part, resourceOf) {
		w.checkResource(&resource{id: id, events: events, writes: writes[id]})
		delete(writes, id)
	}
	for id, writes := range writes {
		w.checkResource(&resource{id: id, writes: writes})
	}
}

func (w *worker) checkResource(r *resource) {
	r.findTickets()
	w.findLeases(r)
	if !w.checkTokens(r) {
		return // all else takes the order of grants from their tokens
	}
	w.checkSerials(r)
	r.findEnds(&w.setup)
	r.findSuccessors()
	if w.Stall > 0 {
		r.findExpiries(w.Stall)
	}
	w.checkExclusion(r)
	puts := gatherPuts(r)
	w.checkFencing(r, puts)
	w.checkValues(r, puts)
	w.checkFairness(r)
}

func (r *resource) findTickets() {
	r.tickets = map[ticketID]*ticket{}
	r.byTerminal = map[terminal][]*ticket{}
	for _, e := range r.events {
		acquire := e.Request.GetAcquire()
		await := e.Request.GetAwait()
		release := e.Request.GetRelease()
		if (e.Request.GetDeclarePool() != nil || e.Request.GetDeletePool() != nil) && !e.refused() {
			r.declarations = append(r.declarations, e)
		}
		r.forced = r.forced || e.Forced != nil
		if acquire == nil && await == nil && release.GetTicket() == 0 || e.refused() && !e.refusedAs(pb.Code_CODE_NOT_WAITING) {
			continue
		}
		id := ticketID{e.Terminal, cmp.Or(acquire.GetTicket(), await.GetTicket(), release.GetTicket())}
		t := r.tickets[id]
		if t == nil {
			t = &ticket{ticketID: id, withdrawnAt: never}
			r.tickets[id] = t
			r.byTerminal[id.waiter] = append(r.byTerminal[id.waiter], t)
		}
		if release != nil {
			t.withdrawnAt = min(t.withdrawnAt, e.Start)
			continue
		}
		// An Acquire that is told "not waiting" may have queued and been dropped.
		if acquire != nil {
			t.acquires = append(t.acquires, e)
			r.longestTTL = max(r.longestTTL, orDefault(acquire.TtlMs))
		}
		if e.succeeded() || e.refused() {
			t.answers = append(t.answers, e)
		}
	}
}

func (t *ticket) askedAt() instant {
	if len(t.acquires) == 0 {
		return never
	}
	return t.acquires[0].Start
}

func (t *ticket) longestTTL() (ttl time.Duration) {
	for _, e := range t.acquires {
		ttl = max(ttl, orDefault(e.Request.GetAcquire().TtlMs))
	}
	return ttl
}
