package door

import "time"

// A caller whose invitations were dropped arrives again, which brings all that are still open. It must have voted since,
// or the same ones would take its room, and none must have been dropped for recallAfter, or that would only feed a flood.
const recallAfter = time.Second

func (d *Door) noteVote(c *caller) {
	first := c.missedAt.Load() != 0 && c.recalling.CompareAndSwap(false, true)
	if first {
		d.after(0, func() { d.recallInvitations(c) })
	}
}

func (d *Door) recallInvitations(c *caller) {
	if wait := time.Duration(c.missedAt.Load()) + recallAfter - d.now(); wait > 0 {
		d.after(wait, func() { d.recallInvitations(c) })
		return
	}
	c.missedAt.Store(0)
	c.recalling.Store(false)
	d.presence.Lock()
	defer d.presence.Unlock()
	if s := d.listener(c.id); s != nil {
		d.Backend.Arrive(c.id, s.listening)
	}
}
