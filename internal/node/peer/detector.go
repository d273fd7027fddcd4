package peer

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A server heard from within lately counts as reachable. That is long enough for a ping from every
// working server, and short enough that packets from before a partition no longer count
// by the time that the first server seems silent.
const lately = 400 * time.Millisecond

// A FailureDetector finds servers that have gone silent, and does not blame them
// when it is this server that is isolated. It is not safe for concurrent use.
type FailureDetector struct {
	mesh *Mesh
	// looked is when Silent was last called. Since inTouch, a majority has been reachable at every call.
	looked, inTouch time.Duration
}

// NewFailureDetector returns a detector that has yet to hear anyone.
func NewFailureDetector(m *Mesh) *FailureDetector {
	now := m.clock.Now()
	return &FailureDetector{mesh: m, looked: now, inTouch: now}
}

// Silent returns the servers that their leaders find dark. A shard may have no leader, so it also returns those that have
// said nothing for much longer. A majority must have been heard meanwhile, so a server that is cut off, was frozen
// or has just started blames nobody. Call it many times a second.
func (d *FailureDetector) Silent() (silent []domain.ServerID) {
	m := d.mesh
	now, heard := m.clock.Now(), 0
	for i := range m.paths {
		p, id := &m.paths[i], domain.ServerID(i+1)
		switch quiet := now + silence - time.Duration(max(p.alive.Load(), p.heard.Load())); {
		case id != m.self && m.saidToBeDark(id):
			silent = append(silent, id)
		case id == m.self || quiet < lately:
			heard++
		case quiet >= silence:
			silent = append(silent, id)
		}
	}
	if 2*heard <= len(m.paths) || now-d.looked > lately {
		d.inTouch = now
	}
	d.looked = now
	if now-d.inTouch < silence {
		return nil
	}
	return silent
}
