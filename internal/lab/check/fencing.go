package check

import (
	"fmt"
	"slices"
	"sort"
)

// A use is a claim to hold a token, tested by the server between from and by.
type use struct {
	user     terminal // zero if any holder will do
	token    uint64
	from, by instant
}

// checkFencing checks that only a lease's holder, while it lasted, got anything
// done with its token.
func (w *worker) checkFencing(r *resource, puts []*put) {
	for _, p := range puts {
		w.checkWrite(r, use{p.writer, p.token, min(p.from, p.by), p.by}, "Put", p.first)
		if l := r.byToken[p.token]; l != nil && p.by != never && p.cell != ownCell && p.cell != cell(l.slot) {
			w.report.breach(Fenced, r.id, []*event{l.grant, p.first}, "the holder of slot %d wrote the value of slot %d", l.slot, p.cell)
		}
	}
	for _, write := range r.writes {
		if write.unfenced {
			w.checkUnfencedDebit(r, write)
			continue
		}
		sound := w.checkWrite(r, use{write.writer, write.token, write.from, write.by}, write.id.String(), nil)
		l := r.byToken[write.token]
		if !sound || l == nil || write.committed == nil {
			continue
		}
		if l.succeededBy < write.committed.from {
			w.report.StaleWritesAccepted++
			w.report.breach(Fenced, r.id, []*event{l.grant, l.succession}, "%v under token %d was still open at %v, after a newer grant, and committed",
				write.id, l.token, write.committed.from)
			continue
		}
		write.committed.landedBy(l.succeededBy)
	}

	for _, e := range r.events {
		u := use{e.Terminal, tokenOf(e), e.Start, e.End}
		switch check := e.Request.GetCheckToken(); {
		case !e.succeeded() || u.token == 0:
			continue
		case check != nil:
			u.user = orCaller(check.Holder, 0)
		case e.Request.GetRenew() == nil && !e.Response.GetReleased().GetEnded():
			continue
		}
		if flaw, shown := r.flaw(u); flaw != "" {
			w.report.breach(Fenced, r.id, append(shown, e), "token %d was honoured, though %s", u.token, flaw)
		}
	}
}

// checkWrite judges one write, which was accepted unless its by is never.
func (w *worker) checkWrite(r *resource, u use, what string, attempt *event) (sound bool) {
	if u.by != never {
		w.report.FencedWrites++
	}
	flaw, shown := r.flaw(u)
	if flaw == "" {
		return true
	}
	w.report.StaleWritesSent++
	if u.by != never {
		w.report.StaleWritesAccepted++
		w.report.breach(Fenced, r.id, append(shown, attempt), "%s, sent by %v at %v under token %d, was accepted, though %s",
			what, u.user, u.from, u.token, flaw)
	}
	return false
}

// flaw says why a use cannot have been of a current lease by its holder.
func (r *resource) flaw(u use) (string, []*event) {
	l := r.byToken[u.token]
	switch {
	case l == nil && !r.mayHoldUnseen(u):
		return "it was never granted", nil
	case l == nil:
		return "", nil
	case u.user != 0 && u.user != l.holder:
		return fmt.Sprintf("it was granted to %v", l.holder), []*event{l.grant}
	case l.endedBy < u.from:
		return fmt.Sprintf("its lease had ended by %v", l.endedBy), []*event{l.grant, l.ending}
	case u.by < l.askedAt:
		return "it had not been asked for yet", []*event{l.grant}
	}
	return "", nil
}

// mayHoldUnseen reports whether the user may have been granted a lease that no
// answer showed. Tokens can be guessed, so it could then use that lease.
func (r *resource) mayHoldUnseen(u use) bool {
	return slices.ContainsFunc(r.byTerminal[u.user], func(t *ticket) bool {
		return t.askedAt() <= u.by && len(t.acquires) > len(t.leases)
	})
}

// checkUnfencedDebit checks that a debit without the token did not pass from
// start to finish within one lease of its account.
func (w *worker) checkUnfencedDebit(r *resource, write paymentWrite) {
	// An account has one slot, so the lease that matters is the last one to have
	// been seen, and each lease's successor is seen no earlier than its own.
	i := sort.Search(len(r.leases), func(i int) bool { return r.leases[i].succeededBy >= write.from })
	if i == len(r.leases) {
		return
	}
	if l := r.leases[i]; l.seenAt < write.from && write.by < l.heldTo() {
		w.report.breach(LeasedAccount, r.id, []*event{l.grant}, "%v debited it between %v and %v without a token, while %v held it until %v",
			write.id, write.from, write.by, l.holder, l.heldTo())
	}
}
