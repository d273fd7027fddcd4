package peer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// The beat slows while entries queue, whether for processors, networks or disks. Each commit then costs less of all three.
const (
	// A beat lasts beatPerQueueing times as long as the usual entry queues beyond what is harmless, up to maxBeat.
	beatPerQueueing = 3
	maxBeat         = 20 * time.Millisecond
	// The beat changes by whole units, so that machines seldom differ.
	beatUnit = 500 * time.Microsecond
	// A machine's queueing is an average over about queueingSpan.
	queueingSpan = time.Second
	// A lock's queue moves one place in a beat, however much is batched. So while a machine's leaders make briskFrom
	// hand-offs in about briskSpan, the beat sheds its least length, down to one part in briskShare of that.
	// Leaders keep the whole beat, which a release skips anyway. Otherwise every shard would sync for each call.
	briskFrom, briskSpan = 16, 250 * time.Millisecond
	briskShare           = 8
)

// Hosts and networks that merely jitter look like queues, and a slower beat would only add to their delay. So up to mostJitter is harmless
// while processors are at most roomyUpTo per cent busy. That falls to leastJitter at crowdedFrom.
const (
	leastJitter, mostJitter = 2 * time.Millisecond, 7 * time.Millisecond
	roomyUpTo, crowdedFrom  = 55, 70
)

// Replicas that share a host also share a budget of about 7,000 syncs a second. Queueing alone would let them take
// twice that, which fills the disk and several processors, and shortens no wait.
const (
	// A beat lasts at least beatPerSync for each of a host's replicas that writes in it.
	beatPerSync = 140 * time.Microsecond
	// Replicas of one machine share their syncs and packets, and each then costs only beatPerSharer.
	beatPerSharer = 100 * time.Microsecond
	// Beyond tightFrom per cent of the processors' time, each tightStep adds as much again.
	tightFrom, tightStep = 80, 10
	// How often replicas write is an average over about writingSpan. That is short, so that a sudden load leaves no backlog.
	writingSpan = 200 * time.Millisecond
)

// tempo is what a machine needs to choose the length of the beat.
type tempo struct {
	least           time.Duration
	busy            atomic.Int64    // per cent
	usual           time.Duration   // of what NoteQueueing takes
	queued, entries atomic.Int64    // since the last Tick
	handOffs        atomic.Int64    // likewise
	sharers         atomic.Int64    // the replicas on its host
	briskness       float64         // the hand-offs of about the last briskSpan
	reported        []time.Duration // scratch space
}

// SetLeastBeat sets the length of the beat while nothing queues. It is zero at first. Call it before use.
func (m *Mesh) SetLeastBeat(length time.Duration) {
	m.tempo.least = length
	m.keepTime()
}

// NoteQueueing takes how much longer an entry took to be replicated than the quickest of late.
func (m *Mesh) NoteQueueing(d time.Duration) {
	m.tempo.queued.Add(int64(min(d, maxBeat)))
	m.tempo.entries.Add(1)
}

// NoteBusy takes how many per cent of their time the machine's processors have lately been busy, with any program.
func (m *Mesh) NoteBusy(percent int) { m.tempo.busy.Store(int64(percent)) }

// Busy returns what NoteBusy was last told.
func (m *Mesh) Busy() int { return int(m.tempo.busy.Load()) }

// ShareHostWith says how many replicas the machine's host has, its own included.
func (m *Mesh) ShareHostWith(replicas int) { m.tempo.sharers.Store(int64(replicas)) }

// affordable returns Report.Affordable. The host's other replicas are taken to write as often as this machine's.
func (t *tempo) affordable(ports []*Port) time.Duration {
	writers := 0.0
	for _, p := range ports {
		writers += p.writes.share * float64(t.sharers.Load()) / float64(len(ports))
	}
	tightness := 1 + float64(max(t.busy.Load()-tightFrom, 0))/tightStep
	each := beatPerSync
	if len(ports) > 1 {
		each = beatPerSharer
	}
	return time.Duration(writers * tightness * float64(each))
}

// writes is how often a replica writes its log.
type writes struct {
	last    atomic.Int64
	covered atomic.Int64 // the time since the last Tick that came within a beat before a write
	share   float64      // of the beats that have lately had one; under the mesh's reporting
}

func (w *writes) note(now, beat time.Duration) {
	w.covered.Add(min(int64(now)-w.last.Swap(int64(now)), int64(beat)))
}

func (w *writes) measure(elapsed time.Duration) {
	average(&w.share, time.Duration(w.covered.Swap(0)), elapsed, writingSpan)
}

func (t *tempo) harmless() time.Duration {
	beyond := min(max(t.busy.Load(), roomyUpTo), crowdedFrom) - roomyUpTo
	return mostJitter - (mostJitter-leastJitter)*time.Duration(beyond)/(crowdedFrom-roomyUpTo)
}

// measure returns Report.Queueing. A machine that has a host to itself, and processors to spare, is short of nothing that a slower beat
// would give it: however long its disk takes, it makes one shared sync at a time.
func (t *tempo) measure(elapsed time.Duration, replicas int) time.Duration {
	mean := time.Duration(t.queued.Swap(0) / max(t.entries.Swap(0), 1))
	t.usual += (mean - t.usual) * min(elapsed, queueingSpan/8) / queueingSpan
	if alone := t.sharers.Load() == int64(replicas); alone && t.busy.Load() <= roomyUpTo {
		return 0
	}
	return max(t.usual-t.harmless(), 0)
}

// NoteHandOff says that a lease was released as soon as its waiter had it.
func (m *Mesh) NoteHandOff() { m.tempo.handOffs.Add(1) }

// measureBrisk moves Report.Brisk on.
func (t *tempo) measureBrisk(was bool, elapsed time.Duration) bool {
	t.briskness *= 1 - float64(min(elapsed, briskSpan))/float64(briskSpan)
	t.briskness += float64(t.handOffs.Swap(0))
	return t.briskness >= briskFrom || was && t.briskness >= briskFrom/2
}

// keepTime sets the beat by the median of the shards' leaders. Every machine has their
// reports, so all choose alike, and one machine that is in trouble does not slow the rest.
func (m *Mesh) keepTime() {
	reported, brisk := m.tempo.reported[:0], false
	for shard := range domain.ShardID(m.topology.Shards()) {
		if leader := m.Leader(shard).Replica; leader != 0 {
			report := m.path(m.topology.MachineOf(leader)).report.Load()
			reported = append(reported, max(beatPerQueueing*report.Queueing.Truncate(fitnessUnit), report.Affordable))
			brisk = brisk || report.Brisk
		}
	}
	m.tempo.reported = reported
	length := m.tempo.least
	if len(reported) > 0 {
		slices.Sort(reported)
		usual := reported[(len(reported)-1)/2]
		length = max(length, min(usual, maxBeat).Truncate(beatUnit))
	}
	m.LogBeat.Set(length)
	if brisk {
		length = max(length-m.tempo.least, m.tempo.least/briskShare)
	}
	m.Beat.Set(length)
}
