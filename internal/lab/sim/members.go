package sim

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// firstGateway is the number of the first of the two gateways that vote for each bank. No terms name them.
const firstGateway = 5

// banks are the members that vote as a whole. The thief is a third gateway of the first.
var banks = []domain.MemberID{thief.Member(), 2}

// startBanks has payments name members, whose gateways come and go, disagree, and vote unasked.
func (l *load) startBanks() {
	gateways := map[domain.MemberID][]*terminal{}
	for _, bank := range banks {
		for number := range uint32(2) {
			t := l.addTerminal(domain.Terminal(bank, firstGateway+number))
			t.forMember = true
			t.invited = func(i *domain.Invitation) {
				if l.chance(0.8) {
					l.voteForBank(t, i.ID, i.Digest)
				}
			}
			if number == 0 {
				t.previewed = func(i *domain.Invitation) { l.checkPreview(t, i) }
			}
			l.roam(t)
			gateways[bank] = append(gateways[bank], t)
		}
	}
	gateways[thief.Member()] = append(gateways[thief.Member()], l.terminal(thief))
	l.repeat(200*time.Millisecond, func() { l.payThroughBank(gateways) })
}

func (l *load) checkPreview(gateway *terminal, i *domain.Invitation) {
	l.counts["previews for members"]++
	if !i.ForMember || !slices.Contains(i.Terms.PartiesIn(nil), gateway.id.Member().Party()) {
		l.fail("privacy", "%v is shown %v, which does not name its member", gateway.id, i.ID)
	}
}

func (l *load) payThroughBank(gateways map[domain.MemberID][]*terminal) {
	accounts := slices.Clone(l.accounts[:accountsPerShard*l.shards])
	l.rand.Shuffle(len(accounts), func(i, j int) { accounts[i], accounts[j] = accounts[j], accounts[i] })
	shop, bank := l.anyone(), pick(l.world, banks...)
	pay := l.transfer(shop, accounts[0], accounts[1])
	pay.ID.Anchor = pick(l.world, accounts...)
	pay.Wait = false
	pay.Terms.Legs[0].Signer = bank.Party()
	if l.chance(0.5) {
		pay.Terms.Voters = []domain.TerminalID{pick(l.world, l.anyone().id, pick(l.world, banks...).Party())}
	}
	if l.chance(0.2) {
		pay.Terms.VoteTimeout = maxVoteTimeout / 3
		pay.Terms.CaptureWithin = time.Second
		l.soon(time.Second, func() { l.ask(shop, &call.Vote{ID: pay.ID, Yes: true}, ignore) })
	}
	l.ask(shop, pay, func(call.Answer) {
		if l.chance(0.5) {
			l.voteForBank(pick(l.world, gateways[bank]...), pay.ID, pay.Terms.Digest(pay.ID))
		}
	})
}

func (l *load) voteForBank(t *terminal, id domain.PaymentID, digest domain.Digest) {
	vote := &call.Vote{ID: id, Digest: digest, Yes: l.chance(0.8), Wait: l.chance(0.5), ForMember: true}
	l.soon(20*time.Millisecond, func() { l.ask(t, vote, ignore) })
}

// memberRules check that a member's vote is the first that any of its gateways got into the log, and that the thief casts none that it may not.
type memberRules struct {
	*oracle
	first map[memberSeat]call.Call
}

type memberSeat struct {
	payment domain.PaymentID
	member  domain.MemberID
}

// applied comes before the rules of revocations and of controls.
func (r *memberRules) applied(t *truth, entry *shard.Entry, results []shard.Result) {
	confinement := r.controls.confinement[t.Self]
	for i, c := range entry.Calls {
		if set, ok := results[i].Answer.(*domain.Confinement); ok {
			confinement = *set
		}
		vote, ok := c.Request.(*call.Vote)
		p := results[i].Payment
		if !ok || !vote.ForMember || p == nil {
			continue
		}
		seat := memberSeat{p.ID, c.Caller.Member()}
		if _, cast := r.first[seat]; cast {
			r.world.counts["members' votes that came second"]++
			continue
		}
		r.first[seat] = c
		if c.Caller == thief && !confinement.None() && slices.Contains(p.CastBy(), thief) {
			r.world.fail("confinement", "%v is confined, and has cast its member's vote on %v", thief, p.ID)
		}
	}
	for _, p := range t.Coordinator.Decided {
		r.checkOutcome(t, p.ID, p.Outcome, p.CastBy())
	}
}

func (r *memberRules) checkOutcome(t *truth, id domain.PaymentID, outcome domain.Outcome, castBy []domain.TerminalID) {
	for _, gateway := range castBy {
		first := r.first[memberSeat{id, gateway.Member()}]
		if first.Caller == 0 && r.earlier != nil { // it was cast before the restore
			continue
		}
		vote, _ := first.Request.(*call.Vote)
		committed := outcome.State == domain.Committed
		declined := outcome.Reason == domain.Declined && outcome.Culprit == gateway
		switch {
		case r.earlier == nil && (first.Caller != gateway || vote.Yes && declined || !vote.Yes && committed):
			r.world.fail("members", "%v is %+v by the vote of %v, and its member's first was %v's %s", id, outcome, gateway, first.Caller, describe(vote))
		case committed && gateway == thief && r.revocations.revoked[t.Self] && !r.payments.payment(id).authorised:
			r.world.fail("revocation", "%v committed after %v, which cast its member's yes, was revoked", id, thief)
		case committed:
			r.world.counts["committed by a member's vote"]++
		}
	}
}
