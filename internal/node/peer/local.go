package peer

import (
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// maxLocal bounds the bytes that wait for Work. Beyond it they are dropped, and reported lost.
const maxLocal = 32 << 20

// local has the messages from this machine to itself. They never reach the wire. They are still
// encoded, so that no two goroutines share one, and no message behaves differently for having stayed at home.
type local struct {
	mu      sync.Mutex
	bodies  []localBody
	bytes   int
	dropped bool
}

type localBody struct {
	version version.Number
	bytes   []byte
}

func (l *local) put(body localBody) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropped = l.dropped || l.bytes >= maxLocal
	if !l.dropped {
		l.bodies = append(l.bodies, body)
		l.bytes += len(body.bytes)
	}
}

func (l *local) take() (bodies []localBody, dropped bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	bodies, dropped = l.bodies, l.dropped
	l.bodies = nil
	l.bytes = 0
	l.dropped = false
	return bodies, dropped
}

// Work flushes the paths that are due, and passes on what this machine has sent to itself.
// It reports whether messages are left to gather, and so whether it must soon be called again.
func (m *Mesh) Work(deliver func(Delivery)) (left bool) {
	left, _ = m.flush(m.order(), poller, nil)
	p := m.path(m.self)
	p.receiving.Lock()
	defer p.receiving.Unlock()
	bodies, dropped := m.local.take()
	for _, body := range bodies {
		now := m.clock.Now()
		c := codec.Reader(body.bytes)
		c.Version = body.version
		d := Delivery{From: m.self, At: now, Size: len(body.bytes), Letters: m.readLetters(m.self, c)}
		if c.Err() != nil {
			panic(c.Err())
		}
		if report := p.report.Load(); report != m.ownTaken {
			m.ownTaken = report
			d.NewLeaders = m.takeReport(m.self, report, now)
		}
		deliver(d)
	}
	if dropped {
		deliver(Delivery{From: m.self, At: m.clock.Now(), Lost: true})
	}
	return left
}
