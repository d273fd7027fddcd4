package shard

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// The live state is bounded because what is old leaves it. node/history/README.md has the design, and
// spec/history.pml the model. A segment goes through three steps, each decided by the log:
//
//  1. It is begun: its rows are fixed. Every replica then writes them to a file of its own.
//  2. It is sealed: a leader has logged the hash of those rows. They are no longer part of the
//     live state, and each replica deletes them once its own file is safe.
//  3. It is archived, after which a replica may drop its file.

const (
	// marksPerWindow is how many steps the floor takes in one window.
	marksPerWindow = 16
	// maxWindowsOpen is after how many windows a segment is begun, however few rows it would have.
	maxWindowsOpen = 24
	// maxPostings bounds the memory that writing a segment takes. It is a whole number of blocks.
	maxPostings = 4 << 20
	// minStride is the fewest payments between two stops.
	minStride = 4096
	// samplesPerStride is how many times are kept of each stride of the payments that are made again after a restore.
	samplesPerStride = 16
)

// A Segment is what the replicated state knows of one part of history.
type Segment struct {
	Number uint64 // from 1
	// It is the home of the ids whose times are from the last segment's Below up to its own. It has those
	// that had settled when it was begun, and some from earlier homes that had not: see Places.
	Below domain.IDTime
	// It has the postings after the last segment's, through this one.
	Postings uint64
	// None of those is dated before PostedFrom, or after PostedBy.
	PostedFrom, PostedBy domain.WallTime
	// It has the members' acts after the last segment's, through this one.
	Acts uint64

	Begun   domain.WallTime
	Version version.Number // of its postings' encoding
	Tally   Tally          // zero until it is sealed
	// Hash is that of its rows, and Chain that of the last segment's Chain and all the above. Both are zero until it is sealed.
	Hash, Chain [sha256.Size]byte
}

func (g *Segment) Fields(c *codec.Coder) {
	codec.Uint(c, &g.Number)
	codec.Uint(c, &g.Below)
	codec.Uint(c, &g.Postings)
	codec.Int(c, &g.PostedFrom)
	codec.Int(c, &g.PostedBy)
	codec.Uint(c, &g.Acts)
	codec.Int(c, &g.Begun)
	codec.Uint(c, &g.Version)
	g.Tally.Fields(c)
	c.Fixed(g.Hash[:])
	c.Fixed(g.Chain[:])
}

// Link returns the Chain that a sealed segment should have, given the last one's.
func (g Segment) Link(last [sha256.Size]byte) [sha256.Size]byte {
	g.Chain = last
	return sha256.Sum256(codec.Append(nil, &g))
}

// Seal returns what names a sealed segment's file.
func (g Segment) Seal() Seal { return Seal{g.Number, g.Hash} }

// A Seal is a leader's word on the rows of the segment that was last begun.
type Seal struct {
	Number uint64
	Hash   [sha256.Size]byte
}

func (s *Seal) Fields(c *codec.Coder) {
	codec.Uint(c, &s.Number)
	c.Fixed(s.Hash[:])
}

// A Sealing is a Seal as it is logged, with the tally of the same rows.
type Sealing struct {
	Seal
	Tally Tally
}

func (s *Sealing) Fields(c *codec.Coder) {
	s.Seal.Fields(c)
	s.Tally.Fields(c)
}

// A Catalogue says how far a shard's history has come.
type Catalogue struct {
	IDClock, Floor domain.IDTime
	// Sealed is the last segment that has been sealed, and Begun the last that has been begun.
	// Invariant: Begun is the same, or the next. Before the first, they are zero.
	Sealed, Begun Segment
	// Archived is the number through which a replica may drop its files.
	Archived uint64
	Shipped  Shipment
	ceiling  leaseCeiling
	// Seats are those of the last consent. Their lists are never changed in place.
	Seats domain.Seats
	Recovery
	Losses

	marks   []mark // since the floor's, oldest first
	passed  mark   // the floor's
	begunBy mark   // the one at which the last segment that was begun ends
	started uint64 // how many ids have been proposed, or cancelled before that
	dates   postingDates
	// stops are where a segment may end if the floor passes too many payments in one step, as after a restore.
	// There is one for every stride of the payments that are in no segment yet.
	stops []mark
	// Lost payments that are made again have old times, so no stop divides them. madeAgain
	// counts them, and samples has some of the times of those that are in no segment yet, in order.
	madeAgain uint64
	samples   []domain.IDTime
}

