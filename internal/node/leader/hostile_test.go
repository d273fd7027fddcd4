package leader

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

var hostile, honest = domain.Terminal(1, 1), domain.Terminal(2, 1)

// A rig is a lone leader, and its clock and network.
type rig struct {
	*Leader
	time, perReply time.Duration
	jump           time.Duration          // of the wall clock
	answers        map[uint64]call.Answer // by tag
	invitations    map[domain.ServerID]int
	tags           uint64
	silent         domain.ServerID
}

type rigNetwork struct{ *rig }

func (r *rig) Now() time.Duration                    { return r.time }
func (r *rig) Wall() domain.WallTime                 { return domain.WallTime(r.time + r.jump) }
func (rigNetwork) Leader(domain.ShardID) peer.Leader { return peer.Leader{} }
func (n rigNetwork) Alive(id domain.ServerID) bool   { return id != n.silent }

func (n rigNetwork) Send(to domain.ServerID, message peer.Message) {
	switch m := message.(type) {
	case *peer.Reply:
		if n.answers[m.Tag] != nil {
			panic("a call was answered twice")
		}
		n.answers[m.Tag] = m.Answer
		n.time += n.perReply
	case *peer.Invite:
		n.invitations[to]++
	}
}

// newRig opens account 1 for the hostile member and 2 for the honest one.
func newRig() *rig {
	r := &rig{answers: map[uint64]call.Answer{}, invitations: map[domain.ServerID]int{}}
	s := shard.Load(0, domain.NewTopology([]domain.ShardID{0, 0, 0}), rows.Memory{})
	s.Ledger.Open(1, shardtest.Euros(1, 1e6), nil, 1, 0)
	s.Ledger.Open(2, shardtest.Euros(2, 1e6), nil, 1, 0)
	r.Leader = New(Config{Clock: r, OtherClocks: noOtherClocks, Network: rigNetwork{r}, Limits: domain.DefaultLimits().Shard, Tally: new(Tally)}, s, 1)
	return r
}

func (r *rig) ask(c call.Call, hold time.Duration) (tag uint64) {
	r.tags++
	r.Receive(1, &peer.Ask{Term: 1, Tag: r.tags, Hold: hold, Call: c})
	return r.tags
}

// pass moves the clock on, and applies all that is queued.
func (r *rig) pass(d time.Duration) {
	r.time += d
	for e := r.Propose(); e != nil; e = r.Propose() {
		r.Applied(r.shard.Apply(e))
	}
	r.Tend()
}

func TestDearReadsTakeOnlyTheirMembersShare(t *testing.T) {
	r := newRig()
	r.perReply = time.Millisecond
	feed := func(caller domain.TerminalID) uint64 {
		return r.ask(call.Call{Caller: caller, Request: &call.Feed{Limit: 1}}, time.Second)
	}
	served := func(tag uint64) bool {
		_, page := r.answers[tag].(*domain.Postings)
		return page
	}
	for range 1000 {
		feed(hostile)
	}
	others := []uint64{feed(honest), feed(shardtest.Operator)}
	r.pass(0)
	pages := 0
	for tag := range uint64(1000) {
		if served(tag + 1) {
			pages++
		}
	}
	if most := int((r.time/readingShare+readingBurst)/r.perReply) + 1; pages == 0 || pages > most {
		t.Errorf("%d pages were served in %v, want 1 to %d", pages, r.time, most)
	}
	r.pass(time.Second)
	others = append(others, feed(hostile))
	r.pass(0)
	for _, tag := range others {
		if !served(tag) {
			t.Errorf("call %d got %v", tag, r.answers[tag])
		}
	}
}

func TestArrivingAgainAndAgainBringsFewInvitationsAndLosesNone(t *testing.T) {
	const waiting = 1000
	r := newRig()
	for n := range uint64(waiting) {
		r.ask(shardtest.Transfer(hostile, n, 1, 2, 1, honest), time.Second)
	}
	r.pass(0)
	arrive := func(door domain.ServerID) {
		r.Receive(door, &peer.Presence{Term: 1, Arrived: []domain.TerminalID{honest}})
	}
	for range 50 {
		arrive(2)
	}
	arrive(3)
	for range 3 {
		r.pass(waiting * restEach)
	}
	// Either door may be the true one, so the first is served once more for its 49 later arrivals.
	if first, last := r.invitations[2], r.invitations[3]; first != 2*waiting || last != waiting {
		t.Errorf("the first door got %d invitations and the last %d, want %d and %d", first, last, 2*waiting, waiting)
	}
}

// Calls leave a payment's chain in any order, and each must do so without a search.
func TestCallsHeldForOnePaymentAreEachAnsweredOnce(t *testing.T) {
	r, random := newRig(), rand.New(rand.NewPCG(1, 1))
	pay := shardtest.Transfer(hostile, 1, 1, 2, 1, honest)
	id := pay.Request.(*call.Pay).ID
	r.ask(pay, time.Second)
	early := 1
	for range 3000 {
		hold := time.Duration(1+random.IntN(1000)) * time.Millisecond
		if r.ask(call.Call{Caller: hostile, Request: &call.Status{ID: id, Wait: true}}, hold); hold <= 500*time.Millisecond {
			early++
		}
	}
	r.pass(0)
	if r.pass(500 * time.Millisecond); len(r.answers) != early {
		t.Fatalf("%d calls were answered, and %d were due", len(r.answers), early)
	}
	for a := r.onPayment[id]; a != nil; a = a.next {
		if a.answered || a.next != nil && a.next.prev != a {
			t.Fatal("the chain is broken")
		}
	}
	r.ask(call.Call{Caller: hostile, Request: &call.Cancel{ID: id}}, time.Second)
	if r.pass(0); len(r.answers) != int(r.tags) || len(r.onPayment) > 0 {
		t.Errorf("%d of %d calls were answered, and %d payments have chains", len(r.answers), r.tags, len(r.onPayment))
	}
}

// Otherwise a voter that listens at each of 48 doors costs a new leader 400,000 invitations at a stroke.
func TestAVoterAtEveryDoorIsInvitedAtFewWhileTheReportsAreUnfiled(t *testing.T) {
	const doors = 48
	r := newRig()
	r.presence.init(doors)
	r.ask(shardtest.Transfer(hostile, 1, 1, 2, 1, honest), time.Second)
	r.pass(0)
	for door := range domain.ServerID(doors) {
		r.Receive(door+1, &peer.Presence{Term: 1, Afresh: true, Arrived: []domain.TerminalID{honest}})
	}
	clear(r.invitations)
	if r.pass(tickEvery); len(r.invitations) == 0 || len(r.invitations) > maxPlaces {
		t.Errorf("after its rest it was invited at %d doors", len(r.invitations))
	}
}

func noOtherClocks(clocks []domain.WallTime) []domain.WallTime { return clocks }

func (rigNetwork) Version() version.Number                  { return 0 }
func (rigNetwork) Lacking(version.Number) []domain.ServerID { return nil }
