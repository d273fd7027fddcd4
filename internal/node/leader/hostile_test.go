package leader

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/presence"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

var hostile, honest = domain.Terminal(1, 1), domain.Terminal(2, 1)

// A rig is a lone leader, and its clock and network.
type rig struct {
	backlog time.Duration // of every other leader
	*Leader
	time        time.Duration
	jump        time.Duration          // of the wall clock
	answers     map[uint64]call.Answer // by tag
	invitations map[domain.MachineID]int
	outcomes    int
	notices     map[domain.MachineID]int
	barred      map[domain.MachineID]domain.TerminalID
	marks       int
	logged      int // calls
	tags        uint64
	silent      domain.MachineID
	// These may be set.
	invited  func(*peer.Invite)
	notified func(*peer.Notice)
}

type rigNetwork struct{ *rig }

func (r *rig) Now() time.Duration                    { return r.time }
func (r *rig) Wall() domain.WallTime                 { return domain.WallTime(r.time + r.jump) }
func (rigNetwork) Leader(domain.ShardID) peer.Leader { return peer.Leader{} }
func (rigNetwork) ShortOfRoom(domain.ShardID) bool   { return false }
func (n rigNetwork) Alive(id domain.MachineID) bool  { return id != n.silent }

func (n rigNetwork) ReplicaAlive(id domain.ReplicaID) bool      { return n.Alive(domain.MachineID(id)) }
func (n rigNetwork) Backlog(domain.ReplicaID) time.Duration     { return n.backlog }
func (rigNetwork) SendToReplica(domain.ReplicaID, peer.Message) {}

func (n rigNetwork) Send(to domain.MachineID, message peer.Message) {
	switch m := message.(type) {
	case *peer.Reply:
		if n.answers[m.Tag] != nil {
			panic("a call was answered twice")
		}
		n.answers[m.Tag] = m.Answer
		if p, lent := m.Answer.(*domain.Payment); lent {
			n.answers[m.Tag] = new(*p)
		}
		if m.Marked {
			n.marks++
		}
	case *peer.Invite:
		n.invitations[to]++
		if n.invited != nil {
			n.invited(m)
		}
	case *peer.Notice:
		n.notices[to]++
		if n.notified != nil {
			n.notified(m)
		}
	case *peer.Revoked:
		n.barred[to] = m.Terminal
	case *peer.Outcome:
		n.outcomes++
	}
}

// newRig opens account 1 for the hostile member and 2 for the honest one.
func newRig() *rig { return newRigIn(version.This.Newest) }

func newRigIn(v version.Number) *rig {
	r := &rig{answers: map[uint64]call.Answer{}, invitations: map[domain.MachineID]int{},
		notices: map[domain.MachineID]int{}, barred: map[domain.MachineID]domain.TerminalID{}}
	s := shard.Load(0, domain.NewTopology([]domain.ShardID{0, 0, 0}), rows.Memory{})
	s.Ledger.Open(1, shardtest.Euros(1, 1e6), nil, 1, 0)
	s.Ledger.Open(2, shardtest.Euros(2, 1e6), nil, 1, 0)
	r.Leader = New(Config{Presence: new(presence.Table), Newest: v, Clock: r, OtherClocks: noOtherClocks, Network: rigNetwork{r}, Limits: domain.DefaultLimits(), Tally: new(Tally)}, s, 1)
	r.Limits.Budget.TerminalKeptBytes = r.Limits.Budget.GatewayKeptBytes
	return r
}

func (r *rig) ask(c call.Call, hold time.Duration) (tag uint64) {
	r.tags++
	r.Receive(1, &peer.Ask{Term: 1, Tag: r.tags, Hold: hold, Call: c})
	return r.tags
}

// hear takes a door's news, as a machine does.
func (r *rig) hear(door domain.MachineID, news *peer.Presence) {
	r.Presence.Note(door, news)
	r.Receive(door, news)
}

// addDoors adds machines with no replica, until there are so many in all.
func (r *rig) addDoors(machines domain.MachineID) {
	layout := domain.OneEach([]domain.ShardID{0, 0, 0})
	for id := r.shard.Topology.LastMachine() + 1; id <= machines; id++ {
		layout.Machines = append(layout.Machines, id)
	}
	if err := r.shard.Topology.Rearrange(layout); err != nil {
		panic(err)
	}
}

// pass moves the clock on, and applies all that is queued.
func (r *rig) pass(d time.Duration) {
	r.time += d
	for e := r.Propose(); e != nil; e = r.Propose() {
		r.logged += len(e.Calls)
		r.Applied(r.shard.Apply(e))
	}
	r.Tend()
}

