package sim

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// startSettling has an operator close periods as fast as any shard lets it, and repeat itself.
func (l *load) startSettling() {
	l.repeat(700*time.Millisecond, func() {
		on := call.OnShard{To: domain.ShardID(l.rand.IntN(l.shards))}
		l.ask(l.operator, &call.GetSettlement{OnShard: on}, func(answer call.Answer) {
			if s, ok := answer.(*domain.Settlement); ok {
				l.ask(l.operator, &call.ClosePeriod{OnShard: on, Period: s.Open}, ignore)
				l.soon(time.Second, func() { l.ask(l.operator, &call.ClosePeriod{Period: s.Open}, ignore) })
			}
		})
	})
}

// periodRules check that each payment is in one period, and that a period's positions are those of its postings.
type periodRules struct {
	*oracle
	of     map[domain.PaymentID]domain.Period
	shards map[domain.ShardID]*periodBooks
}

// periodBooks are one shard's postings of payments, by period.
type periodBooks struct {
	seen     uint64
	settled  domain.Period
	postings map[domain.Period][]domain.Posting
}

func newPeriodRules(o *oracle) periodRules {
	r := periodRules{oracle: o, of: map[domain.PaymentID]domain.Period{}, shards: map[domain.ShardID]*periodBooks{}}
	for id := range domain.ShardID(o.world.shards) {
		r.shards[id] = &periodBooks{postings: map[domain.Period][]domain.Posting{}}
	}
	return r
}

func (r *periodRules) applied(t *truth) {
	books, recent := r.shards[t.Self], t.Ledger.Recent()
	for ; books.seen < recent.Count; books.seen++ {
		p := *recent.At(books.seen + 1)
		if p.Act != 0 {
			continue
		}
		if other, known := r.of[p.Payment]; known && other != p.Period || p.Period <= books.settled {
			r.world.fail("settlement", "%v is posted in period %d and in %d, on a shard that has settled period %d", p.Payment, p.Period, other, books.settled)
		}
		if p.Period < t.Ledger.OpenPeriod() {
			r.world.counts["postings to closed periods"]++
		}
		r.of[p.Payment] = p.Period
		books.postings[p.Period] = append(books.postings[p.Period], p)
	}
	for books.settled < t.Ledger.LastSettled() {
		books.settled++
		r.checkShare(t, books.settled)
	}
}

func (r *periodRules) checkShare(t *truth, period domain.Period) {
	share := t.Ledger.Settlement(period, 0, 0)
	var posted []domain.NetPosition
	for _, p := range r.shards[t.Self].postings[period] {
		if p.Number <= share.After || p.Number > share.Through {
			r.world.fail("settlement", "posting %d is outside those of its period, %+v", p.Number, share.PeriodSummary)
		}
		posted = append(posted, domain.NetPosition{Member: p.Owner, Currency: p.Currency, Net: domain.SumOf(p.Amount)})
	}
	if want := domain.Netted(posted); !slices.Equal(share.Positions, want) {
		r.world.fail("settlement", "in period %d, shard %d has the positions %v, and its postings come to %v", period, t.Self, share.Positions, want)
	}
}

// finish is for when the links are empty. It reads every period again.
func (r *periodRules) finish() {
	last := r.truths[0].Ledger.OpenPeriod() - 1
	for _, t := range r.truths {
		if t.Ledger.LastSettled() != last || t.Ledger.OpenPeriod() != last+1 {
			r.world.fail("progress", "shard 0 has closed period %d, and shard %d has settled period %d", last, t.Self, t.Ledger.LastSettled())
			return
		}
	}
	for period := domain.Period(1); period <= last; period++ {
		var all []domain.NetPosition
		for _, t := range r.truths {
			if period <= t.Lineage().Birth().Settled {
				continue
			}
			r.checkShare(t, period)
			for _, p := range t.Ledger.Settlement(period, 0, 0).Positions {
				all = append(all, domain.NetPosition{Currency: p.Currency, Net: p.Net})
			}
		}
		if left := domain.Netted(all); len(left) > 0 {
			r.world.fail("settlement", "the positions of period %d come to %v", period, left)
		}
		r.world.counts["periods settled"]++
	}
}
