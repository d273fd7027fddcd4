package door

import (
	"sync/atomic"
	"time"
)

// acknowledgeEvery is how often a stream may be told that its batch is still coming in.
const acknowledgeEvery = 50 * time.Millisecond

// A partial is what is known of the bytes that have come since a connection's last whole message.
type partial struct {
	since, toldAt time.Duration // the reader's; zero if none have

	whole   atomic.Bool             // a message has been taken since the reader last looked
	session atomic.Pointer[session] // the last that took a batch, unless it has ended
}

// noteRead tells a caller for how long its batch has been coming in. It leaves out reads so short that they may be TLS's or HTTP/2's own.
// Otherwise: a batch takes seconds on a slow line, with the ping behind it; the client takes the door for dead, and sends it all to another.
func (p *partial) noteRead(bytes int, now time.Duration) {
	s := p.session.Load()
	if s == nil || bytes < bytesPerRequest {
		return
	}
	whole := p.whole.Swap(false)
	if whole || p.since == 0 {
		p.since, p.toldAt = now, now
	} else if now-p.toldAt >= acknowledgeEvery {
		p.toldAt = now
		s.out.post(func(m *mail) { m.behind = now - p.since })
	}
}
