package door

import (
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
)

// A call that is unavailable after timedOut is not refunded. Otherwise: a flood fills
// the way to a leader; its calls run out of time there; each pays for the next.
const timedOut = time.Second

// credit is what members may waste at this door. It guards their accounts and their callers' debts.
type credit struct {
	mu sync.Mutex // nothing is taken under it
	admission.Credit
}

// chargeCredit is for what has been read. Operators are never made to wait, and no member pays for a terminal that has been revoked.
func (d *Door) chargeCredit(c *caller, cost int, now time.Duration) {
	if c.id.Operator() || c.revoked.Load() {
		return
	}
	d.credit.mu.Lock()
	defer d.credit.mu.Unlock()
	waits := d.credit.Charge(&c.debtor, cost, now)
	waited := c.inDebt.Swap(waits)
	if waits && !waited {
		d.counts.outOfCredit.Add(1)
	}
}

// chargeSpareCredit reports whether the caller's member could pay, and still make nobody wait.
func (d *Door) chargeSpareCredit(c *caller, cost int, now time.Duration) bool {
	d.credit.mu.Lock()
	defer d.credit.mu.Unlock()
	return c.id.Operator() || d.credit.ChargeSpare(c.debtor.Account, cost, now)
}

// refundCredit gives back a request's cost, and as much again for its bytes, unless it was refused for want of room or budget.
func (d *Door) refundCredit(c *caller, cost int, answer call.Answer) {
	if p, ok := answer.(*domain.Problem); ok && wasted(p) {
		return
	}
	d.credit.mu.Lock()
	defer d.credit.mu.Unlock()
	d.credit.Refund(&c.debtor, 2*cost)
}

// wasted reports whether a refusal was one that no leader's budget has paid for. An outage that is reported at once is not the caller's doing.
func wasted(p *domain.Problem) bool {
	switch p.Reason {
	case domain.Overloaded, domain.Quota, domain.Malformed, domain.Unbalanced, domain.BadAmount, domain.TooLarge, domain.NotPermitted, domain.Revoked:
		return true
	}
	return false
}

// creditWait returns how long it may be until the caller's connections are read again.
func (d *Door) creditWait(c *caller) time.Duration {
	if !c.inDebt.Load() {
		return 0
	}
	d.credit.mu.Lock()
	defer d.credit.mu.Unlock()
	wait := d.credit.Wait(&c.debtor, d.now())
	c.inDebt.Store(wait > 0)
	return wait
}
