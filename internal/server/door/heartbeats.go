package door

import (
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/knob"
)

const heartbeatSlot, heartbeatSlots = 16 * time.Millisecond, 512

// heartbeats has a door speak just before an idle terminal would ping.
type heartbeats struct {
	mu    sync.Mutex
	slots [heartbeatSlots][]*session
	next  int
}

func (h *heartbeats) add(s *session, at time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	slot := &h.slots[min(max(int(at/heartbeatSlot)+1, h.next), h.next+heartbeatSlots-2)%heartbeatSlots]
	*slot = append(*slot, s)
}

func (d *Door) sendHeartbeats(now time.Duration) {
	h := &d.heartbeats
	for h.next <= int(now/heartbeatSlot) {
		h.mu.Lock()
		due := h.slots[h.next%heartbeatSlots]
		h.slots[h.next%heartbeatSlots] = nil
		h.next++
		h.mu.Unlock()
		for _, s := range due {
			o := &s.out
			after := time.Duration(s.pingAfter.Load())*time.Millisecond - 200*time.Millisecond
			o.mu.Lock()
			at, closed := o.last+after, o.closed
			if at <= now && after > 0 && knob.First.On() {
				o.unlockAndSend()
			} else {
				o.mu.Unlock()
			}
			if at <= now {
				at = now + max(after, 5*time.Second)
			}
			if !closed {
				h.add(s, at)
			}
		}
	}
}
