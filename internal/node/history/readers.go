package history

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/past"
)

const (
	// maxReaders is how many reads run at once. One member may have half of them.
	maxReaders = 4
	// passOnAfter is how long a read may wait here, for the log or for its turn, before another replica should try.
	passOnAfter = 400 * time.Millisecond
	// maxReported bounds the postings that one report looks at, since that is done on the replica's goroutine.
	maxReported = 1 << 14
)

// A read is a call that waits for its answer. Leaders' budgets bound how many there are.
type read struct {
	*peer.HistoryAsk
	door    domain.MachineID
	arrived time.Duration
	// What it will be answered from.
	state   *state
	recent  ledger.Recent
	lineage shard.Lineage
	far     bool // it needs the archive
}

// readers serves members in turn.
type readers struct {
	early []*read // for postings that this replica has yet to apply. It belongs to the replica's goroutine.

	mu            sync.Mutex
	lines         map[domain.MemberID]*line // those with a read that waits or runs
	turns         []*line                   // those with one that waits
	workers, most int

	answered, failed atomic.Int64
}

type line struct {
	member  domain.MemberID
	waiting []*read
	running int
}

// Ask takes a call that a door has brought. Work then sees to it.
func (h *History) Ask(door domain.MachineID, m *peer.HistoryAsk) {
	h.readers.early = append(h.readers.early, &read{HistoryAsk: m, door: door, arrived: h.Clock.Now()})
}

// FeedEnd returns the cursor of a shard's last posting.
func FeedEnd(s *shard.Shard) uint64 {
	return domain.CursorAt(s.Catalogue.Lives.Current(), s.Ledger.Recent().Count)
}

// PostingsAfter says whose feeds have grown since a cursor. It reads only memory.
func PostingsAfter(cursor uint64, s *shard.Shard) *peer.PostingsReport {
	recent, life := s.Ledger.Recent(), s.Catalogue.Lives.Current()
	_, after := domain.SplitCursor(cursor)
	report := &peer.PostingsReport{After: min(after, recent.Count), Through: recent.Count}
	if report.After+1 < recent.First() || report.Through-report.After > maxReported {
		report.After = report.Through
	}
	for number := report.After + 1; number <= report.Through; number++ {
		report.Owners = append(report.Owners, recent.Owner(number))
	}
	report.After = domain.CursorAt(life, report.After)
	report.Through = domain.CursorAt(life, report.Through)
	slices.Sort(report.Owners)
	report.Owners = slices.Compact(report.Owners)
	return report
}

// StartReads gives the calls that were taken to the readers. Work does that too.
func (h *History) StartReads(s *shard.Shard) {
	if len(h.readers.early) == 0 {
		return
	}
	recent, now := s.Ledger.Recent(), h.Clock.Now()
	h.readers.early = slices.DeleteFunc(h.readers.early, func(r *read) bool {
		if r.Through > recent.Count && now-r.arrived < passOnAfter {
			return false
		}
		r.state = h.state
		r.recent = recent
		r.lineage = s.Lineage()
		h.queue(&h.readers, r)
		return true
	})
}

func (h *History) queue(rs *readers, r *read) {
	if rs.add(r) {
		h.start(func() { h.serve(rs) })
	}
}

// add queues a read, and reports whether another worker should start.
func (rs *readers) add(r *read) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	member := r.Call.Caller.Member()
	l := rs.lines[member]
	if l == nil {
		if rs.lines == nil {
			rs.lines = map[domain.MemberID]*line{}
		}
		l = &line{member: member}
		rs.lines[member] = l
	}
	if len(l.waiting) == 0 {
		rs.turns = append(rs.turns, l)
	}
	l.waiting = append(l.waiting, r)
	if rs.workers == rs.most {
		return false
	}
	rs.workers++
	return true
}

// next ends a worker's last read, if any, and gives it another. With nil, the worker must end.
func (rs *readers) next(last *read) *read {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if last != nil {
		l := rs.lines[last.Call.Caller.Member()]
		l.running--
		if l.running == 0 && len(l.waiting) == 0 {
			delete(rs.lines, l.member)
		}
	}
	i := slices.IndexFunc(rs.turns, func(l *line) bool { return l.running < rs.most/2 })
	if i < 0 {
		rs.workers--
		return nil
	}
	l := rs.turns[i]
	r := l.waiting[0]
	l.waiting[0] = nil
	l.waiting = l.waiting[1:]
	l.running++
	rs.turns = slices.Delete(rs.turns, i, i+1)
	if len(l.waiting) > 0 {
		rs.turns = append(rs.turns, l)
	}
	return r
}

func (h *History) serve(rs *readers) {
	for r := rs.next(nil); r != nil; r = rs.next(r) {
		answer, err := h.answer(r)
		if errors.Is(err, errFar) {
			r.far = true
			h.queue(&h.farReaders, r)
			continue
		}
		if err != nil {
			answer = &r.InHistory
			h.readers.failed.Add(1)
		} else {
			h.readers.answered.Add(1)
		}
		h.Network.Send(r.door, &peer.Reply{Tag: r.Tag, Answer: answer})
		h.Network.Hurry(r.door)
	}
}

var errTooLate = errors.New("the read has waited too long")

func (h *History) answer(r *read) (call.Answer, error) {
	if h.Clock.Now()-r.arrived >= passOnAfter {
		return nil, errTooLate
	}
	if r.far {
		return h.answerFar(r)
	}
	return h.answerWith(r, h.lendNear(r))
}

func (h *History) answerWith(r *read, segments past.Segments) (answer call.Answer, err error) {
	defer store.Recover(&err)
	view := r.state.rows.Current()
	defer view.Close()
	k := shard.CatalogueOf(view)
	reader := past.Reader{Shard: h.Shard, Topology: h.Topology, Lineage: r.lineage, Recent: r.recent, Rows: view, Catalogue: k,
		Sealed: r.state.catalogue(view, k.Sealed.Number), Segments: segments, Hurried: h.hurried(r)}
	if r.state.failure.Load() == nil { // or its rows may not be those whose hash was logged
		reader.Undeleted = Undeleted(view, k)
	}
	return reader.Answer(r.Call, &r.InHistory)
}

// Undeleted returns how many of the segments that are sealed in a view still have their rows there.
func Undeleted(view *store.View, k *shard.Catalogue) uint64 {
	sealed := k.Sealed.Number
	return sealed - min(sealed, store.Collected(view))
}
