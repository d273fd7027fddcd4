package witness

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// sums returns those of the entries of term 2 after one index, and before another.
func sums(after, before uint64) (all []uint64) {
	for index := after + 1; index < before; index++ {
		all = append(all, at(2, index).Sum)
	}
	return all
}

// offering is from a leader that last heard of the floor at(2, 10).
func offering(index uint64) *peer.WitnessRequest {
	request := mark(at(2, index), at(2, 10))
	request.Purpose = peer.OfferedMark
	request.Sums = sums(10, index)
	return request
}

func endorsing(index uint64) *peer.Endorsement {
	return &peer.Endorsement{Life: life, Known: make([]peer.Incarnation, 3), At: at(2, index), Sums: sums(index-3, index)}
}

func (m *machine) ignores(from domain.ReplicaID, message peer.Message) {
	m.t.Helper()
	m.answers = nil
	m.Receive(from, message)
	m.check(m.Work())
	if len(m.answers) > 0 {
		m.t.Fatalf("it answers %+v with %+v", message, m.answers[0])
	}
}

func (m *machine) takes(from domain.ReplicaID, message peer.Message, index uint64) {
	m.t.Helper()
	if answer := m.ask(from, message).(*peer.WitnessAnswer); !answer.Granted || answer.Floor != at(2, index) {
		m.t.Fatalf("it answers %+v with %+v, and not with the floor %d", message, answer, index)
	}
}

func TestAFloorRisesAsFarAsBothTheLeaderAndAFollowerHaveSynced(t *testing.T) {
	m := provenMachine(t)
	m.ignores(1, offering(13))
	m.takes(2, endorsing(11), 11)
	m.ignores(3, endorsing(11))
	m.takes(3, endorsing(15), 13)
	m.takes(1, offering(14), 14)
	m.takes(1, offering(17), 15)
	m.ignores(1, offering(12)) // which was late
	m.rebootOn(m.copyOfDisk())
	m.shows(peer.Unproven, at(2, 15))
}

func TestOnlyAnEndorsementThatTheLeaderWouldCountCounts(t *testing.T) {
	for why, spoil := range map[string]func(*peer.WitnessRequest, *peer.Endorsement){
		"another entry":          func(_ *peer.WitnessRequest, e *peer.Endorsement) { e.At.Sum++ },
		"another term":           func(_ *peer.WitnessRequest, e *peer.Endorsement) { e.At.Term++ },
		"another life":           func(_ *peer.WitnessRequest, e *peer.Endorsement) { e.Life++ },
		"an earlier incarnation": func(o *peer.WitnessRequest, _ *peer.Endorsement) { o.Known[1].Number++ },
		"a later incarnation":    func(_ *peer.WitnessRequest, e *peer.Endorsement) { e.Known[1].Number++ },
		"news of a third":        func(_ *peer.WitnessRequest, e *peer.Endorsement) { e.Known[2].Number++ },
	} {
		t.Run(why, func(t *testing.T) {
			m, offer, endorsement := provenMachine(t), offering(11), endorsing(11)
			spoil(offer, endorsement)
			m.ignores(1, offer)
			m.ignores(2, endorsement)
		})
	}
}

func TestALeaderIsNotItsOwnFollower(t *testing.T) {
	m := provenMachine(t)
	m.ignores(1, endorsing(11))
	m.ignores(1, offering(11))
}

func TestOfFiveReplicasTwoFollowersMustEndorse(t *testing.T) {
	var o offer
	replicas, known := []domain.ReplicaID{1, 2, 3, 4, 5}, make([]peer.Incarnation, 5)
	request, first, second := offering(13), endorsing(13), endorsing(12)
	request.Known, first.Known, second.Known = known, known, known
	if o.hear(replicas, 1, request) != nil || o.hear(replicas, 2, first) != nil || o.hear(replicas, 2, first) != nil {
		t.Fatal("one follower is enough")
	}
	if mark := o.hear(replicas, 5, second); mark == nil || mark.At != at(2, 12) {
		t.Fatalf("the mark is %+v", mark)
	}
}

func TestAnEndorsedOfferIsRefusedAsAMarkWouldBe(t *testing.T) {
	for why, harm := range map[string]func(*machine){
		"it is unproven":            func(m *machine) { m.rebootOn(m.copyOfDisk()) },
		"it has voted since":        func(m *machine) { m.grants(3, vote(3, at(2, 10))) },
		"a replica has rejoined":    func(m *machine) { m.accepts(3, life, 1, 1) },
		"its floor is another side": func(m *machine) { m.grants(1, mark(domain.SummedPosition{Position: at(2, 11).Position}, at(2, 10))) },
	} {
		t.Run(why, func(t *testing.T) {
			m := provenMachine(t)
			harm(m)
			m.ignores(1, m.withNonce(offering(13)))
			if answer := m.ask(2, endorsing(13)).(*peer.WitnessAnswer); answer.Granted {
				t.Fatalf("it says %+v", answer)
			}
		})
	}
}
