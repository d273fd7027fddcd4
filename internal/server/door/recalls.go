package door

import (
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	// A door is busy while its connections wait so long to be read.
	busyAt = 100 * time.Millisecond
	// It then turns away a till's payment that has lain unread for turnAwayAt.
	turnAwayAt = 300 * time.Millisecond
	// Each tick recalls a quarter more streams than the last, within these bounds, since their votes come only some ticks later.
	// At a busy door it recalls fewer, the longer that wait, but never none.
	leastRecalls, mostRecalls = 4, 512
)

// recalls are the streams whose new work has been refused, since its shard is out or the door is behind. Their clients do not repeat it until they are told to.
//
// Invariant (termination): refused work comes back only as fast as the door reads it. Otherwise: calls gather in an outage;
// each is repeated twice a second; when the shard is back, that is more than the door can read. See journal/recalls.md.
type recalls struct {
	lag func() time.Duration // how long a connection now waits to be read

	mu sync.Mutex
	// A stream is in each of these at most once, and leaves when it ends.
	forShard, forRoom waitingList
	reach             *referral // that those in forShard were refused under
	last              int       // how many the last tick recalled
}

// turnAway returns the refusal of a till's payment at a door that is behind, or nil. No window is less than one call, so none can hold back thousands of tills.
func (r *request) turnAway(now time.Duration) *domain.Problem {
	d, c := r.door, r.caller
	if r.unread < turnAwayAt || r.gateway || r.session == nil || c.member.lag.Behind(now) == 0 || d.recalls.lag() < busyAt {
		return nil
	}
	if _, pays := r.call.(*call.Pay); !pays || c.makes(r.call, false).Class() == call.Finishing {
		return nil
	}
	d.counts.shed.Add(1)
	p := domain.Refuse(domain.Overloaded, "server %d is behind with its reading: ask again", d.Server).After(r.unread)
	p.WillRecall = true
	return p
}

// awaitsShard reports whether a problem refuses new work for a shard that is missing here, and that no other door is known to reach.
func (r *request) awaitsShard(p *domain.Problem, reach *referral) bool {
	if p.Reason != domain.Unavailable || p.FromShard || pointsElsewhere(reach.whole()) {
		return false
	}
	switch r.call.(type) {
	case *call.Pay, *call.Acquire, *call.Status:
		return slices.Contains(reach.whole().GetMissing(), uint32(r.call.Shard(r.door.Topology)))
	}
	return false
}

// refusesUntilRecall sends a refusal that a recall is to follow, and reports whether the answer was one.
func (r *request) refusesUntilRecall(answer call.Answer) bool {
	p, refused := answer.(*domain.Problem)
	if !refused {
		return false
	}
	var outage *referral
	if !p.WillRecall {
		outage = r.door.reach.Load()
		if !r.awaitsShard(p, outage) {
			return false
		}
		p = new(*p)
		p.WillRecall = true
	}
	r.session.out.respond(response{tag: r.tag, weight: 1, answer: p}) // first, so that the recall cannot overtake it
	r.door.recalls.add(waiter{r.session, r.caller.id.Member()}, outage)
	return true
}

// add takes the reach for which a stream was refused, or nil.
func (l *recalls) add(w waiter, outage *referral) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case w.stream.out.isClosed():
	case outage != nil && outage == l.reach:
		l.forShard.join(w)
	default:
		l.forRoom.join(w)
	}
}

// forget follows the closing of the stream's outbox.
func (l *recalls) forget(s *session) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forShard.leave(s)
	l.forRoom.leave(s)
}

// recall is called on each tick.
func (d *Door) recall() {
	for _, s := range d.recalls.takeDue(d.reach.Load()) {
		s.out.post(func(m *mail) { m.recall = true })
	}
}

// takeDue lets any change of the reach end the wait for a shard. Those whose shard is still out are only refused again.
func (l *recalls) takeDue(reach *referral) []*session {
	l.mu.Lock()
	defer l.mu.Unlock()
	if reach != l.reach {
		l.reach = reach
		for w, ok := l.forShard.next(); ok; w, ok = l.forShard.next() {
			l.forRoom.join(w)
		}
	}
	n := min(max(l.last+l.last/4, leastRecalls), mostRecalls)
	if lag := l.lag(); lag >= busyAt {
		n = max(int(leastRecalls*busyAt/lag), 1)
	}
	var due []*session
	for range n {
		w, ok := l.forRoom.next()
		if !ok {
			break
		}
		due = append(due, w.stream)
	}
	l.last = len(due)
	return due
}
