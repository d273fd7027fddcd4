package peer

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A machine heard from within lately counts as reachable. That is long enough for a ping from every
// working machine, and short enough that packets from before a partition no longer count
// by the time that the first machine seems silent.
const lately = 400 * time.Millisecond

// A FailureDetector finds machines that have gone silent, and does not blame them
// when it is this machine that is isolated. It is not safe for concurrent use.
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

// Silent returns the machines that their leaders find dark. A shard may have no leader, so it also returns those that have
// said nothing for much longer. A majority must have been heard meanwhile, so a machine that is cut off, was frozen
// or has just started blames nobody. Call it many times a second.
func (d *FailureDetector) Silent() (silent []domain.MachineID) {
	m := d.mesh
	now := m.clock.Now()
	quiet := func(id domain.MachineID) time.Duration {
		return now + silence - time.Duration(max(m.path(id).alive.Load(), m.path(id).heard.Load()))
	}
	for _, id := range m.topology.Machines() {
		if id != m.self && (quiet(id) >= silence || m.saidToBeDark(id)) {
			silent = append(silent, id)
		}
	}
	reaches := func(id domain.MachineID) bool {
		return id == m.self || quiet(id) < lately && !slices.Contains(silent, id)
	}
	if m.topology.CutOff(reaches) || now-d.looked > lately {
		d.inTouch = now
	}
	d.looked = now
	if now-d.inTouch < silence {
		return nil
	}
	return silent
}
