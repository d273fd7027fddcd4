package check

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A change is an attempt to replace a versioned setting, that was not refused.
type change[T any] struct {
	to       T
	replaces uint64
	from, by instant // by is never if its fate is unknown
}

// lastBefore returns the latest change that had certainly been made before a time, or nil.
func lastBefore[T any](changes []change[T], t instant) (last *change[T]) {
	for i := range changes {
		if c := &changes[i]; c.by < t && (last == nil || c.replaces > last.replaces) {
			last = c
		}
	}
	return last
}

// throughout returns the setting that certainly held for all of a span of time, or the zero value. A change that
// succeeded holds until an attempt that names a later version is sent, whatever becomes of that.
func throughout[T any](changes []change[T], from, until instant) (held T) {
	last := lastBefore(changes, from)
	if last == nil || slices.ContainsFunc(changes, func(c change[T]) bool { return c.replaces > last.replaces && c.from <= until }) {
		return held
	}
	return last.to
}

func (s *setup) noteControls(e *event) {
	controls, confinement := e.Request.GetSetControls(), e.Request.GetSetConfinement()
	if controls == nil && confinement == nil || e.refused() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if controls != nil {
		s.controls[controls.Account] = append(s.controls[controls.Account], change[*pb.SetControlsRequest]{controls, uint64(controls.Replaces), e.Start, e.doneBy()})
		return
	}
	t := recording.TerminalOf(confinement.Terminal)
	s.confinements[t] = append(s.confinements[t], change[*pb.Restrictions]{confinement.Restrictions, confinement.Replaces, e.Start, e.doneBy()})
}

// lowestFloor returns the lowest that an account may have had at a time, given the one that it was opened with.
func (s *setup) lowestFloor(account uint64, floor int64, at instant) int64 {
	changes := s.controls[account]
	last := lastBefore(changes, at)
	if last != nil {
		floor = last.to.Floor
	}
	for _, c := range changes {
		if c.from <= at && (last == nil || c.replaces > last.replaces) {
			floor = min(floor, c.to.Floor)
		}
	}
	return floor
}

// checkControls checks that a committed payment was not begun and ended under a freeze or a confinement that forbade it.
func (w *worker) checkControls(p *payment, q *proposal) {
	if len(w.setup.controls) == 0 && len(w.setup.confinements) == 0 {
		return
	}
	restrictions := func(t terminal, from instant) *pb.Restrictions {
		return throughout(w.setup.confinements[t], from, p.committedBy)
	}
	suspended := func(member uint32, from instant) bool {
		return restrictions(recording.TerminalOf(&pb.Terminal{Member: member}), from).GetSuspended()
	}
	for _, l := range q.GetLegs() {
		if l.Amount >= 0 {
			continue
		}
		from, run := p.preparedFrom(q, q.signer(l)), w.setup.opening(l.Account)
		if throughout(w.setup.controls[l.Account], from, p.committedBy).GetFrozen() || run != nil && suspended(run.Owner, from) {
			w.paymentBreach(Frozen, p, "committed, though account %d was frozen, or its owner suspended, from before the debit was signed", l.Account)
		}
	}
	for _, voter := range q.voters() {
		from := p.preparedFrom(q, voter)
		// If several terminals sent the proposal, any of them may have been the first.
		candidates := []terminal{voter}
		if slices.Contains(q.senders, voter) {
			candidates = q.senders
		}
		allowed := func(t terminal) bool { return allows(restrictions(t, from), q.terms, voter) }
		if voter == wholeMember(voter) { // a gateway may cast its yes only if it has no restriction at all
			candidates = p.saidYesFor(voter)
			allowed = func(t terminal) bool { return proto.Size(restrictions(t, from)) == 0 }
		}
		if suspended(voter.Member(), from) || !slices.ContainsFunc(candidates, allowed) {
			w.paymentBreach(Confined, p, "committed, though %v was not allowed to agree to it", voter)
		}
	}
}

// allows reports whether restrictions let a terminal agree to terms, and sign a signer's debits.
func allows(r *pb.Restrictions, t terms, signer terminal) bool {
	left := sumOf(r.GetLimit())
	for _, l := range t.GetLegs() {
		if l.Amount >= 0 || t.signer(l) != signer {
			continue
		}
		left = left.plus(sumOf(l.Amount))
		unlisted := len(r.GetAccounts()) > 0 && !slices.Contains(r.Accounts, l.Account)
		if r.GetReceiveOnly() || unlisted || r.GetLimit() != 0 && (l.Currency != r.Currency || left.less(sum{})) {
			return false
		}
	}
	return !r.GetSuspended()
}

// checkClosed checks that an account that was once read as closed is empty, and stays so.
func (w *worker) checkClosed(a *account) {
	closedBy := never
	for i, e := range a.reads {
		shown := e.Response.GetAccount()
		empty := shown.Balance == "0" && shown.Held == "0" && shown.Incoming == "0"
		if shown.Closed && !empty || !shown.Closed && closedBy < e.Start {
			w.report.breach(Closed, a.id, a.reads[i:i+1], "it has been closed, and is open again or has money")
			return
		}
		if shown.Closed {
			closedBy = min(closedBy, e.End)
		}
	}
	for _, l := range a.legs {
		if l.by != never && closedBy < l.from {
			w.report.breach(Closed, a.id, nil, "it was closed by %v, and a leg of %d committed after %v", closedBy, l.amount, l.from)
			return
		}
	}
}
