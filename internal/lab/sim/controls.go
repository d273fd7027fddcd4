package sim

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// An operator freezes and closes accounts while they are being paid, and a member confines a
// terminal that a thief is using. This file does that, and checks what comes of it.

const (
	firstControlled = domain.AccountID(5000)
	controlled      = 12 // accounts, which are closed one after another
	overdraft       = 5  // the most that any of them is allowed
)

// The thief is a terminal that the rest of the load does not use.
var thief = domain.Terminal(1, 9)

// lowestFloor returns the lowest that an account had during an entry, which the control rules have yet to see.
func (r *controlRules) lowestFloor(now *domain.Account, entry *shard.Entry, results []shard.Result) int64 {
	floor := now.Floor
	if was := r.accounts[now.ID]; was != nil {
		floor = min(floor, was.Floor)
	}
	for i, c := range entry.Calls {
		set, ok := c.Request.(*call.SetControls)
		if _, accepted := results[i].Answer.(*domain.Account); ok && accepted && set.Account == now.ID {
			floor = min(floor, set.Floor)
		}
	}
	return floor
}

// A controlLoad is the part of a load that meets controls.
type controlLoad struct {
	*load
	till   *terminal
	target domain.AccountID // the next to be closed
}

func (l *load) startControls(gap time.Duration) {
	c := &controlLoad{load: l, till: l.addTerminal(thief), target: firstControlled}
	run := domain.AccountRun{First: firstControlled, Count: controlled, Delegates: []domain.MemberID{1, 2, 3, 4},
		AccountSettings: domain.AccountSettings{Owner: l.prober.id.Member(), Currency: euro}}
	for shard := range domain.ShardID(l.topology.Shards()) {
		l.operator.insist(&call.OpenAccounts{OnShard: call.OnShard{To: shard}, Runs: []domain.AccountRun{run}}, 6, ignore)
	}
	l.repeat(gap, c.credit)
	l.repeat(150*time.Millisecond, c.control)
	l.repeat(5*gap, c.steal)
	l.repeat(10*gap, c.obstruct)
	l.repeat(time.Second, c.confine)
}

func (c *controlLoad) busyAccount() domain.AccountID {
	return pick(c.world, c.accounts[:accountsPerShard*c.shards]...)
}

// credit pays the target, or the one before it, which has closed.
func (c *controlLoad) credit() {
	t := c.anyone()
	pay := c.transfer(t, c.busyAccount(), c.target-pick[domain.AccountID](c.world, 0, 0, 1))
	if c.chance(0.3) {
		pay.Terms.Voters = []domain.TerminalID{c.anyone().id}
	}
	c.ask(t, pay, ignore)
}

// control reads the target, and then empties it or changes its controls.
func (c *controlLoad) control() {
	account := call.OnAccount{Account: c.target}
	c.ask(c.operator, &call.GetAccount{OnAccount: account}, func(answer call.Answer) {
		a, ok := answer.(*domain.Account)
		if !ok {
			return
		}
		if a.Closed {
			c.target = max(c.target, min(a.ID+1, firstControlled+controlled-1))
			return
		}
		if _, spare := a.Available().Minus(domain.SumOf(a.Floor)).Halves(); spare > 0 {
			t := c.anyone()
			pay := c.transfer(t, a.ID, c.busyAccount())
			pay.Terms.Legs[0].Amount = -int64(spare)
			pay.Terms.Legs[1].Amount = int64(spare)
			c.ask(t, pay, ignore)
		}
		next := domain.Controls{Frozen: c.chance(0.2), Closing: a.Closing != c.chance(0.3)}
		if !next.Closing && c.chance(0.1) {
			next.Floor = -overdraft
		}
		c.ask(c.operator, &call.SetControls{OnAccount: account, Controls: next, Replaces: a.ControlsVersion}, ignore)
	})
}

// steal has the thief sign two debits, as the proposer or as an accomplice's voter.
func (c *controlLoad) steal() {
	accounts := slices.Clone(c.accounts[:accountsPerShard*c.shards])
	c.rand.Shuffle(len(accounts), func(i, j int) { accounts[i], accounts[j] = accounts[j], accounts[i] })
	proposer, each := pick(c.world, c.till, c.payers[1]), pick[int64](c.world, 1, 2)
	pay := c.transfer(proposer, accounts[0], accounts[1], accounts[2])
	pay.Terms.Legs = []domain.Leg{
		{Account: accounts[0], Amount: -each, Currency: euro, Signer: thief},
		{Account: accounts[1], Amount: -each, Currency: euro, Signer: thief},
		{Account: accounts[2], Amount: 2 * each, Currency: euro},
	}
	pay.Wait = false
	c.ask(proposer, pay, func(call.Answer) {
		c.ask(c.till, &call.Vote{ID: pay.ID, Digest: pay.Terms.Digest(pay.ID), Yes: true}, ignore)
	})
}

