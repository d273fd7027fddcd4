package sim

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// paymentRules check atomicity, durability, honest answers, and that money is conserved.
type paymentRules struct {
	*oracle
	byID     map[domain.PaymentID]*payment
	all      []*payment
	postings [][]domain.Posting                // by shard
	balances map[domain.AccountID][]domain.Sum // every one that an account has had
}

// A payment is what terminals have said about an id, and what has become of it.
type payment struct {
	id          domain.PaymentID
	firstSentAt time.Duration
	unrefused   map[domain.Digest]int // attempts to propose these terms that may have had effect
	yes         map[yes]bool
	bareYes     bool           // a terminal of its member has sent a yes without a digest
	captures    map[int64]bool // the amounts in its member's yeses

	proposed   bool
	authorised bool
	terms      domain.Terms
	digest     domain.Digest
	timedFrom  domain.LeaseTime // when its deadline was set
	timing     timing           // likewise, by the world's clock
	deadline   domain.LeaseTime
	outcome    domain.Outcome // zero until it is decided
	legs       []domain.Leg   // to be posted, once it is decided
	posted     []domain.AccountID
	lost       bool // it committed in an earlier life, and the restored cut does not have it
}

// stranger reports whether the caller has no right to know of the payment.
func (p *payment) stranger(caller domain.TerminalID) bool {
	ofItsMember := func(party domain.TerminalID) bool { return party.Member() == caller.Member() }
	return !caller.Operator() && caller.Member() != p.id.Member() && !slices.ContainsFunc(p.terms.Parties(), ofItsMember)
}

type yes struct {
	voter  domain.TerminalID
	digest domain.Digest
}

func newPaymentRules(o *oracle) paymentRules {
	return paymentRules{oracle: o, byID: map[domain.PaymentID]*payment{},
		postings: make([][]domain.Posting, o.world.shards), balances: map[domain.AccountID][]domain.Sum{}}
}

func (r *paymentRules) payment(id domain.PaymentID) *payment {
	key := id.Unlabelled()
	if r.byID[key] == nil {
		r.byID[key] = &payment{id: id, firstSentAt: r.world.now, unrefused: map[domain.Digest]int{}, yes: map[yes]bool{}, captures: map[int64]bool{}}
		r.all = append(r.all, r.byID[key])
	}
	return r.byID[key]
}

func (r *paymentRules) sent(a *attempt) (judge func(call.Answer)) {
	switch request := a.Request.(type) {
	case *call.Pay:
		return r.proposing(request)
	case *call.Vote:
		if request.Yes {
			p := r.payment(request.ID)
			p.yes[yes{request.Party(a.Caller), request.Digest}] = true
			p.bareYes = p.bareYes || request.Digest == domain.Digest{} && a.Caller.Member() == p.id.Member()
			return r.capturing(a.Caller, request)
		}
		return r.asking(a.Caller, request.ID)
	case *call.Cancel:
		return r.asking(a.Caller, request.ID)
	case *call.Status:
		return r.asking(a.Caller, request.ID)
	case *call.GetAccount:
		return r.reading(request.Account)
	}
	return ignore
}

func (r *paymentRules) proposing(request *call.Pay) func(call.Answer) {
	p := r.payment(request.ID)
	digest := request.Terms.Digest(request.ID)
	judge := r.asking(request.Terms.Proposer, request.ID)
	p.unrefused[digest]++
	if !request.Terms.VoteLater {
		p.yes[yes{request.Terms.Proposer, digest}] = true
	}
	return func(answer call.Answer) {
		judge(answer)
		switch a := answer.(type) {
		case *domain.Problem:
			if !a.Unknown {
				p.unrefused[digest]--
				r.checkRefusals(p)
			}
		case *domain.Payment:
			if p.proposed && !request.Terms.Repeats(&p.terms) && a.State != domain.Aborted {
				r.world.fail("atomicity", "other terms for %v were told %v", p.id, a.State)
			}
		}
	}
}

func (r *paymentRules) checkRefusals(p *payment) {
	if p.proposed && p.unrefused[p.digest] == 0 {
		r.world.fail("refusals", "%v was logged, though every attempt to propose it was refused", p.id)
	}
}

