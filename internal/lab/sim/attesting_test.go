package sim

import (
	"bytes"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

func (s *saga) rebuilds() (count int64) {
	for _, server := range s.servers {
		_, readings := server.node().Describe()
		for _, r := range readings {
			if r.Name == "segments_rebuilt_total" {
				count += r.Value
			}
		}
	}
	return count
}

func TestAFileThatAnotherReplicaWroteTooIsNotBuiltAgain(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 0, placeFaults{down: true})
	before := s.rebuilds()
	s.place("west").down = false
	s.awaitDropping()
	if more := s.rebuilds() - before; more != 0 {
		t.Errorf("segments were built again %d times", more)
	}
}

// A restart forgets the attestations.
func TestAFileThatNobodyAttestsIsBuiltAgain(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 0, placeFaults{down: true})
	for _, server := range s.servers {
		server.kill()
		server.start()
	}
	s.place("west").down = false
	s.awaitDropping()
	if s.rebuilds() == 0 {
		t.Error("no segment was built again")
	}
}

// The leader's file has sound checksums and the right trailer, as if its memory had failed as it wrote.
// The others have attested their own bytes, and a stranger for these.
func TestAMiswrittenFileIsNotArchived(t *testing.T) {
	t.Parallel()
	s := newArchivedSaga(t, 0, placeFaults{down: true})
	leader := s.leaderOf(0)
	g := shard.SegmentOn(leader.node().Raft.Store.State, 1)
	wrong := claiming(g.Hash, len(leader.disk.image()[s.firstSegment()]))
	if opened, err := segment.Open(bytes.NewReader(wrong), int64(len(wrong))); err != nil || opened.Hash != g.Hash {
		t.Fatal("the file is too plainly wrong:", err)
	}
	s.overwrite(leader, s.firstSegment(), wrong)
	leader.node().History.NoteSegmentWritten(domain.ReplicaID(99), &peer.SegmentWritten{Hash: g.Hash, File: sha256.Sum256(wrong)})
	s.place("west").down = false
	s.awaitDropping()
	s.runFor(time.Second)
	s.expect("committed", s.once(s.alice, leader, &call.Status{ID: s.oldest}))
}
