package shipper

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

const (
	shipEvery = time.Second
	// A piece is full at about maxPiece bytes. A leader holds two at most, and the rest waits in the log on the disk.
	maxPiece = 16 << 20
	// maxRead bounds what one Work reads of a backlog, so that payments do not wait for it.
	maxRead = 256 << 10
	// giveWayWithin allows for a second try at a handover.
	giveWayWithin = 5 * time.Second
)

// logs are the entries on their way from the log to the place.
type logs struct {
	// gathered follows sending, if there is one, which follows what has been shipped.
	sending  *parcel
	gathered [][]byte
	bytes    int
	read     uint64 // the index at which gathered ends
	begun    bool   // to read, in this term
	// givesWayUntil is when a leader that lacks what comes next stops trying to hand over.
	givesWayUntil time.Duration

	dueAt   time.Duration
	failure error // of the last upload
}

// A parcel is a piece, and the index of its last entry.
type parcel struct {
	Piece
	through uint64
}

// gather reads the entries that have been applied, which are usually still in memory.
func (s *Shipper) gather(t *term, state *shard.Shard, applied uint64) {
	l := &t.logs
	if l.read >= applied || l.bytes >= maxPiece {
		return
	}
	entries, err := s.Store.Log.Entries(l.read+1, applied+1, maxRead)
	if err != nil {
		if l.sending == nil && len(l.gathered) == 0 && !s.givesWay(t, state) {
			s.skipTo(t, state.Point(), applied)
		}
		return
	}
	l.begun = true
	for _, e := range entries {
		if len(e.Data) > 0 {
			l.gathered = append(l.gathered, e.Data)
			l.bytes += len(e.Data)
		}
	}
	l.read += uint64(len(entries))
	if l.read < applied {
		s.Wake()
	}
}

// givesWay reports whether a new leader, whose log lacks what comes next, is trying to hand over. It may have come from a snapshot,
// while the others kept those entries. A replica does so once for each hole, so the lead cannot circle if none has them.
func (s *Shipper) givesWay(t *term, state *shard.Shard) bool {
	l, now := &t.logs, s.Clock.Now()
	if !l.begun && l.read > s.gaveWayAt && !state.Unborn() {
		s.gaveWayAt = l.read
		l.givesWayUntil = now + giveWayWithin
	}
	if now >= l.givesWayUntil {
		return false
	}
	s.HandOver()
	return true
}

// skipTo leaves a hole, which the next base mends. The log lacks what comes next if nothing was ever shipped,
// if the place was down for longer than the log could wait, or if no replica that kept it could take over.
func (s *Shipper) skipTo(t *term, present shard.Point, applied uint64) {
	if t.shipped.Index != 0 {
		s.Log.Warn("the log no longer has entries that were not shipped, so a new backup is needed", "entries", present.Entries-t.shipped.To.Entries)
	}
	t.logs.read = applied
	t.logs.begun = true
	t.shipped.Index = applied
	t.shipped.To = present
	t.bases = bases{holes: t.bases.holes + 1}
}

// upload sends a piece each second, and a full one at once. One that failed is sent again as it was.
func (s *Shipper) upload(t *term, state *shard.Shard) {
	l, now := &t.logs, s.Clock.Now()
	if l.sending == nil && len(l.gathered) > 0 && (now >= l.dueAt || l.bytes >= maxPiece) {
		shards := state.Lineage().ShardsAfter(t.shipped.To.Entries + uint64(len(l.gathered)))
		l.sending = &parcel{Piece{Span{Life: state.Catalogue.Lives.Current(), From: t.shipped.To, Shards: shards}, l.gathered}, l.read}
		l.gathered = nil
		l.bytes = 0
		l.dueAt = now
	}
	if l.sending == nil || s.uploading.running || now < l.dueAt {
		return
	}
	l.dueAt = now + shipEvery
	p := l.sending
	s.start(&s.uploading, func() func() {
		err := p.findEnd()
		if err == nil {
			err = s.Place.PutLog(s.ctx, &p.Piece)
		}
		return func() { s.uploaded(t, err) }
	})
}

// findEnd sets To. It decodes only the last entry, since the id clock never falls within a log.
func (p *Piece) findEnd() error {
	var last shard.Entry
	err := codec.Decode(p.Entries[len(p.Entries)-1], &last)
	p.To = p.From.After(&last)
	p.To.Entries = p.From.Entries + uint64(len(p.Entries))
	return err
}

func (s *Shipper) noteOutcome(l *logs, err error) {
	if err != nil && l.failure == nil {
		s.Log.Warn("could not ship the log", "error", err)
	}
	l.failure = err
}

func (s *Shipper) uploaded(t *term, err error) {
	l := &t.logs
	s.noteOutcome(l, err)
	if err == nil {
		t.shipped.Index = l.sending.through
		t.shipped.To = l.sending.To
		l.sending = nil
	}
}
