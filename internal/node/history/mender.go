package history

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/copier"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

const (
	// The scrub verifies one file after another. It rests for scrubRest times as long as the last took, and at least for scrubEvery.
	scrubEvery = time.Minute
	scrubRest  = 100
	// copyAgainAfter follows a copy for which no source would do.
	copyAgainAfter = time.Second
	// verifyAtOnce bounds a job, since files that are archived meanwhile need not be read.
	verifyAtOnce = 16
)

// A condition is what this process knows of a segment's file.
type condition uint8

const (
	unseen  condition = iota
	present           // it was just written, or its trailer has the right hash
	sound             // all of it has been verified, and it is synced
	suspect           // a read of it has failed
	lacking           // it is missing or damaged
)

// A mender sees that the replica has the segments that it must, and copies those that it lacks. It runs
// one job at a time, and only jobs touch files. Except for failed, it belongs to the replica's goroutine.
type mender struct {
	// own are the segments whose rows this replica lacks and that are not archived, in order.
	// offered are the same for the snapshot that it is to install.
	own, offered []shard.Seal
	listed       uint64 // the last that has been considered for own
	conditions   map[shard.Seal]condition
	partial      map[shard.Seal]int64 // how much of a lacking file has been copied
	// idle means that there is nothing to do but scrub, so Work need not look.
	idle bool

	job      chan func() // yields what is to be done about the job that runs, if any
	copying  *copying    // or nil
	receiver copier.Receiver
	copyAt   time.Duration
	// Copies and scrubs each go round, so that a segment which nobody has holds up no other.
	lastCopied, lastScrubbed uint64
	scrubAt                  time.Duration
	donors                   []domain.ReplicaID // the shard's other replicas, and its parent's
	unborn                   bool               // so a file that it lacks has yet to be copied
	donor                    int                // an index into donors, which is kept while it serves
	copied                   int64
	// swept means that no copy has left part of a file behind, as one does if its segment is archived meanwhile.
	swept bool

	mu     sync.Mutex
	failed map[shard.Seal]bool // reads
}

func (h *History) prepareMending() {
	h.mender.donors = slices.Concat(h.Others, h.Parents)
	h.mender.conditions = map[shard.Seal]condition{}
	h.mender.partial = map[shard.Seal]int64{}
	h.mender.failed = map[shard.Seal]bool{}
	h.mender.scrubAt = h.Clock.Now() + scrubEvery
	h.donor = &copier.Donor{Network: h.Network, Go: h.start, MaxPiece: h.Store.ChunkSize()}
}

// A Manifest lists the segments that go with a snapshot.
type Manifest []shard.Seal

func (m *Manifest) Fields(c *codec.Coder) { codec.Slice(c, (*[]shard.Seal)(m)) }

func sealsOn(view *store.View, after, through uint64) (seals []shard.Seal) {
	for number := after + 1; number <= through; number++ {
		seals = append(seals, shard.Seal{Number: number, Hash: shard.SegmentOn(view, number).Hash})
	}
	return seals
}

// Manifest lists the segments that a replica must have before it installs a snapshot.
// It depends on those rows alone, so no segment that is sealed meanwhile can be missed.
func (h *History) Manifest(view *store.View) []byte {
	m := Manifest(sealsOn(view, shard.CatalogueOf(view).Archived, store.Collected(view)))
	return codec.Append(nil, &m)
}

// Gather starts to copy what a manifest lists, in place of any earlier one.
func (h *History) Gather(encoded []byte) error {
	var m Manifest
	if err := codec.Decode(encoded, &m); err != nil {
		return err
	}
	h.mender.offered = m
	h.mender.idle = false
	return nil
}

// Gathered reports whether all that the last manifest lists is verified and synced.
func (h *History) Gathered() bool {
	return h.mender.count(h.mender.offered, sound) == len(h.mender.offered)
}

// Whole reports whether the replica has every segment that is in neither its rows nor the archive.
func (h *History) Whole() bool {
	m := &h.mender
	return m.idle || m.count(m.own, present, sound) == len(m.own)
}

func (m *mender) count(among []shard.Seal, in ...condition) (n int) {
	for _, g := range among {
		if slices.Contains(in, m.conditions[g]) {
			n++
		}
	}
	return n
}

// note is the only way to give a file a condition, since any change may call for a job.
func (m *mender) note(g shard.Seal, c condition) {
	m.conditions[g] = c
	m.idle = false
}

// load starts again from other rows.
func (m *mender) load(s *state) {
	view := s.rows.Current()
	defer view.Close()
	m.listed = store.Collected(view)
	m.own = sealsOn(view, shard.CatalogueOf(view).Archived, m.listed)
	m.offered = nil
	m.idle = false
}

// noteFailure may be called from any goroutine.
func (m *mender) noteFailure(g shard.Seal) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failed[g] = true
}

