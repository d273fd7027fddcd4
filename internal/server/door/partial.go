package door

import "time"

// acknowledgeEvery is how often a stream may be told that its batch is still coming in.
const acknowledgeEvery = 50 * time.Millisecond

// A partial is what is known of the bytes that have come since a stream's last whole frame.
type partial struct {
	seenAt        time.Duration // of the last read that has been noted
	since, toldAt time.Duration // zero if none have
}

// acknowledge tells a caller for how long its batch has been coming in, if more of it has just come.
// Otherwise: a batch takes seconds on a slow line, with the ping behind it; the client takes the door for dead, and sends it all to another.
func (f *frames) acknowledge() {
	p, readAt := &f.partial, f.conn.under.readAt
	switch {
	case readAt == p.seenAt:
	case p.since == 0 || readAt-p.seenAt > stuckAfter: // TLS has bytes of its own, which begin no frame
		p.since, p.toldAt = readAt, readAt
	case readAt-p.toldAt >= acknowledgeEvery && f.session.begun:
		p.toldAt = readAt
		f.session.out.post(func(m *mail) { m.behind = readAt - p.since })
	}
	p.seenAt = readAt
}
