package door

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// journal/overload.md gives the reasons for these.
const (
	// queueTarget is the standing queue, in time, that a shard is allowed. Longer queues make
	// larger batches, which is how a cluster that is nearly full catches up after a fault.
	queueTarget = 300 * time.Millisecond
	// For so long after a cut a window widens only by a little. The answers that show a queue
	// come several rounds late, and by then a quick window would be five times too wide.
	waryFor = 3 * time.Second
	// A round lasts until it has both this length and these samples.
	roundLength  = 100 * time.Millisecond
	roundSamples = 4
	// A round that finds too few samples for this long says nothing of a queue.
	roundTimeout = 3 * time.Second
	bestHalfLife = 10 * time.Second
	// maxBase is the longest delay that is put down to distance.
	maxBase = 250 * time.Millisecond

	minWindow = 8
	// timeoutWindow is the narrowest that timeouts alone make a window.
	timeoutWindow = 64
	// A window is no wider than restingWindow, or headroom times what is in
	// flight. Otherwise a sudden flood would all be in before any answer showed it.
	restingWindow = 1024
	headroom      = 8
	// reserve is further room for members that hold none. Without it, chance
	// alone often fills a small window.
	reserve = 4
	// So many of a gateway's requests count as one towards its share, up to a quarter of a window. It
	// brings to one door what terminals spread over all, and in batches, which cost the door far less.
	gatewayShare = 8
	// All windows together hold about this many requests at most.
	doorCapacity = 1 << 19

	// Room counts as wanted for wantedFor after a refusal, or until the queue is as short as spareQueue.
	wantedFor  = 3 * time.Second
	spareQueue = 25 * time.Millisecond

	retrySoon = 100 * time.Millisecond
	retryLate = 3 * time.Second
)

// A rank says how soon a request is shed.
type rank int

const (
	neverShed   rank = iota
	shedDefiant      // anything from a caller that ignores refusals
	shedPoll         // a status read that does not wait for an outcome
	shedFirst        // new work
	shedLast
)

// room returns how much of a window a rank may use. Ranks differ only a little,
// or a flood of invented votes would leave others no room for proposals.
func (r rank) room(window int) int { return window + int(r-shedFirst)*window/8 }

// A shedder keeps queues short, by bounding the requests that this door has in
// flight at each shard. Shards have separate windows, so that a slow or dead
// one costs the others nothing.
type shedder struct {
	maxWindow int
	// relievedAt is when a shard that had been shedding was last found to have no queue.
	relievedAt atomic.Int64

	mu      sync.Mutex
	windows []window
	held    map[holding]share
}

// A holder is whose request takes room.
type holder struct {
	member  domain.MemberID
	gateway bool
}

type holding struct {
	member domain.MemberID
	shard  domain.ShardID
}

// A share is what one member has in flight at one shard.
type share struct{ terminals, gateways int }

// counts returns how much of a window a share is taken to fill.
func (s share) counts(window int) int {
	return s.terminals + max((s.gateways+gatewayShare-1)/gatewayShare, s.gateways-window/4)
}

func (s *shedder) hold(h holder, shard domain.ShardID, n int) {
	key := holding{h.member, shard}
	held := s.held[key]
	if h.gateway {
		held.gateways += n
	} else {
		held.terminals += n
	}
	if s.windows[shard].inFlight += n; held == (share{}) {
		delete(s.held, key)
	} else {
		s.held[key] = held
	}
}

// A window narrows while answers show a standing queue, and widens when they do not.
type window struct {
	size, inFlight int
	base           time.Duration // the delay with no queue
	retryAfter     time.Duration
	best           float64 // the highest recent rate of answers, a second
	// Requests sent before the last cut are not looked at, so that one queue is not answered for twice.
	cutAt time.Duration
	// A good client that is shed holds back, and leaves room. Until wantedUntil, none of it goes to the defiant.
	wantedUntil time.Duration
	round
}

// A round is the evidence for one change of a window.
type round struct {
	began          time.Duration
	first          sample
	quick, slow    int
	answers        int           // also those that are no evidence of a queue
	least, total   time.Duration // of the delays
	served         float64       // the sum of the rates, in requests a second, that slow samples show
	admitted, shed int
}

// A sample is one answer from a shard.
type sample struct {
	sent, answered time.Duration
	ahead          int  // requests in flight when it was sent
	mayHaveWaited  bool // for a voter or a lease; then it can show that there is no queue, but not that there is one
	mayHaveJumped  bool // the queue, as what finishes earlier work does; then it is the other way round
}

func (s sample) delay() time.Duration { return s.answered - s.sent }

func newShedder(shards int) *shedder {
	s := &shedder{maxWindow: min(max(doorCapacity/shards, 1<<12), 1<<16), windows: make([]window, shards), held: make(map[holding]share)}
	for i := range s.windows {
		s.windows[i] = window{size: restingWindow, base: maxBase, retryAfter: retrySoon}
	}
	return s
}

