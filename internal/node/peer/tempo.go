package peer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// The beat slows while entries queue, whether for processors, networks or disks. Each commit then costs less of all three.
const (
	// A beat lasts beatPerQueueing times as long as the usual entry queues, up to maxBeat.
	beatPerQueueing = 2.5
	maxBeat         = 20 * time.Millisecond
	// The beat changes by whole units, so that machines seldom differ.
	beatUnit = 500 * time.Microsecond
	// A machine's queueing is an average over about queueingSpan.
	queueingSpan = time.Second
)

// tempo is what a machine needs to choose the length of the beat.
type tempo struct {
	least           time.Duration
	queued, entries atomic.Int64    // since the last Tick
	reported        []time.Duration // scratch space
}

// SetLeastBeat sets the length of the beat while nothing queues. It is zero at first. Call it before use.
func (m *Mesh) SetLeastBeat(length time.Duration) {
	m.tempo.least = length
	m.keepTime(m.clock.Now())
}

// NoteQueueing takes how much longer an entry took to be replicated than the quickest of late.
func (m *Mesh) NoteQueueing(d time.Duration) {
	m.tempo.queued.Add(int64(min(d, maxBeat)))
	m.tempo.entries.Add(1)
}

// measure moves Report.Queueing on.
func (t *tempo) measure(old, elapsed time.Duration) time.Duration {
	mean := time.Duration(t.queued.Swap(0) / max(t.entries.Swap(0), 1))
	return old + (mean-old)*min(elapsed, queueingSpan/8)/queueingSpan
}

// keepTime sets the beat by the median of the shards' leaders. Every machine has their
// reports, so all choose alike, and one machine that is in trouble does not slow the rest.
func (m *Mesh) keepTime(now time.Duration) {
	reported := m.tempo.reported[:0]
	for shard := range domain.ShardID(m.topology.Shards()) {
		if leader := m.Leader(shard).Replica; leader != 0 {
			reported = append(reported, m.path(m.topology.MachineOf(leader)).report.Load().Queueing.Truncate(fitnessUnit))
		}
	}
	m.tempo.reported = reported
	length := m.tempo.least
	if len(reported) > 0 {
		slices.Sort(reported)
		usual := reported[(len(reported)-1)/2]
		length = max(length, min(time.Duration(beatPerQueueing*float64(usual)), maxBeat).Truncate(beatUnit))
	}
	m.Beat.Set(length, m.phase(now)-now)
}
