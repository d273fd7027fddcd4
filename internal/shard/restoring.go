package shard

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A Recovery is what a shard keeps of the restores that led to it. spec/history.pml has the model.
type Recovery struct {
	// Invariant (durability): an absent id that any earlier cluster may have committed is in a gap, so it is never called expired.
	Gaps domain.Gaps
	// AwaitsActivation lasts from a restore to the next activation, whose generation ends the last gap.
	// That is not known before, since the same servers may have been restored and activated already.
	AwaitsActivation bool
	// ActivationBegun says that the first step of an activation has reached the shard since it was restored.
	// Invariant (atomicity): no shard is activated until it has reached all. So one that lacks it, while another serves, was restored again.
	ActivationBegun bool
	// FloorWaits lasts until an operator closes the gap. Till then its ids can start their payments again.
	FloorWaits bool

	// First is the cluster's first generation. A Rehearsal is never activated, and serves all the same.
	First     domain.Generation
	Rehearsal bool
	Lives     domain.Lives
	// PastGap lists the shards whose floors are known to have left the last gap, which nothing undoes.
	PastGap []domain.ShardID
	// Invariant (exclusion): every lease of an earlier life has ended by LeasesFrom, and none is granted before.
	LeasesFrom domain.LeaseTime
	// KeepsOut lasts from a restore until the revocations since its backup have been repeated.
	// Till then doors admit only those whom this cluster's own folder enrolled.
	KeepsOut bool
}

// Dormant reports whether the shard serves nothing until it is activated.
func (r *Recovery) Dormant() bool { return r.AwaitsActivation && !r.Rehearsal }

// A Stage is the next thing that a restored shard needs of an operator. It falls as they are done.
type Stage int

// The stages.
const (
	Recovered Stage = iota
	GapIsOpen
	TerminalsKeptOut
	NotActivated
)

// Stage returns the present one.
func (r *Recovery) Stage() Stage {
	switch {
	case r.AwaitsActivation:
		return NotActivated
	case r.KeepsOut:
		return TerminalsKeptOut
	case r.FloorWaits:
		return GapIsOpen
	}
	return Recovered
}

func (r *Recovery) Fields(c *codec.Coder) {
	codec.Slice(c, (*[]domain.Gap)(&r.Gaps))
	c.Bool(&r.AwaitsActivation)
	c.Bool(&r.FloorWaits)
	codec.Uint(c, &r.First)
	c.Bool(&r.Rehearsal)
	codec.Slice(c, (*[]domain.Life)(&r.Lives))
	codec.Uints(c, &r.PastGap)
	codec.Int(c, &r.LeasesFrom)
	c.Bool(&r.KeepsOut)
	c.Bool(&r.ActivationBegun)
}

// A Restoration is what a new cluster's file tells a shard that is being restored.
type Restoration struct {
	First     domain.Generation
	Gaps      domain.Gaps // which the backup may not know of
	Rehearsal bool
	// Archived is the segment through which the new cluster's archive has the copies that the backup names.
	Archived uint64
}

// RestoreHistory gives w the changes that a backup's catalogue needs. It reads only the globals and the parts.
func RestoreHistory(backup rows.Disk, w rows.Writer, r Restoration) {
	k, start := CatalogueOf(backup), domain.IDTimeAt(r.First, 0)
	k.Gaps = k.Gaps.With(r.Gaps...).With(domain.Gap{From: k.Floor, To: start})
	k.AwaitsActivation = true
	k.ActivationBegun = false
	k.FloorWaits = true
	k.First = r.First
	k.Rehearsal = r.Rehearsal
	k.Lives = append(k.Lives, domain.Life{Generation: r.First, After: ledger.PostingsOn(backup)})
	k.PastGap = nil
	k.KeepsOut = true
	k.marks = nil
	k.Shipped = Shipment{}
	k.ceiling = leaseCeiling{}
	k.Seats = domain.Seats{}
	k.Losses = Losses{}
	// So no new id is in the gap, and no lost one is refused for being ahead, even before the activation.
	k.IDClock = max(k.IDClock, start)
	// The new cluster archives the later segments afresh.
	for ; k.Archived > r.Archived; k.Archived-- {
		w.Delete(rows.Archivals.Key(k.Archived))
	}
	dirty := rows.NewDirtySet(backup)
	dirty.Version = VersionOf(backup)
	dirty.Write(w, catalogueKey, k)
	dirty.Write(w, restorerKey, restorerOf(backup))
}

