package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

const stopped = "is stopped"

// A deposed leader's acknowledgement arrives after its successor's later ones.
func TestAnOldCursorAfterAnElectionIsNotALoss(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	sender, deposed := s.leaderOf(0), s.leaderOf(1)
	s.network.path(deposed, sender).delay = 5 * time.Second
	s.alice.send(sender, s.transfer(s.alice, s.account(0, 0), s.account(1, 0)), ignore)
	s.runFor(50 * time.Millisecond)
	heal := s.network.isolate(deposed)
	s.awaitSuccessor(2*time.Second, deposed)
	s.runFor(time.Second)
	s.expect("committed", s.clear(sender))

	s.expectDoubtToPass(sender)
	s.network.path(deposed, sender).delay = 0
	heal()
	s.end()
}

// A leader that has been deposed and does not know it hears of messages that its successor sent.
func TestANewCursorAfterAnElectionIsNotALoss(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	sender := s.leaderOf(0)
	s.expect("committed", s.clear(sender))
	s.after(0, func() { s.leaderOf(1).node().Port.SendToReplica(sender.replica, &peer.Link{Applied: 100, First: 1}) })
	s.expectDoubtToPass(sender)
	s.end()
}

func (s *story) expectDoubtToPass(sender *server) {
	s.t.Helper()
	reports := overhear[*peer.LinkReport](s)
	s.within(5*time.Second, "the cursor has been doubted and checked", func() bool { return *reports > 0 })
	s.runFor(time.Second)
	if s.says(sender, stopped) {
		s.t.Fatal("the link was stopped")
	}
	s.expect("committed", s.clear(sender))
}

func TestALinkThatHasLostDataStopsAndSaysSo(t *testing.T) {
	t.Parallel()
	for rolledBack := range domain.ShardID(2) {
		s := newStory(t, calm(2, 3))
		old, end := map[*server]image{}, s.leaderOf(rolledBack).node().Raft.Store.Log.End().Index
		for _, server := range s.replicasOf(rolledBack) {
			old[server] = server.disk.image()
		}
		for range 3 {
			s.expect("committed", s.clear(s.servers[0]))
		}
		s.runFor(time.Second)

		s.unchecked = true // every disk of the shard goes back, and nothing is left to tell them
		for _, server := range s.replicasOf(rolledBack) {
			server.powerOff()
			server.swapDisk(old[server])
		}
		s.blankWitnessesOf(rolledBack)
		s.startShard(rolledBack)
		s.loseEntriesAfter(rolledBack, end)
		s.runFor(5 * time.Second)
		if !s.says(s.leaderOf(0), "the link to shard 1 "+stopped) {
			t.Fatalf("shard %d has lost data, and shard 0 does not say so", rolledBack)
		}
		before := s.leaderOf(1).node().Shard.Ends.Applied(0)
		if p, ok := s.clear(s.servers[0]).(*domain.Payment); ok && p.State == domain.Committed {
			t.Errorf("a payment committed over the stopped link")
		}
		if after := s.leaderOf(1).node().Shard.Ends.Applied(0); after != before {
			t.Errorf("the stopped link went on from message %d to %d", before, after)
		}
	}
}

// putBack commits payments between two shards, and then gives all of one shard's servers their disks from before, with a reboot.
// It leaves those servers off, and returns a read of an account that the payments changed there.
func (s *story) putBack(shard domain.ShardID) *call.GetAccount {
	s.losing(shard, func() {
		for range 3 {
			s.expect("committed", s.once(s.alice, s.servers[0], s.transfer(s.alice, s.account(0, 1), s.account(1, 1))))
		}
	})
	return &call.GetAccount{OnAccount: call.OnAccount{Account: s.account(int(shard), 1)}}
}

func TestAShardThatALinkShowsToBeOldAnswersNoMember(t *testing.T) {
	t.Parallel()
	for rolledBack := range domain.ShardID(2) {
		s := newStory(t, calm(2, 3))
		stale := s.putBack(rolledBack)
		for _, server := range s.replicasOf(rolledBack) {
			server.start()
		}
		for range 2 { // a new leader must find out again
			s.runFor(5 * time.Second)
			s.expect("unknown", s.once(s.alice, s.servers[0], stale))
			s.expect("done", s.once(s.alice, s.servers[0], &call.GetAccount{OnAccount: call.OnAccount{Account: s.account(int(1-rolledBack), 1)}}))
			leader, followers := s.cast(rolledBack)
			s.handTo(leader, followers[0])
		}
	}
}

// Two leaders cannot reach each other. Each reaches its followers, so no election will help.
func TestAPartitionBetweenTwoLeadersLeavesNothingStuck(t *testing.T) {
	t.Parallel()
	for _, partition := range []func(*network, []*server, []*server) func(){(*network).partition, (*network).partitionOneWay} {
		s := newStory(t, calm(2, 3))
		one, other := s.leaderOf(0), s.leaderOf(1)
		partition(&s.network, only(one), only(other))
		s.expect("committed", s.alice.await(s.transfer(s.alice, s.account(0, 0), s.account(1, 0))))
		s.runFor(time.Second)
		s.expect("committed", s.clear(other))
		s.end()
		if s.leaderOf(0) != one || s.leaderOf(1) != other {
			t.Error("it took an election")
		}
	}
}

// blankWitnessesOf restarts a shard's witnesses without their records, so that only its links can show what it has lost.
func (s *story) blankWitnessesOf(shard domain.ShardID) {
	for _, id := range s.topology.Witnesses(shard) {
		witness := s.servers[id-1]
		witness.kill()
		must(witness.disk.RemoveAll(dataDir + "/" + store.WitnessDir))
		witness.start()
		s.within(5*time.Second, "its own shard has a leader", func() bool { return witness.takesPart() && s.leaderOf(witness.shard) != nil })
	}
}

