package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// checkFairness follows each waiter from its first answer to its first grant.
func (w *worker) checkFairness(r *resource) {
	later := newArrivals(r.leases)
	for _, t := range r.tickets {
		w.checkWaiter(r, t, later)
	}
	for _, e := range r.events {
		queued := max(e.Response.GetStanding().GetPosition(), e.Response.GetResource().GetWaiterCount())
		w.report.PeakWaiters = max(w.report.PeakWaiters, int(queued))
	}
}

func (w *worker) checkWaiter(r *resource, t *ticket, later arrivals) {
	// joined is the first answer to show the waiter in its present place, front
	// the first to show it at the head of the queue, and last the one before this.
	var joined, front, last *event
	// If it has been passed over since, first is the answer that showed it in its old place.
	var first *event
	slices.SortFunc(t.answers, func(a, b *event) int { return cmp.Compare(a.End, b.End) })
	for _, e := range t.answers {
		if last != nil && e.Start < last.End && e.Response.GetStanding().GetLease() == nil {
			continue // the two overlap, so this one may show the earlier state
		}
		mayHaveLeft := last == nil || r.forced || t.mayHaveLeft(last, e) || r.mayHaveReleased(t, last, e)
		if e.refused() {
			if !mayHaveLeft {
				w.report.StarvedWaiters++
				w.report.breach(Served, r.id, []*event{joined, last, e}, "%v kept asking, and lost its place", t.waiter)
				return
			}
			joined = nil
			front = nil
			last = nil
			continue
		}
		// Only a further Acquire can put a waiter that has left back in the queue.
		if joined == nil || mayHaveLeft && len(t.acquires) > 1 {
			first = nil
			joined, front = e, nil
		} else if r.mayHavePassedOver(last, e) {
			first = cmp.Or(first, joined)
			joined, front = e, nil
		}
		last = e

		standing := e.Response.GetStanding()
		l := later.overtaker(joined.End, e)
		if l == nil && first != nil && standing.GetLease() != nil {
			l = r.overtakerOnReturn(first.End, joined.End, standing.GetLease().Token)
		}
		if l != nil {
			w.report.FIFOInversions++
			if len(t.leases) == 0 {
				w.report.StarvedWaiters++
			}
			w.report.breach(FirstCome, r.id, []*event{joined, l.grant, e}, "%v was queued by %v, and %v, which asked at %v, was served first",
				t.waiter, joined.End, l.holder, l.askedAt)
			return
		}
		if standing.GetLease() != nil {
			return
		}
		if front == nil && standing.GetPosition() == 1 {
			front = e
		}
		if front != nil && w.Stall > 0 && r.idle(front.End, e.Start, w.Stall) {
			w.report.StarvedWaiters++
			w.report.breach(Served, r.id, []*event{front, e}, "%v stayed first in the queue for %v, longer than any lease can have lasted",
				t.waiter, e.Start.Sub(front.End))
			return
		}
	}
}

// mayHaveLeft reports whether a waiter can rightly have left the queue between
// two of its answers: by withdrawing, by its limit, by being silent, or by a
// lease that came and went unseen.
func (t *ticket) mayHaveLeft(earlier, later *event) bool {
	gap := later.End.Sub(earlier.Start)
	return t.withdrawnAt <= later.End || gap >= lessDrift(waiterGrace) ||
		slices.ContainsFunc(t.acquires, func(e *event) bool {
			request := e.Request.GetAcquire()
			limit := time.Duration(request.WaitLimitMs) * time.Millisecond
			return gap >= lessDrift(orDefault(request.TtlMs)) || later.End.Sub(e.Start) >= lessDrift(limit)
		})
}

