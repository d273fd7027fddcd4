package router

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

const tick = 25 * time.Millisecond

var alice, bob = domain.Terminal(1, 1), domain.Terminal(2, 1)

// A rig is a router on server 1, and two other replicas that the test plays.
type rig struct {
	*Router
	t        *testing.T
	now      time.Duration
	meshes   [4]*peer.Mesh // by server
	ports    [4]*peer.Port // of their replicas
	inFlight []func()
	dead     domain.MachineID // sends nothing

	asks       []*peer.Ask
	watched    map[domain.PaymentID]bool
	answers    []string
	receipts   []*peer.Receipt    // that the leader owes
	history    []domain.MachineID // that calls were taken to
	subscribed []string
}

type port struct {
	*rig
	self domain.MachineID
}

func (port) Flush(domain.MachineID) {}

func (s port) Write(to domain.MachineID, head, body []byte) {
	if packet := slices.Concat(head, body); s.self != s.dead {
		s.inFlight = append(s.inFlight, func() { s.meshes[to].Receive(s.self, packet, func(d peer.Delivery) { s.deliver(to, d) }) })
	}
}

func (r *rig) Now() time.Duration  { return r.now }
func (*rig) Wall() domain.WallTime { return 0 }

func newRig(t *testing.T) *rig {
	r, topology := &rig{t: t, watched: map[domain.PaymentID]bool{}}, domain.NewTopology([]domain.ShardID{0, 0, 0})
	for _, id := range topology.Machines() {
		r.meshes[id] = peer.NewMesh(id, 1, topology, r, port{r, id})
		r.ports[id] = r.meshes[id].NewPort(domain.ReplicaID(id))
		r.ports[id].Open()
	}
	r.Router = New(topology, r, r.meshes[1], nil, 1000)
	return r
}

func (r *rig) deliver(to domain.MachineID, d peer.Delivery) {
	for _, l := range d.Letters {
		switch m := l.Message.(type) {
		case *peer.Ask:
			r.asks = append(r.asks, m)
		case *peer.ReceiptWanted:
			r.receipts = append(r.receipts, &peer.Receipt{Sent: m.Sent})
		case *peer.Subscribe:
			r.subscribed = append(r.subscribed, fmt.Sprint(to, *m))
		case *peer.HistoryAsk:
			r.history = append(r.history, to)
		case *peer.Watch:
			for _, id := range m.Payments {
				r.watched[id] = true
			}
		default:
			r.Receive(domain.ReplicaID(d.From), m)
		}
	}
	if to == 1 && (d.Lost || len(d.NewLeaders) > 0) {
		r.Resync(domain.ReplicaID(d.From))
	}
}

func (r *rig) run(d time.Duration) {
	for end := r.now + d; r.now < end; r.now += tick {
		r.Tick()
		for _, mesh := range r.meshes[1:] {
			mesh.Tick()
		}
		r.meshes[1].Work(func(d peer.Delivery) { r.deliver(1, d) })
		for ; len(r.inFlight) > 0; r.inFlight = r.inFlight[1:] {
			r.inFlight[0]()
		}
	}
}

func (r *rig) elect(server domain.MachineID, term uint64) {
	r.ports[server].Lead(term)
	r.run(tick)
}

func (r *rig) submit(request call.Request) {
	r.Submit(call.Call{Caller: alice, Request: request}, func(answer call.Answer, _ bool) {
		text := "done"
		if p, ok := answer.(*domain.Problem); ok {
			text = map[bool]string{false: "refused ", true: "unknown "}[p.Unknown] + p.Reason.String()
		}
		r.answers = append(r.answers, text)
	})
	r.run(tick)
}

func (r *rig) answer(from domain.MachineID, ask int, answer call.Answer) {
	r.meshes[from].Send(1, &peer.Reply{Tag: r.asks[ask].Tag, Answer: answer})
	r.run(tick)
}

