package leader

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A parent's leader splits its shard once the child has nearly caught up: it stops proposing, waits until the child
// has applied all that the shard has, and logs the split. If that takes too long it goes back to work, and nothing has changed.

const (
	// wantedFor is how long after an operator's last call a copy may be begun.
	wantedFor = 10 * time.Second
	// A child is near if each of its replicas has applied what the parent had between one and two marks ago.
	// Marks are nearWithin and a round apart: a distant child is some round trips behind, however well it keeps up.
	nearWithin = 300 * time.Millisecond
	// firstPause is how long the shard waits for its child, and restAfterPause how long it then works before it tries again.
	firstPause, restAfterPause = 400 * time.Millisecond, 2 * time.Second
	// Each further pause is that much longer, since slow rounds may need it. The longest is still shorter than a door waits.
	longestPause = 3 * firstPause
)

type splitPhase uint8

const (
	working splitPhase = iota
	awaitingChild
	splitLogged // this Leader makes no further entry
)

type splitting struct {
	phase splitPhase
	// until is when the pause ends or, while it works, the rest.
	until, wantedUntil time.Duration
	tooShort           time.Duration // the last pause, if that ran out
	copies             map[domain.ReplicaID]heardCopy
	// The shard had applied so many entries at markedAt, and at the mark before.
	marked, earlier uint64
	markedAt        time.Duration

	// logged is the count of shards that the entries so far lead to.
	logged int
	// dividedAt is the count since which the shard has had its present buckets, or 0 if it has never split.
	dividedAt int
}

func (s *splitting) nextPause() time.Duration { return min(s.tooShort+firstPause, longestPause) }

type heardCopy struct {
	peer.CopyReport
	at    time.Duration
	ahead time.Duration // its wall clock, of the shard's
}

func (l *Leader) initSplits() {
	l.splitting = splitting{logged: l.shard.Topology.Shards(), copies: map[domain.ReplicaID]heardCopy{}}
	if forks := l.shard.Lineage().Forks; len(forks) > 0 {
		l.splitting.dividedAt = int(forks[len(forks)-1].Child) + 1
	}
}

// misrouted reports whether an ask was routed before the shard last split, in a way that matters. The door sends
// one about a key to the child by itself. One of several to every shard is refused, since none of them went to the child.
//
// Invariant (atomicity): so a key has one owner at every moment, and no change for all shards misses a new one.
func (l *Leader) misrouted(a *ask) bool {
	address := call.AddressOf(a.call.Request)
	if address == nil {
		return a.call.Request.Shard(l.shard.Topology) != l.shard.Self
	}
	stale := address.Among != 0 && address.Among < l.splitting.dividedAt
	if stale {
		l.reply(a, domain.Refuse(domain.Unavailable, "shard %d has just split: ask again", l.shard.Self))
	}
	return stale
}

// WantsToSplit reports whether an operator has lately asked for that.
func (l *Leader) WantsToSplit() bool { return l.Clock.Now() < l.splitting.wantedUntil }

// NoteCopy takes a report from a replica of an unborn shard.
func (l *Leader) NoteCopy(from domain.ReplicaID, m *peer.CopyReport) {
	s, now := &l.splitting, l.Clock.Now()
	wall := l.calendar.at.Wall + domain.WallTime(l.now().Sub(l.calendar.at.Lease))
	s.copies[from] = heardCopy{*m, now, time.Duration(m.Wall - wall)}
	if now-s.markedAt >= nearWithin+l.pace.quickest.Get() {
		s.earlier = cmp.Or(s.marked, l.shard.Progress.Entries)
		s.marked = l.shard.Progress.Entries
		s.markedAt = now
	}
}

func (l *Leader) receiveSplit(a *ask, r *call.Split) {
	switch topology := l.shard.Topology; {
	case topology.Born(r.Child):
		l.reply(a, &domain.Done{})
	case int(r.Child) != topology.Shards() || l.shard.NextParent() != l.shard.Self:
		l.reply(a, domain.Refuse(domain.Busy, "shard %d must be born before shard %d", topology.Shards(), r.Child))
	default:
		if obstacle := l.obstacleToSplit(r.Child); obstacle != "" {
			l.reply(a, domain.Refuse(domain.Busy, "%s", obstacle))
			return
		}
		l.enqueue(a, call.Control)
	}
}

// obstacleToSplit says what the split must wait for, if anything.
func (l *Leader) obstacleToSplit(child domain.ShardID) string {
	switch k, unaware := &l.shard.Catalogue, l.Growth.Unaware(child); {
	case l.shard.Ends.Oldest(l.shard.Version) < version.Second:
		return "the cluster is still at version 1: run tollgate upgrade finish"
	case k.Stage() != shard.Recovered:
		return "the cluster is being restored: finish that first, with tollgate recover"
	case l.LostData():
		return "a shard has lost data: see tollgate status"
	case len(unaware) > 0 || int(child) >= l.shard.Topology.ListedShards():
		return fmt.Sprintf("the cluster files of servers %v do not list shard %d: copy the present one there", unaware, child)
	}
	l.splitting.wantedUntil = l.moment + wantedFor
	for other := range domain.ShardID(len(l.links)) {
		if l.shard.Ends.Stalled(other, l.now()) > 0 {
			return fmt.Sprintf("shard %d is not answering", other)
		}
	}
	return l.obstacleInChild(child)
}

