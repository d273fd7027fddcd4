package sim

import (
	"testing"
	"time"
)

// restartWithALongLog restarts a follower that must apply a thousand short entries again.
func restartWithALongLog(t *testing.T) (s *story, leader, restarted *server) {
	shape := calm(1, 3)
	shape.keepEntries = 100_000
	s = newStory(t, shape)
	leader, followers := s.cast(0)
	for range 1000 {
		s.expect("committed", s.clear(leader))
	}
	followers[0].kill()
	followers[0].start()
	s.within(time.Second, "it has opened", func() bool { return followers[0].status().Role != "opening" })
	if behind := leader.status().AppliedIndex - followers[0].status().AppliedIndex; behind < 900 {
		t.Fatalf("it has only %d entries to apply", behind)
	}
	return s, leader, followers[0]
}

// A replica answers no heartbeat and no vote until Work returns.
func TestALongLogIsAppliedInSlices(t *testing.T) {
	t.Parallel()
	s, leader, restarted := restartWithALongLog(t)
	applied, end, most := restarted.status().AppliedIndex, leader.status().AppliedIndex, uint64(0)
	s.within(5*time.Second, "it has applied its log", func() bool {
		now := restarted.status().AppliedIndex // as of its last Work
		most = max(most, now-applied)
		applied = now
		return applied >= end
	})
	if most > 256 {
		t.Errorf("one call of Work applied %d entries", most)
	}
	s.end()
}

// A rolling restart stops the next replica when this one says that it is a follower.
func TestAReplicaWithMuchToApplySaysSo(t *testing.T) {
	t.Parallel()
	s, leader, restarted := restartWithALongLog(t)
	end := leader.status().AppliedIndex
	s.within(5*time.Second, "it is a follower", func() bool { return restarted.status().Role == "follower" })
	if applied := restarted.status().AppliedIndex; applied+200 < end {
		t.Errorf("it says that it is a follower with %d entries yet to apply", end-applied)
	}
}

// changes has alice pay every 2 ms for a second, and counts how often a figure changes meanwhile.
func (s *story) changes(door *server, figure func() uint64) (count int) {
	s.repeat(2*time.Millisecond, func() { s.alice.send(door, s.transfer(s.alice, s.account(0, 0), s.account(0, 1)), ignore) })
	last := figure()
	s.runUntil(time.Second, func() bool {
		if figure() != last {
			last = figure()
			count++
		}
		return false
	})
	return count
}

func TestAFollowerAppliesATicksEntriesTogether(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	leader, followers := s.cast(0)
	applied := func() uint64 { return followers[0].status().AppliedIndex }
	before := applied()
	batches := s.changes(leader, applied)
	if entries := int(applied() - before); batches == 0 || entries < 5*batches {
		t.Errorf("it applied %d entries in %d batches", entries, batches)
	}
}

// Otherwise, in an overload, each would write all the open work, and the next would delete it.
func TestEarlyCheckpointsAreManyEntriesApart(t *testing.T) {
	t.Parallel()
	shape := calm(1, 3)
	shape.enoughPending = 64
	s := newStory(t, shape)
	leader, _ := s.cast(0)
	saved := func() uint64 { return leader.process.node.Raft.Store.State.Applied().Index }
	before := saved()
	checkpoints := s.changes(leader, saved)
	if entries := int(saved() - before); checkpoints < 2 || entries < 40*checkpoints {
		t.Errorf("there were %d checkpoints in %d entries", checkpoints, entries)
	}
}
