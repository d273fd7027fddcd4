package history

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/copier"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// copying is a file that is arriving, a burst at a time. It goes on from whatever an earlier process
// or another donor left. Those bytes may be torn, or another release's: then the whole fails to verify, and is begun again.
type copying struct {
	shard.Seal
	written int64
	donors  int // that have failed
}

func (h *History) beginCopy(g shard.Seal) {
	m := &h.mender
	m.lastCopied = g.Number
	m.swept = false
	m.copying = &copying{Seal: g, written: m.partial[g]}
	h.turnToDonor(m.copying)
}

// turnToDonor asks the present donor for the rest of a file, unless all have failed.
func (h *History) turnToDonor(c *copying) {
	if m := &h.mender; c.donors < len(h.mender.donors) {
		m.receiver.Begin(h.Clock.Now(), h.mender.donors[m.donor], peer.Item{Segment: c.Number, Hash: c.Hash}, placeAt(c.written))
		h.askDonor()
	}
}

func (h *History) askDonor() {
	h.mender.receiver.Sharers = h.Network.CopyFrom
	wanted := h.mender.receiver.Ask(h.Clock.Now())
	if wanted != nil {
		h.Network.SendToReplica(h.mender.donors[h.mender.donor], wanted)
	}
}

func (h *History) nextDonor(c *copying) {
	h.mender.donor = (h.mender.donor + 1) % len(h.mender.donors)
	c.donors++
	h.turnToDonor(c)
}

func (h *History) continueCopy(now time.Duration) {
	c, receiver := h.mender.copying, &h.mender.receiver
	if c.donors >= len(h.mender.donors) {
		h.copyFromArchive(c)
		return
	}
	burst, arrived := receiver.Take()
	switch {
	case arrived:
		h.writeBurst(c, burst)
	case receiver.Failed(now):
		h.nextDonor(c)
	default:
		h.askDonor()
	}
}

// ReceiveCopy takes another replica's request for part of a segment, or its answer. It reports whether the message was either.
func (h *History) ReceiveCopy(from domain.ReplicaID, message peer.Message) bool {
	switch m := message.(type) {
	case *peer.BurstWanted:
		if m.Item.IsSegment() && (slices.Contains(h.Others, from) || h.Topology.IsChild(from, h.Shard)) {
			h.donor.Answer(from, m, h.Files.source(m.Item))
			return true
		}
	case *peer.Piece:
		if m.Item.IsSegment() {
			h.mender.receiver.Receive(h.Clock.Now(), from, m)
			return true
		}
	}
	return false
}

// writeBurst writes one burst while the next is on its way, be that of this file or of another. Otherwise: segments
// are copied hardly faster than they are sealed; by the end, the log that follows the snapshot is gone; so all begins again.
func (h *History) writeBurst(c *copying, burst copier.Burst) {
	m := &h.mender
	at, last := c.written, burst.Last
	c.written += int64(len(burst.Bytes))
	donor := m.donor
	if last {
		h.beginCopyAfter(c.Seal)
	} else {
		h.askDonor()
	}
	var err error
	h.runJob(func() {
		err = h.Files.extendPartial(c.Seal, burst.Bytes, at)
		switch {
		case err != nil:
		case last:
			err = h.Files.adoptPartial(c.Seal)
		case at == 0: // so that the copy can go on after a loss of power
			err = h.Files.syncFolder()
		}
	}, func() {
		switch {
		case errors.Is(err, segment.ErrDamaged):
			h.Log.Warn("a copy of a segment did not verify", "segment", c.Number, "from", h.mender.donors[donor], "error", err)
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
// It first looks at the replica's own file again, in case the error of reading that has passed.
func (h *History) copyFromArchive(c *copying) {
	s := h.state
	var err error
	h.runJob(func() {
		if h.Files.check(Name(c.Number, c.Hash), c.Seal, true) == nil {
			err = h.Files.syncFolder()
			return
		}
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