func (l *Leader) obstacleInChild(child domain.ShardID) string {
	s, topology, punctual := &l.splitting, l.shard.Topology, 0
	for _, id := range topology.Replicas(child) {
		switch c, heard := s.copies[id]; {
		case !heard || l.moment-c.at > 2*nearWithin:
			return fmt.Sprintf("shard %d's replica on server %d is not running", child, topology.MachineOf(id))
		case c.Entries == 0:
			return fmt.Sprintf("shard %d is copying its parent's rows", child)
		case c.Entries < s.earlier:
			return fmt.Sprintf("shard %d is catching up with its parent's log", child)
		case !c.Fit:
			return fmt.Sprintf("shard %d's replica on server %d still lacks history, witnesses, room or its first backup", child, topology.MachineOf(id))
		case c.ahead <= closeEnough && c.ahead >= -closeEnough-nearWithin:
			punctual++
		}
	}
	switch {
	case 2*punctual <= len(topology.Replicas(child)): // Otherwise it takes the difference for time without a leader, and holds time out early.
		return fmt.Sprintf("the clocks of servers %v differ from shard %d's: set them", topology.MachinesOf(child), l.shard.Self)
	case s.phase != working:
		return "splitting"
	case l.moment < s.until:
		return fmt.Sprintf("shard %d did not catch up within %v, so its parent has gone back to work for a moment", child, s.tooShort)
	}
	return ""
}

// pauseForSplit follows the recording of the operator's call.
func (l *Leader) pauseForSplit(a *ask) {
	if s := &l.splitting; s.phase == working && l.moment >= s.until {
		s.phase = awaitingChild
		s.until = l.moment + s.nextPause()
	}
	l.reply(a, domain.Refuse(domain.Busy, "splitting"))
}

// paused reports whether the shard is waiting to split, and ends a pause that has lasted too long.
func (l *Leader) paused() bool {
	s := &l.splitting
	if s.phase == awaitingChild && l.Clock.Now() >= s.until {
		s.phase = working
		s.until += restAfterPause
		s.tooShort = s.nextPause()
	}
	return s.phase != working
}

// splitDue is Due during the pause.
func (l *Leader) splitDue() time.Duration {
	s := &l.splitting
	if s.phase == splitLogged {
		return tickEvery
	}
	for _, id := range l.shard.Topology.Replicas(domain.ShardID(l.shard.Topology.Shards())) {
		if c := s.copies[id]; len(l.inFlight) == 0 && l.shard.Progress == (shard.Progress{Entries: c.Entries, Checksum: c.Checksum}) {
			return 0
		}
	}
	return max(min(s.until-l.Clock.Now(), tickEvery), 1)
}

func (l *Leader) proposeSplit() *shard.Entry {
	l.splitting.phase = splitLogged
	r := &round{entry: *l.shard.NextSplit(l.Network.IDTime())}
	l.inFlight = append(l.inFlight, r)
	return &r.entry
}

// behindOnSplits reports whether there is word of another shard's split that the log lacks.
func (l *Leader) behindOnSplits() bool {
	return l.Growth != nil && l.Growth.Growth().Shards > l.splitting.logged && l.shard.Topology.ListedShards() > l.splitting.logged
}

// logSplits has an entry take in those splits. It comes before the entry is dated.
func (l *Leader) logSplits(e *shard.Entry) {
	if !l.behindOnSplits() {
		return
	}
	word := l.Growth.Growth()
	l.splitting.logged = min(word.Shards, l.shard.Topology.ListedShards())
	l.version = max(l.version, version.Second)
	l.comeAfter(word.Cut, word.Clock)
	e.Cut = max(e.Cut, word.Cut)
	e.Split = &shard.Split{Shards: l.splitting.logged}
}

// cloneLinks follows the applying of such an entry. What a parent acknowledged before it split, its child has applied too.
func (l *Leader) cloneLinks() {
	for len(l.links) < l.shard.Topology.Shards() {
		child := domain.ShardID(len(l.links))
		k := l.newLink(child)
		k.acked = l.links[l.shard.Topology.Sharding().ParentOf(child)].acked
		k.rewind()
		l.links = append(l.links, k)
	}
	l.lookOut()
}

func (l *Leader) splits() int { return l.shard.Topology.Sharding().Splits() }

// hearsOut reports whether a message may be taken from a shard that had applied so many splits.
//
// Invariant (atomicity): none is from after a split that this shard has yet to apply. Otherwise: a parent splits, and then
// applies a decision; this shard takes the acknowledgement, and then clones the link; the child is never sent that decision.
func (l *Leader) hearsOut(from domain.ShardID, splits int) bool {
	if splits > l.splits() {
		return false
	}
	if k := &l.links[from]; splits > k.splits { // it has dropped whatever came too early
		k.splits = splits
		k.rewind()
		k.retell = true
	}
	return true
}