// A mark is how things stood at one moment. The floor rises to it one window of lease time later.
// So no jump of a wall clock, and no time without a leader, can make the floor pass a young id.
type mark struct {
	at                       domain.LeaseTime
	clock                    domain.IDTime
	payments, postings, acts uint64
}

func (m *mark) Fields(c *codec.Coder) {
	codec.Int(c, &m.at)
	codec.Uint(c, &m.clock)
	codec.Uint(c, &m.payments)
	codec.Uint(c, &m.postings)
	codec.Uint(c, &m.acts)
}

var catalogueKey = rows.Globals.Key('t')

func (k *Catalogue) Fields(c *codec.Coder) {
	codec.Uint(c, &k.IDClock)
	codec.Uint(c, &k.Floor)
	k.Sealed.Fields(c)
	k.Begun.Fields(c)
	codec.Uint(c, &k.Archived)
	k.Recovery.Fields(c)
	codec.Slice(c, &k.marks)
	k.passed.Fields(c)
	k.begunBy.Fields(c)
	codec.Uint(c, &k.started)
	k.dates.Fields(c)
	codec.Slice(c, &k.stops)
	codec.Uint(c, &k.madeAgain)
	codec.Uints(c, &k.samples)
	k.Losses.Fields(c)
	if c.Version >= version.Second {
		k.Shipped.Fields(c)
	}
	if c.Version >= version.Fourth {
		k.ceiling.Fields(c)
		k.Seats.Fields(c)
	}
}

// CatalogueOf returns the catalogue of the shard that is on a disk.
func CatalogueOf(disk rows.Disk) *Catalogue {
	k := new(Catalogue)
	rows.NewDirtySet(disk).Get(catalogueKey, k)
	return k
}

// SegmentOn returns a segment that has been sealed on a disk, or the zero one for number 0.
func SegmentOn(disk rows.Disk, number uint64) (g Segment) {
	rows.NewDirtySet(disk).Get(rows.Segments.Key(number), &g)
	return g
}

// SegmentRows are the rows of some consecutive segments. Once those are sealed, a disk may have them or not.
type SegmentRows struct {
	Acts, Late, Owners, Postings, Settled rows.Range
	Through                               uint64 // the last of them
}

// RowsBetween returns the rows of the segments after one, up to and including another.
func RowsBetween(after, through Segment) SegmentRows {
	return SegmentRows{
		Through:  through.Number,
		Acts:     rows.Range{From: MemberActKey(after.Acts + 1), To: MemberActKey(through.Acts + 1)},
		Late:     rows.Range{From: rows.Late.Key(after.Number + 1), To: rows.Late.Key(through.Number + 1)},
		Owners:   rows.Range{From: ledger.SpanKey(after.Postings + 1), To: ledger.SpanKey(through.Postings + 1)},
		Postings: rows.Range{From: ledger.PageKey(after.Postings + 1), To: ledger.PageKey(through.Postings + 1)},
		Settled:  rows.Range{From: rows.Settled.Key(uint64(after.Below)), To: rows.Settled.Key(uint64(through.Below))},
	}
}

// All lists the ranges.
func (r SegmentRows) All() []rows.Range {
	return []rows.Range{r.Acts, r.Late, r.Owners, r.Postings, r.Settled}
}

// Unsealed returns a disk without the sealed rows that it has yet to delete.
// Replicas that have applied the same entries have exactly the same unsealed rows.
func Unsealed(disk rows.Disk) rows.Disk {
	return unsealed{disk, RowsBetween(Segment{}, CatalogueOf(disk).Sealed).All()}
}