// update takes in what has been sealed, archived or misread since it was last called.
func (m *mender) update(s *state, archived uint64) {
	for collected := s.collected.Load(); m.listed < collected; {
		m.listed++
		g := shard.Seal{Number: m.listed, Hash: shard.SegmentOn(s.rows, m.listed).Hash}
		m.own = append(m.own, g)
		m.note(g, present)
	}
	for _, list := range []*[]shard.Seal{&m.own, &m.offered} {
		for len(*list) > 0 && (*list)[0].Number <= archived {
			delete(m.conditions, (*list)[0])
			delete(m.partial, (*list)[0])
			*list = (*list)[1:]
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for g := range m.failed {
		if m.conditions[g] == present || m.conditions[g] == sound {
			m.note(g, suspect)
		}
		delete(m.failed, g)
	}
}

// finishJob takes in the result of the job, if that has ended.
func (m *mender) finishJob() {
	if len(m.job) > 0 {
		then := <-m.job
		m.job = nil
		then()
	}
}

// mend starts the next job, if the last has ended.
func (h *History) mend(k *shard.Catalogue) {
	m, now := &h.mender, h.Clock.Now()
	m.finishJob()
	m.update(h.state, k.Archived)
	if m.copying != nil && m.job == nil {
		h.continueCopy(now)
	}
	if m.copying == nil && m.job == nil && !m.idle {
		h.chooseJob(now)
	}
	if m.copying == nil && m.job == nil && now >= m.scrubAt {
		h.scrub(now)
	}
}

func (h *History) chooseJob(now time.Duration) {
	m := &h.mender
	var unopened, unverified, wanted []shard.Seal
	for i, g := range slices.Concat(m.own, m.offered) {
		switch c, offered := m.conditions[g], i >= len(m.own); {
		case c == lacking:
			wanted = append(wanted, g)
		case c == suspect, offered && c != sound:
			unverified = append(unverified, g)
		case c == unseen:
			unopened = append(unopened, g)
		}
	}
	switch {
	case len(unopened) > 0: // a start reads only trailers, so that it stays short
		h.examine(unopened, present)
	case len(unverified) > 0:
		h.examine(unverified[:min(len(unverified), verifyAtOnce)], sound)
	case len(wanted) == 0:
		m.idle = true
	case now >= m.copyAt:
		h.beginCopy(nextAfter(wanted, m.lastCopied))
	}
}

// nextAfter goes round a list that is not empty.
func nextAfter(list []shard.Seal, number uint64) shard.Seal {
	return list[max(0, slices.IndexFunc(list, func(g shard.Seal) bool { return g.Number > number }))]
}

func (h *History) scrub(now time.Duration) {
	m := &h.mender
	m.scrubAt = now + scrubEvery
	if m.idle && !m.swept {
		clear(m.partial)
		h.runJob(h.Files.removePartials, func() { m.swept = true })
		m.scrubAt = now
	} else if len(m.own) > 0 {
		g := nextAfter(m.own, m.lastScrubbed)
		m.lastScrubbed = g.Number
		h.examine([]shard.Seal{g}, sound)
	}
}

// examine finds out whether files are in a condition, or lacking.
func (h *History) examine(list []shard.Seal, hoped condition) {
	m, began := &h.mender, h.Clock.Now()
	errs, partial := make([]error, len(list)), make([]int64, len(list))
	h.runJob(func() {
		for i, g := range list {
			errs[i] = h.Files.check(Name(g.Number, g.Hash), g, hoped == sound)
			if errs[i] != nil {
				partial[i] = h.Files.partialSize(g)
			}
		}
		if err := h.Files.syncFolder(); err != nil { // the last process may have been killed just after a rename
			errs = slices.Repeat([]error{err}, len(list))
		}
	}, func() {
		for i, g := range list {
			m.note(g, hoped)
			if errs[i] != nil {
				m.note(g, lacking)
				m.partial[g] = partial[i]
			}
			if errs[i] != nil && slices.Contains(m.own, g) && !m.unborn {
				h.Log.Error("a segment of history is missing or damaged; copying it again", "segment", g.Number, "error", errs[i])
			}
		}
		now := h.Clock.Now()
		m.scrubAt = max(m.scrubAt, now+(now-began)*scrubRest)
	})
}

// runJob runs work on another goroutine, and afterwards then on the replica's.
func (h *History) runJob(work, then func()) {
	done := make(chan func(), 1)
	h.mender.job = done
	h.start(func() {
		work()
		done <- then
		h.Wake()
	})
}

func (m *mender) healthProblems() (problems []string) {
	if n := m.count(m.own, lacking); n > 0 && !m.unborn {
		problems = append(problems, fmt.Sprintf("%d of its segments of history are missing or damaged, and it is copying them from other replicas: "+
			"empty no other disk of its shard until it has", n))
	}
	if n := m.count(m.offered, lacking); n > 0 {
		problems = append(problems, fmt.Sprintf("it must copy %d segments of history from other replicas before it can catch up", n))
	}
	return problems
}
