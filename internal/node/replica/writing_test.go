package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

func isOfType(m peer.Message, kind raftpb.MessageType) bool {
	envelope, isRaft := m.(*peer.Raft)
	return isRaft && envelope.Message.GetType() == kind
}

func TestAnEntryIsAppliedOnceAnyTwoDisksHaveIt(t *testing.T) {
	for stalled := range 1 << 3 {
		g := newRig(t)
		leader, _, _ := g.cast()
		term, working := leader.Status().Term, 0
		for i, m := range g.machines {
			m.stalled = stalled>>i&1 == 1
			if !m.stalled {
				working++
			}
		}
		leader.propose("one", "two", "three")
		g.run(3 * time.Second)
		if applied := len(leader.entries) > 0; applied != (working >= 2) || leader.Status().Term != term {
			t.Errorf("with the disks %03b stalled, the leader has applied %q and is %+v", stalled, leader.entries, leader.Status())
		}
		for _, m := range g.machines {
			m.stalled = false
		}
		g.run(time.Second)
		g.expect(g.machines, "one", "two", "three")
	}
}

func TestALargeBatchIsAppliedInPiecesWithTheLogsWorkBetween(t *testing.T) {
	g := newRig(t)
	leader, follower, _ := g.cast()
	entries := slices.Repeat([]string{strings.Repeat("x", maxGathered)}, 4)
	follower.hung = true
	leader.propose(entries[:3]...)
	g.run(10 * time.Millisecond)
	leader.propose(entries[3])
	g.run(time.Millisecond)
	follower.hung = false

	var appliedWhenAcknowledged []int
	g.lose = func(from, _ domain.ReplicaID, m peer.Message) bool {
		if from == follower.id && isOfType(m, raftpb.MsgAppResp) {
			appliedWhenAcknowledged = append(appliedWhenAcknowledged, len(follower.entries))
		}
		return false
	}
	var applied []int
	for range entries {
		g.run(time.Millisecond)
		applied = append(applied, len(follower.entries))
	}
	if !slices.Equal(appliedWhenAcknowledged, []int{0}) || !slices.Equal(applied, []int{0, 1, 2, 3}) {
		t.Errorf("it had applied %v entries when it acknowledged the newest, and %v after each turn", appliedWhenAcknowledged, applied)
	}
	g.run(time.Second)
	g.expect(g.machines, entries...)
}

func TestAnElectionWaitsForTheCandidatesDiskAndTheVoters(t *testing.T) {
	for _, whose := range []string{"candidate", "voter"} {
		g := newRig(t)
		leader, candidate, voter := g.cast()
		candidate.stalled = whose == "candidate"
		voter.stalled = whose == "voter"
		leader.hung = true
		g.lose = func(from, _ domain.ReplicaID, m peer.Message) bool {
			if isOfType(m, raftpb.MsgApp) {
				t.Fatalf("replica %d leads, though the %s's disk has no vote", from, whose)
			}
			return from == voter.id && isOfType(m, raftpb.MsgPreVote)
		}
		g.run(3 * time.Second)
		g.isolate()
		candidate.stalled = false
		voter.stalled = false
		g.run(3 * time.Second)
		g.cast()
	}
}

// The first campaign's term never reaches the candidate's disk. It may have had a longer log then.
func TestAVoteCountsOnlyInTheCampaignThatAskedForIt(t *testing.T) {
	g := newRig(t)
	leader, candidate, voter := g.cast()
	leader.hung = true
	candidate.stalled = true
	var vote *peer.Raft
	g.lose = func(from, _ domain.ReplicaID, m peer.Message) bool {
		if isOfType(m, raftpb.MsgVoteResp) {
			vote = m.(*peer.Raft)
		}
		return vote != nil || from == voter.id && isOfType(m, raftpb.MsgPreVote)
	}
	for vote == nil {
		g.run(time.Millisecond)
	}
	voter.hung = true
	candidate = g.restart(candidate)
	g.run(time.Second)

	trial := *vote
	trial.Message = &raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: vote.Message.From, To: vote.Message.To, Term: vote.Message.Term}
	candidate.Receive(voter.id, &trial)
	g.run(5 * time.Millisecond)
	candidate.Receive(voter.id, vote)
	g.run(5 * time.Millisecond)
	if status := candidate.Status(); status.Term != vote.Message.GetTerm() || status.Leader != 0 {
		t.Errorf("after a vote in term %d for its earlier campaign, it is %+v", vote.Message.GetTerm(), status)
	}
}

