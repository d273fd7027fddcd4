package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// withThreeAndFive tells a story of two shards, which witness each other, for each size of shard.
func withThreeAndFive(t *testing.T, tell func(*testing.T, shape)) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) { tell(t, calm(2, replicas)) })
	}
}

// payWithin makes a payment that needs only the first shard.
func (s *story) payWithin(door *server) call.Answer {
	return s.once(s.alice, door, s.transfer(s.alice, s.account(0, 0), s.account(0, 1)))
}

func forEach(servers []*server, do func(*server)) {
	for _, s := range servers {
		do(s)
	}
}

// commitWithOneFollower copies B's machine, and has A and B commit while C is cut off. Then it cuts A off instead.
func (s *story) commitWithOneFollower() (b *server, old backup, pay *call.Pay, heal func()) {
	a, followers := s.cast(0)
	old = followers[0].backUp()
	heal = s.network.isolate(followers[1])
	pay = s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.expect("committed", s.once(s.alice, a, pay))
	heal()
	return followers[0], old, pay, s.network.isolate(a)
}

// A and B commit while C is cut off. B goes back with its sync marker, and meets only C, which has not heard from it since.
func TestAMachineThatWentBackWithItsMemoryAndMeetsOnlyAnUnawareReplicaForgetsNothing(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	b, old, pay, heal := s.commitWithOneFollower()
	restoreWithMemory(b, old)
	s.runFor(5 * time.Second)
	heal()
	s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
}

// A leader confirms payments with half of its followers. Then it is resumed as a leader, and gives the other half more or fewer entries.
func TestAResumedLeaderConfirmsNothingAndItsShardGoesOn(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, shape shape) {
		// Without a lull, an answer that is still on its way may show the leader that it was resumed, before any fork.
		for _, c := range []struct {
			forked int
			lull   time.Duration
		}{{1, 0}, {12, 0}, {1, 5 * time.Millisecond}, {12, 5 * time.Millisecond}} {
			untilHalfAreCutOff := func() (s *story, leader *server, aware []*server, heal func()) {
				s = newStory(t, shape)
				leader, followers := s.cast(0)
				heal = s.network.isolate(followers[:s.replicas/2]...)
				s.runFor(10 * time.Millisecond)
				return s, leader, followers[s.replicas/2:], heal
			}
			_, twin, _, _ := untilHalfAreCutOff()
			s, leader, aware, heal := untilHalfAreCutOff()
			var last call.Answer
			for range 4 {
				last = s.payWithin(aware[0])
				s.expect("committed", last)
			}

			meetOthers := s.network.partition(except(s.replicasOf(0), aware...), slices.Concat(aware, s.witnessesOf(0)))
			s.runFor(c.lull)
			leader.resume(twin.takeOut())
			before := leader.logEnd
			heal()
			for range c.forked {
				s.bob.send(leader, s.transfer(s.bob, s.account(0, 1), s.account(0, 2)), func(a call.Answer) {
					if _, told := a.(*domain.Payment); told && meetOthers != nil {
						t.Errorf("the resumed leader answered %s", describe(a))
					}
				})
				s.runFor(10 * time.Millisecond)
			}
			read := s.once(s.alice, leader, &call.GetAccount{OnAccount: call.OnAccount{Account: s.account(0, 0)}})
			if _, told := read.(*domain.Account); told {
				t.Errorf("the resumed leader read %s, which lacks four payments", describe(read))
			}
			s.runFor(2 * time.Second)
			if unaware := except(except(s.replicasOf(0), aware...), leader)[0]; c.lull > 0 && !before.Behind(unaware.logEnd) {
				t.Errorf("the resumed leader gave %v no entry, so there was no fork", unaware)
			}
			meetOthers()
			meetOthers = nil
			s.expect("committed", s.alice.await(&call.Status{ID: last.(*domain.Payment).ID}))
			s.end()
		}
	})
}

func TestAShardOfOldDisksAnswersNothingWhileTheOthersAreDown(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	stale := s.putBack(1)
	forEach(s.replicasOf(0), (*server).kill)
	s.startShard(1)
	s.runFor(5 * time.Second)
	if account, ok := s.once(s.alice, s.replicasOf(1)[0], stale).(*domain.Account); ok {
		t.Errorf("it answered %+v, which lacks three payments", account)
	}
}

