package sim

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	crawlFor = 15 * time.Second
	// slowestCrawl is the longest that a sync or a round trip then takes.
	slowestCrawl = time.Second
	// slowestInTime is the slowest write to the log, or round trip, with which a shard is held to the 5 s while it changes its leader. A decision then waits
	// for seven: two entries in flight, the candidate's vote, a write under way, the other's vote, the new leader's first entry, and its own.
	slowestInTime = 700 * time.Millisecond
	// crawlStillFor is the longest that the log may then stand still. A leader may be lost as the spell begins, and the next needs a timeout and five answers,
	// each of which may wait for several syncs. TestAShardWhoseMajoritySyncsSlowlyStillDecides holds a settled shard to the promised 5 s.
	crawlStillFor = 12 * time.Second
)

// crawl makes most of a shard's disks, or all paths within it, slower than an election timeout for a long spell. The shard must go on applying entries.
func (l *load) crawl() {
	replicas := l.replicasOf(pick(l.world, l.servers...).shard)
	by, disks := l.between(400*time.Millisecond, slowestCrawl), l.chance(0.6)
	spared := pick(l.world, nil, pick(l.world, replicas...))
	quickFolders := l.chance(0.5)
	slow := func(by time.Duration) {
		for _, s := range replicas {
			for _, to := range except(replicas, s) {
				if !disks {
					l.network.path(s, to).delay = by / 2
				}
			}
			if disks && s != spared {
				s.slowness = by
				s.quickFolders = quickFolders && by > 0
			}
		}
	}
	l.note("LASTING FAULT: shard %d takes %v, for syncs: %v", replicas[0].shard, by, disks)
	l.counts["lasting spells of slow syncs or round trips"]++
	slow(by)
	t, movedAt := l.oracle.truths[replicas[0].shard], l.now
	for end := l.now + crawlFor; l.now < end && l.failure == nil; {
		before := t.Progress.Entries
		l.prober.send(pick(l.world, replicas...), l.transfer(l.prober, l.account(int(t.Self), accountsPerShard), l.account(int(t.Self), accountsPerShard+1)), ignore)
		if l.chance(0.3) {
			l.payAcross()
		}
		l.runFor(200 * time.Millisecond)
		tooSlow := !disks && by > slowestInTime || slices.ContainsFunc(replicas, func(s *server) bool { return s.writeTime() > slowestInTime })
		for _, other := range l.oracle.truths {
			slowed := other == t || !disks && !l.keepsQuickMajority(other.Self, replicas)
			if tooSlow && slowed && !l.hasSettledLeader(other) {
				l.oracle.termination.excuse(l.replicasOf(other.Self)) // for the known issue slow-election-misses-the-deadline; crawlStillFor bounds it
			}
		}
		if t.Progress.Entries > before {
			movedAt = l.now
		} else if l.now-movedAt > crawlStillFor {
			l.fail("progress", "shard %d has a majority that answers in %v, and has applied nothing for %v", t.Self, by, l.now-movedAt)
		}
	}
	slow(0)
	l.awaitRecovery()
}

// keepsQuickMajority reports whether most of a shard's replicas are joined by paths other than those between these servers.
func (w *world) keepsQuickMajority(shard domain.ShardID, slow []*server) bool {
	hosts := hostsOf(slow)
	return count(w.replicasOf(shard), func(s *server) bool { return !slices.Contains(hosts, s.host) })+1 >= w.majority()
}

// hasSettledLeader reports whether none of a shard's replicas has gone on to a later term than that of its last entry.
func (w *world) hasSettledLeader(t *truth) bool {
	return !slices.ContainsFunc(w.replicasOf(t.Self), func(s *server) bool { return s.status().Term > t.at(t.last()).term })
}
