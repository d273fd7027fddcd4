package node

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

const (
	// keepCutFor is how long an unread cut stops the disk from dropping old rows.
	keepCutFor = 10 * time.Minute
	// keepReleasedFor replaces that once a reader has finished. Two operators may have been given the same cut.
	keepReleasedFor = 5 * time.Second
	// maxCuts lets an audit run beside a backup. Beyond it, the oldest goes that is not being read, and a released one before any whose reader
	// may yet come. If all are being read, the newest goes, whose reader has least to lose.
	maxCuts = 3
)

// A cut is this replica's part of a picture of the whole cluster. Every packet
// on a link carries its sender's cut number, and a shard takes its own part
// before it logs anything from a packet with a higher one. So no part has
// received, or seen acknowledged, what another has yet to send or apply.
type cut struct {
	number  uint64
	view    CutView
	usedAt  time.Duration
	reads   int64
	keepFor time.Duration
	// readsAtRelease is how often it had been read when a reader last finished.
	readsAtRelease int64
}

// beingRead reports whether a reader that has not finished has lately used the cut, as each does every few seconds.
func (c *cut) beingRead(now time.Duration) bool {
	reads := c.view.Reads.Load()
	return reads > c.readsAtRelease && (reads != c.reads || now-c.usedAt <= keepReleasedFor)
}

// A CutView is the rows of a cut, and the segments that they name.
type CutView struct {
	*store.View
	Segments history.Lender
	Sources  *history.Sources
}

func (n *Replica) view() CutView {
	return CutView{n.Raft.View(), n.History.Lender(), n.History.Sources()}
}

// cuts are kept and dropped only by the replica's side.
type cuts struct {
	mu   sync.Mutex
	kept []*cut // oldest first
	// released has the numbers of the last few releases, since one can reach a follower before its cut does.
	released []uint64
	// As of the last round of work, the shard had applied so many entries, and had come to this cut.
	entries, reached atomic.Uint64
}

func (cs *cuts) drop(unwanted func(*cut) bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.kept = slices.DeleteFunc(cs.kept, func(c *cut) bool {
		if !unwanted(c) {
			return false
		}
		c.view.Close()
		return true
	})
}

func (cs *cuts) leastNeeded(now time.Duration) *cut {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	idle := slices.DeleteFunc(slices.Clone(cs.kept), func(c *cut) bool { return c.beingRead(now) })
	if len(idle) == 0 {
		return cs.kept[len(cs.kept)-1]
	}
	released := slices.IndexFunc(idle, func(c *cut) bool { return c.keepFor == keepReleasedFor })
	return idle[max(released, 0)]
}

func (n *Replica) keepCut(number uint64) {
	if len(n.cuts.kept) == maxCuts {
		spare := n.cuts.leastNeeded(n.Machine.Clock.Now())
		n.cuts.drop(func(c *cut) bool { return c == spare })
	}
	c := &cut{number: number, view: n.view(), usedAt: n.Machine.Clock.Now(), keepFor: keepCutFor}
	n.cuts.mu.Lock()
	defer n.cuts.mu.Unlock()
	if slices.Contains(n.cuts.released, number) {
		c.keepFor = keepReleasedFor
	}
	n.cuts.kept = append(n.cuts.kept, c)
}

func (n *Replica) expireCuts() {
	n.cuts.entries.Store(n.Shard.Progress.Entries)
	n.cuts.reached.Store(n.Shard.Cut)
	n.cuts.drop(func(c *cut) bool {
		if reads := c.view.Reads.Load(); reads != c.reads {
			c.reads = reads
			c.usedAt = n.Machine.Clock.Now()
		}
		return n.Machine.Clock.Now()-c.usedAt > c.keepFor
	})
}

// ReleaseCut says that a reader has finished with a cut. Any goroutine may call it.
func (n *Replica) ReleaseCut(number uint64) {
	n.cuts.mu.Lock()
	defer n.cuts.mu.Unlock()
	n.cuts.released = append(n.cuts.released[max(len(n.cuts.released)-maxCuts, 0):], number)
	for _, c := range n.cuts.kept {
		if c.number == number {
			c.keepFor = keepReleasedFor
			c.readsAtRelease = c.view.Reads.Load()
		}
	}
}

// ErrNoCut means that this replica has not applied a cut yet, or no longer keeps it.
var ErrNoCut = errors.New("this replica does not hold that cut")

// Cut returns the rows of a cut, for any goroutine to read. Reading panics with
// a rows.Failure if the replica lets them go; store.Recover makes that an error.
func (n *Replica) Cut(number uint64) (CutView, error) {
	n.cuts.mu.Lock()
	defer n.cuts.mu.Unlock()
	for _, c := range n.cuts.kept {
		if c.number == number {
			return c.view, nil
		}
	}
	return CutView{}, ErrNoCut
}

// HasPassed reports whether the replica has come to a cut, and so has it now or never will. Any goroutine may call it.
func (n *Replica) HasPassed(number uint64) bool { return n.cuts.reached.Load() >= number }

// ProgressTowards returns a number that rises while the replica is catching up to a cut, or 0 once it has passed it. Any goroutine may call it.
func (n *Replica) ProgressTowards(number uint64) uint64 {
	if n.HasPassed(number) {
		return 0
	}
	return n.cuts.entries.Load()
}