// Otherwise its true disk would be taken for an old copy.
func TestAReplicaThatIsKilledInAWriteNeedNotRejoin(t *testing.T) {
	g := newRig(t)
	leader, follower, _ := g.cast()
	incarnation := follower.Status().Incarnation
	follower.stalled = true
	leader.propose("one")
	g.run(time.Second)
	follower = g.restart(follower)
	g.run(time.Second)
	g.expect(g.machines, "one")
	if follower.Status().Incarnation != incarnation {
		t.Error("it has rejoined")
	}
}

func TestARejoinerIsToldOnlyWhatIsSynced(t *testing.T) {
	g := newRig(t)
	leader, asked, asker := g.cast()
	asked.stalled = true
	leader.propose("one")
	g.run(10 * time.Millisecond)
	var told, synced domain.Position
	g.lose = func(_, _ domain.ReplicaID, m peer.Message) bool {
		if answer, isOne := m.(*peer.RejoinAnswer); isOne {
			told, synced = answer.Report.LogEnd, asked.Store.Log.Synced().End
		}
		return false
	}
	asked.Receive(asker.id, &peer.Rejoin{Incarnation: *asker.incarnation()})
	if told != leader.Store.Log.End() || told != synced {
		t.Errorf("it says that its log ends at %v, and has synced %v", told, synced)
	}
}

func TestAReplicaIsSoundAndReadyOnlyByWhatItHasSynced(t *testing.T) {
	g := newRig(t)
	leader, follower, _ := g.cast()
	old := follower.disk.CrashClone(vfs.CrashCloneCfg{})
	leader.propose("one")
	g.run(time.Second)
	follower = g.boot(follower.id, old)
	g.machines[follower.id-1] = follower
	follower.stalled = true
	g.run(2 * time.Second)
	if len(follower.entries) == 0 || follower.Sound() {
		t.Errorf("it has %q only in memory, and is sound: %v", follower.entries, follower.Sound())
	}
	follower.stalled = false
	g.run(time.Second)
	g.expect(g.machines, "one")

	follower.stalled = true
	leader.propose("two")
	g.run(2 * time.Second)
	if role := follower.Status().Role; role != "catching up" {
		t.Errorf("its disk is stuck, and it is a %s", role)
	}
}

func TestWhatWaitsForAStalledDiskIsBounded(t *testing.T) {
	g := newRig(t)
	g.twins = nil
	leader, _, _ := g.cast()
	entry, proposed := strings.Repeat("x", maxMessage), 0
	leader.stalled = true
	for ; leader.CanPropose() && proposed < 100; proposed++ {
		leader.propose(entry)
	}
	if proposed > 64 {
		t.Errorf("the leader took %d entries of half a megabyte", proposed)
	}

	g = newRig(t)
	leader, follower, _ := g.cast()
	follower.stalled = true
	leader.propose(slices.Repeat([]string{"entry"}, 1000)...)
	g.run(5 * time.Second)
	if log := follower.Store.Log; len(follower.writing.promises) > 2 || log.End().Index-log.SyncedThrough() > 256 {
		t.Errorf("the follower keeps %d promises and %d entries", len(follower.writing.promises), log.End().Index-log.SyncedThrough())
	}
}

func TestAFollowerWhoseDiskIsStalledIsProbedOnce(t *testing.T) {
	g := newRig(t)
	stalled, successor, _ := g.cast()
	stalled.stalled = true
	appends := 0
	g.lose = func(_, to domain.ReplicaID, m peer.Message) bool {
		if to == stalled.id && isOfType(m, raftpb.MsgApp) {
			appends++
		}
		return false
	}
	if problem := stalled.HandOver(successor.id); problem != nil {
		t.Fatal(problem)
	}
	g.run(3 * time.Second)
	if !successor.CanPropose() || appends != 1 {
		t.Errorf("the successor is %+v, and has sent %d appends", successor.Status(), appends)
	}
}

func TestASnapshotIsAcknowledgedOnceTheLogGoesOnFromIt(t *testing.T) {
	g := newRig(t)
	leader, wiped, _ := g.cast()
	leader.propose("one")
	g.run(time.Second)
	wiped = g.boot(wiped.id, vfs.NewCrashableMem())
	g.machines[wiped.id-1] = wiped
	wiped.stalled = true
	g.lose = func(from, _ domain.ReplicaID, m peer.Message) bool {
		if from == wiped.id && isOfType(m, raftpb.MsgAppResp) {
			if answer := m.(*peer.Raft).Message; !answer.GetReject() && answer.GetIndex() > wiped.Store.Log.Synced().End.Index {
				t.Errorf("it acknowledges %d, and has synced %+v", answer.GetIndex(), wiped.Store.Log.Synced())
			}
		}
		return false
	}
	g.run(3 * time.Second)
	g.expect(g.machines, "one")
}
