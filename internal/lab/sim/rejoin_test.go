package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
)

func rejoins(s *server) func() bool { return func() bool { return s.status().Role == "rejoining" } }

func (s *story) restartOn(server *server, files image) {
	s.t.Helper()
	server.powerOff()
	server.swapDisk(files)
	server.start()
	s.within(time.Second, "it has opened its disk", func() bool { return server.status().Role != "opening" })
}

// isolateWithTail leaves a leader cut off, with entries that nobody else has, and with no successor yet.
func (s *story) isolateWithTail(leader *server) (heal func()) {
	heal = s.network.isolate(leader)
	followers := except(s.replicasOf(leader.shard), leader)
	defer s.network.partition(followers, followers)() // they can find it dark within this time
	for range 12 {
		s.alice.send(leader, s.transfer(s.alice, s.account(0, 0), s.account(0, 1)), ignore)
		s.runFor(10 * time.Millisecond)
	}
	return heal
}

// pairOff lets a server that was cut off talk to one other, which passes nothing on from the rest.
func (s *story) pairOff(alone, other *server, endIsolation func()) (heal func()) {
	heal = s.network.isolate(alone, other)
	s.runFor(10 * time.Millisecond)
	endIsolation()
	return heal
}

// A votes for X, comes back on an old disk, and rejoins through the three that know nothing of that election.
// It is free to vote again in that term. Then Y's vote reaches X, which would make three with the forgotten one.
func TestAForgottenVoteIsNotCounted(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 5))
	leader, followers := s.cast(0)
	a, x, y, term := followers[0], followers[1], followers[2], leader.status().Term
	old := a.disk.image()

	var heal func()
	x.censor(func(m *raftpb.Message) bool {
		if m.GetType() == raftpb.MsgVote && heal == nil { // as it asks for votes
			heal = s.network.partition(only(a, x), only(leader, followers[3]))
			s.network.path(x, y).delay = 300 * time.Millisecond
		}
		return false
	})
	leader.post(func(n *node.Replica) { n.Raft.HandOver(x.replica) })
	s.within(time.Second, "A has voted for X", func() bool { return a.status().Term == term+1 })
	s.runFor(10 * time.Millisecond)
	heal()
	heal = s.network.isolate(x)
	s.restartOn(a, old)
	s.within(time.Second, "A has rejoined", func() bool { return !rejoins(a)() })
	if a.status().Term != term || y.status().Term != term {
		t.Fatalf("A is %+v, and Y is %+v", a.status(), y.status())
	}

	heal = s.pairOff(x, y, heal)
	s.within(time.Second, "Y has voted for X", func() bool { return y.status().Term == term+1 })
	s.throughout(time.Second, "X does not win that term", func() bool { return x.status().Leader != x.replica || x.status().Term != term+1 })
	heal()
	*s.network.path(x, y) = path{}
	s.end()
}

// Only the leader and A have an entry. A is emptied, and rejoins through the other three. Then the entry reaches Y.
func TestAForgottenAcknowledgementIsNotCounted(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 5))
	leader, followers := s.cast(0)
	a, y := followers[0], followers[1]
	before := leader.status().LastIndex
	s.network.partition(only(leader), followers[2:])
	s.network.path(leader, y).delay = 150 * time.Millisecond
	s.alice.send(leader, s.transfer(s.alice, s.account(0, 0), s.account(0, 1)), ignore)
	s.within(time.Second, "A has the entry", func() bool { return a.status().LastIndex > before })
	s.runFor(10 * time.Millisecond)
	heal := s.network.isolate(leader)
	s.restartOn(a, nil)
	s.within(time.Second, "A has rejoined", func() bool { return !rejoins(a)() })
	if y.status().LastIndex > before {
		t.Fatalf("Y is %+v", y.status())
	}

	s.pairOff(leader, y, heal)
	s.within(time.Second, "Y has the entry", func() bool { return y.status().LastIndex > before })
	s.throughout(100*time.Millisecond, "two copies of five are not enough", func() bool { return leader.status().AppliedIndex <= before })
}