// obstruct has the thief queue for a lock, and void an authorisation that is its own or another terminal's.
func (c *controlLoad) obstruct() {
	c.ask(c.till, &call.Acquire{OnResource: on(pick(c.world, c.resources[:2]...)), Ticket: domain.Ticket(c.number()), TTL: 20 * time.Millisecond, WaitLimit: 3 * time.Second}, ignore)

	proposer := pick(c.world, c.till, c.payers[0])
	pay := c.transfer(proposer, c.accounts[1], c.accounts[2])
	pay.Terms.CaptureWithin = time.Second
	c.ask(proposer, pay, func(call.Answer) {
		c.soon(time.Second, func() { c.ask(c.till, &call.Cancel{ID: pay.ID}, ignore) })
	})
}

// confine changes the thief's confinement, on each shard at another time.
func (c *controlLoad) confine() {
	to := pick(c.world, domain.Restrictions{}, domain.Restrictions{Suspended: true}, domain.Restrictions{ReceiveOnly: true},
		domain.Restrictions{Accounts: c.accounts[:2*c.shards]}, domain.Restrictions{Limit: 3, Currency: euro}, domain.Restrictions{Limit: 3, Currency: euro})
	replaces := c.number()
	for shard := range domain.ShardID(c.shards) {
		request := &call.SetConfinement{OnShard: call.OnShard{To: shard}, Terminal: thief, Restrictions: to, Replaces: replaces}
		c.soon(200*time.Millisecond, func() { c.ask(c.payers[0], request, ignore) })
	}
}

// controlRules check that a closed account stays empty, that no credit follows an abort for a closing,
// that a frozen one takes no new debit, and that the thief keeps to its confinement.
type controlRules struct {
	*oracle
	accounts    map[domain.AccountID]*domain.Account // as of the last entry
	confinement map[domain.ShardID]domain.Confinement
	// forbidden has each payment that the thief has agreed to, and whether its confinement forbade that.
	forbidden map[domain.PaymentID]bool
	judged    map[*grant]bool // of the thief's leases
	// credits has each undecided payment to a controlled account.
	credits map[domain.PaymentID]credit
	// shownClosing has the version of each account's controls under which a payment to it last aborted as account_closed.
	shownClosing map[domain.AccountID]domain.Revision
}

// A credit is how a payment found the account that it pays, when it was proposed.
type credit struct {
	account      domain.AccountID
	version      domain.Revision
	shownClosing bool
}

func newControlRules(o *oracle) controlRules {
	return controlRules{oracle: o, accounts: map[domain.AccountID]*domain.Account{},
		confinement: map[domain.ShardID]domain.Confinement{}, forbidden: map[domain.PaymentID]bool{}, judged: map[*grant]bool{},
		credits: map[domain.PaymentID]credit{}, shownClosing: map[domain.AccountID]domain.Revision{}}
}

func (r *controlRules) applied(t *truth, entry *shard.Entry, results []shard.Result) {
	for id := firstControlled; id < firstControlled+controlled; id++ {
		if now := t.Ledger.Account(id); now != nil && t.Owns(id) {
			r.checkAccount(r.accounts[id], now)
			r.accounts[id] = now
		}
	}
	r.checkCredits(t)
	before := r.confinement[t.Self]
	for i, c := range entry.Calls {
		if set, ok := results[i].Answer.(*domain.Confinement); ok {
			if set.Version < r.confinement[t.Self].Version {
				r.world.fail("late calls", "%+v has undone the later %+v", set, r.confinement[t.Self])
			}
			r.confinement[t.Self] = *set
		}
		_, cancel := c.Request.(*call.Cancel)
		vote, _ := c.Request.(*call.Vote)
		forMember := vote != nil && vote.ForMember // which memberRules judge
		if p := results[i].Payment; p != nil && c.Caller == thief && !cancel && !forMember && len(p.Terms.Legs) > 0 {
			if _, agreed := r.forbidden[p.ID]; !agreed {
				r.forbidden[p.ID] = oversteps(r.confinement[t.Self].Restrictions, p.Terms.Legs)
			}
		}
	}
	for _, p := range t.Coordinator.Decided {
		if p.State == domain.Committed && r.forbidden[p.ID] {
			r.world.fail("confinement", "%v committed, though %v was not allowed to sign %v", p.ID, thief, p.Terms.Legs)
		}
	}
	if before.Version != r.confinement[t.Self].Version { // either may have been in force
		before.Restrictions = domain.Restrictions{}
	}
	r.checkObstruction(t, before.Restrictions)
}

