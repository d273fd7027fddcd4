package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

func TestAnEmptyDiskElectsNoForkThatTheWitnessesHaveBeaten(t *testing.T) {
	t.Parallel()
	s := rejoinBesideAFork(t)
	heal := s.network.isolate(s.witnessesOf(0)...)
	s.throughout(5*time.Second, "the shard has no leader", func() bool { return s.leaderOf(0) == nil })
	heal()
	s.bringTheTrueDiskBack()
}

func TestATrueDiskIsTakenBackAfterItsStandInAnsweredATrial(t *testing.T) {
	t.Parallel()
	s := rejoinBesideAFork(t)
	heal := s.network.isolate(s.witnessesOf(0)...)
	term := s.aware.status().Term
	wonATrial := func(other *server) bool { return other.status().Term > term }
	s.runUntil(5*time.Second, func() bool { return slices.ContainsFunc(s.replicasOf(0), wonATrial) })
	s.aware.powerOff() // so no sync marker tells the true disk how many syncs its stand-in made
	heal()
	s.bringTheTrueDiskBack()
}

// rejoinBesideAForkOfFive is rejoinBesideAFork with five replicas, of which one keeps a true copy.
// That one, and the witnesses that have the floor, are left cut off until showFloor.
func rejoinBesideAForkOfFive(t *testing.T) *standIn {
	untilTwoAreCutOff := func() (s *story, leader *server, aware []*server, heal func()) {
		s = newStory(t, calm(2, 5))
		leader, followers := s.cast(0)
		heal = s.network.isolate(slices.Concat(followers[:2], s.witnessesOf(0)[3:])...)
		s.runFor(10 * time.Millisecond)
		return s, leader, followers[2:], heal
	}
	_, twin, _, _ := untilTwoAreCutOff()
	s, leader, aware, heal := untilTwoAreCutOff()
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.expect("committed", s.once(s.alice, leader, pay))
	lost, knowing := aware[0], s.witnessesOf(0)[:3]
	healKeeper, healKnowing := s.network.isolate(aware[1]), s.network.isolate(knowing...)
	lost.kill()
	trueDisk := lost.disk.image()
	lost.spoilDisk(nil)
	leader.resume(twin.takeOut())
	heal()
	for range 12 {
		s.bob.send(leader, s.transfer(s.bob, s.account(0, 1), s.account(0, 2)), ignore)
		s.runFor(10 * time.Millisecond)
	}
	lost.start()
	s.runFor(2 * time.Second)

	healOthers := s.network.isolate(except(s.replicasOf(0), lost)...) // it keeps their answers
	healKnowing()
	s.within(2*time.Second, "the empty disk rejoins", func() bool { return lost.status().Role == "catching up" })
	healKnowing = s.network.isolate(knowing...)
	s.runFor(20 * time.Millisecond)
	healOthers()
	return &standIn{s, lost, trueDisk, pay, all([]func(){healKeeper, healKnowing})}
}

func TestFiveReplicasElectNoForkThatTheWitnessesHaveBeaten(t *testing.T) {
	t.Parallel()
	s := rejoinBesideAForkOfFive(t)
	s.throughout(5*time.Second, "the shard has no leader", func() bool { return s.leaderOf(0) == nil })
	s.bringTheTrueDiskBack()
}

// The leader and two followers drop their side, so with the stand-in four disks count as lost.
func TestFiveReplicasGoOnAfterAForkAndALostDisk(t *testing.T) {
	t.Parallel()
	s := rejoinBesideAForkOfFive(t)
	term := s.aware.status().Term
	wonATrial := func(other *server) bool { return other.status().Term > term }
	s.runUntil(5*time.Second, func() bool { return slices.ContainsFunc(s.replicasOf(0), wonATrial) })
	s.aware.powerOff()
	s.bringTheTrueDiskBack()
}

// All three replicas confirm a payment while the witnesses are away, so no floor shows it.
func TestAnEmptyDiskStandsForAReplicaThatTheResumedLeaderCannotReach(t *testing.T) {
	t.Parallel()
	untilTheWitnessesAreAway := func() (s *story, leader *server, followers []*server, heal func()) {
		s = newStory(t, calm(2, 3))
		leader, followers = s.cast(0)
		heal = s.network.isolate(s.witnessesOf(0)...)
		s.expect("committed", s.payWithin(leader))
		return s, leader, followers, heal
	}
	_, twin, _, _ := untilTheWitnessesAreAway()
	s, leader, followers, heal := untilTheWitnessesAreAway()
	keeper, emptied := followers[0], followers[1]
	s.expect("committed", s.payWithin(leader))
	healLeader := s.network.isolate(leader)
	leader.resume(twin.takeOut())
	healKeeper := s.network.partition(only(keeper), except(s.servers, keeper, emptied))
	heal()
	s.restartOn(emptied, nil)
	s.runFor(100 * time.Millisecond)
	s.network.isolate(keeper)
	healKeeper()
	healLeader()
	for range 12 {
		s.bob.send(leader, s.transfer(s.bob, s.account(0, 1), s.account(0, 2)), ignore)
		s.runFor(10 * time.Millisecond)
	}
	s.within(2*time.Second, "the leader finds out", func() bool { return leader.status().Role == "rejoining" })
	s.throughout(3*time.Second, "the shard waits for the true copy", func() bool { return s.leaderOf(0) == nil })
}

func TestATrueDiskIsNotOldForWhatItsEmptyStandInHasSaid(t *testing.T) {
	t.Parallel()
	s := rejoinBesideAFork(t)
	s.network.isolate(s.witnessesOf(0)...)
	s.runFor(3 * time.Second)
	s.aware.powerOff()
	s.restartOn(s.aware, s.trueDisk)
	s.runFor(time.Second)
	if s.says(s.aware, "empty or old") {
		t.Errorf("it is taken for old: %+v", s.aware.status())
	}
}

// The rejoiner's log fits the leader's, so its first answer is an acknowledgement.
func TestARejoinerEndorsesNothingOfAResumedLeadersNewSide(t *testing.T) {
	t.Parallel()
	twin, _ := storyOfOffers(t).cast(0)
	s := storyOfOffers(t)
	leader, followers := s.cast(0)
	keeper, laggard := followers[0], followers[1]
	laggard.powerOff()
	s.expect("committed", s.payWithin(leader))
	healLeader := s.network.isolate(leader)
	leader.resume(twin.takeOut())
	healKeeper := s.network.partitionOneWay(only(keeper), s.witnessesOf(0)) // so that it is not elected
	laggard.start()
	s.within(300*time.Millisecond, "it rejoins", func() bool { return laggard.status().Role == "catching up" })
	s.network.isolate(keeper)
	s.network.partition(only(leader), s.witnessesOf(0))
	healKeeper()
	s.bob.send(leader, s.transfer(s.bob, s.account(0, 1), s.account(0, 2)), ignore)
	s.runFor(20 * time.Millisecond)
	healLeader()
	endorsements := overhear(s, func(e *peer.Endorsement) bool { return e.Shard == 0 })
	s.within(2*time.Second, "the leader finds out", func() bool { return leader.status().Role == "rejoining" })
	s.runFor(50 * time.Millisecond)
	if *endorsements > 0 {
		t.Error("the other entry has been endorsed")
	}
}
