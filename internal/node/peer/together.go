package peer

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/beat"
)

// A machine's leaders make their entries at the same moments. So its replicas have work at the same moments, all through
// the round, and so have its mates'. Whatever each would send or sync is left to the last of them to finish. A round then
// costs a machine the packets and syncs of one replica. journal/beat.md has the measurements.

// DueIn says when the replica will next work. That is 0 from when it is woken until it has finished.
func (p *Port) DueIn(wait time.Duration) { p.dueAt.Store(int64(p.clock.Now() + wait)) }

// Linger returns how much longer something that has been ready since some time should be left for the machine's other replicas to add to.
func (p *Port) Linger(since, now time.Duration) time.Duration {
	if !p.othersAtWork(p, now) {
		return 0
	}
	return since + p.LogBeat.Of(beat.Linger) - now
}

// othersAtWork leaves out a replica that has been at it for long. It may be stuck.
func (m *Mesh) othersAtWork(than *Port, now time.Duration) bool {
	ports, linger := m.open.Load(), m.LogBeat.Of(beat.Linger)
	if ports == nil || len(*ports) < 2 {
		return false
	}
	for _, port := range *ports {
		if since := now - time.Duration(port.dueAt.Load()); port != than && since >= 0 && since < linger {
			return true
		}
	}
	return false
}

// beginLinger is for a path that a replica has added to.
func (m *Mesh) beginLinger(p *path, now time.Duration) {
	p.lingersUntil.CompareAndSwap(0, int64(now+m.LogBeat.Of(beat.Linger)))
}