// checkCredits judges the payments during which their account's controls did not change. Once one has aborted for a closing, no later one may commit.
func (r *controlRules) checkCredits(t *truth) {
	for _, p := range t.Coordinator.Proposed {
		for _, leg := range p.Terms.Legs {
			if a := r.accounts[leg.Account]; a != nil && !leg.Debit() {
				r.credits[p.ID] = credit{a.ID, a.ControlsVersion, a.Closing && r.shownClosing[a.ID] == a.ControlsVersion}
			}
		}
	}
	for _, p := range t.Coordinator.Decided {
		c, found := r.credits[p.ID]
		delete(r.credits, p.ID)
		switch {
		case !found || r.accounts[c.account].ControlsVersion != c.version:
		case p.Reason == domain.AccountClosed:
			r.shownClosing[c.account] = c.version
		case p.State == domain.Committed && c.shownClosing:
			r.world.fail("closed accounts", "%v credited account %d, though it was proposed after another had aborted for the closing", p.ID, c.account)
		}
	}
}

// checkObstruction judges what the thief has cancelled, and been granted, in an entry that left its restrictions alone.
func (r *controlRules) checkObstruction(t *truth, to domain.Restrictions) {
	for _, p := range t.Coordinator.Decided {
		reliedOn := p.Terms.Proposer != thief || r.payments.payment(p.ID).authorised
		if to.Suspended && p.Reason == domain.Cancelled && p.Culprit == thief && reliedOn {
			r.world.fail("confinement", "%v is suspended, and has cancelled %v", thief, p.ID)
		}
	}
	for _, res := range r.leases.all {
		for _, g := range res.current {
			if g.Holder != thief || r.judged[g] {
				continue
			}
			r.judged[g] = true
			if barsLease(to, res.name) {
				r.world.fail("confinement", "%v was granted %v, which its confinement forbids", thief, res.name)
			}
		}
	}
}

func barsLease(to domain.Restrictions, name domain.Resource) bool {
	unlisted := to.ReceiveOnly || len(to.Accounts) > 0 && !slices.Contains(to.Accounts, name.Account)
	return to.Suspended || name.Account != 0 && unlisted
}

// barredDuring reports whether the thief was forbidden a lease at some point of an entry, which these rules have yet to see.
func (r *controlRules) barredDuring(t *truth, results []shard.Result, name domain.Resource) bool {
	return barsLease(r.confinement[t.Self].Restrictions, name) || slices.ContainsFunc(results, func(result shard.Result) bool {
		set, ok := result.Answer.(*domain.Confinement)
		return ok && barsLease(set.Restrictions, name)
	})
}

// oversteps knows that the thief signs the first two legs of its payments.
func oversteps(to domain.Restrictions, legs []domain.Leg) bool {
	listed := slices.Contains(to.Accounts, legs[0].Account) && slices.Contains(to.Accounts, legs[1].Account)
	return to.Suspended || to.ReceiveOnly || len(to.Accounts) > 0 && !listed || to.Limit > 0 && -legs[0].Amount-legs[1].Amount > to.Limit
}

func (r *controlRules) checkAccount(was, now *domain.Account) {
	switch {
	case was == nil:
	case was.Closed && !now.Closed, now.Closed && now.Balance != domain.Sum{}:
		r.world.fail("closed accounts", "account %d was closed, and is now %+v", now.ID, now)
	case was.Frozen && was.ControlsVersion == now.ControlsVersion && now.Available().Less(was.Available()):
		r.world.fail("frozen accounts", "account %d is frozen, and what is available fell from %v to %v", now.ID, was.Available(), now.Available())
	case now.Closed && !was.Closed:
		r.world.counts["accounts closed"]++
	}
}

// finish is for when nothing is open and the links are empty. It returns the accounts that were opened.
func (r *controlRules) finish() (opened []domain.AccountID) {
	for id := firstControlled; id < firstControlled+controlled; id++ {
		a := r.accounts[id]
		if a == nil {
			continue
		}
		if a.Closing && !a.Closed && a.Balance == (domain.Sum{}) {
			r.world.fail("progress", "account %d is empty, and still closing", id)
		}
		opened = append(opened, id)
	}
	return opened
}