// UnsealedRanges returns, in order, the ranges that have Unsealed's rows.
func UnsealedRanges(disk rows.Disk) (live []rows.Range) {
	hidden := RowsBetween(Segment{}, CatalogueOf(disk).Sealed).All()
	slices.SortFunc(hidden, func(a, b rows.Range) int { return bytes.Compare(a.From, b.From) })
	var from []byte
	for _, r := range hidden {
		live = append(live, rows.Range{From: from, To: r.From})
		from = r.To
	}
	return append(live, rows.Range{From: from, To: rows.Local.Key()})
}

type unsealed struct {
	disk   rows.Disk
	hidden []rows.Range
}

func (u unsealed) shows(key []byte) bool {
	return rows.Table(key[0]) != rows.Local && !slices.ContainsFunc(u.hidden, func(r rows.Range) bool { return r.Has(key) })
}

func (u unsealed) Get(key []byte) []byte {
	if !u.shows(key) {
		return nil
	}
	return u.disk.Get(key)
}

func (u unsealed) Scan(prefix []byte, visit func(key, value []byte)) {
	u.disk.Scan(prefix, func(key, value []byte) {
		if u.shows(key) {
			visit(key, value)
		}
	})
}

// advanceHistory comes before an entry's calls, so that each of them meets the floor that holds afterwards.
func (s *Shard) advanceHistory(e *Entry) {
	k, window := &s.Catalogue, s.Limits.Window
	if s.Progress.Entries == 0 && k.IDClock == 0 && e.IDClock > domain.IDTime(window.Milliseconds()) { // a new shard has no mark that is a window old
		k.Floor = e.IDClock.Add(-window)
	}
	k.IDClock = max(k.IDClock, e.IDClock)
	if e.Seal != nil && e.Seal.Number == k.Begun.Number && k.Sealed.Number < k.Begun.Number {
		k.Begun.Hash = e.Seal.Hash
		k.Begun.Tally = e.Seal.Tally
		k.Begun.Chain = k.Begun.Link(k.Sealed.Chain)
		k.Sealed = k.Begun
		k.dates.forget(k.Sealed.Postings)
		s.dirty.Put(rows.Segments.Key(k.Sealed.Number), &k.Sealed)
	}
	s.noteArchival(e.Archival)
	if e.Shipped != nil {
		k.Shipped = *e.Shipped
	}
	for len(k.marks) > 0 && e.Lease.Sub(k.marks[0].at) >= window {
		k.passed = k.marks[0]
		k.marks = k.marks[1:]
		k.Floor = max(k.Floor, k.passed.clock)
	}
	s.markIfDue()
	s.noteStop()
	if k.Sealed.Number == k.Begun.Number {
		s.beginSegmentIfDue(window)
	}
	s.tellCoordinator()
}

// NextMark returns the lease time from which an entry makes a mark, unless the floor waits.
// The floor rises only to marks, so even an idle leader must log one then.
func (s *Shard) NextMark() (_ domain.LeaseTime, due bool) {
	k := &s.Catalogue
	if len(k.marks) == 0 {
		return s.Now.Lease, !k.FloorWaits
	}
	return k.marks[len(k.marks)-1].at.Add(s.Limits.Window / marksPerWindow), !k.FloorWaits
}

func (s *Shard) markIfDue() {
	k := &s.Catalogue
	if at, due := s.NextMark(); due && s.Now.Lease >= at {
		k.marks = append(k.marks, mark{s.Now.Lease, k.IDClock, k.started, s.Ledger.Recent().Count, s.acts.count[call.ByMembers]})
	}
}

func (s *Shard) stride() uint64 { return max(uint64(s.Limits.SegmentRows), minStride) }