// A restorer says whose rules hold for the ids that a restore lost. A backup of version 1 runs at that version until an operator
// finishes the upgrade, but its open payments time out at once. The first release wrote no such row, so its logs apply as they did.
type restorer struct{ rules version.Number }

// restorerOf asks for version 4's parking only if an earlier point needs it. So any other has the rows that an earlier release would write.
// Otherwise: a debit waits for a lock; its payer cancels; the restore ends the lock; the debit commits before the shard is told of the cancel.
func restorerOf(backup rows.Disk) *restorer {
	if VersionOf(backup) < version.Fourth && commit.DebitWaits(backup) {
		return &restorer{version.Fourth}
	}
	return &restorer{version.Second}
}

var restorerKey = rows.Globals.Key('r')

func (r *restorer) Fields(c *codec.Coder) { codec.Uint(c, &r.rules) }

func (s *Shard) lostBefore() domain.IDTime {
	gaps := s.Catalogue.Gaps
	if len(gaps) == 0 || max(s.Version, s.restorer.rules) < version.Second {
		return 0
	}
	return gaps[len(gaps)-1].To
}

// dateLedger never lets the ledger's clock be behind the date. The id clock is, from a restore until just after the activation.
// Otherwise: a debit is on its way in the backup, and counts on a day in 1970; an order's commit is, and its time ends in 1970.
func (s *Shard) dateLedger() {
	s.Ledger.Clock = max(s.IDClock, domain.IDTimeAt(s.IDClock.Generation(), s.Now.Wall))
	s.Ledger.Now = s.Now
}

// MaxLeaseOf returns the longest that a lease of the shard on a disk can last: one that it grants, one from
// before its limit was lowered, or one of an earlier life that it still waits for. It reads only the globals.
func MaxLeaseOf(disk rows.Disk, promised *lease.Promises) time.Duration {
	var s Shard
	rows.NewDirtySet(disk).Get(shardKey, &s)
	return max(s.Limits.MaxLease, promised.Longest(disk, s.Now.Lease), CatalogueOf(disk).LeasesFrom.Sub(s.Now.Lease))
}

// Withholds refuses nearly every call to a dormant shard. Its leader asks, before a call is queued.
//
// Until its activation a life leaves no trace in the cluster's folder, so the next life could not allow for the ids
// that it committed, or the cursors that it gave out. Nor does it know who has been revoked since its backup.
func (s *Shard) Withholds(c call.Call) *domain.Problem {
	if !s.Catalogue.Dormant() {
		return nil
	}
	switch r := c.Request.(type) {
	case *call.Activate, *call.Upgrade, *call.Survey, *call.GetBudgets, *call.CloseGap, call.ServerAct:
		return nil
	case *call.Status: // an outcome that the backup has is the same in every life that begins with it
		if p := s.Coordinator.Find(r.ID); p != nil && p.Final() && r.ID.Member() == c.Caller.Member() {
			return nil
		}
	}
	problem := domain.Refuse(domain.NotPermitted, "shard %d was restored, and serves nothing yet: an operator must run tollgate activate", s.Self)
	if call.PaymentOf(c.Request) != nil {
		return problem.InDoubt() // it may have committed before the restore
	}
	return problem
}

// parks reports whether the shard may yet be told of recorded answers.
func (s *Shard) parks() bool {
	return max(s.Version, s.restorer.rules) >= version.Fourth && s.Catalogue.Dormant()
}