// admit takes room at each shard that a request involves, or says which is full
// and when to try again. A member may hold as much as remains free, so the heaviest
// are shed first. ahead is what was in flight at the first shard.
func (s *shedder) admit(h holder, shards []domain.ShardID, r rank, now time.Duration) (ahead int, full domain.ShardID, retryAfter time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, shard := range shards {
		w := &s.windows[shard]
		if now-w.began > roundTimeout {
			w.resize(2*w.size, s.maxWindow, now)
		}
		held, free := s.held[holding{h.member, shard}].counts(w.size), r.room(w.size)-w.inFlight
		if held == 0 {
			free += reserve
		}
		if r != neverShed && held >= free || r == shedDefiant && now < w.wantedUntil {
			if w.shed++; r != shedDefiant {
				w.wantedUntil = now + wantedFor
			}
			return 0, shard, w.retryAfter + rand.N(w.retryAfter/2)
		}
	}
	if len(shards) > 0 {
		ahead = s.windows[shards[0]].inFlight
	}
	if r != neverShed {
		for _, shard := range shards {
			s.hold(h, shard, 1)
			s.windows[shard].admitted++
		}
	}
	return ahead, 0, 0
}

// release gives back what admit took.
func (s *shedder) release(h holder, shards []domain.ShardID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, shard := range shards {
		s.hold(h, shard, -1)
	}
}

func (s *shedder) observe(shard domain.ShardID, latest sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w, delay := &s.windows[shard], latest.delay()
	w.base, w.answers = min(w.base, delay), w.answers+1
	slow := delay > w.target()
	if latest.sent < w.cutAt || slow && latest.mayHaveWaited || !slow && latest.mayHaveJumped {
		return
	}
	if w.quick+w.slow == 0 {
		w.first, w.least = latest, delay
	}
	w.least, w.total = min(w.least, delay), w.total+delay
	if slow {
		w.slow++
		w.served += float64(latest.ahead+1) / delay.Seconds() // Little's law
	} else {
		w.quick++
	}
	if latest.answered-w.first.answered >= roundLength && w.quick+w.slow >= roundSamples {
		wanted := latest.answered < w.wantedUntil
		if w.endRound(latest, s.maxWindow); wanted && w.wantedUntil == 0 {
			s.relievedAt.Store(int64(latest.answered))
		}
	}
}

// timedOut is all that a drowned shard shows. A dead one shows the same, and must
// find its window open when it is back, so timeouts narrow a window only so far.
func (s *shedder) timedOut(shard domain.ShardID, late sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w := &s.windows[shard]; late.sent >= w.cutAt {
		w.cutAt = late.answered
		w.resize(min(w.size, max(w.inFlight/2, timeoutWindow)), s.maxWindow, late.answered)
	}
}

func (s *shedder) narrowest() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.MinFunc(s.windows, func(a, b window) int { return a.size - b.size }).size
}

func (w *window) target() time.Duration { return queueTarget + 2*w.base }

func (w *window) endRound(last sample, most int) {
	size, queued := w.size, w.slow > 3*w.quick
	length := (last.answered - w.began).Seconds()
	w.best = max(float64(w.answers)/length, w.best*math.Exp2(-length/bestHalfLife.Seconds()))
	mean := w.total / time.Duration(w.quick+w.slow)
	if mean-w.base < spareQueue && w.wantedUntil < w.began+wantedFor {
		w.wantedUntil = 0
	}
	switch {
	case queued && w.first.delay()-last.delay() > (last.answered-w.first.answered)/4:
		// The queue is going by itself, as it does after an election.
	case queued && size == minWindow:
		// Shedding has not helped, so the shard may simply be farther away than it was.
		w.base = min(w.base+(w.least-w.base)/64, maxBase)
	case queued && w.inFlight <= minWindow:
		// This door has nothing to take out of the queue, if there is one.
	case queued:
		// One member fills half a window, and many fill it all.
		enough := min(int(1.5*w.served/float64(w.slow)*w.target().Seconds()), size-size/8)
		// A server that is short of CPU is slow however little is sent, so a window
		// that followed the delay alone would close. It keeps room for its recent best.
		size, w.cutAt = min(max(enough, int(w.best*queueTarget.Seconds())), size), last.answered
	case w.slow > w.quick:
		// The evidence is mixed.
	case w.cutAt != 0 && last.answered < w.cutAt+waryFor:
		size += max(size/16, 1)
	case mean < w.target()/2 || w.slow == 0 && w.shed == 0:
		size += size / 2
	default:
		size += size / 16
	}
	w.resize(size, most, last.answered)
}

func (w *window) resize(size, most int, now time.Duration) {
	w.size = max(min(size, most, max(restingWindow, headroom*w.inFlight)), minWindow)
	// The more is shed, the longer callers are asked to stay away.
	w.retryAfter = min(retrySoon*time.Duration(1+4*w.shed/(w.admitted+1)), retryLate)
	w.round = round{began: now}
}