func (s *Shard) noteStop() {
	k, last := &s.Catalogue, s.Catalogue.begunBy
	if len(k.stops) > 0 {
		last = k.stops[len(k.stops)-1]
	}
	if k.started-last.payments >= s.stride() {
		k.stops = append(k.stops, mark{at: s.Now.Lease, clock: k.IDClock, payments: k.started, postings: s.Ledger.Recent().Count, acts: s.acts.count[call.ByMembers]})
	}
}

// sampleMadeAgain comes after an entry's calls.
func (s *Shard) sampleMadeAgain() {
	k := &s.Catalogue
	if len(k.Gaps) == 0 {
		return
	}
	for _, p := range s.Coordinator.Proposed {
		if !k.Gaps.Has(p.ID.Time) {
			continue
		}
		k.madeAgain++
		if k.madeAgain%(s.stride()/samplesPerStride) == 0 {
			i, _ := slices.BinarySearch(k.samples, p.ID.Time)
			k.samples = slices.Insert(k.samples, i, p.ID.Time)
		}
	}
}

// beginSegmentOfMadeAgain begins one with a stride of those payments and nothing else, if two strides are below a time.
func (s *Shard) beginSegmentOfMadeAgain(below domain.IDTime) (begun bool) {
	k := &s.Catalogue
	if len(k.samples) < 2*samplesPerStride || k.samples[2*samplesPerStride-1] >= below {
		return false
	}
	s.beginSegment(k.samples[samplesPerStride-1]+1, k.Sealed.Postings, k.Sealed.Acts)
	return true
}

// segmentEnd returns where the next segment would end: at the floor, or at a stop if a whole stride is left after that.
// A segment cannot be split later, and must fit in one upload and in a backup's memory.
func (s *Shard) segmentEnd() (mark, domain.IDTime) {
	k := &s.Catalogue
	for _, stop := range k.stops {
		if stop.payments >= k.begunBy.payments+s.stride() && stop.payments+s.stride() <= k.passed.payments {
			return stop, max(k.Sealed.Below, min(stop.clock, k.Floor))
		}
	}
	return k.passed, k.Floor
}

func (s *Shard) beginSegmentIfDue(window time.Duration) {
	k := &s.Catalogue
	end, below := s.segmentEnd()
	if s.beginSegmentOfMadeAgain(below) {
		return
	}
	postings := s.Ledger.Sealable(min(end.postings, k.Sealed.Postings+maxPostings))
	size := end.payments - k.begunBy.payments + postings - k.Sealed.Postings + end.acts - k.Sealed.Acts
	overdue := end.at.Sub(k.begunBy.at)/maxWindowsOpen >= window
	if size == 0 || size < uint64(s.Limits.SegmentRows) && !overdue {
		return
	}
	s.beginSegment(below, postings, end.acts)
	k.begunBy = end
	k.stops = slices.DeleteFunc(k.stops, func(m mark) bool { return m.payments <= end.payments })
}

func (s *Shard) beginSegment(below domain.IDTime, postings, acts uint64) {
	k := &s.Catalogue
	k.Begun = Segment{Number: k.Sealed.Number + 1, Below: below, Postings: postings, Acts: acts, Begun: s.Now.Wall, Version: s.Version}
	k.Begun.PostedFrom, k.Begun.PostedBy = k.UnsealedDates()
	k.samples = slices.DeleteFunc(k.samples, func(t domain.IDTime) bool { return t < below })
	s.Ledger.Seal(postings)
}

func (s *Shard) tellCoordinator() {
	k := &s.Catalogue
	s.IDClock, s.Floor = k.IDClock, k.Floor
	s.Sealed = k.Begun.Below
	s.LostBefore = s.lostBefore()
	s.Parks = s.parks()
}

// noteHistory comes after an entry's calls.
func (s *Shard) noteHistory() {
	s.sampleMadeAgain()
	s.Catalogue.started += s.Coordinator.Started
	s.Coordinator.Started = 0
	s.Catalogue.dates.note(s.Ledger.Recent().Count, s.Now.Wall, s.Catalogue.Begun.Number)
}
