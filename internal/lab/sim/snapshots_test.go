package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A slowCopy is a story in which an emptied replica has copied some of its leader's rows, under load, and has seconds to go.
type slowCopy struct {
	*saga
	donor, other, wiped *server
	views               map[uint64]bool // whose first chunk has been sent
}

func newSlowCopy(t *testing.T, keepEntries uint64) *slowCopy {
	shape := calm(1, 3)
	shape.keepEntries = keepEntries
	s := &slowCopy{saga: &saga{story: newStory(t, shape)}, views: map[uint64]bool{}}
	leader, followers := s.cast(0)
	s.donor, s.other, s.wiped = leader, followers[0], followers[1]
	for range 1500 {
		s.payOnce(leader)
	}
	s.repeat(50*time.Millisecond, func() {
		s.paid++
		s.alice.send(s.other, s.transfer(s.alice, s.account(0, s.paid%2), s.account(0, 1-s.paid%2)), ignore)
	})
	s.restartOn(s.wiped, nil)
	s.network.path(s.wiped, s.donor).delay = 400 * time.Millisecond
	bursts := overhear(s.story, func(m *peer.Piece) bool {
		if m.Item.IsSegment() || m.Size == 0 {
			return false
		}
		s.views[m.Item.View] = true
		return m.EndsBurst
	})
	s.within(5*time.Second, "two bursts have been sent", func() bool { return *bursts == 2 })
	return s
}

func (s *slowCopy) finishes(copies int) {
	s.t.Helper()
	if s.wiped.status().AppliedIndex != 0 {
		s.t.Fatal("the copy was too quick for this story")
	}
	s.within(20*time.Second, "it is ready", s.wiped.takesPart)
	if len(s.views) != copies {
		s.t.Errorf("it copied from %d views, want %d", len(s.views), copies)
	}
	s.stopped = true
	s.end()
}

func (s *slowCopy) handOver() {
	s.donor.post(func(n *node.Replica) { n.Raft.HandOver(s.other.replica) })
	s.awaitSuccessor(time.Second, s.donor)
}

// The next leader keeps only a few entries of its own accord, so it must have kept the others for the copy.
func TestACopyGoesOnAfterAChangeOfLeader(t *testing.T) {
	t.Parallel()
	s := newSlowCopy(t, 16)
	s.handOver()
	s.finishes(1)
}

func TestACopyGoesOnAfterAPause(t *testing.T) {
	t.Parallel()
	for name, handOver := range map[string]bool{"the same leader": false, "another leader": true} {
		t.Run(name, func(t *testing.T) {
			s := newSlowCopy(t, 64)
			heal, resume := s.network.isolate(s.wiped), s.wiped.process.pause(false)
			s.runFor(10 * time.Second)
			if handOver {
				s.handOver()
			}
			heal()
			resume()
			s.finishes(1)
		})
	}
}

func TestACopyStartsAgainIfItsDonorIsLost(t *testing.T) {
	t.Parallel()
	s := newSlowCopy(t, 16)
	s.donor.kill()
	s.donor.start()
	s.finishes(2)
}

// A replica that answers and stores nothing must not fill the others' disks.
func TestTheLogIsHeldBackOnlyUpToItsBound(t *testing.T) {
	t.Parallel()
	shape := calm(1, 3)
	shape.keepEntries = 8
	s := &saga{story: newStory(t, shape)}
	leader, followers := s.cast(0)
	stuck := followers[0].id
	leader.censor(func(m *raftpb.Message) bool {
		return domain.MachineID(m.GetTo()) == stuck && m.GetType() != raftpb.MsgHeartbeat
	})
	log, bound, most := leader.node().Raft.Store.Log, leader.node().LogBytes, int64(0)
	for range 1500 {
		s.payOnce(leader)
		most = max(most, log.Bytes(0, log.End().Index))
	}
	if most < bound*3/4 || most > bound*5/4 { // it is cut only after each flush
		t.Errorf("the log came to %d bytes, and its bound is %d", most, bound)
	}
}
