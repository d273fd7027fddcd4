package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

var losses = flag.Int("losses", 4, "at how many moments the machine that leads every shard is lost")

// The stages of a failover. Each is timed from the loss until the last shard reaches it.
var failoverStages = []string{"the first trial", "a request for votes", "the first entry", "a leader that serves", "the slowest payment"}

// loseTheLeadingSite has machine 1 lead every shard, and 4 to 6 witness them. Then 1 and 4 lose power.
func loseTheLeadingSite(t *testing.T, after time.Duration) (reached []time.Duration, terms uint64) {
	const shards = 4
	shape := calm(shards, 3)
	shape.logFileBytes = 1 << 20
	l := &shape.founding
	l.Machines = []domain.MachineID{1, 2, 3, 4, 5, 6}
	l.Home.Order = l.Machines[:3]
	for shard := range domain.ShardID(shards) {
		for _, id := range l.Machines[:3] {
			l.Replicas = append(l.Replicas, domain.Place{Shard: shard, Machine: id})
		}
		l.Witnesses = append(l.Witnesses, l.Machines[3:])
	}
	s := newStory(t, shape)
	reached = make([]time.Duration, len(failoverStages))
	s.repeat(2*time.Millisecond, func() {
		pay, sent := s.transfer(s.alice, s.account(s.rand.IntN(shards), 0), s.account(s.rand.IntN(shards), 1)), s.now
		s.alice.send(pick(s.world, s.server(2), s.server(3), s.server(5)), pay, func(answer call.Answer) {
			if _, decided := answer.(*domain.Payment); !decided {
				t.Errorf("a payment is answered %s", describe(answer))
			}
			reached[4] = max(reached[4], s.now-sent)
		})
	})
	s.runFor(100*time.Millisecond + after)

	lostAt, before := s.now, s.sumOfTerms()
	seen := map[[2]int]bool{}
	note := func(shard domain.ShardID, stage int) {
		if key := [2]int{int(shard), stage}; stage >= 0 && !seen[key] {
			seen[key] = true
			reached[stage] = s.now - lostAt
		}
	}
	s.server(1).powerOff()
	s.server(4).powerOff()
	for _, each := range s.servers {
		each.censor(func(m *raftpb.Message) bool {
			note(each.shard, slices.Index([]raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgApp}, m.GetType()))
			return false
		})
	}
	s.runUntil(700*time.Millisecond, func() bool {
		for _, each := range s.servers {
			if each.status().Role == "leader" {
				note(each.shard, 3)
			}
		}
		return false
	})
	for shard := range domain.ShardID(shards) {
		terms += s.replicasOf(shard)[1].status().Term
	}
	return reached, terms - before
}

func TestAMachineThatLeadsEveryShardIsReplacedAtOnce(t *testing.T) {
	t.Parallel()
	byStage := make([][]time.Duration, len(failoverStages))
	for moment := range time.Duration(*losses) {
		reached, terms := loseTheLeadingSite(t, moment*53700*time.Microsecond%(200*time.Millisecond))
		if reached[3] > 150*time.Millisecond || reached[4] > 250*time.Millisecond || terms != 4 {
			t.Errorf("loss %d took %d elections, and reached its stages after %v", moment, terms, reached)
		}
		for stage, at := range reached {
			byStage[stage] = append(byStage[stage], at.Round(100*time.Microsecond))
		}
	}
	for stage, times := range byStage {
		slices.Sort(times)
		t.Logf("%s: least %v, median %v, most %v", failoverStages[stage], times[0], times[len(times)/2], times[len(times)-1])
	}
}