// A comes back on an old disk, and reaches two of the other four. Either of the rest may hold its forgotten vote.
func TestAReplicaOfFiveThatHearsOnlyTwoWaitsAndSaysForWhom(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 5))
	_, followers := s.cast(0)
	a, x, y := followers[0], followers[1], followers[2]
	old := a.disk.image()
	s.expect("committed", s.alice.await(s.transfer(s.alice, s.account(0, 0), s.account(0, 1))))
	heal := s.network.isolate(x, y)
	s.restartOn(a, old)

	s.throughout(5*time.Second, "A stays out", rejoins(a))
	if !s.says(a, fmt.Sprintf("hear from servers [%d %d]", min(x.id, y.id), max(x.id, y.id))) {
		t.Fatalf("A is %+v", a.status())
	}
	heal()
	s.within(time.Second, "A has rejoined", func() bool { return !rejoins(a)() })
	s.end()
}

// One of five is dead. The others reboot, one after another.
func TestFiveReplicasOutliveRebootsWhileOneIsDead(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 5))
	dead := s.servers[4]
	dead.powerOff()
	for _, server := range s.servers[:4] {
		server.powerOff()
		server.start()
		s.within(5*time.Second, "it takes part", server.takesPart)
		s.expect("committed", s.alice.await(s.transfer(s.alice, s.account(0, 1), s.account(0, 2))))
	}
	dead.start()
	s.end()
}

// A's old disk has a long tail that was never committed, and the leader believes that A matches it there.
func TestAnOldTailIsNotCommittedByAHeartbeat(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	a, _ := s.cast(0)
	heal := s.isolateWithTail(a)
	old, tail := a.disk.image(), a.status().LastIndex

	leader := s.awaitSuccessor(2*time.Second, a)
	s.runFor(3 * time.Second) // so that A's door has given its calls up
	s.expect("committed", s.clear(leader))
	heal()
	s.within(2*time.Second, "A matches the leader", func() bool { return a.status().AppliedIndex == leader.status().LastIndex })
	if leader.status().LastIndex >= tail {
		t.Fatalf("the old tail ends at %d, and should reach beyond %d", tail, leader.status().LastIndex)
	}
	s.restartOn(a, old)
	s.runFor(2 * time.Second)
	s.end()
}

func TestANewShardsReplicasMayStartOneByOne(t *testing.T) {
	t.Parallel()
	w := emptyWorld(t, calm(1, 3))
	for _, server := range w.servers {
		server.format()
		server.start()
		w.runFor(3 * time.Second)
		server.powerOff()
		server.start()
	}
	storyOf(t, newLoad(w)).end()
}

func TestAWipedShardDoesNotStartAfresh(t *testing.T) {
	t.Parallel()
	for wiped := 2; wiped <= 3; wiped++ {
		s := newStory(t, calm(1, 3))
		acquire := &call.Acquire{OnResource: on(s.resources[1]), Ticket: 1}
		s.expect("lease", s.alice.await(acquire))
		for _, server := range s.servers[:wiped] {
			server.powerOff()
		}
		for _, server := range s.servers[:wiped] {
			s.restartOn(server, nil)
		}
		s.throughout(10*time.Second, "the empty replicas stay out", func() bool { return rejoins(s.servers[0])() && rejoins(s.servers[1])() })
		s.expect("refused", s.once(s.bob, s.servers[2], acquire))
		if !s.says(s.servers[0], "most of this shard's disks are empty") {
			t.Errorf("with %d disks wiped, server 1 is %+v", wiped, s.servers[0].status())
		}
	}
}

// A and B commit while C is cut off. B forgets, and A is cut off. B and C are a majority that has never heard of it.
func TestAMajorityThatForgotRefuses(t *testing.T) {
	t.Parallel()
	for _, wipe := range []bool{false, true} {
		s := newStory(t, calm(1, 3))
		a, followers := s.cast(0)
		b, c := followers[0], followers[1]
		old := b.disk.image()
		if wipe {
			old = nil
		}
		heal := s.network.isolate(c)
		pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
		s.expect("committed", s.once(s.alice, a, pay))
		heal()
		heal = s.network.isolate(a)
		s.restartOn(b, old)

		s.runFor(5 * time.Second)
		s.expect("refused", s.once(s.alice, c, &call.Status{ID: pay.ID}))
		heal()
		s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
		s.end()
	}
}

