package bench

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/load"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// exposure is how long after its last vote is due a payment is taken to be
// exposed to others' leases. It is fixed, so that a slow server cannot win
// excuses by keeping a payment open until something gets in its way.
const exposure = 100 * time.Millisecond

// A judge decides which payments are clean. It goes by what the terminals did,
// and never by whether a payment committed.
type judge struct {
	plan    *workload.Plan
	leases  map[domain.AccountID][]lease     // in the order that they start
	changes map[workload.Party][]load.Record // from honest to not, and back, in order
}

// A lease is the time for which a payment held or queued for its payer.
type lease struct {
	payment  uint64
	from, to time.Duration
	// latest is the greatest to of this lease and those that start before it.
	latest time.Duration
}

func newJudge(plan *workload.Plan, dir string) (*judge, error) {
	j := &judge{plan: plan, leases: map[domain.AccountID][]lease{}, changes: map[workload.Party][]load.Record{}}
	err := load.ReadRecords(dir, func(r load.Record) {
		if r.Kind == load.Change {
			party := workload.Party(r.Number)
			j.changes[party] = append(j.changes[party], r)
		} else if r.Kind == load.Payment && r.Leased > 0 {
			pay := plan.Payment(r.Number)
			j.leases[pay.Payer()] = append(j.leases[pay.Payer()], lease{payment: r.Number, from: r.Sent, to: r.Due + r.Leased})
		}
	})
	for _, changes := range j.changes {
		slices.SortStableFunc(changes, func(a, b load.Record) int { return cmp.Compare(a.Due, b.Due) })
	}
	for _, leases := range j.leases {
		slices.SortFunc(leases, func(a, b lease) int { return cmp.Compare(a.from, b.from) })
		latest := leases[0].to
		for i := range leases {
			latest = max(latest, leases[i].to)
			leases[i].latest = latest
		}
	}
	return j, err
}

// A flaw is why a payment is not clean.
type flaw string

const (
	clean    flaw = ""
	liar     flaw = "liar"
	unfunded flaw = "unfunded"
	declined flaw = "declined"
	leased   flaw = "met_lease"
)

// flaw judges a payment that was open from due until done. It also returns the longest think time.
func (j *judge) flaw(pay *workload.Payment, due, done time.Duration) (flaw, time.Duration) {
	think, allYes := j.plan.Think(pay)
	until := due + think + exposure
	// A party that is told to lie may do so about any payment that is still open.
	misbehaved := func(p workload.Party) bool { return j.misbehaved(p, due, max(until, done)) }
	switch {
	case misbehaved(pay.Proposer) || slices.ContainsFunc(pay.Voters(), misbehaved):
		return liar, think
	case pay.Unfunded:
		return unfunded, think
	case !allYes:
		return declined, think
	}
	for _, leg := range pay.Legs() {
		if leg.Amount < 0 && j.leasedByAnother(leg.Account, pay.Number, due, until) {
			return leased, think
		}
	}
	return clean, think
}

// misbehaved reports whether a party was a liar, or crashed, at any time between from and to.
func (j *judge) misbehaved(party workload.Party, from, to time.Duration) bool {
	bad := j.plan.Lie(party) != workload.Honest
	for _, change := range j.changes[party] {
		if change.Due > to || bad && change.Due > from {
			break
		}
		bad = change.Result != load.Succeeded
	}
	return bad
}

// leasedByAnother reports whether another payment held or queued for an account at any time between from and to.
func (j *judge) leasedByAnother(account domain.AccountID, payment uint64, from, to time.Duration) bool {
	leases := j.leases[account]
	later := sort.Search(len(leases), func(i int) bool { return leases[i].from > to })
	for i := later - 1; i >= 0 && leases[i].latest >= from; i-- {
		if leases[i].to >= from && leases[i].payment != payment {
			return true
		}
	}
	return false
}
