package leader

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Another shard credits an account without asking until it has heard of its closing. So no answer shows an account
// as closing until every shard has answered: not that to the change, nor to its repeat, nor to a read.
// The same wait holds for an account that has been opened again meanwhile, and for one that has just been screened.
// The exception is a read that says it is only for a change. Otherwise nobody could freeze the account while any shard is down.

// A heldClosing is such an answer, and who waits for it.
type heldClosing struct {
	ask    *ask
	answer call.Answer
}

// unconfirmedIn returns an account that an answer shows too soon, or 0.
func (l *Leader) unconfirmedIn(answer call.Answer) domain.AccountID {
	tooSoon := func(a *domain.Account) bool { return l.shard.Ledger.Awaited(a.ID) > 0 }
	switch shown := answer.(type) {
	case *domain.Account:
		if tooSoon(shown) {
			return shown.ID
		}
	case *domain.Accounts:
		for i := range shown.Accounts {
			if tooSoon(&shown.Accounts[i]) {
				return shown.Accounts[i].ID
			}
		}
	}
	return 0
}

func (l *Leader) replyOrHoldForClosing(a *ask, answer call.Answer) {
	account := l.unconfirmedIn(answer)
	if r, reads := a.call.Request.(*call.GetAccount); account == 0 || reads && r.ToChange {
		l.reply(a, answer)
		return
	}
	l.onClosing[account] = append(l.onClosing[account], heldClosing{a, answer})
	a.closing = account
	l.held.Set(a, a.Due)
}

func (l *Leader) confirmClosings(account domain.AccountID) {
	waiting := l.onClosing[account]
	if len(waiting) == 0 || l.shard.Ledger.Awaited(account) > 0 {
		return
	}
	delete(l.onClosing, account)
	for _, held := range waiting {
		l.replyOrHoldForClosing(held.ask, l.upToDate(held))
	}
}

// upToDate returns a held answer with the credits that have come meanwhile.
// Otherwise: an account is shown as closing with 1000 and nothing incoming, and it then has 1005.
func (l *Leader) upToDate(held heldClosing) call.Answer {
	if held.ask.read {
		return l.shard.Read(held.ask.call).Answer
	}
	changed, ok := held.answer.(*domain.Account)
	if !ok {
		return held.answer
	}
	// The answer to a change keeps the controls and delegates that it made, though a later one may have replaced them.
	shown, now := *changed, l.shard.Ledger.Account(changed.ID)
	if _, screens := held.ask.call.Request.(*call.SetScreening); screens && now.ScreeningVersion == shown.ScreeningVersion {
		return now
	}
	stillClosing := shown.Closing && now.Closing
	stillScreened := shown.Screened && now.Screened && shown.Floor == now.Floor
	if !stillClosing && !stillScreened { // credits are allowed, and the amounts may be below the floor that it shows
		return changed
	}
	shown.Balance, shown.Held, shown.Incoming = now.Balance, now.Held, now.Incoming
	shown.Closed = now.Closed && now.ControlsVersion == shown.ControlsVersion
	return &shown
}

func (l *Leader) closingUnconfirmed(a *ask) {
	account := a.closing
	l.onClosing[account] = slices.DeleteFunc(l.onClosing[account], func(held heldClosing) bool { return held.ask == a })
	if len(l.onClosing[account]) == 0 {
		delete(l.onClosing, account)
	}
	problem := domain.Refuse(domain.Unavailable, "account %d has new controls, but a shard has yet to hear of its closing or screening: ask again", account)
	if !a.read {
		problem = problem.InDoubt()
	}
	l.reply(a, problem)
}
