package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A bank screens an account and ends that by turns, while other members pay it with and without the bank's vote, always with details.

const (
	screenedAccount = domain.AccountID(6001)
	screeningBank   = domain.MemberID(2)
)

func detailsOf(id domain.PaymentID) string {
	return strings.Repeat(string(id.Key[:]), 1+int(id.Key[15])%128)
}

func (l *load) startInterbank() {
	account, owner := call.OnAccount{Account: screenedAccount}, l.terminal(domain.Terminal(screeningBank, 1))
	run := domain.AccountRun{First: screenedAccount, Count: 1, AccountSettings: domain.AccountSettings{Owner: screeningBank, Currency: euro}}
	l.operator.insist(&call.OpenAccounts{OnShard: call.OnShard{To: account.Shard(l.topology)}, Runs: []domain.AccountRun{run}}, 6, ignore)

	l.repeat(time.Second, func() {
		l.ask(owner, &call.GetAccount{OnAccount: account}, func(answer call.Answer) {
			if a, ok := answer.(*domain.Account); ok {
				l.ask(owner, &call.SetScreening{OnAccount: account, Screened: !a.Screened, Replaces: a.ScreeningVersion}, func(answer call.Answer) {
					if shown, ok := answer.(*domain.Account); ok && shown.Screened {
						l.oracle.screening.shown = max(l.oracle.screening.shown, shown.ScreeningVersion)
					}
				})
			}
		})
	})
	l.repeat(100*time.Millisecond, func() {
		t := l.anyone()
		pay := l.transfer(t, pick(l.world, l.accounts[:accountsPerShard*l.shards]...), screenedAccount)
		pay.Terms.Details = detailsOf(pay.ID)
		if l.chance(0.3) {
			pay.Terms.Voters = []domain.TerminalID{screeningBank.Party()}
		}
		l.ask(t, pay, ignore)
	})
}

// screeningRules check that a screening stops what lacks its owner's vote, from the moment that it is shown, and nothing else.
type screeningRules struct {
	*oracle
	// shown is the last version at which the owner was told that the account is screened.
	shown domain.Revision
	// proposedAt has what that was when each undecided payment to the account was proposed.
	proposedAt map[domain.PaymentID]domain.Revision
}

func (r *screeningRules) applied(t *truth) {
	for _, p := range t.Coordinator.Proposed {
		if legs := p.Terms.Legs; legs[len(legs)-1].Account == screenedAccount {
			r.proposedAt[p.ID] = r.shown
			if p.Terms.Details == "" {
				r.world.fail("details", "%v has lost its details", p.ID)
			}
		}
	}
	for _, p := range t.Coordinator.Decided {
		shown, concerned := r.proposedAt[p.ID]
		if !concerned {
			continue
		}
		delete(r.proposedAt, p.ID)
		a := r.ofAccount(screenedAccount).Ledger.Account(screenedAccount)
		asked := p.ID.Member() == screeningBank || slices.Contains(p.Parties(), screeningBank.Party())
		stopped := p.Reason == domain.RequirementUnmet && p.Account == screenedAccount
		switch {
		case stopped && asked:
			r.world.fail("screening", "%v was stopped, though it asks the account's owner", p.ID)
		case stopped:
			r.world.counts["stopped by a screening"]++
		case p.State == domain.Committed && !asked && shown != 0 && a.ScreeningVersion == shown:
			r.world.fail("screening", "%v was proposed after version %d of the screening was shown, and has committed without the owner's vote", p.ID, shown)
		}
	}
}

// accounts returns the screened account, if it was opened.
func (r *screeningRules) accounts() []domain.AccountID {
	if r.ofAccount(screenedAccount).Ledger.Account(screenedAccount) == nil {
		return nil
	}
	return []domain.AccountID{screenedAccount}
}
