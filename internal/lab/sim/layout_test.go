package sim

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
)

func TestALateOrStaleLayoutReplacesNoLaterOne(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	after := func(was call.Layout, file string) *call.SetLayout {
		return &call.SetLayout{Layout: call.Layout{Cluster: "c", Edition: was.Edition + 1, File: file}, Replaces: was.Hash()}
	}
	first := after(call.Layout{}, "first")
	second, rival := after(first.Layout, "second"), after(first.Layout, "rival")
	s.expect("done", s.operator.await(first))
	s.abandon(s.operator, first)
	s.abandon(s.operator, rival)
	s.expect("done", s.operator.await(second))
	s.restartAll()
	s.deliverHeld(0)
	s.expect("done", s.operator.await(second))
	s.expect("refused", s.operator.await(rival))
	s.expect("refused", s.operator.await(after(rival.Layout, "the rival's successor")))
	s.runFor(time.Second)
	leader, followers := s.cast(0)
	var logged []string
	for _, server := range append(followers, leader) {
		server.post(func(n *node.Replica) { logged = append(logged, n.Shard.Layout().File) })
	}
	s.runFor(time.Second)
	if len(logged) != 3 || logged[0] != "second" || logged[1] != "second" || logged[2] != "second" {
		t.Errorf("the replicas have %q", logged)
	}
	s.end()
}

func TestAShardConsentsToARepairOnlyWithItsQuorumAndTheLeaderThatPlannedIt(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	plannedBy := func(leader *server) *call.ConsentToRepair {
		seats := s.topology.Seats(0)
		consent := &call.ConsentToRepair{Seats: seats, Dead: seats.Replicas[0].Machine, Spare: 99}
		leader.post(func(n *node.Replica) { consent.Term = n.Raft.Status().Term })
		s.runFor(100 * time.Millisecond)
		return consent
	}
	leader, followers := s.cast(0)
	deposed := plannedBy(leader)
	s.handTo(leader, followers[0])
	s.expect("refused", s.operator.await(deposed))

	leader, followers = s.cast(0)
	consent := plannedBy(leader)
	followers[0].kill()
	s.expect("done", s.operator.await(consent))
	followers[1].kill()
	if _, done := s.once(s.operator, leader, consent).(*domain.Done); done {
		t.Error("one replica of three has consented")
	}
}