// The same, but B's whole machine is restored, so its old sync marker agrees with its old disk.
func TestASyncMarkerFromAnotherBootIsNotBelieved(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	b, old, pay, heal := s.commitWithOneFollower()
	b.powerOff()
	b.syncMarker = old.syncMarker
	s.restartOn(b, old.files)

	s.throughout(5*time.Second, "B stays out", rejoins(b))
	heal()
	s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
	s.end()
}

func TestARestartWaitsForNobodyButARebootDoes(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	a, followers := s.cast(0)
	b, c := followers[0], followers[1]
	a.kill()
	b.kill()
	b.start()
	s.awaitSuccessor(2*time.Second, a)
	s.expect("committed", s.clear(s.leaderOf(0)))

	b.powerOff()
	b.start()
	s.runFor(5 * time.Second)
	s.expect("refused", s.clear(c))
	b.post(func(n *node.Replica) { n.Raft.Vouch() })
	s.awaitSuccessor(2*time.Second, a)
	s.expect("committed", s.clear(s.leaderOf(0)))
	a.start()
	s.end()
}

// atEveryStep tells a story again and again. Each time the process dies in a later
// sync or rename, until it gets through.
func atEveryStep(t *testing.T, shape shape, tell func(s *story, arm func(*server, string))) {
	for _, crash := range []func(*server){(*server).kill, (*server).powerOff} {
		for step, died := 0, true; died && !t.Failed(); step++ {
			died = false
			t.Run(fmt.Sprint(step), func(t *testing.T) {
				s := newStory(t, shape)
				tell(s, func(victim *server, from string) {
					victim.tripAt(from, step, func() {
						died = true
						crash(victim)
						victim.start()
					})
				})
				s.end()
			})
			if step == 0 && !died {
				t.Fatal("the process never died")
			}
		}
	}
}

// After a power loss only the replica with the longest log may lead. It once
// forgot that it could, if it was killed just as it finished rejoining.
func TestACrashAtEveryStepOfRejoining(t *testing.T) {
	t.Parallel()
	atEveryStep(t, calm(1, 3), func(s *story, arm func(*server, string)) {
		longest, _ := s.cast(0)
		heal := s.isolateWithTail(longest)
		for _, server := range s.servers {
			server.powerOff()
			server.start()
		}
		heal()
		arm(longest, "")
		s.within(5*time.Second, "the replica with the longest log leads", func() bool { return s.leaderOf(0) == longest })
		longest.trip = nil
	})
}

func TestACrashAtEveryStepOfASnapshot(t *testing.T) {
	t.Parallel()
	short := calm(1, 3)
	short.keepEntries = 4
	atEveryStep(t, short, func(s *story, arm func(*server, string)) {
		leader, followers := s.cast(0)
		behind := followers[0]
		heal := s.network.isolate(behind)
		for range 20 {
			s.expect("committed", s.clear(leader))
			s.runFor(100 * time.Millisecond)
		}
		heal()
		arm(behind, "arriving")
		s.within(10*time.Second, "it has caught up", func() bool { return behind.status().AppliedIndex == leader.status().LastIndex })
		behind.trip = nil
	})
}

// All reboot, and wait for entries that only A has. A is elected, and loses its
// disk before it has passed them on. They were never confirmed, so the others go on without them, once vouched for.
func TestReplicasThatWaitForALostLeaderGoOn(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	a, others := s.cast(0)
	heal := s.isolateWithTail(a)
	for _, server := range s.servers {
		server.powerOff()
		server.start()
	}
	heal()
	s.within(5*time.Second, "both have heard from A", func() bool { return others[0].status().Leader == a.replica && others[1].status().Leader == a.replica })
	a.powerOff()
	s.runFor(3 * time.Second)
	for _, server := range others {
		if !s.says(server, fmt.Sprintf("to hear from servers [%d]", a.id)) {
			t.Fatalf("%v is %+v", server, server.status())
		}
	}
	s.restartOn(a, nil)
	s.staysLeaderless(0) // either may be an old copy, and then the entries were confirmed
	for _, server := range others {
		if !s.says(server, "tollgate vouch") || !s.obeys(server, (*replica.Replica).Vouch) {
			t.Fatalf("%v is %+v", server, server.status())
		}
	}
	s.within(5*time.Second, "every replica takes part", s.allTakePart)
	s.end()
}

