package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
)

// These stories have two shards, so that the first has witnesses.

// The rebooted replica cannot know that its earlier self lacked the entry which only the dead one has.
func TestAShardGoesOnWhenItsLeaderDiesJustAfterAnotherHasRejoined(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	leader, followers := s.cast(0)
	rebooted, other := followers[0], followers[1]
	rebooted.powerOff()
	heal := s.network.isolate(other)
	s.clear(leader)
	rebooted.start()
	heal()
	s.within(5*time.Second, "it has rejoined", func() bool { return rebooted.status().Role == "catching up" })
	leader.kill()
	s.runFor(30 * time.Second)
	s.expect("committed", s.clear(other))
}

// Two of three are up, on their true disks.
func TestAShardGoesOnWhenOneRebootsWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	leader, followers := s.cast(0)
	followers[0].powerOff()
	followers[1].powerOff()
	followers[1].start()
	s.runFor(30 * time.Second)
	s.expect("committed", s.clear(leader))
}

// A and B commit while C is cut off, and A restarts at once. B comes back, with a reboot, as it was just before.
// It has rejoined, and not caught up, when A loses its disk. The shard must refuse.
func TestAnUnnoticedOldDiskAndThenALostOneForgetNothing(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	a, followers := s.cast(0)
	b, c := followers[0], followers[1]
	s.runFor(2 * time.Second)
	old := b.disk.image()
	heal := s.network.isolate(c)
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.expect("committed", s.once(s.alice, a, pay))
	b.powerOff()
	a.kill()
	a.start()
	s.restartOn(b, old)
	s.runFor(time.Second)
	a.powerOff()
	s.runFor(time.Second)
	heal()
	s.within(time.Second, "B has rejoined", func() bool { return !rejoins(b)() })
	s.restartOn(a, nil)
	s.runFor(5 * time.Second)
	s.expectKeptOrRefused(pay)
}

// expectKeptOrRefused checks that the first shard has a payment, or else that it says why it does not run.
func (s *story) expectKeptOrRefused(pay *call.Pay) {
	s.t.Helper()
	if s.leaderOf(0) != nil {
		s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
	} else {
		s.expectRefusalToForget()
	}
}

func (s *story) expectRefusalToForget() {
	s.t.Helper()
	s.staysLeaderless(0)
	for _, server := range s.replicasOf(0) {
		if !s.says(server, "confirmed payments may be missing") || !s.says(server, "tollgate salvage") {
			s.t.Errorf("%v is %+v", server, server.status())
		}
	}
}

// A and B commit while C is down. A dies, and the end of B's last record turns to zeros, as if a crash had torn it.
func TestADamagedLastRecordLosesNothingWithOrWithoutAVouch(t *testing.T) {
	t.Parallel()
	for _, vouch := range []bool{false, true} {
		s := newStory(t, calm(2, 3))
		a, followers := s.cast(0)
		b, c := followers[0], followers[1]
		c.kill()
		pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
		s.expect("committed", s.once(s.alice, a, pay))
		confirmed := a.status().AppliedIndex
		a.powerOff()
		kept, files := a.disk.image(), b.disk.image()
		logs := files.matching("log/*")
		last := used(files[logs[len(logs)-1]])
		clear(last[len(last)-64:])
		s.restartOn(b, files)
		c.start()
		s.runFor(time.Second)
		if end := b.status().LastIndex; end != confirmed-1 || b.node().Raft.Store.Log.Decayed() {
			t.Fatalf("B should lack only entry %d, and not know it, but its log ends at %d", confirmed, end)
		}
		if vouch && s.obeys(b, (*replica.Replica).Vouch) {
			t.Fatal("the vouch was taken")
		}
		s.staysLeaderless(0)
		s.restartOn(a, nil)
		s.expectRefusalToForget()

		s.restartOn(a, kept)
		s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
		s.end()
	}
}

func TestAHealthyShardOutlivesTheLossOfMostOfItsDisks(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for first := range replicas {
			for _, survivorsReboot := range []bool{false, true} {
				t.Run(fmt.Sprint(replicas, " replicas, from ", first, ", reboot ", survivorsReboot), func(t *testing.T) {
					s := newStory(t, calm(2, replicas))
					pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
					s.expect("committed", s.alice.await(pay))
					s.runFor(10 * time.Millisecond)
					all := slices.Concat(s.replicasOf(0)[first:], s.replicasOf(0)[:first])
					for i, server := range all {
						if i <= replicas/2 {
							server.powerOff()
							server.swapDisk(nil)
						} else if survivorsReboot {
							server.powerOff()
						}
					}
					s.startShard(0)
					s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
					s.end()
				})
			}
		}
	}
}

// The third replica is away while a payment commits. Whatever its own disk is worth, it is below the witnesses' floor.
func TestAShardRefusesIfNoSurvivorReachesTheFloor(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for _, replacement := range []func(*server) image{func(*server) image { return nil }, newlyFormatted} {
			s := newStory(t, calm(2, replicas))
			leader, followers := s.cast(0)
			survivors := followers[:replicas/2]
			heal := s.network.isolate(survivors...)
			s.expect("committed", s.once(s.alice, leader, s.transfer(s.alice, s.account(0, 0), s.account(0, 1))))
			swapWithoutReboot(replacement, except(s.replicasOf(0), survivors...)...)
			s.runFor(2 * time.Second)
			heal()
			s.expectRefusalToForget()
		}
	}
}

func TestAShardGoesOnAfterABlackoutThatKillsOneMachine(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		s := newStory(t, calm(2, replicas))
		dead := s.leaderOf(0)
		for _, server := range s.servers {
			server.powerOff()
		}
		for _, server := range except(s.servers, dead) {
			server.start()
		}
		s.expect("committed", s.alice.await(s.transfer(s.alice, s.account(0, 0), s.account(1, 0))))
	}
}

// Each site has a replica of each shard, and so a witness of the other.
func TestABlackoutAfterWhichASiteStaysDownNeedsAVouch(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	for _, server := range s.servers {
		server.powerOff()
	}
	back := except(s.servers, s.replicasOf(0)[2], s.replicasOf(1)[2])
	for _, server := range back {
		server.start()
	}
	s.staysLeaderless(0)
	for _, server := range back {
		if !s.obeys(server, (*replica.Replica).Vouch) {
			t.Fatalf("the vouch was refused: %+v", server.status())
		}
	}
	s.expect("committed", s.alice.await(s.transfer(s.alice, s.account(0, 0), s.account(1, 0))))
}

func TestAShardThatIsFormattedAgainAloneDoesNotStartAfresh(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	for _, server := range s.replicasOf(0) {
		server.restartAnew(nil)
	}
	s.staysLeaderless(0)
	if !s.says(s.servers[0], "cannot begin again alone") {
		t.Errorf("server 1 is %+v", s.servers[0].status())
	}
}

func TestABlankWitnessWhileASiteIsDownNeedsAVouch(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	leader, followers := s.cast(0)
	witnesses := s.witnessesOf(0)
	followers[0].kill()
	witnesses[0].kill()
	s.restartOn(witnesses[1], nil)
	s.runFor(5 * time.Second)
	s.staysLeaderless(0)
	for _, server := range []*server{leader, followers[1]} {
		if !s.obeys(server, (*replica.Replica).Vouch) {
			t.Fatalf("the vouch was refused: %+v", server.status())
		}
	}
	s.within(5*time.Second, "there is a leader", func() bool { return s.leaderOf(0) != nil })
	s.expect("committed", s.payWithin(s.leaderOf(0)))
}
