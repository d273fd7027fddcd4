package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// tellRulesApart makes a payment, from one shard to another, that only the trial rules abort.
func (s *story) tellRulesApart(from, to int) (*call.Pay, call.Answer) {
	pay := s.transfer(s.alice, s.account(from, 1), s.account(to, 2))
	pay.Terms.Memo = commit.TrialMemo
	return pay, s.alice.await(pay)
}

func (s *story) install(release version.Release, servers ...*server) {
	for _, server := range servers {
		server.install(release)
	}
	s.within(5*time.Second, "every replica takes part", s.allTakePart)
	s.runFor(time.Second)
}

func (s *story) finishUpgrade() call.Answer {
	return s.once(s.operator, s.leaderOf(0), &call.Upgrade{Version: version.Trial})
}

func TestANewReleaseAppliesTheLogByTheOldRules(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	_, followers := s.cast(0)
	s.install(version.This.Next(), followers[0])
	pay, answer := s.tellRulesApart(0, 1)
	s.expect("committed", answer)

	s.install(version.This.Next(), s.servers...) // and each applies its log's tail again
	s.expect("committed", s.alice.await(pay))
	_, answer = s.tellRulesApart(0, 1)
	s.expect("committed", answer)

	s.install(version.This, s.servers...)
	s.install(version.This.Next(), s.servers...)
	s.expect("done", s.finishUpgrade())
	s.install(version.This.Next(), s.servers...)
	s.expect("committed", s.alice.await(pay))
	_, answer = s.tellRulesApart(0, 1)
	s.expect("aborted", answer)
	s.end()
}

func TestAnUpgradeWaitsForEveryServer(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	_, others := s.cast(1)
	s.install(version.This.Next(), except(s.servers, others[0])...)
	s.expect("refused", s.finishUpgrade())

	s.install(version.This.Next(), others[0])
	others[0].kill()
	s.runFor(time.Second)
	s.expect("refused", s.finishUpgrade())
	others[0].start()
	s.end()
}

func TestAShardIsRaisedBeforeItTakesARaisedShardsMessages(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	s.install(version.This.Next(), s.servers...)
	s.expect("done", s.finishUpgrade()) // which asks only shard 0
	s.expect("committed", s.clear(s.leaderOf(0)))
	_, answer := s.tellRulesApart(1, 0)
	s.expect("aborted", answer)

	s.runFor(time.Second)
	for _, server := range s.servers {
		server.post(func(n *node.Replica) {
			if oldest := n.OldestVersion(); oldest != version.Trial {
				t.Errorf("%v still needs version %v", server, oldest)
			}
		})
	}
	s.end()
}

func TestTheOldReleaseRefusesToComeBackAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	for _, sawIt := range []bool{true, false} {
		s := newStory(t, calm(1, 3))
		s.install(version.This.Next(), s.servers...)
		_, followers := s.cast(0)
		late := followers[0]
		if !sawIt {
			late.kill() // too lately for its leader to have noticed
		}
		s.expect("done", s.finishUpgrade())
		s.runFor(time.Second)
		late.install(version.This)
		late.start()
		s.within(time.Second, "it stops, and says why", func() bool { return s.counts["old releases that refused to run"] == 1 })
		s.end()
	}
}

func TestAReplicaThatAppliesTheLogWronglySaysSo(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	s.unchecked = true
	_, followers := s.cast(0)
	followers[0].post(func(n *node.Replica) { n.Shard.Limits.OpenPayments = 0 })
	s.clear(s.leaderOf(0))
	s.clear(s.leaderOf(0))
	s.runFor(time.Second)
	alarmed := slices.DeleteFunc(slices.Clone(s.servers), func(server *server) bool { return !s.says(server, "checksum differed") })
	if !slices.Equal(alarmed, followers[:1]) {
		t.Errorf("%v applied the log wrongly, and %v raised the alarm", followers[0], alarmed)
	}
}
