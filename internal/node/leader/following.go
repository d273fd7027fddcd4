package leader

import (
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/spare"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// followed is what a leader keeps about one payment.
type followed struct {
	payment  *commit.Payment
	asks     *ask               // that are held for it, chained
	watchers []domain.MachineID // doors that wait for its outcome
	traced   bool
	milestones
}

// following has the payments that anybody waits for, or whose times are noted. Each one's Tag is its place, from 1, so nothing is looked up.
//
// Invariant (atomicity): a payment is forgotten when it is delivered, which is before the shard uses its memory again.
// Otherwise a held call would be told another payment's outcome. A settled payment is followed only within one of the Leader's methods.
type following struct {
	places []followed
	free   []int32
	warmed uint64
}

// keptPlaces is how many are kept when all are free. More were a burst's.
const keptPlaces = 4096

// find returns nil for a payment that is not followed. Its tag may be an earlier leader's.
func (f *following) find(p *commit.Payment) *followed {
	if place := uint(p.Tag - 1); place < uint(len(f.places)) && f.places[place].payment == p {
		return &f.places[place]
	}
	return nil
}

// follow returns a payment's place, which is good until another is followed.
func (f *following) follow(p *commit.Payment) *followed {
	if found := f.find(p); found != nil {
		return found
	}
	if last := len(f.free) - 1; last >= 0 {
		p.Tag = f.free[last]
		f.free = f.free[:last]
	} else {
		f.places = append(f.places, followed{})
		p.Tag = int32(len(f.places))
	}
	f.places[p.Tag-1].payment = p
	return &f.places[p.Tag-1]
}

// forgetIfIdle frees a place that nothing needs.
func (f *following) forgetIfIdle(one *followed) {
	if one.asks != nil || len(one.watchers) > 0 || one.traced {
		return
	}
	f.free = append(f.free, one.payment.Tag)
	*one = followed{}
	if f.len() == 0 && len(f.places) > keptPlaces {
		*f = following{}
	}
}

func (f *following) len() int { return len(f.places) - len(f.free) }

// warm reads some payments, their places, and the newest two asks of each, which are usually a vote and the proposal.
func (f *following) warm(payments []*commit.Payment) {
	var sum uint64
	for _, p := range payments {
		sum += spare.Warm(p)
	}
	for _, p := range payments {
		if place := uint(p.Tag - 1); place < uint(len(f.places)) {
			sum += spare.Warm(&f.places[place])
		}
	}
	var asks [commit.WarmAtOnce]*ask
	for i, p := range payments {
		if one := f.find(p); one != nil && one.asks != nil {
			asks[i] = one.asks
			sum += spare.Warm(one.asks)
		}
	}
	for _, a := range asks {
		if a != nil && a.next != nil {
			sum += spare.Warm(a.next)
		}
	}
	f.warmed += sum
}

// warmFree reads the places that the next n payments will take.
func (f *following) warmFree(n int) {
	for _, tag := range f.free[max(len(f.free)-n, 0):] {
		f.warmed += spare.Warm(&f.places[tag-1])
	}
}