func (r *rig) count(matches func(call.Answer) bool) (n int) {
	for _, answer := range r.answers {
		if matches(answer) {
			n++
		}
	}
	return n
}

func refusedAs(code domain.Code) func(call.Answer) bool {
	return func(answer call.Answer) bool {
		problem, ok := answer.(*domain.Problem)
		return ok && problem.Reason == code
	}
}

// served reports whether a call has a result.
func (r *rig) served(tag uint64) bool {
	_, refused := r.answers[tag].(*domain.Problem)
	return r.answers[tag] != nil && !refused
}

func (r *rig) passInSteps(d time.Duration) {
	for range d / time.Millisecond {
		r.pass(time.Millisecond)
	}
}

// None of these may cost more than the member's budget, hold another member up, or reach the log.
func TestFloodsTakeOnlyTheirMembersBudget(t *testing.T) {
	lock := call.OnResource{Resource: domain.Resource{Account: 1}}
	settled := shardtest.Transfer(hostile, 1, 1, 2, 1)
	for name, request := range map[string]call.Request{
		"statements":   &call.Statement{OnAccount: call.OnAccount{Account: 1}, Limit: domain.MaxPage},
		"watches":      &call.Watch{OnResource: lock},
		"old votes":    &call.Vote{ID: settled.Request.(*call.Pay).ID, Yes: true},
		"refused puts": &call.Put{OnResource: lock, Value: domain.Value{Version: 1, Token: 9, Data: make([]byte, domain.MaxValue)}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig()
			r.ask(settled, time.Second)
			r.pass(0)
			const flood = 40_000
			for range flood {
				r.ask(call.Call{Caller: hostile, Request: request}, time.Second)
			}
			others := []uint64{r.ask(call.Call{Caller: honest, Request: &call.Feed{Limit: 1}}, time.Second),
				r.ask(call.Call{Caller: shardtest.Operator, Request: &call.Feed{Limit: 1}}, time.Second)}
			entry := r.Propose()
			r.Applied(r.shard.Apply(entry))
			if len(entry.Calls) > 0 || !r.served(others[0]) || !r.served(others[1]) {
				t.Errorf("the first entry has %d calls, and the others got %v and %v", len(entry.Calls), r.answers[others[0]], r.answers[others[1]])
			}
			r.passInSteps(time.Second)
			served := flood - r.count(refusedAs(domain.Overloaded))
			if most := r.Limits.Budget.OtherWork / r.cost(call.Call{Caller: hostile, Request: request}); served == 0 || served > most || len(r.answers) != int(r.tags) {
				t.Errorf("%d were served in a second, want 1 to %d; %d of %d were answered", served, most, len(r.answers), r.tags)
			}
			later := r.ask(call.Call{Caller: hostile, Request: &call.Feed{Limit: 1}}, time.Second)
			r.pass(tickEvery)
			if r.logged != 1 || !r.served(later) {
				t.Errorf("%d of the flood were logged, and after it its member got %v", r.logged-1, r.answers[later])
			}
		})
	}
}