// mayHavePassedOver reports whether a waiter had no answer for a grace period, in which some call failed as it would in a cut.
func (r *resource) mayHavePassedOver(earlier, later *event) bool {
	return later.End.Sub(earlier.Start) >= lessDrift(waiterGrace) && slices.ContainsFunc(r.events, func(e *event) bool {
		failed := !e.succeeded() && !e.refused() || e.refusedAs(pb.Code_CODE_UNAVAILABLE)
		return failed && e.Start < later.End && e.End > earlier.Start
	})
}

// overtakerOnReturn returns a lease below a token, whose holder asked after a waiter had joined, and still waited after that one had come back.
func (r *resource) overtakerOnReturn(joined, cameBack instant, token uint64) *lease {
	for _, t := range r.tickets {
		if len(t.leases) != 1 || t.leases[0].token >= token || t.leases[0].askedAt == never || t.leases[0].askedAt <= joined {
			continue
		}
		stillWaited := func(e *event) bool {
			return e.Start > cameBack && e.End < t.leases[0].seenAt && e.Response.GetStanding().GetPosition() > 0
		}
		if slices.ContainsFunc(t.answers, stillWaited) {
			return t.leases[0]
		}
	}
	return nil
}

// mayHaveReleased reports whether a waiter can have ended a lease that its ticket
// was granted unseen, by a token that it guessed or learnt from Inspect.
func (r *resource) mayHaveReleased(t *ticket, earlier, later *event) bool {
	return slices.ContainsFunc(r.blindReleases[t.waiter], func(e *event) bool {
		return e.Start <= later.End && e.doneBy() >= earlier.Start && !r.passed(tokenOf(e), earlier.Start)
	})
}

// passed reports whether a token, or a higher one, had been granted by an instant.
// Then it is not the token of anyone who was still waiting.
func (r *resource) passed(token uint64, by instant) bool {
	from := sort.Search(len(r.leases), func(i int) bool { return r.leases[i].token >= token })
	return slices.ContainsFunc(r.leases[from:], func(l *lease) bool { return l.seenAt < by })
}

// idle reports whether every lease that was held at from must have ended, and
// its payments been settled, well before to.
func (r *resource) idle(from, to instant, stall time.Duration) bool {
	free := from.Add(r.longestTTL)
	if to <= free.Add(decideWithin+stall) {
		return false
	}
	for _, e := range r.events {
		if renew := e.Request.GetRenew(); renew != nil && !e.refused() && e.Start < to {
			free = max(free, e.doneBy().Add(orDefault(renew.TtlMs)))
		}
	}
	return to > free.Add(decideWithin+stall)
}

// arrivals are a resource's leases in the order that they were asked for.
type arrivals []arrival

type arrival struct {
	askedAt           instant
	lowest, firstSeen *lease // of this lease and all that were asked for later
}

func newArrivals(leases []*lease) arrivals {
	leases = slices.DeleteFunc(slices.Clone(leases), func(l *lease) bool { return l.askedAt == never })
	slices.SortFunc(leases, func(a, b *lease) int { return cmp.Compare(a.askedAt, b.askedAt) })
	a := make(arrivals, len(leases))
	for i, l := range slices.Backward(leases) {
		a[i] = arrival{l.askedAt, l, l}
		if i+1 < len(a) && a[i+1].lowest.token < l.token {
			a[i].lowest = a[i+1].lowest
		}
		if i+1 < len(a) && a[i+1].firstSeen.seenAt < l.seenAt {
			a[i].firstSeen = a[i+1].firstSeen
		}
	}
	return a
}

// overtaker returns a lease that was asked for after a waiter had joined, and
// that the waiter's standing shows to have been granted first.
func (a arrivals) overtaker(joinedBy instant, standing *event) *lease {
	i := sort.Search(len(a), func(i int) bool { return a[i].askedAt > joinedBy })
	switch own := standing.Response.GetStanding().GetLease(); {
	case i == len(a):
	case own != nil && a[i].lowest.token < own.Token:
		return a[i].lowest
	case own == nil && a[i].firstSeen.seenAt < standing.Start:
		return a[i].firstSeen
	}
	return nil
}
