package door

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/domain"
)

// journal/overload.md gives the reasons for these.
const (
	// queueTarget is the standing queue, in time, that a shard is allowed.
	queueTarget = 100 * time.Millisecond
	// A round lasts until it has both this length and these samples.
	roundLength  = 100 * time.Millisecond
	roundSamples = 4
	// A round that finds too few samples for this long says nothing of a queue.
	roundTimeout = 2 * time.Second
	// maxBase is the longest delay that is put down to distance.
	maxBase = 250 * time.Millisecond

	minWindow = 16
	// All windows together hold about this many requests at most.
	doorCapacity = 1 << 19

	retrySoon = 100 * time.Millisecond
	retryLate = 2 * time.Second
)

// A rank says how soon a request is shed. It multiplies the window.
type rank int

const (
	neverShed rank = 0
	shedFirst rank = 1 // new work, and polls
	shedLast  rank = 2
)

// A shedder keeps queues short, by bounding the requests that this door has in
// flight at each shard. Shards have separate windows, so that a slow or dead
// one costs the others nothing.
type shedder struct {
	maxWindow int

	mu      sync.Mutex
	windows []window
	held    map[holding]int
}

type holding struct {
	member domain.MemberID
	shard  domain.ShardID
}

// A window narrows while answers show a standing queue, and widens when they do not.
type window struct {
	size, inFlight int
	base           time.Duration // the delay with no queue
	retryAfter     time.Duration
	round
}

// A round looks only at requests sent since it began, so that one queue is not
// answered for twice, nor the backlog of an election at all.
type round struct {
	began          time.Duration
	quick, slow    int
	least          time.Duration
	admitted, shed int
}

func newShedder(shards int) *shedder {
	s := &shedder{maxWindow: min(max(doorCapacity/shards, 1<<12), 1<<16), windows: make([]window, shards), held: make(map[holding]int)}
	for i := range s.windows {
		s.windows[i] = window{size: s.maxWindow, base: maxBase, retryAfter: retrySoon}
	}
	return s
}

// admit takes room at each shard that a request involves, or says when to try
// again. A member may hold as much as remains free, so the heaviest are shed first.
func (s *shedder) admit(member domain.MemberID, shards []domain.ShardID, r rank, now time.Duration) (retryAfter time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, shard := range shards {
		w := &s.windows[shard]
		if now-w.began > roundTimeout {
			w.resize(2*w.size, s.maxWindow, now)
		}
		if s.held[holding{member, shard}] >= w.size*int(r)-w.inFlight {
			w.shed++
			return w.retryAfter + rand.N(w.retryAfter/2)
		}
	}
	for _, shard := range shards {
		s.held[holding{member, shard}]++
		s.windows[shard].inFlight++
		s.windows[shard].admitted++
	}
	return 0
}

// release gives back what admit took.
func (s *shedder) release(member domain.MemberID, shards []domain.ShardID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, shard := range shards {
		s.windows[shard].inFlight--
		if key := (holding{member, shard}); s.held[key] > 1 {
			s.held[key]--
		} else {
			delete(s.held, key)
		}
	}
}

// observe takes the delay of a logged request that a shard has served. If it
// may have waited for a voter, it can show that there is no queue, but not that there is one.
func (s *shedder) observe(shard domain.ShardID, sent, now time.Duration, mayHaveWaited bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w, delay := &s.windows[shard], now-sent
	w.base = min(w.base, delay)
	slow := delay > w.target()
	if sent < w.began || slow && mayHaveWaited {
		return
	}
	if w.quick+w.slow == 0 || delay < w.least {
		w.least = delay
	}
	if slow {
		w.slow++
	} else {
		w.quick++
	}
	if now-w.began >= roundLength && w.quick+w.slow >= roundSamples {
		w.endRound(s.maxWindow, now)
	}
}

func (w *window) target() time.Duration { return queueTarget + 2*w.base }

func (w *window) endRound(most int, now time.Duration) {
	size := w.size
	switch {
	case w.slow > w.quick && size == minWindow:
		// Shedding has not helped, so the shard may simply be farther away than it was.
		w.base = min(w.base+max(w.least-w.base, 0)/16, maxBase)
	case w.slow > w.quick:
		cut := min(max(float64(w.target())/float64(w.least), 0.5), 0.9)
		size = int(cut * float64(min(size, 2*w.inFlight)))
	case w.shed == 0 || w.least < w.target()/4:
		size += size / 2
	default:
		size += size / 16
	}
	w.resize(size, most, now)
}

func (w *window) resize(size, most int, now time.Duration) {
	w.size = min(max(size, minWindow), most)
	// The more is shed, the longer callers are asked to stay away.
	w.retryAfter = min(retrySoon*time.Duration(1+2*w.shed/(w.admitted+1)), retryLate)
	w.round = round{began: now}
}