// asking judges any answer about a payment. None may be older than the question,
// or show a stranger that the payment exists.
func (r *paymentRules) asking(caller domain.TerminalID, id domain.PaymentID) func(call.Answer) {
	p := r.payment(id)
	wasKnown, wasAuthorised, wasDecided := p.proposed, p.authorised, p.outcome.State != 0
	return func(answer call.Answer) {
		switch a := answer.(type) {
		case *domain.Problem:
			if a.Reason == domain.NotFound && wasKnown && !p.stranger(caller) {
				r.world.fail("durability", "%v was not found after it had been logged", id)
			}
			dormant := r.earlier != nil && a.Unknown // a shard that awaits its activation says that of every id
			if a.Reason == domain.NotPermitted && p.stranger(caller) && !dormant {
				r.world.fail("privacy", "%v was refused %v in a way that shows that it exists", caller, id)
			}
		case *domain.Payment:
			if p.stranger(caller) {
				r.world.fail("privacy", "%v is no party to %v, and was told of it", caller, id)
			}
			if !a.State.Final() && wasDecided || a.State == domain.Pending && wasAuthorised {
				r.world.fail("fresh reads", "%v was said to be %v after it had gone further", id, a.State)
			}
			r.told(a)
		}
	}
}

// invited judges an invitation. Terms that may yet be refused must not be shown to a voter.
func (r *paymentRules) invited(i *domain.Invitation) {
	if p := r.payment(i.ID); !p.proposed || p.digest != i.Digest || p.digest != i.Terms.Digest(i.ID) {
		r.world.fail("refusals", "a voter was invited to %v on terms that are not logged", i.ID)
	}
}

// told judges an outcome that a terminal is given.
func (r *paymentRules) told(said *domain.Payment) {
	p := r.payment(said.ID)
	if said.State == domain.Authorised && !p.authorised {
		r.world.fail("authorisations", "%v was told as authorised, and is not", p.id)
	}
	if !said.State.Final() {
		return
	}
	if !p.proposed && p.outcome.State == 0 && p.id.Time < r.ofAccount(p.id.Anchor).Floor {
		r.world.counts["ids told as expired"]++
		p.outcome = commit.Expired(p.id).Outcome
	}
	switch {
	case p.lost && said.Outcome == commit.Expired(p.id).Outcome:
		r.world.fail("durability", "%v committed before a restore, and was told as expired", p.id)
	case said.State == domain.Aborted && r.earlier != nil && r.earlier.payments.payment(p.id).outcome.State == domain.Committed:
		r.world.fail("durability", "%v committed before a restore, and was told as aborted", p.id)
	case said.Outcome != p.outcome:
		r.world.fail("atomicity", "%v was told as %+v, but its outcome is %+v", p.id, said.Outcome, p.outcome)
	case said.State == domain.Committed && len(p.posted) < len(p.terms.Legs):
		r.world.fail("durability", "%v was told as committed when only accounts %v of %v had it", p.id, p.posted, p.terms.Legs)
	}
}

func (r *paymentRules) reading(id domain.AccountID) func(call.Answer) {
	oldest := max(0, len(r.balances[id])-1)
	return func(answer call.Answer) {
		if a, ok := answer.(*domain.Account); ok && len(r.balances[id]) > 0 && !slices.Contains(r.balances[id][oldest:], a.Balance) {
			r.world.fail("fresh reads", "account %d was read as %v, and has had %v since the read was sent", id, a.Balance, r.balances[id][oldest:])
		}
	}
}

// applied looks at what an entry has done.
func (r *paymentRules) applied(t *truth, entry *shard.Entry, results []shard.Result) {
	for _, logged := range t.Coordinator.Proposed {
		p := r.payment(logged.ID)
		if p.proposed || p.outcome.State != 0 {
			r.world.fail("atomicity", "%v was started twice", p.id)
		}
		p.proposed = true
		r.termination.open = append(r.termination.open, p)
		p.id = logged.ID
		p.terms = logged.Detail(t.Ends.Trimmed).Terms // a copy
		p.digest = logged.Terms.Digest(p.id)
		p.timedFrom = t.Now.Lease
		p.deadline = t.Now.Lease.Add(p.terms.VoteTimeout)
		r.checkRefusals(p)
	}
	for _, logged := range t.Coordinator.Authorised {
		r.authorised(r.payment(logged.ID), t.Now.Lease)
	}
	for _, logged := range t.Coordinator.Decided {
		r.decided(r.payment(logged.ID), logged.Outcome, t.Now.Lease)
	}
	for i, c := range entry.Calls {
		_, cancel := c.Request.(*call.Cancel)
		if found := results[i].Payment; cancel && found != nil && !r.payment(found.ID).proposed { // and now it never can be
			p := r.payment(found.ID)
			if p.outcome.State != 0 && p.outcome != found.Outcome {
				r.world.fail("atomicity", "%v was %+v, and has been cancelled as %+v", p.id, p.outcome, found.Outcome)
			}
			p.outcome = found.Outcome
		}
	}
	for recent := t.Ledger.Recent(); uint64(len(r.postings[t.Self])) < recent.Count; {
		posting := *recent.At(uint64(len(r.postings[t.Self])) + 1)
		r.postings[t.Self] = append(r.postings[t.Self], posting)
		if posting.Act != 0 {
			r.opened(posting, t.Ledger.Account(posting.Account))
		} else {
			account := t.Ledger.Account(posting.Account)
			r.posted(posting, account, r.controls.lowestFloor(account, entry, results))
		}
	}
}

