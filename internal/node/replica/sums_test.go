package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

func TestAResumedLeaderLosesNoEntry(t *testing.T) {
	for name, scene := range map[string]struct {
		ranOn  time.Duration // after the snapshot
		others int           // entries that it makes once resumed
		alone  bool          // meanwhile
	}{
		"at once":                          {5 * time.Millisecond, 1, false},
		"when it is found out":             {10 * time.Second, 1, false},
		"when it has outrun its old syncs": {10 * time.Second, 5, true},
		"when it makes no entry":           {10 * time.Second, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			leader, _, _ := g.cast()
			resume := g.snapshot(leader)
			leader.propose("confirmed")
			g.run(scene.ranOn)
			g.expect([]*machine{leader}, "confirmed")

			leader = resume()
			if scene.alone {
				g.isolate(leader)
			}
			leader.propose(slices.Repeat([]string{"other"}, scene.others)...)
			g.isolate()
			g.run(5 * time.Second)
			leader, _, _ = g.cast()
			leader.propose("later")
			g.run(time.Second)
			g.expect(g.machines, "confirmed", "later")
		})
	}
}

// The entry is in the snapshot's log, and was confirmed only afterwards.
func TestAResumedLeadersReadWaitsForWhatItsFollowersHaveSynced(t *testing.T) {
	g := newRig(t)
	leader, _, _ := g.cast()
	g.twins[leader.id-1].Propose([]byte("confirmed"))
	leader.propose("confirmed")
	resume := g.snapshot(leader)
	g.run(5 * time.Millisecond)
	g.expect([]*machine{leader}, "confirmed")

	leader = resume()
	g.lose = func(_, _ domain.ReplicaID, m peer.Message) bool {
		envelope, isRaft := m.(*peer.Raft)
		return isRaft && envelope.Message.GetType() == raftpb.MsgAppResp
	}
	var read []string
	leader.ConfirmLeading(func() { read = slices.Clone(leader.entries) })
	g.run(20 * time.Millisecond)
	g.isolate()
	g.run(time.Second)
	if !slices.Equal(read, []string{"confirmed"}) {
		t.Errorf("the read saw %q", read)
	}
}

// forkedRig returns a shard whose leader gave one follower an entry, was resumed, gave the other follower two others, and died.
// No entry of the three was confirmed.
func forkedRig(t *testing.T) (g *rig, leader, short, long *machine) {
	g = newRig(t)
	leader, short, long = g.cast()
	resume := g.snapshot(leader)
	g.lose = func(_, to domain.ReplicaID, _ peer.Message) bool { return to != short.id }
	leader.propose("first")
	g.run(2 * time.Millisecond)
	leader = resume()
	g.lose = func(_, to domain.ReplicaID, _ peer.Message) bool { return to != long.id }
	leader.propose("second", "third")
	g.run(2 * time.Millisecond)
	g.isolate(leader)
	return g, leader, short, long
}

func TestAVoteFromAForkedLogDoesNotCount(t *testing.T) {
	g, _, short, long := forkedRig(t)
	g.run(5 * time.Second)
	if short.hasLeader() || long.hasLeader() {
		t.Fatal("one was elected by a replica whose last entry it lacks")
	}
	g.expect([]*machine{short, long})
}

func TestTheSideOfAForkThatLostIsSetAside(t *testing.T) {
	g, leader, short, long := forkedRig(t)
	g.isolate(short)
	g.run(5 * time.Second)
	if leader.CanPropose() && leader.HandOver(long.id) != nil {
		t.Fatal("the leader could not hand over")
	}
	g.run(time.Second)
	g.isolate()
	g.run(2 * time.Second)
	g.expect([]*machine{leader, long}, "second", "third")
	if !errors.Is(short.stopped, rows.ErrCorrupt) || len(short.entries) > 0 {
		t.Fatalf("it has applied %q, and stopped with %v", short.entries, short.stopped)
	}
}

func TestAForkIsSeenAmongEntriesThatAreNotSavedYet(t *testing.T) {
	g := newRig(t)
	leader, a, b := g.cast()
	resume := g.snapshot(leader)
	b.hung = true
	leader.propose("confirmed")
	g.run(5 * time.Millisecond)
	g.expect([]*machine{leader}, "confirmed")

	leader = resume()
	g.isolate(a)
	leader.propose("other", "other")
	b.hung = false // and so takes all three appends before it saves any
	g.run(time.Second)
	if len(leader.entries) > 0 {
		t.Fatalf("the leader has applied %q", leader.entries)
	}
	g.isolate()
	g.run(5 * time.Second)
	g.expect(g.machines, "confirmed")
}

func TestAResumedFollowerThatOutrunsItsOldSyncsRejoins(t *testing.T) {
	g := newRig(t)
	leader, a, _ := g.cast()
	resume := g.snapshot(a)
	leader.propose("confirmed")
	g.run(time.Second)
	a = resume()
	for range 10 {
		a.remember()
	}
	g.run(2 * time.Second)
	g.expect(g.machines, "confirmed")
}

func TestAnAcknowledgementOfAnotherEntryDoesNotCount(t *testing.T) {
	g := newRig(t)
	leader, _, _ := g.cast()
	g.lose = func(_, _ domain.ReplicaID, m peer.Message) bool {
		if envelope, is := m.(*peer.Raft); is && envelope.Message.GetType() == raftpb.MsgAppResp {
			envelope.At.Sum++
		}
		return false
	}
	leader.propose("entry")
	g.run(300 * time.Millisecond)
	g.expect(g.machines)
	g.isolate()
	g.run(time.Second)
	g.expect(g.machines, "entry")
}

// The first release's entries have the sum 0, and a follower must not give them another.
func TestAnEntryKeepsItsSumWhenItIsSent(t *testing.T) {
	g := newRig(t)
	leader, _, _ := g.cast()
	old := domain.SummedPosition{Position: leader.Store.Log.End()}
	old.Index++
	leader.Store.Log.Expect(old)
	leader.propose("old", "new")
	g.run(time.Second)
	g.expect(g.machines, "old", "new")
	for _, m := range g.machines {
		if log := m.Store.Log; !log.Has(old) || log.SummedEnd().Sum != store.NextSum(0, old.Term, []byte("new")) {
			t.Errorf("server %d has other sums", m.id)
		}
	}
}

func TestAResumedLeaderThatRestartsWithTheLongestLogGivesItUp(t *testing.T) {
	g := newRig(t)
	leader, _, _ := g.cast()
	resume := g.snapshot(leader)
	leader.propose("confirmed")
	g.run(5 * time.Millisecond)

	leader = resume()
	g.isolate(g.machines...)
	leader.propose("other", "other", "other", "other")
	for i, m := range g.machines {
		disk := vfs.NewMem()
		_, err := vfs.Clone(m.Store.FS, disk, m.Store.Dir, m.Store.Dir)
		g.check(err)
		g.machines[i] = g.boot(m.id, disk)
	}
	g.isolate()
	g.run(5 * time.Second)
	// That is a lost disk beside two unproven ones, which might both be old copies.
	for _, m := range g.machines {
		if problem := m.Vouch(); (problem != nil) != (m.id == leader.id) {
			t.Fatalf("the vouch for server %d: %v", m.id, problem)
		}
	}
	g.run(5 * time.Second)
	g.expect(g.machines, "confirmed")
}