// A and B commit while C is cut off. B forgets, and rejoins, but has not caught up when A loses its disk.
// That is two disks, even if B went back with a reboot and does not know it.
func TestARecoveryPointIsNotLoweredPastAConfirmedEntry(t *testing.T) {
	t.Parallel()
	for _, wipe := range []bool{false, true} {
		s := newStory(t, calm(1, 3))
		a, followers := s.cast(0)
		b, c := followers[0], followers[1]
		old := b.disk.image()
		if wipe {
			old = nil
		}
		heal := s.network.isolate(c)
		pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
		s.expect("committed", s.once(s.alice, a, pay))
		s.restartOn(b, old)
		s.runFor(time.Second) // B hears from A, and takes no entries until it has heard from C too
		a.powerOff()
		s.runFor(time.Second)
		heal()
		s.within(time.Second, "B has rejoined", func() bool { return !rejoins(b)() })
		s.restartOn(a, nil)

		s.staysLeaderless(0)
		if !s.says(c, "confirmed payments may be missing") {
			t.Errorf("C is %+v", c.status())
		}
	}
}

// A leader offers a snapshot, is deposed, and installs one itself. The request
// for a chunk comes only then. It once read the rows that it had closed, and stopped.
func TestALateRequestForAChunkIsIgnored(t *testing.T) {
	t.Parallel()
	short := calm(1, 5)
	short.keepEntries = 4
	s := newStory(t, short)
	deposed, followers := s.cast(0)
	behind, door := followers[0], followers[1]
	s.repeat(20*time.Millisecond, func() { s.alice.send(door, s.transfer(s.alice, s.account(0, 0), s.account(0, 1)), ignore) })
	heal := s.network.isolate(behind)
	s.runFor(3 * time.Second)
	heal()

	offers := overhear[*peer.Raft](s, func(m *peer.Raft) bool { return m.Message.GetType() == raftpb.MsgSnap })
	s.within(2*time.Second, "a snapshot is offered", func() bool { return *offers > 0 })
	const lateBy = 2800 * time.Millisecond
	offeredAt, requests := s.now, overhear(s, func(m *peer.BurstWanted) bool { return !m.Item.IsSegment() })
	s.network.path(behind, deposed).delay = lateBy
	s.within(time.Second, "a chunk is asked for", func() bool { return *requests > 0 })
	s.network.isolate(behind)

	heal = s.network.isolate(deposed)
	s.runFor(2 * time.Second)
	heal()
	s.within(offeredAt+lateBy-s.now, "the deposed leader fetches a snapshot", func() bool { return deposed.status().Role == "catching up" })
	process := deposed.process
	s.throughout(3*time.Second, "it runs", func() bool { return deposed.process == process })
}

// A asks to rejoin under ever higher numbers, unheard. It is rolled back, and
// rejoins under a lower one. Then the old requests arrive.
func TestALateRequestToRejoinShutsNobodyOut(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	leader, followers := s.cast(0)
	a, slow := followers[0], s.network.path(followers[0], leader)
	old, heal := a.disk.image(), s.network.partition(only(a), followers)
	slow.delay = 5 * time.Second
	for range 3 {
		a.powerOff()
		a.start()
		s.runFor(300 * time.Millisecond)
	}
	heal()
	*slow = path{}
	s.restartOn(a, old)
	s.within(2*time.Second, "A takes part", a.takesPart)
	s.within(5*time.Second, "A rejoins above the old requests", rejoins(a))
	s.end()
}

// A rolling restart goes on to the next replica when this one says that it is a
// follower. It once said so as soon as it heard a leader, however far behind it was.
func TestAReplicaThatIsFarBehindSaysSo(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	leader, followers := s.cast(0)
	behind := followers[0]
	s.repeat(5*time.Millisecond, func() { s.alice.send(leader, s.transfer(s.alice, s.account(0, 0), s.account(0, 1)), ignore) })
	heal := s.network.isolate(behind)
	s.runFor(2 * time.Second)
	s.network.path(behind, leader).delay = 100 * time.Millisecond // so that catching up takes long enough to be seen
	heal()
	s.within(2*time.Second, "it says that it is catching up", func() bool { return behind.status().Role == "catching up" })
	s.within(2*time.Second, "it has", func() bool { return behind.status().Role == "follower" })
}
