package commit

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A restore gives up what followed its point, but a log or a disk may still have the answers that were given then.
// The activation repeats those before any shard serves. journal/recorded-answers.md has the reasons.
//
// Invariant (atomicity): an id that is recorded as aborted never commits, and two that are recorded as paying one order are no duplicates.

// The kinds of row in rows.Recorded.
const (
	endedHold uint64 = iota // a call.RecordedAbort, of a hold that was drawn on
	paidOrder               // a call.RecordedOrder
	lostDraw                // a call.RecordedDraw
)

func recordedKey(kind uint64, id domain.PaymentID) []byte {
	return id.Unlabelled().AppendKey(rows.Recorded.Key(kind))
}

func (c *Coordinator) findRecorded(kind uint64, id domain.PaymentID, row codec.Value) bool {
	return c.Version >= version.Fourth && c.mayHaveBeenLost(id) && c.dirty.Get(recordedKey(kind, id), row)
}

// paidItsOrder reports whether an id is recorded as having done so.
func (c *Coordinator) paidItsOrder(id domain.PaymentID) bool {
	return c.findRecorded(paidOrder, id, new(call.RecordedOrder))
}

// Bind takes this shard's share of some recorded answers. It may be repeated.
func (c *Coordinator) Bind(r *call.Recorded) {
	for _, a := range r.Aborts {
		if c.Owns(a.ID.Anchor) && c.mayHaveBeenLost(a.ID) && !c.InHistory(a.ID) {
			c.bindAbort(a)
		}
	}
	for _, o := range r.Orders {
		if c.Owns(o.Account) {
			c.dirty.Put(recordedKey(paidOrder, o.ID), &o)
		}
	}
	for _, d := range r.Draws {
		if c.Owns(d.ID.Anchor) {
			c.dirty.Put(recordedKey(lostDraw, d.ID), &d)
		}
	}
	c.recordedSwept = false
}

func (c *Coordinator) bindAbort(a call.RecordedAbort) {
	outcome := domain.Outcome{State: domain.Aborted, Reason: a.Reason}
	switch p := c.Find(a.ID); {
	case p != nil && p.Final():
	case a.DrawnOn:
		c.dirty.Put(recordedKey(endedHold, a.ID), &a)
	case p != nil:
		c.decide(p, outcome)
	default:
		c.recordAbsent(a.ID, a.ID.Maker, outcome)
	}
}

// checkNotEnded refuses to capture a hold that is only kept for its lost draws.
func (c *Coordinator) checkNotEnded(hold *Payment) *domain.Problem {
	if !c.findRecorded(endedHold, hold.ID, new(call.RecordedAbort)) {
		return nil
	}
	return domain.Refuse(domain.IDReused, "authorisation %s was drawn on and ended in a time that a restore lost: send those draws again", hold.ID)
}

// endedFor reports whether a hold is only kept for lost draws, of which this is none.
// Otherwise: 10 of 60 is captured, and the rest voided; the cluster is restored; the payee captures the 50 under a new id.
func (c *Coordinator) endedFor(hold *Payment, draw domain.PaymentID) bool {
	var ended call.RecordedAbort
	if !c.findRecorded(endedHold, hold.ID, &ended) {
		return false
	}
	if ended.Draws == 0 {
		return !c.mayHaveBeenLost(draw)
	}
	return !c.findRecorded(lostDraw, draw, new(call.RecordedDraw))
}

// checkAsRecorded keeps a lost draw's id for what it took the first time.
func (c *Coordinator) checkAsRecorded(p *Payment) *domain.Problem {
	var first call.RecordedDraw
	if !c.findRecorded(lostDraw, p.ID, &first) || first == call.DrawOf(p.ID, &p.Terms) {
		return nil
	}
	return domain.Refuse(domain.IDReused, "payment %s had other terms in a time that a restore lost: send it as it was first sent", p.ID)
}

// wasLastRecorded counts a draw that has ended, and reports whether its hold was kept only for that one.
// Otherwise: 10 of 60 is captured; the hold times out; the payer spends the 50; after a restore, no call is there to free them again.
func (c *Coordinator) wasLastRecorded(hold *Payment, draw domain.PaymentID) bool {
	var ended call.RecordedAbort
	if !c.findRecorded(lostDraw, draw, new(call.RecordedDraw)) || !c.findRecorded(endedHold, hold.ID, &ended) {
		return false
	}
	if ended.Draws <= 1 {
		return true
	}
	ended.Draws--
	c.dirty.Put(recordedKey(endedHold, hold.ID), &ended)
	return false
}

// ForgetRecorded removes up to a number of rows, and ends the holds that were kept. It is for a cluster in which no lost id can start any more.
func (c *Coordinator) ForgetRecorded(limit int) {
	if c.recordedSwept {
		return
	}
	keys := c.dirty.FirstKeys(rows.Range{From: rows.Recorded.Key(endedHold), To: rows.Recorded.Key(lostDraw + 1)}, limit)
	c.recordedSwept = len(keys) == 0
	for _, key := range keys {
		if bytes.HasPrefix(key, rows.Recorded.Key(endedHold)) {
			var a call.RecordedAbort
			c.dirty.Get(key, &a)
			if hold := c.open.get(a.ID); hold != nil && !hold.Final() {
				c.decide(hold, domain.Outcome{State: domain.Aborted, Reason: a.Reason})
			}
		}
		c.dirty.Delete(key)
	}
}

// parkedFor is how far the deadline of a parked payment is put off, each time that it comes.
const parkedFor = time.Second

// parked reports whether a payment would have committed, but for a dormant shard that has yet to hear the recorded aborts.
// Otherwise: a prepare is on its way at the restored point; the payer then cancels; the restored shard commits as it starts.
func (c *Coordinator) parked(p *Payment) bool {
	return c.Parks && p.State == domain.Pending && !p.Terms.Authorisation() && p.agreed()
}

// DebitWaits reports whether a debit of the shard on a disk waits for a lock. Only then can a payment go on while no link is in use.
func DebitWaits(disk rows.Disk) (waits bool) {
	rows.Load(disk, rows.Parts, func(p *part) { waits = waits || p.waiting != 0 })
	return waits
}

// Unpark follows the activation.
func (c *Coordinator) Unpark() {
	var waiting []*Payment
	for p := range c.deadlines.All() {
		if c.parked(p) {
			waiting = append(waiting, p)
		}
	}
	c.Parks = false
	slices.SortFunc(waiting, func(a, b *Payment) int { return cmp.Compare(a.Arrival, b.Arrival) })
	for _, p := range waiting {
		c.advance(p)
	}
}
