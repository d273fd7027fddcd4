package past

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// clockSlack allows for a payer's shard whose dates were behind those of the hold's.
const clockSlack = 24 * time.Hour

// A Tracer follows one shard's older raises back to their first holds, and tells the shard their orders.
// It only says what to ask next, so it can go on after any failure.
type Tracer struct {
	Shard call.OnShard

	listed []domain.Payment // the first is being traced
	found  []call.TracedRaise
	done   bool

	raise call.TracedRaise
	// Either hold is the next to be read, or captures is the next page of the payer's statement.
	hold     *domain.PaymentID
	captures *call.Statement
}

// Next returns what to ask as an operator, or nil if no raise is left.
func (t *Tracer) Next() call.Request {
	switch {
	case t.done:
		return nil
	case t.hold != nil:
		return &call.Status{ID: *t.hold, Detail: true}
	case t.captures != nil:
		return new(*t.captures)
	case len(t.found) > 0:
		return &call.PassOrders{OnShard: t.Shard, Raises: t.found}
	}
	return &call.ListOlderRaises{OnShard: t.Shard}
}

// Take is given the answer. It returns a problem that keeps it from going on, and Next then asks the same again.
func (t *Tracer) Take(answer call.Answer) *domain.Problem {
	switch a := answer.(type) {
	case *domain.Holds:
		t.listed = a.Holds
		t.done = len(t.listed) == 0
		t.begin()
	case *domain.Payment:
		t.takeHold(a.Detail)
	case *domain.Postings:
		t.takeCaptures(a)
	case *domain.Done:
		t.found = nil
	case *domain.Problem:
		if t.hold == nil || a.Reason != domain.NotFound && a.Reason != domain.Lost {
			return a
		}
		t.takeHold(nil)
	}
	return nil
}

func (t *Tracer) begin() {
	t.hold = nil
	t.captures = nil
	if len(t.listed) > 0 {
		t.raise = call.TracedRaise{ID: t.listed[0].ID}
		t.hold = t.listed[0].Detail.Terms.Remittance.Purpose().DrawsOn
	}
}

func (t *Tracer) finish() {
	t.found = append(t.found, t.raise)
	t.listed = t.listed[1:]
	t.begin()
}

func (t *Tracer) takeHold(hold *domain.PaymentDetail) {
	if hold == nil || len(hold.Terms.Legs) == 0 { // history no longer has it
		t.raise.Holds = nil
		t.finish()
		return
	}
	t.raise.Holds = append(t.raise.Holds, *t.hold)
	purpose := hold.Terms.Remittance.Purpose()
	t.hold = purpose.DrawsOn
	switch {
	case t.hold != nil:
	case purpose.OnceWithin == 0 || hold.Terms.Payee() != t.listed[0].Detail.Terms.Payee():
		t.finish()
	default:
		t.raise.Reference = purpose.Reference
		t.raise.OnceWithin = purpose.OnceWithin
		from := hold.Proposed - domain.WallTime(clockSlack)
		t.captures = &call.Statement{OnAccount: call.OnAccount{Account: hold.Terms.Payer().Account}, From: from}
	}
}

func (t *Tracer) takeCaptures(page *domain.Postings) {
	t.raise.Paid = slices.ContainsFunc(page.Postings, func(p domain.Posting) bool {
		return p.Remittance.Draw() && slices.ContainsFunc(t.raise.Holds, p.Remittance.Purpose().DrawsOn.Same)
	})
	t.captures.Cursor = page.Cursor
	if t.raise.Paid || !page.More {
		t.finish()
	}
}
