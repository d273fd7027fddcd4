package node

import (
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

const (
	// maxInbox bounds the messages that wait for the replica's side. Beyond it they
	// are dropped, and that is handled like any other loss.
	maxInbox = 1 << 17
	// Beyond maxInboxBytes, so are those of each machine that has more than ownBytes here. So
	// links that keep sending their windows to a slow leader do not keep its followers' answers out.
	maxInboxBytes, ownBytes = 64 << 20, 1 << 20
)

// An inbox passes deliveries from the door's side to the replica's.
type inbox struct {
	mu       sync.Mutex
	waiting  []peer.Delivery
	taken    []peer.Delivery
	messages int
	bytes    int
	bytesOf  map[domain.MachineID]int
	dropped  map[domain.MachineID]bool
}

func (in *inbox) put(d peer.Delivery) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.messages >= maxInbox || in.bytes >= maxInboxBytes && in.bytesOf[d.From] >= ownBytes {
		if in.dropped[d.From] {
			return
		} else if in.dropped == nil {
			in.dropped = map[domain.MachineID]bool{}
		}
		in.dropped[d.From] = true
		d.Letters = nil
		d.Size = 0
		d.Lost = true
	}
	if in.bytesOf == nil {
		in.bytesOf = map[domain.MachineID]int{}
	}
	in.bytes += d.Size
	in.bytesOf[d.From] += d.Size
	in.waiting = append(in.waiting, d)
	in.messages = in.messages + 1 + len(d.Letters)
}

// take returns what has arrived. It is good until the next call.
func (in *inbox) take() []peer.Delivery {
	clear(in.taken)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.taken, in.waiting = in.waiting, in.taken[:0] // the two buffers take turns
	in.messages = 0
	in.bytes = 0
	clear(in.bytesOf)
	in.dropped = nil
	return in.taken
}
