package quorum

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

const life = 7

// A log has the term of each entry, from index 0 on. All its sums are 0.
type log []uint64

func (l *log) At(index uint64) (domain.SummedPosition, bool) {
	if index >= uint64(len(*l)) {
		return domain.SummedPosition{}, false
	}
	return at((*l)[index], index), true
}

func (l *log) SummedEnd() domain.SummedPosition {
	end, _ := l.At(uint64(len(*l) - 1))
	return end
}

func (l *log) Has(p domain.SummedPosition) bool {
	own, found := l.At(p.Index)
	return found && own == p
}

func at(term, index uint64) domain.SummedPosition {
	return domain.SummedPosition{Position: domain.Position{Term: term, Index: index}}
}

// forkedAt is another entry than the log's.
func forkedAt(term, index uint64) domain.SummedPosition {
	return domain.SummedPosition{Position: at(term, index).Position, Sum: 1}
}

func proven(floor domain.SummedPosition) peer.Testimony {
	return peer.Testimony{Standing: peer.Proven, Life: life, Term: floor.Term, Floor: floor}
}

func unproven(floor domain.SummedPosition, nonce uint64) peer.Testimony {
	return peer.Testimony{Standing: peer.Unproven, Nonce: nonce, Life: life, Term: floor.Term, Floor: floor}
}

// A script drives the Gate of replica 0, whose log begins with five entries of term 1.
type script struct {
	*Gate
	t    *testing.T
	log  log
	now  time.Duration
	due  time.Duration
	tags map[int]uint64 // of the last request to each witness
}

func newScript(t *testing.T, replicas, witnesses int) *script {
	s := &script{t: t, log: log{0, 1, 1, 1, 1, 1}, tags: map[int]uint64{}}
	s.Gate = New(Config{Replicas: replicas, Witnesses: witnesses, Log: &s.log, FirstRound: 1000})
	return s
}

// leading returns the leader of term 2. Every replica and witness has its first entry, which is 6.
func leading(t *testing.T, replicas, witnesses int) *script {
	s := newScript(t, replicas, witnesses)
	s.append()
	s.Become(Leading, 2, s.now)
	s.requests()
	for rank := 1; rank < replicas; rank++ {
		s.acks(rank, 6)
	}
	for w := range witnesses {
		s.says(w, proven(at(2, 6)))
	}
	return s
}

// Become and append are those of a replica whose own disk syncs at once.
func (s *script) Become(role Role, term uint64, now time.Duration) {
	s.Gate.Become(role, term, now)
	switch role {
	case Trying, Campaigning:
		s.votes(0)
	case Leading:
		s.acks(0, s.log.SummedEnd().Index)
	}
}

func (s *script) append() {
	s.appendInMemory()
	if s.role == Leading {
		s.acks(0, s.log.SummedEnd().Index)
	}
}

func (s *script) appendInMemory()             { s.log = append(s.log, 2) }
func (s *script) acks(rank int, index uint64) { s.Acknowledge(rank, index) }
func (s *script) votes(rank int)              { s.Vote(rank, Ballot{}) }

func (s *script) says(witness int, said peer.Testimony) {
	s.Hear(witness, life, &peer.WitnessAnswer{Tag: s.tags[witness], Testimony: said})
}

func (s *script) grants(witness int, said peer.Testimony) {
	s.Hear(witness, life, &peer.WitnessAnswer{Tag: s.tags[witness], Granted: true, Testimony: said})
}

func (s *script) requests() string {
	var sent []string
	s.due = s.Ask(s.now, func(witness int, r peer.WitnessRequest, _ bool) {
		s.tags[witness] = r.Tag
		span := fmt.Sprintf("%d-%d", r.Replaces.Index, r.At.Index)
		text := [...]string{"read", "vote", "mark " + span, "offer " + span}[r.Purpose]
		if r.Nonce != 0 {
			text += fmt.Sprint(" nonce ", r.Nonce)
		}
		sent = append(sent, fmt.Sprint(witness, ": ", text))
	})
	return strings.Join(sent, ", ")
}

func (s *script) asks(want string) {
	s.t.Helper()
	if got := s.requests(); got != want {
		s.t.Fatalf("at %v it asks %q, not %q", s.now, got, want)
	}
}

func (s *script) passes(rank int, want uint64) {
	s.t.Helper()
	if got, _ := s.Pass(rank); got != want {
		s.t.Fatalf("Raft is shown %d of replica %d, not %d", got, rank, want)
	}
}

func (s *script) expect(what string, holds bool) {
	s.t.Helper()
	if !holds {
		s.t.Fatalf("it is not so that %s", what)
	}
}
