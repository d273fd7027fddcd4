package leader

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
)

// budgets are those of the cluster file, unless operators have set others.
type budgets struct {
	shard  *shard.Shard
	limits *domain.Limits
}

func (b budgets) Of(m domain.MemberID) domain.Budget { return b.shard.Budgets.Of(m, b.limits) }
func (b budgets) Total() domain.TotalBudget          { return b.shard.Budgets.Total(b.limits) }

// Deposits are what callers have paid on one shard. A follower works them out from the log, so that an
// election renews nobody's budget, and takes nothing from a busy caller that it has earned.
type Deposits struct {
	shard  *shard.Shard
	ledger *admission.Ledger
}

// NewDeposits returns those of a shard that has just been loaded.
func NewDeposits(s *shard.Shard, limits *domain.Limits) *Deposits {
	return &Deposits{s, admission.NewLedger(budgets{s, limits})}
}

// Follow takes in an entry that another replica proposed, once it has been applied.
func (d *Deposits) Follow(entry *shard.Entry, results []shard.Result, now time.Duration) {
	for i, c := range entry.Calls {
		if bytes := depositFor(c); bytes > 0 {
			d.ledger.Record(c.Caller, c.Gateway, bytes, now)
			settle(d.ledger, c, bytes, results[i])
		}
	}
	for _, p := range d.shard.Coordinator.Decided {
		if p.State == domain.Committed {
			d.ledger.Reward(p.Terms.Proposer, paymentDeposit(&p.Terms))
		}
	}
}

// depositFor returns how many bytes a call may leave on the disk. An operator pays for none.
func depositFor(c call.Call) int {
	if c.Class() == call.Control {
		return 0
	}
	switch r := c.Request.(type) {
	case *call.Pay:
		return paymentDeposit(&r.Terms)
	case *call.Cancel, *call.DeletePool, *call.SetGuard, *call.SetScreening, *call.SetDailyLimit:
		return rowBytes
	case *call.Put:
		return lease.RowSize(r.Resource, len(r.Data))
	case *call.DeclarePool:
		return lease.RowSize(r.Resource, 4*len(r.SharedWith))
	case *call.SetDelegates:
		return rowBytes + 4*len(r.Delegates)
	case *call.SetInviters:
		return rowBytes + 4*len(r.Members)
	case *call.SetConfinement: // its row, and its act
		return 2 * (rowBytes + 8*len(r.Accounts))
	}
	return 0
}

// paymentDeposit includes the rows that a refund or an order keeps.
func paymentDeposit(t *domain.Terms) int {
	if t.Remittance.Refund() || t.Remittance.Once() {
		return paymentBytes(t) + 2*rowBytes
	}
	return paymentBytes(t)
}

// settle gives back the deposit of a call that has been applied, if it is due now, and returns how many
// bytes the call has left for good. A payment's deposit is due when it commits.
func settle(ledger *admission.Ledger, c call.Call, deposit int, result shard.Result) (kept int) {
	problem, refused := result.Answer.(*domain.Problem)
	_, proposal := c.Request.(*call.Pay)
	switch {
	case refused && problem.Reason == domain.Unavailable:
		ledger.Return(c.Caller, deposit)
	case result.Repeat && result.Payment.State != domain.Aborted: // or an aborted payment could fill the log for nothing
		ledger.Return(c.Caller, deposit)
	case !refused && paysForGrowth(c.Request):
		ledger.Return(c.Caller, deposit-int(result.Grew))
		return int(max(result.Grew, 0))
	case !refused && !proposal:
		return deposit
	}
	return 0
}
