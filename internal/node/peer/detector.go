package peer

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// lately is enough for a ping from every server that works, and too little for
// the packets from before a cut to count when the first server seems silent.
const lately = 400 * time.Millisecond

// A FailureDetector tells another server's silence from this one's deafness. It is for one goroutine.
type FailureDetector struct {
	mesh *Mesh
	// inTouch is since when a majority has always been heard from lately.
	looked, inTouch time.Duration
}

// NewFailureDetector returns a lookout that has yet to hear anyone.
func NewFailureDetector(m *Mesh) *FailureDetector {
	now := m.clock.Now()
	return &FailureDetector{mesh: m, looked: now, inTouch: now}
}

// Silent returns the servers that have said nothing for a time throughout which
// a majority was heard. So a server that is cut off, was frozen or has just
// started blames nobody. Call it many times a second.
func (l *FailureDetector) Silent() (silent []domain.ServerID) {
	m := l.mesh
	now, heard := m.clock.Now(), 0
	for i := range m.paths {
		p, id := &m.paths[i], domain.ServerID(i+1)
		switch quiet := now + silence - time.Duration(max(p.alive.Load(), p.heard.Load())); {
		case id == m.self || quiet < lately:
			heard++
		case quiet >= silence:
			silent = append(silent, id)
		}
	}
	if 2*heard <= len(m.paths) || now-l.looked > lately {
		l.inTouch = now
	}
	if l.looked = now; now-l.inTouch < silence {
		return nil
	}
	return silent
}
