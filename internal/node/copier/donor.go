package copier

import (
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A burst is cut into as many as maxPieces, each of at least minPiece bytes and in a packet of its own.
const maxPieces, minPiece = 8, 512

// A Source reads an item from a place in it: at least size bytes, unless it ends sooner, and not many more.
type Source func(at []byte, size int) (Burst, error)

// Network is the mesh as a copy uses it, from any goroutine.
type Network interface {
	SendToReplica(to domain.ReplicaID, m peer.Message)
	HurryToReplica(to domain.ReplicaID)
	// CopyFrom serves as a Receiver's Sharers.
	CopyFrom(donor domain.ReplicaID) (sharers int)
}

// A Donor answers requests.
type Donor struct {
	Network Network
	// Go runs work on another goroutine.
	Go func(work func())
	// MaxPiece bounds a burst, and so the memory that a copy takes at each end.
	MaxPiece int

	answering sync.Map // has the replicas for which a burst is being read
}

// Answer sends what a receiver wants. It ignores one that it is still answering.
func (d *Donor) Answer(to domain.ReplicaID, wanted *peer.BurstWanted, read Source) {
	_, busy := d.answering.LoadOrStore(to, true)
	if busy {
		return
	}
	if wanted.Size <= 0 {
		d.send(to, []*peer.Piece{{BurstWanted: *wanted}})
		return
	}
	d.Go(func() {
		burst, err := read(wanted.At, min(wanted.Size, maxPieces*d.MaxPiece))
		if err != nil {
			d.send(to, []*peer.Piece{{BurstWanted: *wanted, Lacking: true}})
			return
		}
		d.send(to, piecesOf(burst, *wanted))
	})
}

func piecesOf(burst Burst, wanted peer.BurstWanted) (pieces []*peer.Piece) {
	rest := burst.Bytes[min(max(wanted.Offset, 0), len(burst.Bytes)):]
	for part := range slices.Chunk(rest, max(minPiece, (len(burst.Bytes)+maxPieces-1)/maxPieces)) {
		pieces = append(pieces, &peer.Piece{BurstWanted: wanted, Bytes: part})
		wanted.Offset += len(part)
	}
	if len(pieces) == 0 {
		pieces = append(pieces, &peer.Piece{BurstWanted: wanted})
	}
	end := pieces[len(pieces)-1]
	end.EndsBurst = true
	end.Last = burst.Last
	end.Next = burst.Next
	end.Checksum = xxhash.Sum64(burst.Bytes)
	return pieces
}

func (d *Donor) send(to domain.ReplicaID, pieces []*peer.Piece) {
	for i, piece := range pieces {
		if i == len(pieces)-1 { // it calls for the next request
			d.answering.Delete(to)
		}
		d.Network.SendToReplica(to, piece)
		d.Network.HurryToReplica(to)
	}
}
