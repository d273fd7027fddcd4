package copier

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A link joins a receiver to a donor. It keeps pieces in order, and queues any number of them.
type link struct {
	bitsPerSecond int
	delay         time.Duration // each way
	loss          float64
	unreadable    bool
	sharers       int
	// during, if set, is called at every step. The receiver stands still while it reports true.
	during func(*link) (paused bool)

	now, freeAt time.Duration
	random      *rand.Rand
	requests    []arrival[*peer.BurstWanted]
	pieces      []arrival[*peer.Piece]

	carried      int
	longestQueue time.Duration // that a heartbeat would have met
	failures     int
}

type arrival[M any] struct {
	at      time.Duration
	message M
}

func (l *link) CopyFrom(domain.ReplicaID) int { return max(l.sharers, 1) }

func (l *link) HurryToReplica(domain.ReplicaID) {}

func (l *link) SendToReplica(_ domain.ReplicaID, m peer.Message) {
	const headers = 100
	piece := m.(*peer.Piece)
	l.carried += len(piece.Bytes)
	l.freeAt = max(l.freeAt, l.now) + l.timeFor(headers+len(piece.Bytes))
	l.longestQueue = max(l.longestQueue, l.freeAt-l.now)
	if l.random.Float64() >= l.loss {
		l.pieces = append(l.pieces, arrival[*peer.Piece]{l.freeAt + l.delay, piece})
	}
}

func (l *link) timeFor(size int) time.Duration {
	return time.Duration(8*size) * time.Second / time.Duration(l.bitsPerSecond)
}

// copies reports whether an item arrives whole within a time. It begins again whenever the donor fails, as the copy of a segment does.
func (l *link) copies(size int, within time.Duration) bool {
	source := rand.NewChaCha8([32]byte{})
	item := make([]byte, size)
	source.Read(item)
	l.random = rand.New(source)
	read := func(at []byte, size int) (Burst, error) {
		if l.unreadable {
			return Burst{}, io.ErrUnexpectedEOF
		}
		from, _ := binary.Varint(at)
		to := min(int(from)+size, len(item))
		return Burst{item[from:to], binary.AppendVarint(nil, int64(to)), to == len(item)}, nil
	}
	donor := &Donor{Network: l, Go: func(work func()) { work() }, MaxPiece: 256 << 10}
	receiver := Receiver{Sharers: l.CopyFrom}
	var got, next []byte
	receiver.Begin(0, 1, peer.Item{}, nil)
	for ; l.now < within; l.now += time.Millisecond {
		for len(l.requests) > 0 && l.requests[0].at <= l.now {
			donor.Answer(2, l.requests[0].message, read)
			l.requests = l.requests[1:]
		}
		if l.during != nil && l.during(l) {
			continue
		}
		for len(l.pieces) > 0 && l.pieces[0].at <= l.now {
			receiver.Receive(l.now, 1, l.pieces[0].message)
			l.pieces = l.pieces[1:]
		}
		if burst, arrived := receiver.Take(); arrived {
			got = append(got, burst.Bytes...)
			next = burst.Next
			if burst.Last {
				return bytes.Equal(got, item)
			}
		}
		if receiver.Failed(l.now) {
			l.failures++
			receiver.Begin(l.now, 1, peer.Item{}, next)
		}
		if wanted := receiver.Ask(l.now); wanted != nil && l.random.Float64() >= l.loss {
			l.requests = append(l.requests, arrival[*peer.BurstWanted]{l.now + l.delay, wanted})
		}
	}
	return false
}

func TestACopyUsesMostOfAnyLinkAndSendsNothingTwice(t *testing.T) {
	for _, speed := range []int{64e3, 256e3, 1e6, 3e6, 20e6, 100e6} {
		t.Run(fmt.Sprint(speed), func(t *testing.T) {
			l := &link{bitsPerSecond: speed, delay: 15 * time.Millisecond, during: func(l *link) bool {
				if l.carried == firstBurst { // which is sent before anything is known
					l.longestQueue = 0
				}
				return false
			}}
			size := min(4*speed, 40<<20)
			if !l.copies(size, l.timeFor(size)*3/2) || l.carried != size || l.longestQueue > 2*burstTime {
				t.Errorf("by %v the link has carried %d bytes for %d, and queued for up to %v", l.now, l.carried, size, l.longestQueue)
			}
			t.Logf("it used %d%% of the link", 100*l.timeFor(size)/l.now)
		})
	}
}

func TestAPauseMakesNothingComeTwice(t *testing.T) {
	const size = 20 << 20
	l := &link{bitsPerSecond: 20e6, during: func(l *link) bool { return l.now/(3*time.Second)%2 == 1 }}
	if !l.copies(size, time.Minute) || l.carried != size || l.failures > 0 {
		t.Errorf("by %v the link has carried %d bytes for %d, and the donor was given up %d times", l.now, l.carried, size, l.failures)
	}
}

func TestALinkThatTurnsSlowRepeatsAtMostOneBurst(t *testing.T) {
	const size = 8 << 20
	l := &link{bitsPerSecond: 1e9, during: func(l *link) bool {
		if l.carried > size/2 {
			l.bitsPerSecond = 500e3
		}
		return false
	}}
	if !l.copies(size, 3*time.Minute) || l.carried > size+2<<20 {
		t.Errorf("by %v the link has carried %d bytes for %d", l.now, l.carried, size)
	}
}

func TestACopyEndsOnABadLink(t *testing.T) {
	for name, l := range map[string]*link{
		"a fifth of the packets are lost": {bitsPerSecond: 10e6, loss: 0.2},
		"a round trip takes five seconds": {bitsPerSecond: 10e6, delay: 2500 * time.Millisecond},
	} {
		const size = 300 << 10
		if !l.copies(size, 2*time.Minute) || l.carried > 4*size {
			t.Errorf("%s: by %v the link has carried %d bytes for %d", name, l.now, l.carried, size)
		}
	}
}

func TestADonorThatIsSilentOrCannotReadIsGivenUp(t *testing.T) {
	for name, l := range map[string]*link{"silent": {bitsPerSecond: 1e6, loss: 1}, "unreadable": {bitsPerSecond: 1e6, unreadable: true}} {
		if l.copies(1000, 2*time.Second) || l.failures == 0 {
			t.Errorf("%s: it was not given up", name)
		}
	}
}

func TestAnEmptyItemIsCopied(t *testing.T) {
	if l := (&link{bitsPerSecond: 1e6}); !l.copies(0, time.Second) {
		t.Error("it did not arrive")
	}
}

func TestACopyThatSharesALinkQueuesOnlyItsShare(t *testing.T) {
	const size, sharers = 4 << 20, 8
	l := &link{bitsPerSecond: 3e6, delay: time.Millisecond, sharers: sharers}
	if !l.copies(size, l.timeFor(size)*3/2) || l.carried != size || l.longestQueue > 2*burstTime/sharers {
		t.Errorf("by %v the link has carried %d bytes for %d, and queued for up to %v", l.now, l.carried, size, l.longestQueue)
	}
}
