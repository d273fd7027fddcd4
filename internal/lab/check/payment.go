package check

import (
	"bytes"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A payment is what the history shows of one id.
type payment struct {
	id     paymentID
	events []*event

	// When anyone was first told that it exists, committed, or aborted. An id that has expired is aborted, and never existed.
	loggedBy, committedBy, abortedBy instant
	authorisedBy                     instant
	captured                         int64 // as somebody was told
	// The Start of the last attempt that was told pending or authorised.
	pendingAt instant
	// The last read of the final state that got a definite answer.
	final *event

	// The longest vote timeout that was sent, with any time to capture, or zero if no Pay was.
	timeout time.Duration

	proposals []proposal
	// The terms that the coordinator owned to. There should be one set at most.
	accepted []terms
}

// A proposal is one set of terms that may have reached the coordinator.
type proposal struct {
	terms
	from instant // its first attempt that was not refused
	// senders are the terminals that made those attempts. Any of them may have become the proposer.
	senders []terminal
}

// votes reports whether a voter says yes by voting, and not by proposing.
func (q *proposal) votes(voter terminal) bool {
	return !slices.Contains(q.senders, voter) || q.votesLater()
}

// castFor reports whether a vote may be that of a voter: its own, a gateway's for it as a whole member,
// or one without a digest that another terminal of its member cast for a proposer that votes later.
func (q *proposal) castFor(voter terminal, vote *event) bool {
	return partyOf(vote) == voter || slices.Contains(q.senders, voter) && q.standsIn(vote)
}

func newPayment(id paymentID, events []*event) *payment {
	p := &payment{id: id, events: events, loggedBy: never, committedBy: never, abortedBy: never, authorisedBy: never}
	for _, e := range events {
		pay, told := e.Request.GetPay(), e.told()
		if pay != nil {
			p.timeout = max(p.timeout, orDefault(pay.GetTerms().GetVoteTimeoutMs())+terms{Terms: pay.Terms}.captureWithin())
		}
		if pay != nil && e.Terminal.Member() == id.member && !e.refused() {
			t := terms{pay.Terms, e.Terminal}
			p.propose(t, e.Start)
			// An id that was cancelled first, or has expired, is aborted whatever terms follow.
			if told != nil && told.Reason != pb.Code_CODE_CANCELLED && !expired(told) {
				p.accept(t)
			}
		}
		if e.Kind == recording.KindFinal && (told != nil || e.refusedAs(pb.Code_CODE_NOT_FOUND)) {
			p.final = e
		}
		if told == nil {
			continue
		}
		if t := told.GetDetail().GetTerms(); t != nil {
			p.accept(p.terms(t))
			if q := p.proposal(p.terms(t)); q != nil && slices.Contains(q.senders, recording.TerminalOf(t.Proposer)) {
				q.terms = p.terms(t)
			}
		}
		if !expired(told) {
			p.loggedBy = min(p.loggedBy, e.End)
		}
		if told.State == pb.State_STATE_AUTHORISED {
			p.authorisedBy = min(p.authorisedBy, e.End)
		}
		switch {
		case told.State == pb.State_STATE_COMMITTED:
			p.captured = told.Captured
			p.committedBy = min(p.committedBy, e.End)
		case told.State == pb.State_STATE_ABORTED:
			p.abortedBy = min(p.abortedBy, e.End)
		case e.Request != nil:
			p.pendingAt = e.Start
		}
	}
	return p
}

// expired reports whether an outcome says that the id never arrived, and now never can.
func expired(told *pb.Payment) bool {
	return told.GetState() == pb.State_STATE_ABORTED && told.Reason == pb.Code_CODE_EXPIRED
}

// terms reads those that a server has shown.
func (p *payment) terms(t *pb.Terms) terms { return terms{t, orCaller(t.GetProposer(), p.id.label())} }

func (p *payment) propose(t terms, at instant) {
	if q := p.proposal(t); q == nil {
		p.proposals = append(p.proposals, proposal{t, at, []terminal{t.proposer}})
	} else if !slices.Contains(q.senders, t.proposer) {
		q.senders = append(q.senders, t.proposer)
	}
}

func (p *payment) accept(t terms) {
	if !slices.ContainsFunc(p.accepted, t.same) {
		p.accepted = append(p.accepted, t)
	}
}

func (p *payment) proposal(t terms) *proposal {
	if i := slices.IndexFunc(p.proposals, func(q proposal) bool { return q.same(t) }); i >= 0 {
		return &p.proposals[i]
	}
	return nil
}

// logged returns the proposal that the coordinator holds, or nil if the
// history leaves that open.
func (p *payment) logged() *proposal {
	switch {
	case len(p.accepted) > 0:
		return p.proposal(p.accepted[0])
	case len(p.proposals) == 1:
		return &p.proposals[0]
	}
	return nil
}

// firstSent returns the Start of the first attempt that fits and was not refused.
func (p *payment) firstSent(fits func(*event) bool) instant {
	for _, e := range p.events {
		if e.Request != nil && !e.refused() && fits(e) {
			return e.Start
		}
	}
	return never
}

func (p *payment) cancels(e *event) bool {
	return e.Request.GetCancel() != nil && e.Terminal.Member() == p.id.member
}

// digestFits compares a vote's digest with those that servers gave out for the
// terms. If they gave out none, it may fit and is not certain to.
func (p *payment) digestFits(t terms, vote *event) (may, must bool) {
	digest := vote.Request.GetVote().GetDigest()
	if len(digest) == 0 {
		fits := vote.Terminal == t.proposer || t.standsIn(vote)
		return fits, fits
	}
	may = true
	for _, e := range p.events {
		shown, given := e.Invitation.GetTerms(), e.Invitation.GetDigest()
		if detail := e.told().GetDetail(); detail != nil {
			shown, given = detail.Terms, detail.Digest
		}
		if shown == nil || len(given) == 0 || !t.same(p.terms(shown)) {
			continue
		}
		if bytes.Equal(given, digest) {
			return true, true
		}
		may = false
	}
	return may, false
}

// yesFrom returns the earliest that a voter's yes to a proposal can have counted.
func (p *payment) yesFrom(q *proposal, voter terminal) instant {
	if !q.votes(voter) {
		return q.from
	}
	return max(q.from, p.firstSent(func(e *event) bool {
		if !e.Request.GetVote().GetYes() || !q.castFor(voter, e) {
			return false
		}
		may, _ := p.digestFits(q.terms, e)
		return may
	}))
}

// preparedFrom returns the earliest that a signer's debit or fence can have been
// prepared. A proposer that votes later has authorised its own by proposing.
func (p *payment) preparedFrom(q *proposal, signer terminal) instant {
	if slices.Contains(q.senders, signer) {
		return q.from
	}
	return min(p.yesFrom(q, signer), p.committedBy)
}

// commitFrom returns the earliest that a proposal can have committed.
func (p *payment) commitFrom(q *proposal) instant {
	from := q.from
	if q.takesFromHold() {
		return from
	}
	for _, voter := range q.voters() {
		from = max(from, p.yesFrom(q, voter))
	}
	return from
}

// party reports whether a terminal may learn of the payment. If the terms are
// not known, only the proposer's member and operators are certain to.
func (p *payment) party(t terminal) (may, must bool) {
	if t.Member() == 0 || t.Member() == p.id.member {
		return true, true
	}
	q := p.logged()
	if q == nil {
		return true, false
	}
	is := slices.ContainsFunc(q.voters(), func(v terminal) bool { return v.Member() == t.Member() })
	return is, is && len(p.accepted) > 0
}
