package ledger

import (
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/packed"
)

// CreditAll is Credit for a list of payments. The leg has their account and currency.
// It posts the first credit of each page like any other, and copies those that follow it.
func (l *Ledger) CreditAll(leg domain.Leg, credits packed.List, period domain.Period, at domain.WallTime) {
	a := l.payee(leg)
	for len(credits) > 0 {
		var first packed.Item
		rest, err := credits.Next(&first)
		if err != nil {
			panic(fmt.Sprintf("ledger: the credits to account %d: %v", a.id, err))
		}
		credits = rest
		l.post(a, first.Amount, &Cause{Payment: first.Payment, Remittance: first.Remittance, Period: period, At: at})
		if len(credits) > 0 && l.postings.room() > 0 && l.dirty.Version >= version.Fourth {
			var more packed.Stretch
			more, credits = credits.Cut(l.postings.room())
			l.postStretch(a, &more, period)
		}
	}
}

// postStretch posts credits that go on from the last posting, which is the account's.
func (l *Ledger) postStretch(a *account, s *packed.Stretch, period domain.Period) {
	if s.Count == 0 || s.Sum.Less(domain.Sum{}) {
		panic(fmt.Sprintf("ledger: account %d is credited with %+v", a.id, *s))
	}
	a.balance = a.balance.Plus(s.Sum)
	l.periods.noteLate(a, s.Sum, period)
	l.postings.extend(s, a.Owner)
	before := a.lastPosting
	a.lastPosting += s.Count
	l.countPostings(s.Count, a.lastPosting/countedInRun-before/countedInRun)
}
