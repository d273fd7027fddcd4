package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

const waitsForPlace = "waits for the place of the backups"

func (s *story) readsAs(want string) {
	s.t.Helper()
	s.expect(want, s.once(s.prober, s.servers[0], &call.GetAccount{OnAccount: call.OnAccount{Account: s.account(0, 1)}}))
}

func (s *story) awaitLeader() {
	s.t.Helper()
	s.within(10*time.Second, "there is a leader", func() bool { return s.leaderOf(0) != nil })
}

func (s *story) vouchOnceLed(server *server) {
	s.awaitLeader()
	server.post(func(n *node.Replica) {
		if problem := n.Vouch(); problem != nil {
			s.t.Error(problem)
		}
	})
}

// rebootWithoutPlace takes the place away, and then cuts the power of some servers at once.
func (s *story) rebootWithoutPlace(servers ...*server) {
	s.runFor(2 * time.Second)
	s.place(backupPlace).down = true
	for _, server := range servers {
		server.powerOff()
	}
	for _, server := range servers {
		server.start()
	}
	s.runFor(8 * time.Second)
}

func TestAShardOfOldDisksAnswersNoMemberWhileThePlaceOfItsBackupsIsAway(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 1)
	s.runFor(300 * time.Millisecond)
	s.forgetShipped()
	s.place(backupPlace).down = true
	s.startShard(0)
	s.runFor(10 * time.Second)
	s.readsAs("unknown")
	s.place(backupPlace).down = false
	s.within(10*time.Second, "the shard knows", s.knowsThatItWentBack)
}

func TestNoHandoverOrRestartEndsTheWaitForThePlace(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{1, 2} {
		s := newShippingStory(t, shards)
		s.rebootWithoutPlace(s.servers...)
		s.readsAs("unknown")
		leader, followers := s.cast(0)
		s.handTo(leader, followers[0])
		s.runFor(5 * time.Second)
		s.readsAs("unknown")
		s.restartAll()
		s.runFor(5 * time.Second)
		s.readsAs("unknown")
		s.rebootWithoutPlace(s.servers[:3]...) // its witnesses have been proven since the blackout
		s.readsAs("unknown")
		if !s.says(s.leaderOf(0), waitsForPlace) {
			t.Error("the leader does not say what it waits for")
		}
		s.place(backupPlace).down = false
		s.runFor(2 * time.Second)
		s.readsAs("done")
		s.end()
	}
}

func TestAPaymentThatFallsDueWhileItsShardWaitsForThePlaceIsDecidedOnceThatIsBack(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 2)
	pay := s.payDueIn(2500 * time.Millisecond)
	s.rebootWithoutPlace(s.servers...)
	s.runFor(3 * time.Second)
	s.expect("unknown", s.once(s.alice, s.servers[0], &call.Status{ID: pay.ID}))
	s.place(backupPlace).down = false
	s.within(decideWithin, "the payment is decided", s.oracle.payments.payment(pay.ID).finished)
	s.expect("aborted", s.once(s.alice, s.servers[0], &call.Status{ID: pay.ID}))
	s.end()
}

func TestOnlyARebootOfEveryVoterExcusesALateDecision(t *testing.T) {
	t.Parallel()
	for spared := range 6 {
		s := newShippingStory(t, 2)
		pay := s.payDueIn(2500 * time.Millisecond)
		s.rebootWithoutPlace(except(s.servers, s.servers[spared])...)
		if slices.ContainsFunc(s.servers, (*server).awaitsThePlace) {
			t.Errorf("a shard is excused, though %v has not rebooted", s.servers[spared])
		}
		s.expect("aborted", s.once(s.alice, s.servers[0], &call.Status{ID: pay.ID}))
	}
}

// payDueIn leaves a payment open, for a vote that never comes, and has the oracle time its decision.
func (s *story) payDueIn(timeout time.Duration) *call.Pay {
	s.oracle.termination.start(s.oracle)
	pay := s.transfer(s.alice, s.account(0, 1), s.account(1, 2))
	needing(pay, s.bob)
	pay.Terms.VoteTimeout = timeout
	s.expect("pending", s.once(s.alice, s.servers[0], pay))
	return pay
}

func TestAVouchForAnyReplicaEndsTheWaitForThePlace(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 1)
	s.rebootWithoutPlace(s.servers...)
	_, followers := s.cast(0)
	s.vouchOnceLed(followers[0])
	s.runFor(time.Second)
	s.readsAs("done")
	if s.says(s.leaderOf(0), waitsForPlace) {
		t.Error("the leader says that it still waits")
	}
}

func TestAShardWaitsForNoPlaceWhileSomeVoterHasNotRebooted(t *testing.T) {
	t.Parallel()
	for spared := range 6 {
		s := newShippingStory(t, 2)
		s.runFor(2 * time.Second)
		s.place(backupPlace).down = true
		s.restartAll()
		s.rebootWithoutPlace(except(s.servers, s.servers[spared])...)
		s.readsAs("done")
		s.rebootWithoutPlace(s.servers[spared]) // it has passed its word on
		s.restartAll()
		s.runFor(4 * time.Second)
		s.readsAs("done")
	}
}

func TestCopiesFromBeforeAShardsFirstEntryAnswerNoMemberWhileThePlaceIsAway(t *testing.T) {
	t.Parallel()
	s := newShippingStory(t, 1)
	s.expect("committed", s.payWithin(s.leaderOf(0)))
	s.runFor(4 * time.Second)
	s.unchecked = true
	for _, server := range s.servers {
		server.powerOff()
		server.swapDisk(nil)
		server.format()
	}
	s.loseEntriesAfter(0, store.Origin.Index)
	s.place(backupPlace).down = true
	s.startShard(0)
	s.runFor(10 * time.Second)
	s.readsAs("unknown")
	if !s.says(s.leaderOf(0), waitsForPlace) {
		t.Error("the leader does not say what it waits for")
	}
	s.place(backupPlace).down = false
	s.within(10*time.Second, "the shard knows", s.knowsThatItWentBack)
	s.readsAs("unknown")
}

func newStoryOfTheThirdRelease(t *testing.T) *story {
	shape := calm(2, 3)
	shape.keepEntries, shape.ships = 30, true
	shape.firstRelease = version.Release{Name: "third", Oldest: version.First, Newest: version.Third}
	s := newStory(t, shape)
	s.awaitBackups()
	return s
}

func TestAShardWaitsForThePlaceBeforeItsUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	s := newStoryOfTheThirdRelease(t)
	s.install(version.This, s.servers...)
	s.rebootWithoutPlace(s.servers...)
	s.readsAs("unknown")
	s.place(backupPlace).down = false
	s.runFor(2 * time.Second)
	s.readsAs("done")
	for _, server := range s.servers {
		s.rebootWithoutPlace(server)
		s.readsAs("done")
	}
	if at := s.leaderOf(0).node().Shard.Version; at != version.Third {
		t.Errorf("the shard is at version %v", at)
	}
	s.place(backupPlace).down = false
	s.end()
}

func TestAnUpgradeRollsWhileThePlaceIsAway(t *testing.T) {
	t.Parallel()
	for last := range 6 {
		s := newStoryOfTheThirdRelease(t)
		s.place(backupPlace).down = true
		for _, server := range append(except(s.servers, s.servers[last]), s.servers[last]) {
			s.install(version.This, server)
			s.runFor(3 * time.Second)
			s.readsAs("done")
		}
		s.place(backupPlace).down = false
		s.end()
	}
}
