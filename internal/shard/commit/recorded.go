package commit

import (
	"bytes"
	"cmp"
	"math"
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
	paidOrder               // a ListedOrder
	lostDraw                // a call.RecordedDraw
	endedDraw               // an EndedDraw
)

func recordedKey(kind uint64, id domain.PaymentID) []byte {
	return id.Unlabelled().AppendKey(rows.Recorded.Key(kind))
}

func (c *Coordinator) findRecorded(kind uint64, id domain.PaymentID, row codec.Value) bool {
	return c.Version >= version.Fourth && c.mayHaveBeenLost(id) && c.dirty.Get(recordedKey(kind, id), row)
}

// A ListedOrder is the row of a call.RecordedOrder. It outlasts a second restore, whose own list may be of another history.
// Otherwise: an order is paid; a restore lists that; it is paid under a new id; a second restore lists that; both are made again.
type ListedOrder struct {
	from domain.WallTime
	// lists names each restore that has listed it, by the end of its gap before the activation.
	lists []domain.IDTime
}

func (o *ListedOrder) Fields(c *codec.Coder) {
	codec.Int(c, &o.from)
	codec.Uints(c, &o.lists)
}

func (o *ListedOrder) listedWith(other *ListedOrder) bool {
	return slices.ContainsFunc(o.lists, func(list domain.IDTime) bool { return slices.Contains(other.lists, list) })
}

func (c *Coordinator) bindOrder(o call.RecordedOrder) {
	var row ListedOrder
	key := recordedKey(paidOrder, o.ID)
	c.dirty.Get(key, &row)
	row.from = o.From
	if !slices.Contains(row.lists, c.LostBefore) {
		row.lists = append(row.lists, c.LostBefore)
	}
	c.dirty.Put(key, &row)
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
			c.bindOrder(o)
		}
	}
	for _, d := range r.Draws {
		if c.Owns(d.ID.Anchor) {
			c.dirty.Put(recordedKey(lostDraw, d.ID), &d)
			c.noteIfEnded(c.Find(d.ID))
		}
	}
	c.recordedSwept = false
}

// bindAbort also replaces "lost", which only said that the answer was not known.
// Otherwise: a payment is pending at the restored point, and is then declined; the restore takes longer than its deadline.
func (c *Coordinator) bindAbort(a call.RecordedAbort) {
	p := c.Find(a.ID)
	switch {
	case p != nil && p.Final() && p.Reason != domain.Lost:
		return
	case a.DrawnOn:
		a.Terms = nil // each draw reads the row
		c.dirty.Put(recordedKey(endedHold, a.ID), &a)
		return
	case p == nil:
		p = c.recordAbsent(a.ID, a.ID.Maker, a.Outcome())
	case !p.Final():
		c.decide(p, a.Outcome())
	}
	p.Outcome = a.Outcome()
	if len(p.Terms.Legs) == 0 && a.Terms != nil {
		p.adopt(a.Terms)
		p.derive(c.Topology)
		p.Proposed = p.Decided
		p.Deadline = p.Decided + domain.WallTime(a.Terms.VoteTimeout)
	}
	p.drawn = max(p.drawn, a.Drawn)
	c.save(p)
}

// Drawn returns the total that an aborted hold's detail has.
func (r *Record) Drawn() int64 { return r.drawn }

// InheritedOrder returns the order that a raise has from its hold, or nil. Its terms do not show that.
func (p *Payment) InheritedOrder() *Once {
	if p.kin == nil {
		return nil
	}
	return p.kin.once
}

// neverDrew reports whether a draw that has found nothing to claim is known not to have committed in a lost time either.
// A hold and its draws are in one log. So whatever has the hold's end, a restored point or a list, has all of them too.
// Otherwise: a payroll is interrupted, and its reservation is voided; after a restore its unpaid lines are lost, and no run may pay them.
func (c *Coordinator) neverDrew(p *Payment) bool {
	if c.Version < version.Fourth || !p.Terms.Remittance.Draw() || p.kin != nil || c.findRecorded(lostDraw, p.ID, new(call.RecordedDraw)) {
		return false
	}
	id := p.Terms.Remittance.Hold()
	if ended := new(call.RecordedAbort); c.findRecorded(endedHold, id, ended) {
		return ended.Draws > 0 && ended.Reason != domain.Lost
	}
	hold := c.Find(id)
	return c.mayHaveBeenLost(id) && hold != nil && hold.State == domain.Aborted && hold.Reason != domain.Lost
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
	if c.Parks {
		c.noteIfEnded(c.open.get(draw))
		return false
	}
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

// An EndedDraw is the row of a draw that ended before the activation.
type EndedDraw struct{ draw, hold domain.PaymentID }

func (d *EndedDraw) Fields(c *codec.Coder) {
	d.draw.Fields(c)
	d.hold.Fields(c)
}

// noteIfEnded leaves a dormant shard's draw to be counted at the activation, since the records may not have come, or may come again.
// Otherwise: a raise is pending at the restored point, and times out; its hold is then kept for it, and nobody has a void to repeat.
func (c *Coordinator) noteIfEnded(p *Payment) {
	if c.Version >= version.Fourth && p != nil && p.Final() && p.Terms.Remittance.Draw() {
		c.dirty.Put(recordedKey(endedDraw, p.ID), &EndedDraw{p.ID, p.Terms.Remittance.Hold()})
	}
}

// countEndedDraws ends the holds that were kept only for those. They are no more than the payments that were open at the point.
func (c *Coordinator) countEndedDraws() {
	for _, key := range c.dirty.FirstKeys(rows.Range{From: rows.Recorded.Key(endedDraw), To: rows.Recorded.Key(endedDraw + 1)}, math.MaxInt) {
		var d EndedDraw
		c.dirty.Get(key, &d)
		c.dirty.Delete(key)
		if hold := c.open.get(d.hold); hold != nil && c.wasLastRecorded(hold, d.draw) {
			c.endDrawnHold(hold)
		}
	}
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
				c.decide(hold, a.Outcome())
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
	if c.Version >= version.Fourth {
		c.countEndedDraws()
	}
	slices.SortFunc(waiting, func(a, b *Payment) int { return cmp.Compare(a.Arrival, b.Arrival) })
	for _, p := range waiting {
		if !p.Final() { // as a draw is if its hold has ended
			c.advance(p)
		}
	}
}