// Its member has no budget left, so only a call that is taken for a finishing one is served.
func TestOnlyTrueClaimsToBeFinishingNeedNoBudget(t *testing.T) {
	r := newRig()
	do := func(request call.Request) call.Answer {
		tag := r.ask(call.Call{Caller: hostile, Request: request}, 500*time.Millisecond)
		r.passInSteps(800 * time.Millisecond)
		return r.answers[tag]
	}
	lock := call.OnResource{Resource: domain.Resource{Owner: hostile.Member(), Name: "a"}}
	token := do(&call.Acquire{OnResource: lock, Ticket: 1, Serial: 1, TTL: 20 * time.Second}).(*domain.Standing).Lease.Token
	do(&call.Acquire{OnResource: lock, Ticket: 2, Serial: 2, TTL: time.Minute, WaitLimit: time.Minute})
	invited := shardtest.Transfer(honest, 1, 2, 1, 1, hostile, domain.Terminal(3, 1)).Request.(*call.Pay)
	own := shardtest.Transfer(hostile, 2, 1, 2, 1, honest).Request.(*call.Pay)
	invited.Terms.VoteTimeout = time.Minute
	own.Terms.VoteTimeout = time.Minute
	r.ask(call.Call{Caller: honest, Request: invited}, time.Second)
	do(own)
	r.Limits.Budget.OtherWork = 1
	do(&call.Statement{OnAccount: call.OnAccount{Account: 1}, Limit: domain.MaxPage})

	vote := &call.Vote{ID: invited.ID, Digest: invited.Terms.Digest(invited.ID), Yes: true}
	for _, step := range []struct {
		what    string
		request call.Request
		served  bool
	}{
		{"a waiter's await", &call.Await{OnResource: lock, Ticket: 2, Wait: true}, true},
		{"an invented await", &call.Await{OnResource: lock, Ticket: 3, Wait: true}, false},
		{"an invented vote", &call.Vote{ID: domain.PaymentID{Maker: honest, Anchor: 2, Time: shardtest.IDTime}, Yes: true}, false},
		{"an invited vote", vote, true},
		{"that vote again", vote, false},
		{"cancelling an open payment", &call.Cancel{ID: own.ID}, true},
		{"cancelling it again", &call.Cancel{ID: own.ID}, false},
		{"a renewal", &call.Renew{OnResource: lock, Token: token, TTL: 40 * time.Second}, true},
		{"a renewal that is not due", &call.Renew{OnResource: lock, Token: token, TTL: 40 * time.Second}, false},
		{"an invented release", &call.Release{OnResource: lock, Token: token + 9}, false},
		{"a release", &call.Release{OnResource: lock, Token: token}, true},
		{"that release again", &call.Release{OnResource: lock, Token: token}, false},
		{"renewing what was released", &call.Renew{OnResource: lock, Token: token, TTL: 40 * time.Second}, false},
	} {
		answer := do(step.request)
		if step.served && !r.served(r.tags) || !step.served && !refusedAs(domain.Overloaded)(answer) {
			t.Errorf("%s got %+v", step.what, answer)
		}
	}
}

// It would be refused however often it came, so it must not pass for a call that finishes something.
func TestASuspendedTerminalsCancelIsNotServedBeyondItsBudget(t *testing.T) {
	r, other := newRig(), domain.Terminal(hostile.Member(), 7)
	do := func(caller domain.TerminalID, request call.Request) call.Answer {
		tag := r.ask(call.Call{Caller: caller, Request: request}, 500*time.Millisecond)
		r.passInSteps(800 * time.Millisecond)
		return r.answers[tag]
	}
	open := shardtest.Transfer(other, 1, 1, 2, 1, honest).Request.(*call.Pay)
	open.Terms.VoteTimeout = time.Minute
	do(other, open)
	do(other, &call.SetConfinement{Terminal: hostile, Restrictions: domain.Restrictions{Suspended: true}})
	r.Limits.Budget.OtherWork = 1
	do(hostile, &call.Statement{OnAccount: call.OnAccount{Account: 1}, Limit: domain.MaxPage})
	if answer := do(hostile, &call.Cancel{ID: open.ID}); !refusedAs(domain.Overloaded)(answer) {
		t.Errorf("got %+v", answer)
	}
}

func TestOnlyPaymentsThatDoNotCommitUseUpABudget(t *testing.T) {
	for name, from := range map[string]domain.AccountID{"its own": 1, "another's": 2} {
		r := newRig()
		r.Limits = domain.DefaultLimits()
		for key := range uint64(10_000) {
			r.ask(shardtest.Transfer(hostile, key, from, 3-from, 1), time.Second)
			r.pass(time.Millisecond)
		}
		refused := r.count(refusedAs(domain.Quota))
		if from == 1 && refused > 0 || from == 2 && refused < 8_500 {
			t.Errorf("of 10,000 debits of %s account, %d were refused", name, refused)
		}
	}
}

func TestAVoteIsChargedToTheMemberThatAskedForIt(t *testing.T) {
	r := newRig()
	pay := shardtest.Transfer(honest, 1, 2, 1, 1, hostile)
	r.ask(pay, time.Second)
	r.pass(0)
	for key := range uint64(5 * maxCost) {
		flood := shardtest.Transfer(hostile, key, 1, 2, 1)
		flood.Request.(*call.Pay).Terms.Fences = []domain.Fence{{Resource: domain.Resource{Account: 1}, Token: domain.Token(key), Holder: hostile}}
		r.ask(flood, time.Second)
	}
	proposal := pay.Request.(*call.Pay)
	vote := r.ask(call.Call{Caller: hostile, Request: &call.Vote{ID: proposal.ID, Digest: proposal.Terms.Digest(proposal.ID), Yes: true}}, time.Second)
	r.Applied(r.shard.Apply(r.Propose()))
	if r.answers[vote] == nil {
		t.Error("the vote waits behind its own member's flood")
	}
}

