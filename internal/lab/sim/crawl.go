package sim

import (
	"time"
)

const (
	crawlFor = 15 * time.Second
	// slowestCrawl is the longest that a sync or a round trip then takes.
	slowestCrawl = time.Second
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
	t, movedAt := l.oracle.listed[replicas[0].shard], l.now
	for end := l.now + crawlFor; l.now < end && l.failure == nil; {
		before := t.Progress.Entries
		l.prober.send(pick(l.world, replicas...), l.transfer(l.prober, l.account(int(t.Self), accountsPerShard), l.account(int(t.Self), accountsPerShard+1)), ignore)
		if l.chance(0.3) {
			l.payAcross()
		}
		l.runFor(200 * time.Millisecond)
		if t.Progress.Entries > before {
			movedAt = l.now
		} else if l.now-movedAt > crawlStillFor {
			l.fail("progress", "shard %d has a majority that answers in %v, and has applied nothing for %v", t.Self, by, l.now-movedAt)
		}
	}
	slow(0)
	l.awaitRecovery()
}
