package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// askAgainAfter repeats a question to the other replicas.
const askAgainAfter = 500 * time.Millisecond

// How a replica knows that what it finds at a place's address is that place.
//
// Invariant (durability): a copy is logged only if its place had an earlier one that the log names, or another replica could open it.
// Otherwise: a share is not mounted; segments go into the bare mount point, and are read back; the share is mounted, and hides them.

// offerFor is how long new copies wait to be seen and logged.
const offerFor = 30 * time.Second

// recognise returns an error unless a place has a copy that was logged, or none ever was logged there. It returns the place
// for which that copy was made, or "". That is another if an operator has refilled this one from there.
// It begins with the newest, which is in last or before it, and goes back in growing steps, so that a few lost objects do not condemn a place.
func (h *History) recognise(s *state, place string, last shard.Archival) (madeFor string, failure error) {
	for number, step := last.Number, uint64(1); number > 0; number -= min(step, max(number-1, 1)) {
		logged := last
		if number < last.Number {
			var err error
			_, logged, err = s.archived(number)
			if err != nil {
				return "", err
			}
		}
		own, has := logged.In(place)
		if !has {
			continue
		}
		err := h.lookFor(own, place)
		if err == nil {
			return place, nil
		}
		if failure != nil {
			step *= 2
		}
		failure = cmp.Or(failure, fmt.Errorf("place %s gives none of the copies that it was given, so it is down, not mounted, or has lost them: %w", place, err))
		if errors.Is(err, context.DeadlineExceeded) {
			break
		}
		for _, c := range logged.Copies {
			if c != own && h.lookFor(c, place) == nil {
				return c.Place, nil
			}
		}
	}
	return "", failure
}

// lookFor returns nil if a place has an object with a copy's name.
func (h *History) lookFor(c shard.Copy, place string) error {
	c.Place = place
	n, err := h.Archive.ReaderAt(h.archiver.ctx, c).ReadAt(make([]byte, 1), 0)
	if n == 1 {
		return nil
	}
	return err
}

// confirmPlace follows an upload to a place that was recognised, which may have been unmounted meanwhile.
//
// Invariant (durability): one store never counts as two places. Otherwise: north's share is
// mounted at east's address too; it passes for a refilled east; and files are dropped for two copies on one disk.
func (h *History) confirmPlace(s *state, fresh shard.Copy, last shard.Archival) error {
	madeFor, err := h.recognise(s, fresh.Place, last)
	if err == nil && madeFor != fresh.Place && h.lookFor(fresh, madeFor) == nil {
		return fmt.Errorf("places %s and %s are one and the same: mount each at its own address", fresh.Place, madeFor)
	}
	return err
}

// An offer is copies that have been read back, and wait to be logged.
type offer struct {
	shard.Archival
	// query has those that another replica must open first.
	query peer.CopiesQuery
	until time.Duration

	// These belong to the replica's goroutine.
	seen  bool
	sayAt time.Duration
}

func (h *History) newOffer(a shard.Archival, hash segment.Hash, toBeSeen []shard.Copy) *offer {
	return &offer{Archival: a, query: peer.CopiesQuery{Hash: hash, Copies: toBeSeen}, until: h.Clock.Now() + offerFor,
		seen: len(toBeSeen) == 0 || len(h.Others) == 0}
}

// say sends the other replicas a message about an offer, unless it has just sent one.
func (h *History) say(o *offer, m peer.Message) {
	if h.Clock.Now() < o.sayAt {
		return
	}
	o.sayAt = h.Clock.Now() + askAgainAfter
	for _, id := range h.Others {
		h.Network.SendToReplica(id, m)
	}
}

var errUnseen = errors.New("no other replica can open what this one has uploaded: a folder must be shared, and mounted on every server")

// LookForCopies answers another replica, on another goroutine. It ignores one that it is still answering.
func (h *History) LookForCopies(to domain.ReplicaID, m *peer.CopiesQuery) {
	looking := h.archiver.looking[to]
	if h.Archive == nil || len(m.Copies) == 0 || looking == nil || looking.Load() {
		return
	}
	looking.Store(true)
	h.start(func() {
		defer looking.Store(false)
		for _, c := range m.Copies {
			if _, err := h.openCopy(h.archiver.ctx, c, m.Hash); err != nil {
				return
			}
		}
		h.Network.SendToReplica(to, &peer.CopiesSeen{Name: m.Copies[0].Name})
		h.Network.HurryToReplica(to)
	})
}

// NoteCopiesSeen takes the answer.
func (h *History) NoteCopiesSeen(m *peer.CopiesSeen) {
	for _, slot := range []*atomic.Pointer[offer]{&h.archiver.uploaded, &h.archiver.mended} {
		if o := slot.Load(); o != nil && !o.seen && o.query.Copies[0].Name == m.Name {
			o.seen = true
			o.sayAt = 0
		}
	}
}

// NoteCopiesMended keeps an edition for Upload to return, if this replica leads.
func (h *History) NoteCopiesMended(m *peer.CopiesMended) { h.archiver.edition = &m.Archival }

// offerMended has the copies that this replica has replaced seen, and then logged.
func (h *History) offerMended() {
	a := &h.archiver
	switch o := a.mended.Load(); {
	case o == nil || h.Clock.Now() < o.sayAt:
	case shard.ArchivalOn(h.state.rows, o.Number).Edition >= o.Edition:
		a.mended.Store(nil)
		a.scrubAt.Store(0) // others may be bad too
	case h.Clock.Now() >= o.until: // the segment is still in doubt, so it will be mended again
		a.mended.Store(nil)
		if !o.seen {
			h.noteOutcome(&a.checkFailure, checkFailed, errUnseen)
		}
	case o.seen:
		h.say(o, &peer.CopiesMended{Archival: o.Archival})
		a.edition = &o.Archival
	default:
		h.say(o, &o.query)
	}
}