func TestOnlyTheLeaderSaysThatAVotesDigestIsChecked(t *testing.T) {
	r := newRig()
	pay := shardtest.Transfer(honest, 1, 2, 1, 1, hostile)
	r.answerTo(pay)
	proposal := pay.Request.(*call.Pay)
	forged := r.answerTo(call.Call{Caller: hostile, Request: &call.Vote{ID: proposal.ID, Digest: domain.Digest{1}, Yes: true, Checked: true}})
	if problem, _ := forged.(*domain.Problem); problem == nil || problem.Reason != domain.WrongDigest {
		t.Fatalf("a wrong digest that came as checked was answered %+v", forged)
	}
	digest := proposal.Terms.Digest(proposal.ID)
	r.ask(call.Call{Caller: hostile, Request: &call.Vote{ID: proposal.ID, Digest: digest, Yes: true}}, time.Second)
	if entry := r.Propose(); len(entry.Calls) != 1 || bytes.Contains(codec.Append(nil, entry), digest[:]) {
		t.Errorf("the entry is %+v, and should have the vote without its digest", entry)
	}
}

func TestAWatchedOutcomeIsSentOnceWheneverItIsAskedFor(t *testing.T) {
	r := newRig()
	pay := shardtest.Transfer(hostile, 1, 1, 2, 1, honest)
	watch := &peer.Watch{Term: 1, Payments: []domain.PaymentID{pay.Request.(*call.Pay).ID}}
	r.ask(pay, time.Second)
	r.pass(0)
	r.Receive(1, watch)
	r.Receive(1, watch)
	before := r.outcomes
	r.pass(time.Minute)
	decided := r.outcomes
	r.Receive(2, watch)
	if before != 0 || decided != 1 || r.outcomes != 2 || r.following.len() > 0 {
		t.Errorf("outcomes sent: %d while pending, %d once decided, %d after a late watch; %d watches are left", before, decided, r.outcomes, r.following.len())
	}
}

// Otherwise a member could depose each new leader, by leaving payments open and connecting their voters.
func TestInvitationsAreSentAgainWithinABudget(t *testing.T) {
	const waiting = 9000
	r := newRig()
	for n := range uint64(waiting) {
		r.ask(shardtest.Transfer(hostile, n, 1, 2, 1, domain.Terminal(1, 2)), time.Second)
	}
	r.passInSteps(time.Second)
	r.hear(2, &peer.Presence{Afresh: true, Arrived: []domain.TerminalID{domain.Terminal(1, 2)}})
	r.pass(0)
	atOnce := r.invitations[2]
	r.passInSteps(time.Second)
	if atOnce > waiting/3 || r.invitations[2] != waiting {
		t.Errorf("%d invitations went at once, and %d of %d in a second", atOnce, r.invitations[2], waiting)
	}
}

func TestArrivingAgainAndAgainBringsFewInvitationsAndLosesNone(t *testing.T) {
	const waiting = 1000
	r := newRig()
	for n := range uint64(waiting) {
		r.ask(shardtest.Transfer(hostile, n, 1, 2, 1, honest), time.Second)
	}
	r.pass(0)
	arrive := func(door domain.MachineID) {
		r.hear(door, &peer.Presence{Arrived: []domain.TerminalID{honest}})
	}
	arrive(2)
	r.Applied(r.shard.Apply(r.Propose())) // so that sending has begun
	for range 49 {
		arrive(2)
	}
	arrive(3)
	r.passInSteps(time.Second)
	// Either door may be the true one, so the first is served once more for its 49 later arrivals.
	if first, last := r.invitations[2], r.invitations[3]; first != 2*waiting || last < waiting || last >= 2*waiting {
		t.Errorf("the first door got %d invitations and the last %d, want %d and a whole round of %d", first, last, 2*waiting, waiting)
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
		r.ask(call.Call{Caller: hostile, Request: &call.Status{ID: id, Wait: true}}, hold)
		if hold <= 500*time.Millisecond {
			early++
		}
	}
	r.pass(0)
	r.pass(500 * time.Millisecond)
	if len(r.answers) != early {
		t.Fatalf("%d calls were answered, and %d were due", len(r.answers), early)
	}
	for a := r.following.find(r.shard.Coordinator.FindOpen(id)).asks; a != nil; a = a.next {
		if a.answered || a.next != nil && a.next.prev != a {
			t.Fatal("the chain is broken")
		}
	}
	r.ask(call.Call{Caller: hostile, Request: &call.Cancel{ID: id}}, time.Second)
	r.pass(0)
	if len(r.answers) != int(r.tags) || r.following.len() > 0 {
		t.Errorf("%d of %d calls were answered, and %d payments have chains", len(r.answers), r.tags, r.following.len())
	}
}