// No link has had a part in the payment, so only the witnesses know of it. If the sync markers go back too, nobody rejoins.
func TestAShardOfOldDisksRefusesUntilTheTrueOnesAreBack(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, shape shape) {
		for _, stop := range []func(*server){(*server).powerOff, (*server).kill} {
			s := newStory(t, shape)
			old, current := map[*server]backup{}, map[*server]backup{}
			forEach(s.replicasOf(0), func(r *server) { old[r] = r.backUp() })
			paid := s.payWithin(s.leaderOf(0))
			s.expect("committed", paid)
			s.runFor(150 * time.Millisecond)
			forEach(s.replicasOf(0), stop)
			for _, r := range s.replicasOf(0) {
				current[r] = r.backUp()
				restoreWithMemory(r, old[r])
			}
			s.staysLeaderless(0)
			s.expect("refused", s.once(s.alice, s.servers[0], &call.GetAccount{OnAccount: call.OnAccount{Account: s.account(0, 0)}}))

			for _, r := range s.replicasOf(0) {
				r.powerOff()
				r.swapDisk(current[r].files)
			}
			s.startShard(0)
			s.expect("committed", s.alice.await(&call.Status{ID: paid.(*domain.Payment).ID}))
			s.end()
		}
	})
}

func TestAShardNeedsItsWitnessesOnlyWhileItHasABareMajority(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, shape shape) {
		s := newStory(t, shape)
		leader, followers := s.cast(0)
		most := s.witnessesOf(0)[:s.replicas/2+1]
		forEach(most, (*server).kill)
		forEach(followers[1:s.replicas/2], (*server).kill)
		s.throughout(3*time.Second, "it leads", func() bool { return s.leaderOf(0) == leader })
		s.expect("committed", s.payWithin(leader))
		if !s.says(leader, "most of its shard's witnesses are out of reach") {
			t.Errorf("the leader is %+v", leader.status())
		}
		s.handTo(leader, followers[s.replicas/2])

		followers[0].kill()
		term, killed := leader.status().Term, s.now
		s.expect("unknown", s.payWithin(leader)) // the oracle allows each answer 2 s
		s.within(killed+2*time.Second-s.now, "the leader steps down", func() bool { return s.leaderOf(0) == nil })
		s.runFor(10 * s.latency)
		s.expect("refused", s.payWithin(leader))
		if !s.says(leader, "must also reach most of their witnesses") {
			t.Errorf("it is %+v", leader.status())
		}
		s.throughout(5*time.Second, "the term stays", func() bool { return leader.status().Term == term })

		for _, witness := range most { // their own shard then has no majority either
			witness.swapDisk(image{})
			witness.start()
		}
		s.within(2*time.Second, "it has a leader", func() bool { return s.leaderOf(0) != nil })
		s.expect("committed", s.payWithin(leader))
	})
}

func TestAnIdleLeaderProvesWitnessesThatReboot(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, shape shape) {
		s := newStory(t, shape)
		leader, followers := s.cast(0)
		forEach(followers[:s.replicas/2], (*server).kill)
		term := leader.status().Term
		for _, witness := range s.witnessesOf(0) {
			witness.powerOff()
			witness.start()
			s.within(time.Second, "it is proven", func() bool {
				return witness.node() != nil && witness.node().Machine.Witness.Testimony(0).Standing == peer.Proven
			})
			s.runFor(time.Second)
		}
		s.expect("committed", s.payWithin(leader))
		if leader.status().Term != term {
			t.Error("it took an election")
		}
	})
}

func TestAShardWithAReplicaDownBearsSlowWitnesses(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	leader, followers := s.cast(0)
	followers[0].kill()
	for _, witness := range s.witnessesOf(0) {
		witness.slowness = 900 * time.Millisecond
	}
	pay := func() { s.expect("committed", s.alice.await(s.transfer(s.alice, s.account(0, 0), s.account(0, 1)))) }
	for range 5 {
		pay()
		s.throughout(3*time.Second, "it leads", func() bool { return s.leaderOf(0) == leader })
	}
	leader.kill()
	leader.start()
	s.within(5*time.Second, "it has a leader", func() bool { return s.leaderOf(0) != nil })
	pay()
}

func TestAWitnessAnswersWhileItsReplicaStandsStill(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	leader, followers := s.cast(0)
	followers[0].kill()
	for _, witness := range s.witnessesOf(0) {
		witness.heavyEntry = func(uint64) time.Duration { return 10 * time.Second }
	}
	s.alice.send(leader, s.transfer(s.alice, s.account(1, 0), s.account(1, 1)), ignore)
	s.runFor(4 * time.Second)
	s.expect("committed", s.payWithin(leader))
}
