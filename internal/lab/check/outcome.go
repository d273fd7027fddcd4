package check

import (
	"slices"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// checkPayment holds one payment to atomicity, durability and termination, and
// passes on what it did to resources and accounts.
func (w *worker) checkPayment(p *payment) {
	w.checkOneOutcome(p)
	w.checkCauses(p)
	w.checkRemembered(p)
	w.checkParties(p)
	w.checkDecided(p)
	if q := p.logged(); q != nil {
		w.checkBinding(p, q)
		w.checkFirstVotes(p, q)
		w.setup.noteKin(p, q)
	}

	switch q := p.logged(); {
	case p.committedBy != never && q != nil:
		w.report.Committed++
		w.checkVotes(p, q)
		w.checkTerms(p, q)
		w.checkCapture(p, q)
		w.checkControls(p, q)
		w.post(p, q, p.committedBy)
	case p.committedBy != never:
		w.report.Committed++
		w.postPossible(p)
	case p.abortedBy != never:
		w.report.Aborted++
	case p.final != nil && p.final.refused(): // never logged
	case len(p.proposals) > 0:
		w.report.Unresolved++
		w.postPossible(p)
	}
	w.postRejectedFences(p)
}

func (w *worker) paymentBreach(rule Rule, p *payment, format string, args ...any) {
	w.report.breach(rule, p.id, p.events, format, args...)
}

func (w *worker) checkOneOutcome(p *payment) {
	if p.committedBy != never && p.abortedBy != never {
		w.paymentBreach(OneOutcome, p, "reported committed at %v and aborted at %v", p.committedBy, p.abortedBy)
	}
	var first *pb.Payment
	for _, e := range p.events {
		switch told := e.told(); {
		case told.GetState() != pb.State_STATE_ABORTED:
		case first == nil:
			first = told
		case first.Reason != told.Reason:
			w.paymentBreach(OneOutcome, p, "aborted as %v and as %v", first.Reason, told.Reason)
			return
		}
	}
	if len(p.accepted) > 1 {
		w.paymentBreach(OneTerms, p, "accepted with terms {%s} and with {%s}", brief(p.accepted[0].Terms), brief(p.accepted[1].Terms))
	}
}

// checkCauses looks for effects of attempts that were refused or never made.
func (w *worker) checkCauses(p *payment) {
	cancelled := p.firstSent(p.cancels)
	if p.loggedBy < cancelled && (len(p.proposals) == 0 || p.loggedBy < p.proposals[0].from) {
		w.paymentBreach(NoCause, p, "existed at %v, when every proposal had been refused or was yet to be sent", p.loggedBy)
		return
	}
	for _, e := range p.events {
		shown, told := e.Invitation.GetTerms(), e.told()
		if told != nil {
			shown = told.GetDetail().GetTerms()
		}
		if shown != nil && p.proposal(p.terms(shown)) == nil {
			w.paymentBreach(NoCause, p, "%v was shown terms that were refused or never proposed", e.Terminal)
			return
		}
		declines := func(v *event) bool {
			vote := v.Request.GetVote()
			return vote != nil && !vote.Yes && v.Terminal == orCaller(told.Culprit, v.Terminal)
		}
		switch reason := told.GetReason(); {
		case told.GetState() == pb.State_STATE_COMMITTED && len(p.proposals) == 0:
			w.paymentBreach(NoCause, p, "committed, though every proposal was refused")
		case reason == pb.Code_CODE_CANCELLED && e.End < cancelled:
			w.paymentBreach(NoCause, p, "aborted as cancelled, with no Cancel by its proposer that could count")
		case reason == pb.Code_CODE_DECLINED && e.End < p.firstSent(declines):
			w.paymentBreach(NoCause, p, "aborted as declined, with no vote against that could count")
		default:
			continue
		}
		return
	}
}

// checkRemembered checks that no answer takes back an earlier one.
func (w *worker) checkRemembered(p *payment) {
	if decidedBy := min(p.committedBy, p.abortedBy); decidedBy < p.pendingAt {
		w.paymentBreach(Remembered, p, "its outcome was known at %v, and a request sent at %v was told pending", decidedBy, p.pendingAt)
	}
	if p.loggedBy != never && p.committedBy == never && slices.ContainsFunc(p.events, func(e *event) bool { return expired(e.told()) }) {
		w.paymentBreach(Remembered, p, "it existed at %v, and was reported expired, as if it had never arrived", p.loggedBy)
	}
	knownBy := min(p.loggedBy, p.abortedBy)
	for _, e := range p.events {
		if e.Request.GetStatus() == nil || !e.refusedAs(pb.Code_CODE_NOT_FOUND) || e.Start <= knownBy {
			continue
		}
		if _, must := p.party(e.Terminal); must {
			w.paymentBreach(Remembered, p, "it existed at %v, and a read sent at %v did not find it", knownBy, e.Start)
			return
		}
	}
}

func (w *worker) checkParties(p *payment) {
	for _, e := range p.events {
		if e.told() == nil && e.Invitation == nil {
			continue
		}
		if (e.Request.GetPay() != nil || e.Request.GetCancel() != nil) && e.Terminal.Member() != p.id.member {
			w.paymentBreach(OnlyTheParties, p, "%v was allowed to act as its proposer", e.Terminal)
			return
		}
		// An invitation may be to terms that lost to others, so it speaks for itself.
		may, _ := p.party(e.Terminal)
		if e.Invitation != nil {
			may = slices.Contains(p.terms(e.Invitation.Terms).voters(), partyOf(e))
		}
		if !may && !w.onItsStatement(p, e) {
			w.paymentBreach(OnlyTheParties, p, "%v is no party, and was told of it", e.Terminal)
			return
		}
	}
}

// onItsStatement reports whether an event is a read of a committed payment, by a member that may read one of its accounts.
func (w *worker) onItsStatement(p *payment, e *event) bool {
	if e.Request.GetStatus() == nil || e.told().GetState() != pb.State_STATE_COMMITTED {
		return false
	}
	return slices.ContainsFunc(p.logged().GetLegs(), func(l *pb.Leg) bool { return !w.setup.stranger(e.Terminal.Member(), l.Account) })
}

func undecided(told *pb.Payment) bool {
	return told.GetState() == pb.State_STATE_PENDING || told.GetState() == pb.State_STATE_AUTHORISED
}

func (w *worker) checkDecided(p *payment) {
	if p.final != nil && undecided(p.final.told()) {
		w.paymentBreach(Decided, p, "still undecided in the final state")
	}
	w.checkDecidedInTime(p)
}

// silentVoters returns those whose yes cannot have come before a payment committed.
func (p *payment) silentVoters(q *proposal) []terminal {
	return slices.DeleteFunc(q.voters(), func(voter terminal) bool { return p.committedBy >= p.yesFrom(q, voter) })
}

// checkVotes checks that a commit had every yes, and no acknowledged no.
func (w *worker) checkVotes(p *payment, q *proposal) {
	voters := q.voters()
	if silent := p.silentVoters(q); len(silent) > 0 && !q.takesFromHold() { // checkDraws judges that
		w.paymentBreach(EveryYes, p, "committed by %v, without a yes from %v to these terms that could count", p.committedBy, silent[0])
	}
	for _, e := range p.events {
		if e.told().GetState() != pb.State_STATE_PENDING {
			continue
		}
		against := p.cancels(e)
		if vote := e.Request.GetVote(); vote != nil && !vote.Yes && !vote.ForMember && (q.standsIn(e) || q.votes(e.Terminal) && slices.Contains(voters, e.Terminal)) {
			_, against = p.digestFits(q.terms, e)
		}
		if against {
			w.paymentBreach(NoMeansNo, p, "committed, though %v was against it while it was pending", e.Terminal)
			break
		}
	}
}

// checkTerms checks that committed terms were fit to commit.
func (w *worker) checkTerms(p *payment, q *proposal) {
	if currency, found := q.unbalanced(); found {
		w.paymentBreach(SoundTerms, p, "committed, though its %s legs do not sum to zero", currency)
	}
	for _, l := range q.GetLegs() {
		if run := w.setup.opening(l.Account); run != nil && run.Currency != l.Currency {
			w.paymentBreach(SoundTerms, p, "committed in %s, though account %d is in %s", l.Currency, l.Account, run.Currency)
		}
		if l.Amount >= 0 {
			continue
		}
		if w.setup.stranger(q.signer(l).Member(), l.Account) {
			w.paymentBreach(OnlyTheParties, p, "committed, though %v may not debit account %d", q.signer(l), l.Account)
		}
		if f := q.fence(l.Account); f != nil && q.holder(f) != q.signer(l) {
			w.paymentBreach(SoundTerms, p, "committed, though the debit of fenced account %d is not signed by its holder", l.Account)
		}
	}
}
