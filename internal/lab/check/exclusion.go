package check

import (
	"slices"
	"sort"
)

// checkTokens checks that each grant was asked for, and that tokens rise.
func (w *worker) checkTokens(r *resource) (rising bool) {
	var latestAsked *lease // among those with a lower token
	for _, l := range r.leases {
		switch {
		case l.seenAt < l.askedAt:
			w.report.breach(NoCause, r.id, []*event{l.grant}, "%v holds token %d with no Acquire that could count", l.holder, l.token)
		case latestAsked == nil || l.askedAt > latestAsked.askedAt:
			latestAsked = l
		case l.seenAt < latestAsked.askedAt:
			w.report.breach(RisingTokens, r.id, []*event{l.grant, latestAsked.grant},
				"token %d was granted by %v, and the lower token %d was not asked for until %v",
				l.token, l.seenAt, latestAsked.token, latestAsked.askedAt)
			return false
		}
	}
	return true
}

// checkSerials checks that no attempt was granted twice, however many copies of it arrived.
func (w *worker) checkSerials(r *resource) {
	for _, t := range r.tickets {
		if len(t.leases) < 2 {
			continue
		}
		serials := map[uint64]bool{}
		for _, e := range t.acquires {
			serials[e.Request.GetAcquire().Serial] = true
		}
		if len(t.leases) > len(serials) {
			w.report.breach(NoCause, r.id, []*event{t.leases[0].grant, t.leases[len(t.leases)-1].grant},
				"%v was granted %d leases for one ticket, whose attempts had %d serials", t.waiter, len(t.leases), len(serials))
		}
	}
}

// checkExclusion checks that each lease had its slot to itself for as long as promised.
func (w *worker) checkExclusion(r *resource) {
	most := r.mostSlots(0, never)
	for _, l := range r.leases {
		switch {
		case l.succeededBy < l.heldTo():
			w.report.breach(OneHolder, r.id, []*event{l.grant, l.succession},
				"%v could rely on token %d until %v, and its slot was another's by %v", l.holder, l.token, l.heldTo(), l.succeededBy)
		case l.endedBy < l.heldTo():
			w.report.breach(FullTerm, r.id, []*event{l.grant, l.ending},
				"%v could rely on token %d until %v, and it had ended by %v", l.holder, l.token, l.heldTo(), l.endedBy)
		case l.slot >= most:
			w.report.breach(OneHolder, r.id, []*event{l.grant}, "slot %d was granted, and it never had more than %d", l.slot, most)
		case r.id.account != 0 && w.setup.stranger(l.holder.Member(), r.id.account):
			w.report.breach(OnlyTheParties, r.id, []*event{l.grant}, "%v may not debit it, and leased it", l.holder)
		default:
			w.checkRoom(r, l, most)
		}
	}
	w.report.PeakHolders = max(w.report.PeakHolders, r.peakHolders())
}

// checkRoom checks a grant that was made while a pool was below its greatest size.
func (w *worker) checkRoom(r *resource, l *lease, most uint32) {
	slots := r.mostSlots(l.askedAt, l.seenAt)
	if slots == most {
		return // one lease a slot says it all
	}
	var others uint32
	for _, other := range r.leases {
		if other.token < l.token && l.seenAt < other.heldTo() {
			others++
		}
	}
	if others >= slots {
		w.report.breach(OneHolder, r.id, []*event{l.grant}, "token %d was granted while %d others held its %d slots", l.token, others, slots)
	}
}

// mostSlots returns the greatest size that the resource can have had between two times.
func (r *resource) mostSlots(from, to instant) uint32 {
	var replacedAt instant // declarations that were done before this had been replaced
	for _, d := range r.declarations {
		if d.doneBy() < from {
			replacedAt = d.Start
		}
	}
	slots := uint32(1)
	for _, d := range r.declarations {
		if d.Start <= to && d.doneBy() >= replacedAt {
			slots = max(slots, d.Request.GetDeclarePool().GetSlots())
		}
	}
	return slots
}

func (r *resource) peakHolders() (peak int) {
	var starts, ends []instant
	for _, l := range r.leases {
		if l.seenAt < l.heldTo() {
			starts = append(starts, l.seenAt)
			ends = append(ends, l.heldTo())
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	for i, start := range starts {
		peak = max(peak, i+1-sort.Search(len(ends), func(j int) bool { return ends[j] > start }))
	}
	return peak
}
