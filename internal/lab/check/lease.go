package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A lease is one grant, and the bounds that the history puts on it.
type lease struct {
	token  uint64
	holder terminal
	slot   uint32
	ticket *ticket // nil if only others saw the lease
	grant  *event  // the first answer to show it

	// It was granted between askedAt and seenAt.
	askedAt, seenAt instant
	// It was promised until promisedTo, unless ended by a request sent at givenUpAt.
	promisedTo, givenUpAt instant
	// It had certainly ended by endedBy, and its slot been granted again by succeededBy.
	endedBy, succeededBy instant
	ending, succession   *event // what shows that

	renewals []*event // that were not refused
}

// heldTo returns until when its holder could rely on it.
func (l *lease) heldTo() instant { return min(l.promisedTo, l.givenUpAt) }

func (l *lease) end(by instant, shown *event) {
	if by < l.endedBy {
		l.endedBy = by
		l.ending = shown
	}
}

// findLeases gathers every lease that an answer showed.
func (w *worker) findLeases(r *resource) {
	r.byToken = map[uint64]*lease{}
	for _, e := range r.events {
		if shown := cmp.Or(e.Response.GetStanding().GetLease(), e.Response.GetLease()); shown != nil {
			w.noteLease(r, shown, e)
		}
		for _, shown := range e.Response.GetResource().GetHolders() {
			w.noteLease(r, shown, e)
		}
	}
	r.leases = slices.SortedFunc(maps.Values(r.byToken), func(a, b *lease) int { return cmp.Compare(a.token, b.token) })
	w.report.Leases += len(r.leases)

	for _, l := range r.leases {
		tickets := r.byTerminal[l.holder]
		if l.ticket != nil {
			tickets = []*ticket{l.ticket}
		}
		for _, t := range tickets {
			l.askedAt = min(l.askedAt, t.askedAt())
			l.givenUpAt = min(l.givenUpAt, t.withdrawnAt)
		}
	}
}

func (w *worker) noteLease(r *resource, shown *pb.Lease, e *event) {
	holder := orCaller(shown.Holder, e.Terminal)
	l := r.byToken[shown.Token]
	if l == nil {
		l = &lease{
			token: shown.Token, holder: holder, slot: shown.Slot,
			askedAt: never, seenAt: never, givenUpAt: never, endedBy: never, succeededBy: never,
		}
		r.byToken[l.token] = l
	}
	t := l.ticket
	if e.Response.GetStanding() != nil {
		t = r.tickets[ticketID{e.Terminal, cmp.Or(e.Request.GetAcquire().GetTicket(), e.Request.GetAwait().GetTicket())}]
	}
	if holder != l.holder || shown.Slot != l.slot || l.ticket != nil && t != l.ticket || t != nil && t.waiter != holder {
		w.report.breach(RisingTokens, r.id, []*event{l.grant, e}, "token %d names two different grants", l.token)
		return
	}
	if t != l.ticket {
		l.ticket = t
		t.leases = append(t.leases, l)
	}
	if e.End < l.seenAt {
		l.seenAt = e.End
		l.grant = e
	}
	if shown.ValidForUs > 0 {
		l.promisedTo = max(l.promisedTo, e.Start.Add(lessDrift(time.Duration(shown.ValidForUs)*time.Microsecond)))
	}
}

// findEnds notes the requests that may have ended or extended each lease, and
// the answers that show that it had ended.
func (r *resource) findEnds(known *setup) {
	r.blindReleases = map[terminal][]*event{}
	for _, e := range r.events {
		release := e.Request.GetRelease()
		if t := r.tickets[ticketID{e.Terminal, release.GetTicket()}]; release != nil && t != nil && e.succeeded() {
			for _, l := range t.leases {
				if l.seenAt < e.Start {
					l.end(e.End, e)
				}
			}
		}
		l := r.byToken[tokenOf(e)]
		mayEnd := release.GetToken() != 0 && !e.refused() && (!e.succeeded() || e.Response.GetReleased().GetEnded())
		if mayEnd && (l == nil || l.ticket == nil && l.holder == e.Terminal) {
			r.blindReleases[e.Terminal] = append(r.blindReleases[e.Terminal], e)
		}
		if l == nil {
			continue
		}
		releases := release != nil && e.Terminal == l.holder
		if (releases || e.Forced != nil) && !e.refused() {
			l.givenUpAt = min(l.givenUpAt, e.Start)
		}
		if e.Request.GetRenew() != nil && e.Terminal == l.holder && !e.refused() {
			l.renewals = append(l.renewals, e)
		}
		// Until a lease is granted, its token is stale without having ended. So it is to a writer with no
		// right to the resource. A token's checker would be refused in another way.
		informed := e.Terminal.Member() == l.holder.Member() || e.Request.GetCheckToken() != nil || r.surelyPermits(known, e)
		if l.seenAt < e.Start && (releases && e.succeeded() || informed && e.refusedAs(pb.Code_CODE_STALE_TOKEN)) {
			l.end(e.End, e)
		}
	}
}

// surelyPermits reports whether an attempt's sender had a right to the resource throughout it.
func (r *resource) surelyPermits(known *setup, e *event) bool {
	member := e.Terminal.Member()
	if r.id.account != 0 {
		run := known.opening(r.id.account)
		_, changed := known.delegates[r.id.account]
		return run != nil && (member == run.Owner || !changed && slices.Contains(run.Delegates, member))
	}
	if member == r.id.owner {
		return true
	}
	shared := false
	for _, d := range r.declarations {
		if d.Start <= e.End && !slices.Contains(d.Request.GetDeclarePool().GetSharedWith(), member) {
			return false
		}
		shared = shared || d.succeeded() && d.End < e.Start
	}
	return shared
}

func tokenOf(e *event) uint64 {
	r := e.Request
	return cmp.Or(r.GetRenew().GetToken(), r.GetRelease().GetToken(), r.GetPut().GetToken(),
		r.GetCheckToken().GetToken(), e.Forced.GetToken())
}

// findSuccessors ends each lease by the first sight of a later one in its slot.
func (r *resource) findSuccessors() {
	firstSeen := map[uint32]*lease{}
	for _, l := range slices.Backward(r.leases) {
		next := firstSeen[l.slot]
		if next != nil {
			l.succeededBy = next.seenAt
			l.succession = next.grant
			l.end(next.seenAt, next.grant)
		}
		if next == nil || l.seenAt < next.seenAt {
			firstSeen[l.slot] = l
		}
	}
}

// findExpiries ends each lease by the latest that it can have expired, if its
// shard's clock stood still for no longer than stall.
func (r *resource) findExpiries(stall time.Duration) {
	for _, l := range r.leases {
		ttl := r.longestTTL
		if l.ticket != nil {
			ttl = l.ticket.longestTTL()
		}
		latest := l.seenAt.Add(ttl + stall)
		for _, e := range l.renewals {
			if e.Start > latest {
				break
			}
			// A renewal of unknown fate may have arrived at the last moment.
			latest = max(latest, min(e.doneBy(), latest).Add(orDefault(e.Request.GetRenew().TtlMs)+stall))
		}
		l.end(latest, nil)
	}
}