// activate makes no gap on a cluster that has not been restored since it was last activated.
func (s *Shard) activate(r *call.Activate) *domain.Problem {
	for _, terminal := range r.Revoked {
		s.revoke(terminal)
	}
	if r.Recorded != nil && s.parks() {
		s.Coordinator.Bind(r.Recorded)
	}
	if r.OnlyRevokes {
		s.Catalogue.ActivationBegun = true
		return nil
	}
	if problem := s.Leases.Activate(r.Generation); problem != nil {
		return problem
	}
	k := &s.Catalogue
	if k.AwaitsActivation {
		k.Gaps = k.Gaps.Until(r.Generation)
		k.AwaitsActivation = false
		k.Lives[len(k.Lives)-1].Generation = r.Generation
		k.LeasesFrom = s.Now.Lease.Add(r.LongestLease)
		s.Coordinator.Unpark()
	}
	k.KeepsOut = k.KeepsOut && !r.Admits
	return nil
}

// endLostLeases does for an accepted loss what a restore and its activation do for leases.
func (s *Shard) endLostLeases() {
	s.Leases.AcceptLoss()
	s.Catalogue.LeasesFrom = max(s.Catalogue.LeasesFrom, s.Now.Lease.Add(s.Limits.MaxLease))
}

// checkLeasesFrom refuses to grant while a holder from before a restore or an accepted loss may still be certain of its lease.
func (s *Shard) checkLeasesFrom(r *call.Acquire) *domain.Problem {
	if s.Now.Lease >= s.Catalogue.LeasesFrom || len(s.Catalogue.Lives) == 0 {
		return nil
	}
	code, left := domain.Quota, s.Catalogue.LeasesFrom.Sub(s.Now.Lease) // clients wait, and ask again
	if r.WaitLimit <= 0 {
		code = domain.Busy
	}
	return domain.Refuse(code, "the cluster was restored or has accepted a loss, and a lease from before that may last for another %v: ask again then", left.Round(time.Millisecond)).After(min(left, time.Second))
}

// checkCursor refuses a cursor that would skip postings, or stand among others than its holder has read.
func (s *Shard) checkCursor(cursor uint64) *domain.Problem {
	switch lives := s.Catalogue.Lives; {
	case lives.Honours(cursor):
		return nil
	case len(lives) == 0:
		return domain.Refuse(domain.Malformed, "this is not a cursor of this cluster: send the last page's unchanged, or none to begin again")
	}
	return domain.Refuse(domain.Lost, "this cursor is from a time that a restore or an accepted loss gave up, whose postings' numbers have been given to others: "+
		"go back to a cursor from before that time, or to none, and discard what you have read since")
}

// announceGapPassed tells every shard, once, that no lost payment can start here any more. Once all have, it forgets the recorded answers.
func (s *Shard) announceGapPassed() {
	k := &s.Catalogue
	if s.Version >= version.Fourth && len(k.PastGap) >= s.Topology.Shards() {
		s.Coordinator.ForgetRecorded(storedSlice)
	}
	if len(k.Gaps) == 0 || k.FloorWaits || k.Floor < k.Gaps[len(k.Gaps)-1].To || slices.Contains(k.PastGap, s.Self) {
		return
	}
	k.PastGap = append(k.PastGap, s.Self)
	s.tellOthers(&commit.GapPassed{By: s.Self, First: k.First})
}

// noteGapPassed ignores a message that was on its way in the backup, since that is about an earlier gap.
func (s *Shard) noteGapPassed(m *commit.GapPassed) {
	if k := &s.Catalogue; m.First == k.First && !slices.Contains(k.PastGap, m.By) {
		k.PastGap = append(k.PastGap, m.By)
	}
}

// noteOldCommits marks the open period if this entry has committed a payment from before a restore, which a lost period
// may have had too. Once the gap is passed, only an authorisation that stayed open can do that.
func (s *Shard) noteOldCommits() {
	gaps := s.Catalogue.Gaps
	if len(gaps) == 0 {
		return
	}
	for _, p := range s.Coordinator.Decided {
		if p.State == domain.Committed && p.ID.Time < gaps[len(gaps)-1].To {
			s.Ledger.NoteRestore()
		}
	}
}

// closeGap lets the floor rise again, which it first does one window later.
func (s *Shard) closeGap() *domain.Problem {
	if s.Catalogue.AwaitsActivation {
		return domain.Refuse(domain.Busy, "shard %d has not been activated since it was restored: run tollgate activate first", s.Self)
	}
	s.Catalogue.FloorWaits = false
	s.markIfDue()
	return nil
}
