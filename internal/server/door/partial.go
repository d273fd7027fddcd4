package door

import (
	"sync/atomic"
	"time"
)

// acknowledgeEvery is how often a stream may be told that its batch is still coming in.
const acknowledgeEvery = 50 * time.Millisecond

// A partial is what is known of the bytes that have come since a stream's last whole message.
type partial struct {
	seenAt        time.Duration // of the last read that has been noted
	since, toldAt time.Duration // zero if none have
}

// acknowledge tells a caller for how long its batch has been coming in, if more of it has just come.
// Otherwise: a batch takes seconds on a slow line, with the ping behind it; the client takes the door for dead, and sends it all to another.
func (p *partial) acknowledge(s *session, readAt time.Duration) {
	switch {
	case readAt == p.seenAt:
	case p.since == 0 || readAt-p.seenAt > stuckAfter: // TLS has bytes of its own, which begin no frame
		p.since, p.toldAt = readAt, readAt
	case readAt-p.toldAt >= acknowledgeEvery:
		p.toldAt = readAt
		s.out.post(func(m *mail) { m.behind = readAt - p.since })
	}
	p.seenAt = readAt
}

// A grpcPartial is a partial for a connection whose messages are taken by other goroutines than its reader.
type grpcPartial struct {
	partial                         // the reader's
	whole   atomic.Bool             // a message has been taken since it last looked
	session atomic.Pointer[session] // the last that took a batch, unless it has ended
}

// noteRead leaves out reads so short that they may be HTTP/2's own.
func (g *grpcPartial) noteRead(bytes int, now time.Duration) {
	s := g.session.Load()
	if s == nil || bytes < bytesPerRequest {
		return
	}
	whole := g.whole.Swap(false)
	if whole {
		g.partial = partial{}
	}
	g.acknowledge(s, now)
}
