package leader

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Another shard puts new payments in a period until it has heard that it is closed. So ClosePeriod
// is confirmed only when every shard's marker has come back, which is when this shard settles the period.

func (l *Leader) holdForPeriod(a *ask) {
	l.onPeriod = append(l.onPeriod, a)
	l.held.Set(a, a.Due)
	l.confirmPeriods()
}

func (l *Leader) confirmPeriods() {
	l.onPeriod = slices.DeleteFunc(l.onPeriod, func(a *ask) bool {
		settled := a.call.Request.(*call.ClosePeriod).Period <= l.shard.Ledger.LastSettled()
		if settled {
			l.reply(a, &domain.Done{})
		}
		return settled
	})
}

func (l *Leader) periodUnconfirmed(a *ask, period domain.Period) {
	l.onPeriod = slices.DeleteFunc(l.onPeriod, func(held *ask) bool { return held == a })
	l.reply(a, domain.Refuse(domain.Unavailable, "period %d is being closed, but a shard has yet to hear of that, and may still add to it: ask again", period).InDoubt())
}
