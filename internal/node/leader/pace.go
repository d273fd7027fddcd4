package leader

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/beat"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
)

// Packets and wake-ups cost more than payments do, so a busy leader lets work
// gather between entries. An idle one may log a short burst at once, so that a
// lone payment's rounds wait for nothing.
const (
	paceBurst  = 4
	maxPace    = 20 * time.Millisecond
	unpacedFor = 10 * time.Millisecond
	// Distant replicas have usualInFlight entries spread over each round, so that maxInFlight does not bunch them.
	usualInFlight = 12
	bestSpan      = 2 * time.Second
	// While payments are overdue, a leader has an entry in flight for each overdueEvery that it waits for disks and networks.
	overdueEvery = 5 * time.Millisecond
	// Beyond maxInFlight, its entries take more slices instead. It sends no heartbeat while it applies
	// those that were replicated together, so they must fit in maxOverdueWork, for which followers will wait.
	maxOverdueWork = time.Second
	maxSlices      = 16
)

// A pacer spaces a busy leader's entries.
type pacer struct {
	least  time.Duration
	round  time.Duration // the recent time from proposing an entry to applying it
	best   beat.Least    // of those
	bucket ratelimit.Bucket

	applying      time.Duration    // all the time that this leader has spent applying entries
	applyingSince domain.LeaseTime // or 0 between entries
	waited        time.Duration    // the last round, without that
	// perSlice is how long the last entry took to apply, for each of its slices. It is zero unless that entry left something overdue.
	perSlice time.Duration
}

// every is the time between a busy leader's entries. It stretches with what rounds take beyond the
// best: if processors or disks are short, more entries would only queue for them. Mere distance leaves room for more.
func (p *pacer) every() time.Duration {
	queued := (p.round - p.best.Get()) * 3 / 4
	return max(p.least, min(max(queued, p.round/usualInFlight), maxPace))
}

func (p *pacer) wait(now domain.LeaseTime) time.Duration {
	return p.bucket.Wait(time.Duration(now), (paceBurst-1)*p.least)
}

func (p *pacer) spend(now domain.LeaseTime) {
	p.bucket.Forgive(time.Duration(now), (paceBurst-1)*p.least) // an entry that skipped the pace runs up no debt
	p.bucket.Charge(time.Duration(now), p.every())
}

func (p *pacer) observe(round, now time.Duration) {
	p.best.Note(round, now, bestSpan)
	p.round += (min(round, p.best.Get()+2*maxPace) - p.round) / 16
}

func (p *pacer) noteApplied(r *round, now domain.LeaseTime, overdue bool) {
	var took time.Duration
	if p.applyingSince != 0 {
		took = now.Sub(p.applyingSince)
		p.applyingSince = 0
	}
	p.applying += took
	p.perSlice = 0
	if overdue {
		p.perSlice = max(took/(1+time.Duration(r.entry.ExtraSlices)), 1)
	}
	p.waited = now.Sub(r.entry.Lease) - (p.applying - r.appliedBefore)
}

// overdueInFlight is how many entries may be in flight for the sake of what is overdue. Each expires one slice, so
// a fixed number would let slow rounds hold deadlines up. More would not help a leader that is busy applying them.
func (p *pacer) overdueInFlight() int { return max(int(p.waited/overdueEvery), fullInFlight) }

// extraSlices is how many the next entry takes, so that there is still one in flight for each overdueEvery.
func (p *pacer) extraSlices() uint8 {
	if p.perSlice == 0 {
		return 0
	}
	wanted := 1 + p.waited/(maxInFlight*overdueEvery)
	affordable := maxOverdueWork / (maxInFlight * p.perSlice)
	return uint8(max(min(wanted, affordable, maxSlices), 1) - 1)
}

// Resting returns how long it is until the pace allows another entry. What
// arrives in that time need not be looked at sooner.
func (l *Leader) Resting() time.Duration {
	if l.queueMoving() {
		return 0
	}
	return l.pace.wait(l.now())
}

// queueMoving reports whether a lease was handed over just now. A queue moves one
// place for each entry, however much is batched, so its releases skip the pace.
func (l *Leader) queueMoving() bool { return l.now() < l.unpacedUntil }
