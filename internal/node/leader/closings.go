package leader

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Another shard credits an account without asking until it has heard of its closing. So a change of controls that
// leaves an account closing is confirmed only when every shard has answered. That goes for a repeat too.

// A heldClosing is such a change, with the answer that the shard gave it.
type heldClosing struct {
	ask    *ask
	answer *domain.Account
}

func (l *Leader) holdForClosing(a *ask, answer *domain.Account) {
	l.onClosing[answer.ID] = append(l.onClosing[answer.ID], heldClosing{a, answer})
	l.held.Set(a, a.Due)
	l.confirmClosings(answer.ID)
}

func (l *Leader) confirmClosings(account domain.AccountID) {
	if len(l.onClosing[account]) == 0 || l.shard.Ledger.Awaited(account) > 0 {
		return
	}
	for _, held := range l.onClosing[account] {
		l.reply(held.ask, held.answer)
	}
	delete(l.onClosing, account)
}

func (l *Leader) closingUnconfirmed(a *ask, account domain.AccountID) {
	l.onClosing[account] = slices.DeleteFunc(l.onClosing[account], func(held heldClosing) bool { return held.ask == a })
	if len(l.onClosing[account]) == 0 {
		delete(l.onClosing, account)
	}
	l.reply(a, domain.Refuse(domain.Unavailable, "account %d has its new controls, but a shard has yet to hear that it is closing, and may still credit it: ask again", account).InDoubt())
}
