package sim

import (
	"syscall"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// These are the machines of sharedStory, after its two trios.
const spareMachine, doorMachine = 7, 8

// sharedStory has four shards. Machines 1 to 3 hold the even ones and witness the odd, and 4 to 6 the reverse.
func sharedStory(t *testing.T) *story {
	shape := calm(4, 3)
	l := &shape.founding
	l.Machines = []domain.MachineID{1, 2, 3, 4, 5, 6, spareMachine, doorMachine}
	l.Doors = []domain.MachineID{doorMachine}
	trios := [][]domain.MachineID{{1, 2, 3}, {4, 5, 6}}
	for shard := range domain.ShardID(shape.shards) {
		for _, id := range trios[shard%2] {
			l.Replicas = append(l.Replicas, domain.Place{Shard: shard, Machine: id})
		}
		l.Witnesses = append(l.Witnesses, trios[1-shard%2])
	}
	return newStory(t, shape)
}

func (s *story) awaitFiles() {
	s.t.Helper()
	s.within(2*fileTakes, "every machine has the new file", func() bool { return s.filesOnTheWay == 0 })
}

func TestAFailedDiskStopsOnlyItsReplica(t *testing.T) {
	t.Parallel()
	s := sharedStory(t)
	failing := s.leaderOf(0)
	beside := s.servers[s.topology.ReplicaOn(failing.id, 2)-1]
	s.handTo(s.leaderOf(2), beside)
	door, process, term := failing.door(), beside.process, beside.status().Term

	failing.diskError = syscall.EIO
	s.alice.send(failing, s.transfer(s.alice, s.account(0, 0), s.account(0, 1)), ignore)
	s.within(time.Second, "it stops", func() bool { return failing.process == nil })
	s.within(100*time.Millisecond, "the others hear of it", func() bool { return !s.server(doorMachine).door().core.Mesh.ReplicaAlive(failing.replica) })
	s.awaitSuccessor(2*time.Second, failing)
	s.expect("committed", s.once(s.alice, failing, s.transfer(s.alice, s.account(0, 0), s.account(2, 1))))
	if failing.door() != door || beside.process != process || s.leaderOf(2) != beside || beside.status().Term != term {
		t.Error("its machine's door, or the shard that is led beside it, was disturbed")
	}
	failing.diskError = nil
	s.end()
}

func TestEveryShardOutlivesOneMachineOfEachTrio(t *testing.T) {
	t.Parallel()
	s := sharedStory(t)
	lost := only(s.leaderOf(0), s.leaderOf(1))
	forEach(lost, (*server).powerOff)
	s.probe("a machine of each trio has lost power")
	forEach(lost, (*server).start)
	s.end()
}

// The old machine leads, and never gets the new file. The new one is cut off, and the others cannot elect at once, so nothing but the file tells them.
func TestNoReplicaFollowsALeaderThatHasBeenMovedAway(t *testing.T) {
	t.Parallel()
	s := sharedStory(t)
	old, followers := s.cast(0)
	spare := s.server(spareMachine)
	heal := all([]func(){s.network.isolate(spare), s.network.partition(followers[:1], followers[1:])})
	old.moveTo(spare.machine)
	forEach(except(s.hosts, old.host), (*server).takeFile)
	s.runFor(10 * time.Millisecond)
	end := followers[0].logEnd
	for range 5 {
		s.bob.send(old, s.transfer(s.bob, s.account(0, 1), s.account(0, 2)), ignore)
	}
	s.throughout(3*time.Second, "it takes no entry of the old leader's", func() bool { return followers[0].synced[end.Term] == end.Index })
	if !end.Behind(old.logEnd) {
		t.Fatal("the old leader logged nothing")
	}
	heal()
	s.expect("committed", s.alice.await(s.transfer(s.alice, s.account(0, 0), s.account(0, 1))))
	s.end()
}

func TestEveryReplicaAndWitnessOfAShardCanMoveInTurn(t *testing.T) {
	t.Parallel()
	s := sharedStory(t)
	paid := s.payWithin(s.server(doorMachine))
	s.expect("committed", paid)
	free := s.server(spareMachine)
	for i := range s.replicas {
		replica, witness := s.replicasOf(0)[i], s.witnessesOf(0)[i]
		replica.moveTo(free.machine)
		s.sendFile(s.hosts...)
		s.awaitRecovery()
		s.moveWitness(0, witness, replica.host)
		s.awaitFiles()
		s.expect("committed", s.payWithin(s.server(doorMachine)))
		s.within(5*time.Second, "the new witness is proven", func() bool { return replica.host.proven(0) })
		free = witness
	}
	s.leaderOf(0).powerOff() // so the new witnesses are needed
	s.expect("committed", s.alice.await(&call.Status{ID: paid.(*domain.Payment).ID}))
	s.startAll()
	s.end()
}

// Its old record has missed the marks between.
func TestAWitnessThatMovesAwayAndBackMustBeProvedAgain(t *testing.T) {
	t.Parallel()
	s := sharedStory(t)
	witness, spare := s.witnessesOf(0)[0], s.server(spareMachine)
	s.expect("committed", s.payWithin(s.leaderOf(0)))
	s.within(5*time.Second, "it is proven", func() bool { return witness.proven(0) })
	s.moveWitness(0, witness, spare)
	s.awaitFiles()
	s.within(time.Second, "it has given its record up", func() bool { return !witness.proven(0) })
	s.expect("committed", s.payWithin(s.leaderOf(0)))
	heal := s.network.isolate(witness)
	s.moveWitness(0, spare, witness)
	s.throughout(2*fileTakes, "it is not proven", func() bool { return !witness.proven(0) })
	heal()
	s.within(5*time.Second, "it is proved again", func() bool { return witness.proven(0) })
	s.end()
}

func TestADoorWithNoReplicaKnowsWhoIsRevokedBeforeItAdmitsAnyone(t *testing.T) {
	t.Parallel()
	s := sharedStory(t)
	revoke := func(id domain.TerminalID) {
		for shard := range domain.ShardID(s.shards) {
			s.arrange(&call.Revoke{OnShard: call.OnShard{To: shard}, Terminal: id})
		}
	}
	revoke(s.bob.id)
	door := s.addDoor()
	s.sendFile(s.hosts...)
	s.awaitFiles()
	heal := s.network.partitionOneWay(only(door), s.hosts) // it hears who leads, and cannot ask them
	door.start()
	s.throughout(2*time.Second, "it admits nobody", func() bool { return door.door() == nil })
	heal()
	s.within(2*time.Second, "it admits terminals", func() bool { return door.door() != nil })
	if !door.door().core.Revoked(s.bob.id) {
		t.Fatal("it admits a terminal that was revoked before it started")
	}
	s.expect("committed", s.clear(door))
	revoke(s.carol.id)
	s.within(time.Second, "it hears of a later revocation", func() bool { return door.door().core.Revoked(s.carol.id) })
}

func TestARemovedDoorGetsNothingDone(t *testing.T) {
	t.Parallel()
	s := sharedStory(t)
	door := s.server(doorMachine)
	s.expect("committed", s.clear(door))
	s.removeDoor(door)
	forEach(s.hosts, (*server).takeFile)
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.expect("unknown", s.once(s.alice, door, pay))
	if s.oracle.payments.payment(pay.ID).proposed {
		t.Error("a leader took a payment from it")
	}
	s.end()
}