// Otherwise a voter that listens at each of 48 doors costs a new leader 400,000 invitations at a stroke.
func TestAVoterAtEveryDoorIsInvitedAtFew(t *testing.T) {
	const doors = 48
	r := newRig()
	r.addDoors(doors)
	r.ask(shardtest.Transfer(hostile, 1, 1, 2, 1, honest), time.Second)
	r.pass(0)
	for door := range domain.MachineID(doors) {
		r.hear(door+1, &peer.Presence{Afresh: true, Arrived: []domain.TerminalID{honest}})
	}
	clear(r.invitations)
	r.pass(tickEvery)
	if len(r.invitations) == 0 || len(r.invitations) > presence.MaxDoors {
		t.Errorf("it was invited at %d doors", len(r.invitations))
	}
}

func noOtherClocks(clocks []domain.WallTime) []domain.WallTime { return clocks }

func (rigNetwork) IDTime() domain.IDTime                     { return 0 }
func (rigNetwork) RaiseIDTime(domain.IDTime)                 {}
func (rigNetwork) Version() version.Number                   { return 0 }
func (rigNetwork) Lacking(version.Number) []domain.MachineID { return nil }

func TestAnOverwritePaysForWhatItAdds(t *testing.T) {
	members := make([]domain.MemberID, 256)
	for i := range members {
		members[i] = domain.MemberID(100 + i)
	}
	writes := map[string]func(call.OnResource, domain.Token, int, int) call.Request{
		"value": func(on call.OnResource, token domain.Token, version, bytes int) call.Request {
			return &call.Put{OnResource: on, Value: domain.Value{Version: uint64(version), Token: token, Data: make([]byte, bytes)}}
		},
		"pool": func(on call.OnResource, _ domain.Token, version, bytes int) call.Request {
			return &call.DeclarePool{OnResource: on, Slots: 1, Replaces: domain.Revision(version - 1), SharedWith: members[:bytes/4]}
		},
	}
	for kind, write := range writes {
		for _, names := range []int{1, 500} {
			r := newRig()
			r.Limits = domain.DefaultLimits()
			do := func(request call.Request) call.Answer {
				tag := r.ask(call.Call{Caller: hostile, Request: request}, time.Second)
				r.passInSteps(3 * time.Millisecond)
				return r.answers[tag]
			}
			for name := range names {
				on := call.OnResource{Resource: domain.Resource{Owner: hostile.Member(), Name: fmt.Sprint(name)}}
				token := do(&call.Acquire{OnResource: on, Ticket: 1, Serial: domain.Serial(name + 1), TTL: time.Minute}).(*domain.Standing).Lease.Token
				for version := 1; version <= 1000/names; version++ { // empty and large by turns
					do(write(on, token, version, 1024*(1-version%2)))
				}
				do(&call.Release{OnResource: on, Token: token})
			}
			if refused := r.count(refusedAs(domain.Quota)); (refused > 0) != (names > 1) {
				t.Errorf("of 1,000 writes to %d %ss, %d were refused", names, kind, refused)
			}
		}
	}
}

// Otherwise the inviter could shut the window through which its victim votes for others.
func TestAVoteThatWaitedInAnotherMembersTurnIsNotMarked(t *testing.T) {
	for voter, want := range map[domain.TerminalID]int{honest: 0, hostile + 1: 1} {
		r := newRig()
		pay := shardtest.Transfer(hostile, 1, 1, 2, 1, voter)
		r.ask(pay, time.Second)
		r.pass(0)
		proposal := pay.Request.(*call.Pay)
		vote := r.ask(call.Call{Caller: voter, Request: &call.Vote{ID: proposal.ID, Digest: proposal.Terms.Digest(proposal.ID)}}, time.Second)
		r.pass(500 * time.Millisecond)
		if r.answers[vote] == nil || r.marks != want {
			t.Errorf("%s got %v, and %d marks", voter, r.answers[vote], r.marks)
		}
	}
}