func (r *rig) expect(asks int, answers string) {
	r.t.Helper()
	if got := strings.Join(r.answers, ", "); got != answers || len(r.asks) != asks {
		r.t.Fatalf("after %d asks the answers are %q; want %d and %q", len(r.asks), got, asks, answers)
	}
	r.answers = nil
}

func change() call.Request { return &call.Cancel{ID: domain.PaymentID{Time: 1, Anchor: 1}} }
func read() call.Request   { return &call.Status{ID: domain.PaymentID{Time: 1, Anchor: 1}} }

var overloaded = domain.Refuse(domain.Overloaded, "later")

func TestEachCallIsAnsweredOnce(t *testing.T) {
	r := newRig(t)
	r.elect(2, 5)
	r.submit(change())
	r.submit(change())
	r.answer(2, 1, overloaded)
	r.answer(2, 0, &domain.Done{})
	r.answer(2, 0, overloaded)
	r.run(3 * time.Second)
	r.answer(2, 1, overloaded)
	r.expect(2, "refused overloaded, done")
}

func TestAResumedDoorGivesNobodyTheAnswerToACallThatItHasForgotten(t *testing.T) {
	forgotten, resumed := newRig(t), newRig(t)
	forgotten.elect(2, 5)
	forgotten.submit(read())

	resumed.elect(2, 5)
	resumed.now += time.Nanosecond
	resumed.submit(change())
	resumed.Receive(2, &peer.Reply{Tag: forgotten.asks[0].Tag, Answer: &domain.Done{}})
	resumed.expect(1, "")
	resumed.answer(2, 0, overloaded)
	resumed.expect(1, "refused overloaded")
}

func TestABadCallGoesNowhere(t *testing.T) {
	r := newRig(t)
	r.elect(2, 5)
	r.submit(&call.Cancel{})
	r.submit(&call.Feed{OnShard: call.OnShard{To: 1}})
	r.expect(0, "refused malformed, refused malformed")
}

func TestWithoutALeaderCallsAreRefusedInTime(t *testing.T) {
	r := newRig(t)
	r.submit(change())
	r.run(2*time.Second - 2*tick)
	r.expect(0, "refused unavailable")

	// By now this is no mere election, so there is no wait. Nor is a refused call sent later.
	r.submit(change())
	r.expect(0, "refused unavailable")
	r.elect(2, 5)
	r.expect(0, "")
}

func TestACallWaitsOutAnElection(t *testing.T) {
	r := newRig(t)
	r.submit(change())
	r.run(time.Second)
	r.elect(2, 5)
	r.answer(2, 0, overloaded)
	r.expect(1, "refused overloaded")
	if hold := r.asks[0].Hold; r.now+hold > 2*time.Second {
		t.Errorf("after %v, the leader may hold it for %v", r.now, hold)
	}
}

func TestACallThatWasSentIsNeverRefusedByDefault(t *testing.T) {
	r := newRig(t)
	r.elect(2, 5)
	r.submit(change())
	r.run(2*time.Second - 2*tick)
	r.expect(1, "unknown unavailable")
}

// The first copy may commit, and a caller that heard "refused" would pay again under a new key.
func TestARefusalOfASecondCopyIsUnknown(t *testing.T) {
	r := newRig(t)
	r.elect(2, 5)
	r.submit(change())
	r.submit(read())
	r.dead = 2
	r.elect(3, 6)
	r.answer(3, 2, overloaded)
	r.answer(3, 3, overloaded)
	r.expect(4, "unknown overloaded, refused overloaded")
	if r.asks[0].Term != 5 || r.asks[2].Term != 6 {
		t.Errorf("the copies name terms %d and %d", r.asks[0].Term, r.asks[2].Term)
	}
}

func TestALostReplyIsAskedForAgain(t *testing.T) {
	r := newRig(t)
	r.elect(2, 5)
	r.submit(change())
	r.dead = 2
	r.answer(2, 0, &domain.Done{})
	r.run(200 * time.Millisecond) // its copy is lost too
	r.dead = 0
	r.ports[2].Lead(5) // the next packet shows the gap
	r.meshes[2].Flush()
	r.run(500 * time.Millisecond)
	r.answer(2, 1, &domain.Done{})
	r.expect(2, "done")
}

