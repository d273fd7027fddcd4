package history

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

const (
	// askAgainAfter repeats a request whose pieces were lost. After maxAsks in vain, another replica is asked.
	askAgainAfter = 500 * time.Millisecond
	maxAsks       = 3
)

// copying is a file that is arriving, a burst of pieces at a time. It goes on from whatever an earlier process
// or another donor left. Those bytes may be torn, or another release's: then the whole fails to verify, and is begun again.
type copying struct {
	shard.Seal
	written  int64
	received []byte // follows what is written
	// paused means that the burst has ended, and last that the file has.
	paused, last bool

	askAt  time.Duration
	asks   int // of this donor, since a piece came
	donors int // that have failed
}

func (c *copying) offset() int64 { return c.written + int64(len(c.received)) }

func (h *History) beginCopy(g shard.Seal) {
	m := &h.mender
	m.lastCopied = g.Number
	m.swept = false
	m.copying = &copying{Seal: g, written: m.partial[g]}
	h.continueCopy(h.Clock.Now())
}

func (h *History) continueCopy(now time.Duration) {
	c := h.mender.copying
	switch {
	case c.paused:
		h.writeBurst(c)
	case now < c.askAt:
	case c.donors >= len(h.Others):
		h.copyFromArchive(c)
	case c.asks == maxAsks:
		h.nextDonor(c)
	default:
		h.askForPieces(c)
	}
}

func (h *History) askForPieces(c *copying) {
	c.asks++
	c.askAt = h.Clock.Now() + askAgainAfter
	h.Network.Send(h.Others[h.mender.donor], &peer.PiecesWanted{Number: c.Number, Hash: c.Hash, Offset: c.offset()})
}

func (h *History) nextDonor(c *copying) {
	h.mender.donor = (h.mender.donor + 1) % len(h.Others)
	c.donors++
	c.asks = 0
	c.askAt = 0
}

// ReceivePiece takes only the very piece that comes next.
func (h *History) ReceivePiece(from domain.ServerID, m *peer.Piece) {
	c := h.mender.copying
	if c == nil || c.donors >= len(h.Others) || c.paused || c.last || slices.Index(h.Others, from) != h.mender.donor || m.Hash != c.Hash || m.Offset != c.offset() {
		return
	}
	if m.Lacking {
		h.nextDonor(c)
		return
	}
	c.received = append(c.received, m.Bytes...)
	c.last = m.Last
	c.paused = m.Last || m.EndsBurst
	c.asks = 0
	c.askAt = h.Clock.Now() + askAgainAfter
}

// writeBurst writes one burst while the next is on its way, be that of this file or of another. Otherwise: segments
// are copied hardly faster than they are sealed; by the end, the log that follows the snapshot is gone; so all begins again.
func (h *History) writeBurst(c *copying) {
	m := &h.mender
	burst, at, last := c.received, c.written, c.last
	c.written = c.offset()
	c.received = nil
	c.paused = false
	donor := m.donor
	if last {
		h.beginCopyAfter(c.Seal)
	} else {
		h.askForPieces(c)
	}
	var err error
	h.runJob(func() {
		err = h.Files.extendPartial(c.Seal, burst, at)
		if err == nil && last {
			err = h.Files.adoptPartial(c.Seal)
		}
	}, func() {
		switch {
		case errors.Is(err, segment.ErrDamaged):
			h.Log.Warn("a copy of a segment did not verify", "segment", c.Number, "from", h.Others[donor], "error", err)
			delete(m.partial, c.Seal)
			m.copying = &copying{Seal: c.Seal, donors: c.donors} // any other has written nothing yet
			m.lastCopied = c.Number
			m.donor = donor
			h.nextDonor(m.copying)
		case err != nil || last:
			h.endCopy(c, err)
		default:
			m.partial[c.Seal] = c.written
		}
	})
}

// beginCopyAfter asks for the next file that is wanted, if there is one.
func (h *History) beginCopyAfter(g shard.Seal) {
	m := &h.mender
	wanted := slices.DeleteFunc(slices.Concat(m.own, m.offered), func(other shard.Seal) bool { return other == g || m.conditions[other] != lacking })
	if len(wanted) > 0 {
		h.beginCopy(nextAfter(wanted, g.Number))
	}
}

// copyFromArchive helps only with a segment that has been archived, and perhaps dropped, since the copy began.
func (h *History) copyFromArchive(c *copying) {
	s := h.state
	var err error
	h.runJob(func() {
		err = h.fetch(s, c.Seal)
		if err != nil {
			err = fmt.Errorf("no other replica gave a sound copy, and %w", err)
		}
	}, func() { h.endCopy(c, err) })
}

func (h *History) endCopy(c *copying, err error) {
	m := &h.mender
	if m.copying == c || err != nil {
		m.copying = nil
	}
	if err != nil {
		h.Log.Warn("could not copy a segment", "segment", c.Number, "error", err)
		m.copyAt = h.Clock.Now() + copyAgainAfter
		return
	}
	h.Log.Info("copied a segment", "segment", c.Number)
	delete(m.partial, c.Seal)
	m.note(c.Seal, sound)
	m.copied++
}

// SendPieces answers another replica, on another goroutine. It ignores one that it is still answering.
func (h *History) SendPieces(to domain.ServerID, m *peer.PiecesWanted) {
	sending := h.sending[to]
	if sending == nil || sending.Load() {
		return
	}
	sending.Store(true)
	h.start(func() {
		size := h.Store.ChunkSize()
		burst, last, err := h.Files.readBytes(shard.Seal{Number: m.Number, Hash: m.Hash}, m.Offset, peer.BurstChunks*size)
		sending.Store(false)
		for next, ended := *m, false; !ended; {
			piece := &peer.Piece{PiecesWanted: next, Bytes: burst[:min(size, len(burst))], Lacking: err != nil}
			burst = burst[len(piece.Bytes):]
			next.Offset += int64(len(piece.Bytes))
			ended = len(burst) == 0
			piece.EndsBurst = ended
			piece.Last = ended && last
			h.Network.Send(to, piece)
		}
		h.Network.Hurry(to)
	})
}