func (r *paymentRules) decided(p *payment, outcome domain.Outcome, now domain.LeaseTime) {
	if p.outcome.State != 0 {
		r.world.fail("atomicity", "%v was %+v and has become %+v", p.id, p.outcome, outcome)
	}
	p.outcome = outcome
	r.checkEnding(p)
	if outcome.State == domain.Aborted {
		r.world.counts["aborted: "+outcome.Reason.String()]++
		return
	}
	r.world.counts["committed"]++
	hold := r.holdCapturedBy(p)
	for _, party := range p.terms.Parties() {
		if hold != nil && slices.Contains(hold.terms.Parties(), party) && party != p.terms.Proposer {
			continue
		}
		if !p.yes[yes{party, p.digest}] && (party != p.terms.Proposer || !p.bareYes) {
			r.world.fail("atomicity", "%v committed, and %v never said yes to its terms", p.id, party)
		}
	}
	if now > p.deadline {
		r.world.fail("atomicity", "%v committed %v after its deadline", p.id, now.Sub(p.deadline))
	}
}

func (r *paymentRules) opened(posting domain.Posting, account *domain.Account) {
	if r.balances[account.ID] != nil || posting.Amount != account.Opening || posting.Balance != domain.SumOf(account.Opening) {
		r.world.fail("money", "%+v should be the first posting of %+v, and its opening balance", posting, account)
	}
	r.balances[account.ID] = []domain.Sum{posting.Balance}
}

func (r *paymentRules) posted(posting domain.Posting, account *domain.Account, floor int64) {
	p, id := r.payment(posting.Payment), posting.Account
	if r.balances[id] == nil {
		r.balances[id] = []domain.Sum{{}} // it was opened empty
	}
	balance := r.balances[id][len(r.balances[id])-1].Plus(domain.SumOf(posting.Amount))
	switch {
	case p.outcome.State != domain.Committed:
		r.world.fail("atomicity", "account %d has a posting of %v, whose outcome is %+v", id, p.id, p.outcome)
	case posting.Payment != p.id || posting.Remittance != p.terms.Remittance:
		r.world.fail("history", "%+v should have the id %v, and say %+v", posting, p.id, p.terms.Remittance.Purpose())
	case slices.Contains(p.posted, id):
		r.world.fail("money", "%v was posted to account %d twice", p.id, id)
	case !slices.ContainsFunc(p.legs, func(l domain.Leg) bool { return l.Account == id && l.Amount == posting.Amount }):
		r.world.fail("money", "%+v is none of the legs %v", posting, p.legs)
	case balance != posting.Balance || balance.Less(domain.SumOf(floor)):
		r.world.fail("money", "%+v should leave %v, above a floor of %d", posting, balance, floor)
	}
	p.posted = append(p.posted, id)
	r.balances[id] = append(r.balances[id], balance)
	if r.earlier == nil {
		r.leases.landed(p)
	}
}

func (p *payment) finished() bool {
	return p.outcome.State == domain.Aborted || p.outcome.State == domain.Committed && len(p.posted) >= len(p.terms.Legs)
}

// unfinished returns a payment that is undecided, or committed and not yet on every shard.
func (r *paymentRules) unfinished() *payment {
	for _, p := range r.all {
		if p.proposed && !p.finished() {
			return p
		}
	}
	return nil
}

// checkBooks is for when nothing is open.
func (r *paymentRules) checkBooks(accounts []domain.AccountID) {
	for _, p := range r.all {
		t := r.ofAccount(p.id.Anchor)
		if t.Coordinator.InHistory(p.id) { // each replica's is read through at the end
			continue
		}
		if found := t.Coordinator.Find(p.id); p.proposed && (found == nil || found.Outcome != p.outcome) {
			r.world.fail("atomicity", "%v was %+v, and is kept as %+v", p.id, p.outcome, found)
		}
	}
	var gained domain.Sum
	for _, id := range accounts {
		a, had := r.ofAccount(id).Ledger.Account(id), r.balances[id]
		if a.Held != (domain.Sum{}) || a.Incoming != (domain.Sum{}) || len(had) > 0 && a.Balance != had[len(had)-1] {
			r.world.fail("money", "account %+v should have only what its postings give it", a)
		}
		gained = gained.Plus(a.Balance).Minus(domain.SumOf(a.Opening))
	}
	if gained != (domain.Sum{}) {
		r.world.fail("money", "the accounts have gained %v between them", gained)
	}
}
