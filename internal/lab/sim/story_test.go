package sim

import (
	"flag"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

var tell = flag.Bool("tell", false, "tell the story of each scripted test")

var stream = flag.Uint64("stream", 1, "the random stream of the stories, each of which should hold on any")

// A story is a scripted run. Nothing happens in it but what the test does, and the oracle checks it all.
type story struct {
	*load
	t *testing.T
	// These are of different members.
	alice, bob, carol *terminal
}

func calm(shards, replicas int) shape {
	return shape{shards: shards, replicas: replicas, keepEntries: 1000, latency: time.Millisecond,
		syncTime: time.Millisecond, saveTime: time.Millisecond, pace: 2 * time.Millisecond, limits: domain.DefaultLimits().Shard}
}

func emptyWorld(t *testing.T, s shape) *world {
	var trace io.Writer
	if *tell {
		trace = os.Stdout
	}
	w := newWorld(rand.New(rand.NewPCG(*stream, 1)), s, trace)
	t.Cleanup(func() {
		if w.failure != nil {
			t.Error(w.failure)
		}
		w.close()
	})
	return w
}

func newStory(t *testing.T, s shape) *story { return storyOf(t, emptyWorld(t, s).begin()) }

func storyOf(t *testing.T, l *load) *story {
	s := &story{load: l, t: t, alice: l.payers[0], bob: l.payers[1], carol: l.payers[2]}
	s.within(5*time.Second, "every replica takes part", s.allTakePart)
	s.runFor(time.Second)
	return s
}

func (s *story) within(limit time.Duration, what string, done func() bool) {
	s.t.Helper()
	if !s.runUntil(limit, done) {
		s.t.Fatalf("at %v: waited %v in vain until %s", s.now, limit, what)
	}
}

func (s *story) throughout(d time.Duration, what string, holds func() bool) {
	s.t.Helper()
	if s.runUntil(d, func() bool { return !holds() }) {
		s.t.Fatalf("at %v it is no longer so that %s", s.now, what)
	}
}

// end heals nothing, and checks that the cluster recovers, finishes its work and agrees.
func (s *story) end() {
	s.awaitRecovery()
	s.finish()
}

// cast returns a shard's leader and its followers.
func (s *story) cast(shard domain.ShardID) (*server, []*server) {
	leader := s.leaderOf(shard)
	return leader, except(s.replicasOf(shard), leader)
}

func (s *story) awaitSuccessor(limit time.Duration, old *server) *server {
	s.t.Helper()
	s.within(limit, "another replica leads", func() bool { return s.leaderOf(old.shard) != nil && s.leaderOf(old.shard) != old })
	return s.leaderOf(old.shard)
}

func (s *story) handTo(leader, next *server) {
	s.t.Helper()
	s.runFor(time.Second)
	leader.post(func(n *node.Replica) { n.Raft.HandOver(next.replica) })
	s.within(2*time.Second, "the other leads", func() bool { return s.leaderOf(leader.shard) == next })
}

// once makes one attempt at one door.
func (s *story) once(t *terminal, door *server, request call.Request) (answer call.Answer) {
	t.send(door, request, func(a call.Answer) { answer = a })
	s.runUntil(time.Minute, func() bool { return answer != nil })
	return answer
}

// expect fails unless an answer is a payment's state, "lease", "queued", "done", "refused" or "unknown", as wanted.
func (s *story) expect(want string, answer call.Answer) {
	s.t.Helper()
	got := "done"
	switch a := answer.(type) {
	case nil:
		got = "nothing"
	case *domain.Payment:
		got = a.State.String()
	case *domain.Standing:
		got = map[bool]string{true: "lease", false: "queued"}[a.Lease != nil]
	case *domain.Problem:
		got = map[bool]string{true: "unknown", false: "refused"}[a.Unknown]
	}
	if got != want {
		s.t.Fatalf("at %v: want %s, got %s", s.now, want, describe(answer))
	}
}

// clear makes a payment at a door, from the first shard to the last.
func (s *story) clear(door *server) call.Answer {
	return s.once(s.alice, door, s.transfer(s.alice, s.account(0, 1), s.account(s.shards-1, 2)))
}

// needing makes a payment wait, and long, for another's vote, which it returns.
func needing(pay *call.Pay, voter *terminal) *call.Vote {
	pay.Terms.Voters = []domain.TerminalID{voter.id}
	pay.Terms.VoteTimeout = time.Minute
	pay.Wait = false
	pay.Check(pay.ID.Maker)
	return &call.Vote{ID: pay.ID, Digest: pay.Terms.Digest(pay.ID), Yes: true}
}

func (s *story) says(server *server, problem string) bool {
	var problems []string
	asked := false
	server.post(func(n *node.Replica) {
		status, _ := n.Describe()
		problems, asked = status.HealthProblems, true
	})
	s.runUntil(time.Second, func() bool { return asked })
	return strings.Contains(strings.Join(problems, "\n"), problem)
}

// overhear counts the messages of one type that are sent from now on.
func overhear[M peer.Message](s *story, such ...func(M) bool) *int {
	count := new(int)
	s.network.tap = func(to *server, packet []byte) {
		deaf := &process{server: to, program: newProgram(to.machine), dead: true}
		var h peer.Header
		h.Fields(codec.Reader(packet))
		peer.NewMesh(to.id, 0, s.topology, deaf, deaf).Receive(h.From, packet, func(d peer.Delivery) {
			for _, l := range d.Letters {
				if m, ok := l.Message.(M); ok && (len(such) == 0 || such[0](m)) {
					*count++
				}
			}
		})
	}
	return count
}
