package node

import (
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// maxInbox bounds the messages that wait for the replica's side. Beyond it they
// are dropped, and that is handled like any other loss.
const maxInbox = 1 << 17

// An inbox passes deliveries from the door's side to the replica's.
type inbox struct {
	mu       sync.Mutex
	waiting  []peer.Delivery
	taken    []peer.Delivery
	messages int
	dropped  map[domain.ServerID]bool
}

func (in *inbox) put(d peer.Delivery) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.messages >= maxInbox {
		if in.dropped[d.From] {
			return
		} else if in.dropped == nil {
			in.dropped = map[domain.ServerID]bool{}
		}
		in.dropped[d.From] = true
		d.Messages = nil
		d.Lost = true
	}
	in.waiting = append(in.waiting, d)
	in.messages = in.messages + 1 + len(d.Messages)
}

// take returns what has arrived. It is good until the next call.
func (in *inbox) take() []peer.Delivery {
	clear(in.taken)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.taken, in.waiting = in.waiting, in.taken[:0] // the two buffers take turns
	in.messages = 0
	in.dropped = nil
	return in.taken
}
