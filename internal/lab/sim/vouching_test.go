package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/replica"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// obeys has an operator act on a replica, and reports whether it agreed.
func (s *story) obeys(server *server, act func(*replica.Replica) *domain.Problem) (agreed bool) {
	done := false
	server.post(func(n *node.Replica) {
		agreed = act(n.Raft) == nil
		done = true
	})
	s.within(time.Second, "the operator is answered", func() bool { return done })
	return agreed
}

func (s *story) staysLeaderless(shard domain.ShardID) {
	s.t.Helper()
	s.throughout(5*time.Second, "the shard has no leader", func() bool {
		for _, server := range s.replicasOf(shard) {
			if server.status().Leader != 0 {
				return false
			}
		}
		return true
	})
}

// C misses a payment while it reboots. Its disk is the true one, and the two that had the payment are emptied.
func TestATrueVouchLosesNothing(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	a, followers := s.cast(0)
	b, c := followers[0], followers[1]
	c.powerOff()
	pay := s.transfer(s.alice, s.account(0, 0), s.account(0, 1))
	s.expect("committed", s.once(s.alice, a, pay))
	a.powerOff()
	kept := a.disk.image()
	s.restartOn(b, nil)
	c.start()
	s.runFor(time.Second)
	if !s.obeys(c, (*replica.Replica).Vouch) {
		t.Fatal("the vouch was refused")
	}
	s.restartOn(a, nil)
	s.staysLeaderless(0)
	if s.obeys(c, (*replica.Replica).Vouch) || !s.says(c, "tollgate salvage") {
		t.Fatalf("C does not warn of the loss: %+v", c.status())
	}

	s.restartOn(a, kept)
	s.runFor(time.Second)
	s.obeys(a, (*replica.Replica).Vouch)
	s.expect("committed", s.alice.await(&call.Status{ID: pay.ID}))
	s.end()
}

func TestADiskThatIsKnownToBeOldCannotBeVouchedFor(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	a, followers := s.cast(0)
	b := followers[0]
	old := b.disk.image()
	s.expect("committed", s.clear(a))
	a.kill()
	b.kill()
	b.swapDisk(old)
	b.start()
	s.runFor(time.Second)
	if s.obeys(b, (*replica.Replica).Vouch) {
		t.Fatal("the vouch was taken")
	}
	a.start()
	s.end()
}

func TestADiskWhoseLastRecordHasDecayedCannotBeVouchedFor(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	a, followers := s.cast(0)
	b, c := followers[0], followers[1]
	c.kill()
	s.expect("committed", s.clear(a))
	a.kill()
	files := b.disk.image()
	logs := files.matching("log/*")
	last := used(files[logs[len(logs)-1]])
	last[len(last)-4] ^= 1
	s.restartOn(b, files)
	c.start()
	s.runFor(time.Second)
	if s.obeys(b, (*replica.Replica).Vouch) {
		t.Fatal("the vouch was taken")
	}
	a.start()
	s.end()
}

// loseEntriesAfter takes the oracle's shard back to an index. What is lost may have had nothing but elections and the time, unless the story is unchecked.
func (s *story) loseEntriesAfter(id domain.ShardID, index uint64) {
	t := s.oracle.truths[id]
	t.rows = summedRows{Memory: rows.Memory{}}
	t.origin.Scan(nil, t.rows.Set)
	t.Shard = shard.Load(id, s.topology, &t.rows)
	for i, logged := range t.log {
		var entry shard.Entry
		if len(logged.entry) == 0 {
			continue
		}
		must(codec.Decode(logged.entry, &entry))
		if uint64(i) < index {
			t.Apply(&entry)
		} else if !s.unchecked && len(entry.Calls)+len(entry.Batches)+len(entry.Acks) > 0 {
			s.t.Fatalf("more than the time would be lost: %+v", entry)
		}
	}
	t.Checkpoint(&t.rows)
	t.log = t.log[:index]
	t.lastNews = min(t.lastNews, t.last())
}
