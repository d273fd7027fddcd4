package sim

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// An owner guards an account and lifts the guard by turns, while every member's payments and
// authorisations pay that account a fee. This file does that, and checks what comes of it.

const (
	feeAccount  = domain.AccountID(6000)
	feeOwner    = domain.MemberID(1)
	feeDelegate = domain.MemberID(2)
)

// guardedAt reports whether a version of the fee account's guard is one that guards it.
func guardedAt(version domain.Revision) bool { return version%2 == 1 }

func (l *load) startGuards() {
	account, owner := call.OnAccount{Account: feeAccount}, l.terminal(domain.Terminal(feeOwner, 1))
	run := domain.AccountRun{First: feeAccount, Count: 1, Delegates: []domain.MemberID{feeDelegate},
		AccountSettings: domain.AccountSettings{Owner: feeOwner, Currency: euro}}
	l.operator.insist(&call.OpenAccounts{OnShard: call.OnShard{To: account.Shard(l.topology)}, Runs: []domain.AccountRun{run}}, 6, ignore)

	l.repeat(time.Second, func() {
		l.ask(owner, &call.GetAccount{OnAccount: account}, func(answer call.Answer) {
			if a, ok := answer.(*domain.Account); ok {
				l.ask(owner, &call.SetGuard{OnAccount: account, Guarded: guardedAt(a.GuardVersion + 1), Replaces: a.GuardVersion}, ignore)
			}
		})
	})
	l.repeat(300*time.Millisecond, func() {
		t, first := l.anyone(), l.rand.IntN(accountsPerShard*l.shards-1)
		pay := l.transfer(t, l.accounts[first], l.accounts[first+1], feeAccount)
		if l.chance(0.3) {
			l.ask(t, pay, ignore)
			return
		}
		pay.Terms.CaptureWithin = time.Second
		l.ask(t, pay, func(call.Answer) { l.ask(t, &call.Vote{ID: pay.ID, Yes: true}, ignore) })
	})
}

// guardRules check that the guard is what the last call made it, and that it stops strangers' authorisations and nothing else.
type guardRules struct {
	*oracle
	version domain.Revision            // by the calls that were accepted
	atCut   map[uint64]domain.Revision // what it was at each cut
	// proposedAt has what it was when each undecided payment of a fee was proposed.
	proposedAt map[domain.PaymentID]domain.Revision
}

func newGuardRules(o *oracle) guardRules {
	return guardRules{oracle: o, atCut: map[uint64]domain.Revision{}, proposedAt: map[domain.PaymentID]domain.Revision{}}
}

func (r *guardRules) applied(t *truth, entry *shard.Entry, results []shard.Result) {
	for _, p := range t.Coordinator.Proposed {
		if legs := p.Terms.Legs; legs[len(legs)-1].Account == feeAccount {
			r.proposedAt[p.ID] = r.version
		}
	}
	if t == r.ofAccount(feeAccount) {
		r.checkGuard(t, entry, results)
	}
	for _, p := range t.Coordinator.Authorised {
		if forbidden, sure := r.forbids(p.ID, &p.Terms); sure && forbidden {
			r.world.fail("guards", "%v was authorised, though it is a stranger's and credits a guarded account", p.ID)
		}
	}
	for _, p := range t.Coordinator.Decided {
		forbidden, sure := r.forbids(p.ID, &p.Terms)
		delete(r.proposedAt, p.ID)
		switch {
		case !sure || p.Reason != domain.NotPermitted || p.Account != feeAccount:
		case !forbidden:
			r.world.fail("guards", "%v was stopped by a guard at version %d, which allows it", p.ID, r.version)
		case r.earlier != nil:
			r.world.counts["stopped by a guard after a restore"]++
		default:
			r.world.counts["stopped by a guard"]++
		}
	}
}

// forbids is sure only of a payment of a fee during which the guard has not changed.
func (r *guardRules) forbids(id domain.PaymentID, terms *domain.Terms) (forbidden, sure bool) {
	then, found := r.proposedAt[id]
	stranger := id.Member() != feeOwner && id.Member() != feeDelegate
	return guardedAt(then) && stranger && terms.Authorisation(), found && then == r.version
}

func (r *guardRules) checkGuard(t *truth, entry *shard.Entry, results []shard.Result) {
	if _, noted := r.atCut[t.Cut]; !noted {
		r.atCut[t.Cut] = r.version
	}
	for i, c := range entry.Calls {
		set, ok := c.Request.(*call.SetGuard)
		if _, accepted := results[i].Answer.(*domain.Account); !ok || !accepted {
			continue
		}
		if set.Replaces+1 < r.version {
			r.world.fail("late calls", "%+v has undone version %d of the guard", set, r.version)
		}
		r.version = set.Replaces + 1
	}
	if a := t.Ledger.Account(feeAccount); a != nil && (a.GuardVersion != r.version || a.Guarded != guardedAt(r.version)) {
		r.world.fail("guards", "the guard was set to version %d, and the account is %+v", r.version, a)
	}
}

// accounts returns the fee account, if it was opened.
func (r *guardRules) accounts() []domain.AccountID {
	if r.ofAccount(feeAccount).Ledger.Account(feeAccount) == nil {
		return nil
	}
	return []domain.AccountID{feeAccount}
}