func (s *story) startShard(shard domain.ShardID) {
	for _, server := range s.replicasOf(shard) {
		server.start()
	}
}

// The shard gives its lost messages' numbers to more new ones before the other can tell it anything.
func TestALinkIsNotFooledByNumbersThatAreGivenAgain(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	s.putBack(0)
	applied := s.leaderOf(1).node().Shard.Ends.Applied(0)
	s.startShard(0)
	s.within(time.Second, "all have heard their witnesses", s.allAreCandidates)
	heal := s.network.isolate(s.replicasOf(0)...)
	s.runFor(5 * time.Second)
	for range 10 {
		s.alice.send(s.leaderOf(0), s.transfer(s.alice, s.account(0, 2), s.account(1, 1)), ignore)
	}
	s.within(time.Second, "the outbox has outgrown the cursor", func() bool { return s.leaderOf(0).node().Shard.Ends.Last(1) > applied })
	heal()
	s.runFor(5 * time.Second)

	for range 2 { // nor is the next leader
		s.runFor(5 * time.Second)
		if now := s.leaderOf(1).node().Shard.Ends.Applied(0); now != applied {
			t.Fatalf("the link went on from message %d to %d", applied, now)
		}
		if trimmed := s.leaderOf(0).node().Shard.Ends.Trimmed(1); trimmed >= applied {
			t.Fatalf("%d messages count as delivered", trimmed)
		}
		if !s.says(s.leaderOf(0), stopped) || !s.says(s.leaderOf(1), stopped) {
			t.Fatal("a leader does not say that the link is stopped")
		}
		leader, followers := s.cast(0)
		s.handTo(leader, followers[0])
	}
}

func TestTheSoundEndOfAStoppedLinkTakesNoPaymentThatNeedsIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	s.putBack(0)
	s.startShard(0)
	s.runFor(5 * time.Second)
	door := s.leaderOf(1)
	s.expect("refused", s.once(s.alice, door, s.transfer(s.alice, s.account(1, 1), s.account(0, 1))))
	s.expect("committed", s.once(s.alice, door, s.transfer(s.alice, s.account(1, 1), s.account(1, 2))))
}

func TestAShardRemembersThatItIsOld(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	stale := s.putBack(0)
	for _, server := range s.replicasOf(0) {
		server.start()
	}
	s.runFor(5 * time.Second)
	for _, server := range s.servers { // the shard that has the proof stays down
		server.kill()
	}
	for _, server := range s.replicasOf(0) {
		server.start()
	}
	s.runFor(5 * time.Second)
	s.expect("unknown", s.once(s.alice, s.servers[0], stale))
}

// Neither could be confirmed, and until then the account, or any period, could not be read.
func TestNoClosingAndNoCloseOfAPeriodBeginsWhileALinkIsStopped(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	s.expect("done", s.once(s.operator, s.servers[0], &call.ClosePeriod{Period: 1}))
	s.runFor(time.Second)
	s.putBack(0)
	s.startShard(0)
	s.runFor(5 * time.Second)
	const shard = 1 // the other answers nothing
	on, account := call.OnShard{To: shard}, call.OnAccount{Account: s.account(int(shard), 1)}
	for _, request := range []call.Request{&call.SetControls{OnAccount: account, Controls: domain.Controls{Closing: true}}, &call.ClosePeriod{OnShard: on, Period: 2}} {
		answer := s.once(s.operator, s.servers[0], request)
		if problem, ok := answer.(*domain.Problem); !ok || problem.Reason != domain.Unavailable || problem.Unknown {
			t.Errorf("shard %d answers a %T with %s", shard, request, describe(answer))
		}
	}
	if l := s.leaderOf(shard).node().Shard.Ledger; l.OpenPeriod() != 2 || l.Account(account.Account).Closing {
		t.Fatalf("shard %d has begun one", shard)
	}
	s.expect("done", s.once(s.operator, s.servers[0], &call.ClosePeriod{OnShard: on, Period: 1}))
	s.expect("done", s.once(s.operator, s.servers[0], &call.SetControls{OnAccount: account, Controls: domain.Controls{Frozen: true}}))
}

// losing has a shard lose, with most of its disks, whatever is done in between. It leaves the shard's servers off.
func (s *story) losing(shard domain.ShardID, between func()) {
	old, end := map[*server]image{}, s.leaderOf(shard).node().Raft.Store.Log.End().Index
	for _, server := range s.replicasOf(shard) {
		old[server] = server.disk.image()
	}
	between()
	s.runFor(time.Second)
	s.unchecked = true
	for _, server := range s.replicasOf(shard) {
		server.powerOff()
		server.swapDisk(old[server])
	}
	s.loseEntriesAfter(shard, end)
	s.blankWitnessesOf(shard)
}

// The true disks would undo what it confirmed.
func TestAShardThatKnowsItIsOldConfirmsNoOperatorsAct(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	stale := s.putBack(0)
	for _, server := range s.replicasOf(0) {
		server.start()
	}
	s.runFor(5 * time.Second)
	for _, request := range []call.Request{
		&call.Revoke{Terminal: s.bob.id},
		&call.SetConfinement{Terminal: s.carol.id, Restrictions: domain.Restrictions{Suspended: true}},
		stale,
	} {
		s.expect("unknown", s.once(s.operator, s.servers[0], request))
	}
	for _, request := range []call.Request{&call.Survey{}, &call.ListActs{}, &call.LastCut{}} {
		s.expect("done", s.once(s.operator, s.servers[0], request))
	}
}