func TestAnInvitationThatIsSentAgainCostsByItsSizeAndItsCopies(t *testing.T) {
	const waiting = 3000
	var voters []domain.TerminalID
	for n := range uint32(8) {
		voters = append(voters, domain.Terminal(1, 2+n))
	}
	r := newRig()
	for n := range uint64(waiting) {
		r.ask(shardtest.Transfer(hostile, n, 1, 2, 1, voters...), time.Second)
	}
	r.passInSteps(time.Second)
	for door := domain.MachineID(1); door <= 3; door++ {
		r.hear(door, &peer.Presence{Arrived: voters[:1]})
	}
	r.passInSteps(time.Second)
	soon := r.invitations[2]
	r.passInSteps(3 * time.Second)
	if soon > waiting*2/3 || r.invitations[2] != waiting {
		t.Errorf("a door got %d invitations in a second, and in the end %d of %d", soon, r.invitations[2], waiting)
	}
}

// A leader cannot check a fence, so anyone can have its payments taken for finishing ones, which are never dropped.
func TestFencesAreNoWayRoundABudgetOrTheQueuesBound(t *testing.T) {
	flood := func(r *rig, payments uint64) {
		for key := range payments {
			pay := shardtest.Transfer(hostile, key, 1, 2, 1)
			pay.Request.(*call.Pay).Terms.Fences = []domain.Fence{{Resource: domain.Resource{Account: 1}, Token: domain.Token(1 + key), Holder: hostile}}
			r.ask(pay, time.Second)
		}
	}
	r := newRig()
	r.Limits.Budget.Payments = 100
	flood(r, 1000)
	r.passInSteps(time.Second)
	if served := 1000 - r.count(refusedAs(domain.Overloaded)); served > 200 || len(r.answers) != 1000 {
		t.Errorf("%d were served on a budget of 100 a second, and %d were answered", served, len(r.answers))
	}

	r = newRig()
	flood(r, 20_000)
	r.pass(2 * time.Second)
	if late := 20_000 - r.count(refusedAs(domain.Overloaded)); late > 2000 {
		t.Errorf("%d were kept until their doors had given them up", late)
	}
}

// Invitations that are sent again are charged to the voter's member, which did not choose to have them.
func TestInvitingAMembersTerminalsHoldsUpNoneOfItsCalls(t *testing.T) {
	const terminals, each = 400, 150
	r := newRig()
	r.Limits.Budget.KeptBytes = r.Limits.Total.KeptBytes
	var victims []domain.TerminalID
	for n := range uint32(terminals) {
		victims = append(victims, honest+domain.TerminalID(n))
	}
	for n := range terminals / 8 * each {
		r.ask(shardtest.Transfer(hostile, uint64(n), 1, 2, 1, victims[n*8%terminals:][:8]...), time.Second)
	}
	r.passInSteps(time.Second)
	r.hear(2, &peer.Presence{Afresh: true, Arrived: victims})
	read := r.ask(call.Call{Caller: honest, Request: &call.GetAccount{OnAccount: call.OnAccount{Account: 2}}}, time.Second)
	r.passInSteps(50 * time.Millisecond)
	if r.answers[read] == nil {
		t.Error("its read still waits")
	}
	r.passInSteps(950 * time.Millisecond)
	if sent, most := r.invitations[2], 2*r.Limits.Budget.OtherWork/5; sent == 0 || sent > most {
		t.Errorf("%d invitations were sent in a second, and a budget is for under %d", sent, most)
	}
}

func TestAFeedCostsByWhatItMayReturn(t *testing.T) {
	r := newRig()
	for key := range uint64(2000) {
		r.ask(shardtest.Transfer(honest, key, 2, 1, 1), time.Second)
	}
	r.passInSteps(50 * time.Millisecond)
	newest, stranger := r.shard.Ledger.Recent().Count, domain.Terminal(99, 1)
	for what, c := range map[string]struct {
		caller domain.TerminalID
		feed   call.Feed
		cost   int
	}{
		"a short page from the start":   {honest, call.Feed{Limit: 1}, 8},
		"a full page from the start":    {honest, call.Feed{Limit: domain.MaxPage}, 33},
		"a page from beyond the end":    {honest, call.Feed{Limit: domain.MaxPage, Cursor: 1<<64 - 1}, 1},
		"80 of its own, near the end":   {honest, call.Feed{Limit: domain.MaxPage, Cursor: newest - 160}, 11},
		"none of its own, near the end": {stranger, call.Feed{Limit: domain.MaxPage, Cursor: newest - 160}, 1},
	} {
		if cost := r.cost(call.Call{Caller: c.caller, Request: &c.feed}); cost != c.cost {
			t.Errorf("%s costs %d, want %d", what, cost, c.cost)
		}
	}
}
