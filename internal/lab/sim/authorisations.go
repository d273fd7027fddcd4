package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// authorise has a payee ask for an authorisation, perhaps with a fee. Then its two tills
// race each other and the deadline, while the payer tries to take its yes back.
func (l *load) authorise() {
	accounts := slices.Clone(l.accounts[:accountsPerShard*l.shards])
	l.rand.Shuffle(len(accounts), func(i, j int) { accounts[i], accounts[j] = accounts[j], accounts[i] })
	payee, payer := l.anyone(), l.anyone()
	pay := l.transfer(payee, accounts[0], accounts[1:2+l.rand.IntN(2)]...)
	pay.ID.Anchor = pick(l.world, accounts...)
	terms, price := &pay.Terms, pick[int64](l.world, 1, 10, 200)
	terms.Legs[0].Amount -= price
	terms.Legs[0].Signer = payer.id
	terms.Legs[1].Amount += price
	terms.VoteTimeout = l.between(100*time.Millisecond, maxVoteTimeout/3)
	terms.CaptureWithin = l.between(50*time.Millisecond, 2*maxVoteTimeout/3)

	l.ask(payee, pay, func(answer call.Answer) {
		if p, ok := answer.(*domain.Payment); ok && p.State == domain.Aborted {
			return
		}
		for _, till := range []*terminal{payee, l.twins[payee]} {
			capture := &call.Vote{ID: pay.ID, Yes: true, Wait: true, Amount: l.rand.Int64N(2 - terms.Legs[0].Amount)}
			l.soon(3*terms.CaptureWithin/2, func() { l.ask(till, capture, ignore) })
		}
		if l.chance(0.2) {
			l.soon(terms.CaptureWithin, func() { l.ask(l.twins[payee], &call.Cancel{ID: pay.ID}, ignore) })
		}
		if l.chance(0.3) {
			l.soon(terms.CaptureWithin, func() { l.ask(payer, &call.Vote{ID: pay.ID, Digest: terms.Digest(pay.ID)}, ignore) })
		}
	})
}

// authorised judges the moment from which only the payee can end a payment.
func (r *paymentRules) authorised(p *payment, now domain.LeaseTime) {
	r.world.counts["authorised"]++
	for _, party := range p.terms.Parties()[1:] {
		if !p.yes[yes{party, p.digest}] {
			r.world.fail("atomicity", "%v was authorised, and %v never said yes to its terms", p.id, party)
		}
	}
	if p.authorised || p.terms.CaptureWithin == 0 || now > p.deadline {
		r.world.fail("authorisations", "%+v was authorised at %d", *p, now)
	}
	p.authorised = true
	p.timedFrom = now
	p.deadline = now.Add(p.terms.CaptureWithin)
}

// checkEnding judges an outcome as the end of an authorisation, or of none. It works out the legs that are to be posted.
func (r *paymentRules) checkEnding(p *payment) {
	p.legs = slices.Clone(p.terms.Legs)
	outcome := p.outcome
	if outcome.State == domain.Aborted {
		lost := outcome.Reason == domain.Lost && p.id.Time < r.ofAccount(p.id.Anchor).LostBefore // as is every abort of an id from before a restore
		drawn := (outcome.Reason == domain.Drawn || lost) && r.usedUp(p)
		if p.authorised && outcome.Reason != domain.TimedOut && !drawn && outcome.Culprit.Member() != p.id.Member() {
			r.world.fail("authorisations", "%v was authorised, and has aborted as %+v without its payee", p.id, outcome)
		}
		return
	}
	if p.terms.CaptureWithin == 0 {
		return
	}
	debit, credit := &p.legs[0], &p.legs[1] // as authorise writes them
	left := -debit.Amount - outcome.Captured
	asked := p.captures[outcome.Captured] || left == 0 && p.captures[0]
	if !p.authorised || !asked || left < 0 || left >= credit.Amount {
		r.world.fail("authorisations", "%+v was captured for %d", *p, outcome.Captured)
	}
	debit.Amount += left
	credit.Amount -= left
	if left > 0 {
		r.world.counts["captured in part"]++
	}
}

// capturing judges the answer to a yes that may be a capture. "Committed" must mean that its own amount was taken.
func (r *paymentRules) capturing(caller domain.TerminalID, vote *call.Vote) func(call.Answer) {
	p, judge := r.payment(vote.ID), r.asking(caller, vote.ID)
	if caller.Member() != p.id.Member() || vote.ForMember {
		return judge
	}
	p.captures[vote.Amount] = true
	return func(answer call.Answer) {
		judge(answer)
		said, ok := answer.(*domain.Payment)
		if !ok || said.Captured == 0 || vote.Digest != (domain.Digest{}) {
			return
		}
		if said.Captured != cmp.Or(vote.Amount, -p.terms.Legs[0].Amount) {
			r.world.fail("authorisations", "%v asked to capture %d of %v, and was told %+v", caller, vote.Amount, p.id, said.Outcome)
		}
	}
}
