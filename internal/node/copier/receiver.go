// Package copier moves a snapshot's rows, or a segment's file, from one replica to another at the speed of their link.
//
// The receiver asks for one burst at a time, and sizes each by how fast the last one arrived. So little is ever
// queued on the link, and a heartbeat waits behind at most one burst. Receivers that share a link each ask for their share of one.
// The donor keeps no state about a copy.
package copier

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

const (
	// burstTime is how long a burst should keep the link busy. With the time between two heartbeats, it is well within an election timeout.
	burstTime = 150 * time.Millisecond
	// firstBurst is asked for while nothing is known of the link.
	firstBurst = 32 << 10
	// minBurst has two pieces, so that it can be timed.
	minBurst = 2 * minPiece
	// probeAfter is how long a receiver waits for a piece before it asks whether any is still on its way.
	probeAfter = 500 * time.Millisecond
	// A donor is given up once it has been asked minPatience times in vain. That doubles each time, in case it is the link that is slow.
	minPatience, maxPatience = 3, 24
)

// A Burst is a stretch of an item.
type Burst struct {
	Bytes []byte
	Next  []byte // the place that follows it
	Last  bool
}

type phase uint8

const (
	ready    phase = iota // nothing that it asked for is on its way
	awaiting              // something may be
	holding               // a burst has arrived, and has yet to be taken
	refused               // the donor cannot read the item
)

// A Receiver copies one item at a time. It does no I/O: its owner sends what Ask returns, and writes what Take returns.
//
// Invariant (termination): it asks a donor for no bytes while earlier ones may be queued. It sends a probe instead, which is a request
// for nothing. A link keeps packets in order, so an answer to that shows that all before it has arrived or is lost.
// Otherwise: a burst is late, so it is sent twice; that makes the next one late; the link fills with repeats.
type Receiver struct {
	// Sharers, if set, notes that this receiver copies from a donor, and returns how many on its machine copy from that donor's machine.
	Sharers func(donor domain.ReplicaID) int

	donor  domain.ReplicaID
	wanted peer.BurstWanted
	phase  phase
	burst  Burst // so far

	size     int // of a burst that fills the link, or 0 for firstBurst
	share    int // of that, for the burst under way
	sharers  int // when that was chosen
	patience int

	probeAt time.Duration
	asks    int // since it last heard from the donor
	// The first piece of the burst had firstSize bytes, and came at firstAt.
	firstSize int
	firstAt   time.Duration
}

// Begin starts to copy an item from a place in it, and gives up any other.
func (r *Receiver) Begin(now time.Duration, donor domain.ReplicaID, item peer.Item, at []byte) {
	if r.silent(now) {
		r.patience = min(2*max(r.patience, minPatience), maxPatience)
	}
	if donor != r.donor {
		r.size = 0
	}
	if r.phase != awaiting {
		r.phase = ready
	}
	r.donor = donor
	r.wanted = peer.BurstWanted{Item: item, At: at, Request: r.wanted.Request + 1}
	r.burst = Burst{}
	r.probeAt = now
	r.asks = 0
}

// Ask returns what is to be sent to the donor now, or nil.
func (r *Receiver) Ask(now time.Duration) *peer.BurstWanted {
	switch {
	case r.phase == ready:
		r.phase = awaiting
		r.wanted.Request++
		r.wanted.Offset = len(r.burst.Bytes)
		if r.wanted.Offset == 0 { // the rest of a burst is of the same burst
			r.chooseShare()
		}
		r.wanted.Size = r.share
	case r.phase == awaiting && now >= r.probeAt:
		r.wanted.Size = 0
	default:
		return nil
	}
	r.asks++
	r.probeAt = now + probeAfter
	return new(r.wanted)
}

func (r *Receiver) chooseShare() {
	r.sharers = 1
	if r.Sharers != nil {
		r.sharers = r.Sharers(r.donor)
	}
	r.share = max(cmp.Or(r.size, firstBurst)/r.sharers, minBurst)
}

// Receive takes a piece, and reports whether it answers the last request.
func (r *Receiver) Receive(now time.Duration, from domain.ReplicaID, p *peer.Piece) bool {
	if w := &r.wanted; r.phase != awaiting || from != r.donor || p.Request != w.Request || p.Item != w.Item || !bytes.Equal(p.At, w.At) {
		return false
	}
	if len(p.Bytes) > 0 && p.Offset == 0 {
		r.patience = min(2*r.asks, maxPatience)
		r.firstSize = len(p.Bytes)
		r.firstAt = now
		r.burst.Bytes = slices.Grow(r.burst.Bytes, maxPieces*len(p.Bytes))
	}
	r.asks = 0
	r.probeAt = now + probeAfter
	inOrder := p.Offset == len(r.burst.Bytes)
	if inOrder {
		r.burst.Bytes = append(r.burst.Bytes, p.Bytes...)
	}
	switch {
	case p.Lacking:
		r.phase = refused
	case p.Size == 0, p.EndsBurst && !inOrder: // the rest was lost
		r.phase = ready
	case p.EndsBurst && p.Checksum != xxhash.Sum64(r.burst.Bytes):
		r.phase = ready
		r.burst = Burst{}
	case p.EndsBurst:
		r.phase = holding
		r.burst.Next = bytes.Clone(p.Next)
		r.burst.Last = p.Last
		r.resize(now - r.firstAt)
	}
	return true
}

// resize takes the time from a burst's first piece to its last. The donor sends them together, so
// that depends on the speed of the link, and neither on its length nor on the donor's disk.
func (r *Receiver) resize(took time.Duration) {
	size := len(r.burst.Bytes)
	interrupted, tooShort := r.wanted.Offset > 0, r.burst.Last && took < burstTime
	if interrupted || tooShort {
		return
	}
	fitting := int64(size-r.firstSize) * int64(burstTime) / int64(max(took, 1))
	r.size = max(int(min(fitting, 2*int64(size*r.sharers))), minBurst)
}

// Take returns the burst that has arrived, if one has. No other is asked for until then, so a slow disk slows the copy.
func (r *Receiver) Take() (_ Burst, arrived bool) {
	if r.phase != holding {
		return Burst{}, false
	}
	burst := r.burst
	r.phase = ready
	r.burst = Burst{}
	r.wanted.At = burst.Next
	return burst, true
}

// Failed reports whether another donor should be tried, if there is one.
func (r *Receiver) Failed(now time.Duration) bool { return r.phase == refused || r.silent(now) }

func (r *Receiver) silent(now time.Duration) bool {
	return r.phase == awaiting && now >= r.probeAt && r.asks >= max(r.patience, minPatience)
}