func (r *rig) problemWith(request call.Request, meanwhile func()) (problem *domain.Problem) {
	r.Submit(call.Call{Caller: alice, Request: request}, func(answer call.Answer, _ bool) { problem = answer.(*domain.Problem) })
	meanwhile()
	return problem
}

func TestALongOutageKeepsNewWorkAwayButNotWhatFinishesIt(t *testing.T) {
	r := newRig(t)
	r.run(8 * time.Second)
	if wait := r.problemWith(read(), func() {}).RetryAfter; wait != 2*time.Second {
		t.Errorf("a poll is asked to wait %v", wait)
	}
	if wait := r.problemWith(change(), func() {}).RetryAfter; wait != 100*time.Millisecond {
		t.Errorf("a cancellation is asked to wait %v", wait)
	}
}

func TestOnlyALeadersUnavailableIsFromItsShard(t *testing.T) {
	r := newRig(t)
	r.elect(2, 5)
	passedOn := r.problemWith(change(), func() {
		r.run(tick)
		r.answer(2, 0, domain.Refuse(domain.Unavailable, "another shard is out"))
	})
	timedOut := r.problemWith(change(), func() { r.run(2 * time.Second) })
	if !passedOn.FromShard || timedOut.FromShard {
		t.Errorf("from the shard: its own answer %t, a timeout %t", passedOn.FromShard, timedOut.FromShard)
	}
}

// The others may have decided long ago, and a caller that waits here would never ask them.
func TestAWatchOutlastsAnElectionButNotBeingCutOff(t *testing.T) {
	r := newRig(t)
	r.elect(2, 5)
	var told []*domain.Payment
	r.Watch(alice, domain.PaymentID{Time: 1, Anchor: 1}, func(outcome *domain.Payment) { told = append(told, outcome) })
	r.dead = 2
	r.run(time.Second)
	r.elect(3, 6)
	r.run(time.Minute)
	if len(told) > 0 {
		t.Fatal("an election ended the watch")
	}
	r.dead = 3
	r.run(3 * time.Second)
	if len(told) != 1 || told[0] != nil {
		t.Errorf("after 3 s without a leader it was told %v, and should be told once to ask again", told)
	}
}

// Otherwise a member could depose each new leader, by waiting at every door for payments that it leaves open.
func TestANewLeaderIsToldOfWatchesAFewAtATimeAndOfEveryMembersSoon(t *testing.T) {
	const many = 50_000
	r := newRig(t)
	r.elect(2, 5)
	for n := range domain.IDTime(many) {
		r.Watch(alice, domain.PaymentID{Time: n, Maker: alice, Anchor: 1}, func(*domain.Payment) {})
	}
	bobs := domain.PaymentID{Time: many, Maker: bob, Anchor: 1}
	r.Watch(bob, bobs, func(*domain.Payment) {})
	r.run(tick)
	clear(r.watched)
	r.elect(3, 6)
	if len(r.watched) > many/5 || !r.watched[bobs] {
		t.Errorf("it was told of %d at once; of the other member's: %t", len(r.watched), r.watched[bobs])
	}
	for range 40 { // each lost packet makes the door tell it all again
		r.Resync(3)
		r.run(tick)
	}
	if len(r.watched) != many+1 {
		t.Errorf("after a second it has been told of %d", len(r.watched))
	}
}

func TestHistoryIsAskedOfAnotherReplicaIfOneIsSilent(t *testing.T) {
	r := newRig(t)
	r.elect(2, 5)
	r.submit(read())
	r.answer(2, 0, &call.InHistory{})
	r.run(askNextAfter + tick)
	if len(r.history) != 2 || r.history[0] == r.history[1] {
		t.Fatalf("the call was taken to %v, want two replicas", r.history)
	}
	r.answer(3, 0, &domain.Payment{})
	r.run(2 * time.Second)
	r.expect(1, "done")
}
