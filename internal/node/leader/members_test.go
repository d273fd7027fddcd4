package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// A bank has gateway 2.2 at door 2, and 2.3 at door 3.
type bank struct {
	*rig
	asked, told []domain.TerminalID
	keys        uint64
}

var gateways = []domain.TerminalID{domain.Terminal(2, 2), domain.Terminal(2, 3)}

func doorOf(gateway domain.TerminalID) domain.MachineID { return domain.MachineID(gateway.Number()) }

func sibling(gateway domain.TerminalID) domain.TerminalID { return gateway ^ 1 }

func newBank() *bank {
	b := &bank{rig: newRig()}
	b.invited = func(m *peer.Invite) {
		if m.Invitation.ForMember {
			b.asked = append(b.asked, m.To)
		}
	}
	b.notified = func(m *peer.Notice) { b.told = append(b.told, m.To) }
	b.hear(1, &peer.Presence{Arrived: []domain.TerminalID{honest}}) // which listens only for itself
	for _, gateway := range gateways {
		b.arrive(gateway)
	}
	return b
}

func (b *bank) arrive(gateway domain.TerminalID) {
	b.hear(doorOf(gateway), &peer.Presence{Arrived: []domain.TerminalID{gateway}, ForMembers: []domain.TerminalID{gateway}})
}

func (b *bank) propose() *call.Pay {
	b.keys++
	pay := shardtest.Transfer(hostile, b.keys, 1, 2, 1, honest.Member().Party())
	pay.Request.(*call.Pay).Terms.VoteTimeout = 10 * time.Second
	b.ask(pay, time.Second)
	b.pass(time.Millisecond)
	return pay.Request.(*call.Pay)
}

func (b *bank) vote(gateway domain.TerminalID, pay *call.Pay) {
	b.ask(call.Call{Caller: gateway, Gateway: true, Request: &call.Vote{ID: pay.ID, Digest: pay.Terms.Digest(pay.ID), Yes: true, ForMember: true}}, time.Second)
	b.pass(time.Millisecond)
}

func (b *bank) timesAsked(gateway domain.TerminalID) int {
	return len(slices.DeleteFunc(slices.Clone(b.asked), func(asked domain.TerminalID) bool { return asked != gateway }))
}

func TestGatewaysShareTheirMembersInvitations(t *testing.T) {
	b := newBank()
	for range 100 {
		pay := b.propose()
		b.vote(b.asked[len(b.asked)-1], pay)
	}
	b.passInSteps(10 * time.Second)
	if first := b.timesAsked(gateways[0]); len(b.asked) != 100 || first < 25 || first > 75 || len(b.told) > 0 || b.Tally.Committed != 100 {
		t.Errorf("of %d invitations, %d went to the first gateway; %d committed, with %d notices", len(b.asked), first, b.Tally.Committed, len(b.told))
	}
	if len(b.members.askings) > 0 || b.members.gateways[gateways[0]].open > 0 {
		t.Errorf("%d askings are left", len(b.members.askings))
	}
}

func TestAnotherGatewayIsAskedAtOnceIfOneGoes(t *testing.T) {
	for how, goes := range map[string]func(*bank, domain.TerminalID){
		"closes its stream": func(b *bank, g domain.TerminalID) {
			b.hear(doorOf(g), &peer.Presence{Departed: []domain.TerminalID{g}})
		},
		"stops standing for it": func(b *bank, g domain.TerminalID) { b.hear(doorOf(g), &peer.Presence{Arrived: []domain.TerminalID{g}}) },
		"has its door restart":  func(b *bank, g domain.TerminalID) { b.hear(doorOf(g), &peer.Presence{Afresh: true}) },
		"has its door go dark":  func(b *bank, g domain.TerminalID) { b.silent = doorOf(g) },
	} {
		b := newBank()
		pay := b.propose()
		first := b.asked[0]
		goes(b, first)
		b.passInSteps(tickEvery + 5*time.Millisecond)
		if !slices.Equal(b.asked, []domain.TerminalID{first, sibling(first)}) {
			t.Fatalf("when one %s, %v were asked", how, b.asked)
		}
		b.vote(sibling(first), pay)
		if b.Tally.Committed != 1 {
			t.Errorf("when one %s, the other's yes committed nothing", how)
		}
	}
}

func TestAGatewayThatHangsIsPassedOverAndHearsTheOutcome(t *testing.T) {
	b := newBank()
	pay := b.propose()
	hung := b.asked[0]
	b.passInSteps(askAnotherAfter + time.Millisecond)
	b.vote(sibling(hung), pay)
	if !slices.Equal(b.told, []domain.TerminalID{hung}) || b.Tally.Committed != 1 {
		t.Fatalf("%v were asked, and %v were sent a notice", b.asked, b.told)
	}
	for range 20 {
		b.vote(sibling(hung), b.propose())
	}
	if b.timesAsked(hung) != 1 {
		t.Errorf("it was asked %d times", b.timesAsked(hung))
	}
}

func TestAGatewayThatIsVotingOnOthersMayThinkForHalfTheTime(t *testing.T) {
	b := newBank()
	b.propose()
	thinker := b.asked[0]
	b.vote(thinker, b.propose())
	b.passInSteps(5 * time.Second)
	early := len(b.asked)
	b.passInSteps(time.Second)
	if early != 2 || len(b.asked) != 3 || b.asked[2] != sibling(thinker) {
		t.Errorf("%v were asked, %d of them in the first half", b.asked, early)
	}
}

func TestAGatewayThatCouldNotCastTheVoteIsNotAsked(t *testing.T) {
	for what, bars := range map[string]call.Call{
		"revoked":  {Caller: shardtest.Operator, Request: &call.Revoke{Terminal: gateways[0]}},
		"confined": {Caller: shardtest.Operator, Request: &call.SetConfinement{Terminal: gateways[0], Restrictions: domain.Restrictions{ReceiveOnly: true}}},
		"choosy":   {Caller: gateways[0], Request: &call.SetInviters{Members: []domain.MemberID{7}}},
	} {
		b := newBank()
		b.ask(bars, time.Second)
		for range 10 {
			b.propose()
		}
		b.pass(5 * time.Second)
		b.pass(5 * time.Second)
		if b.timesAsked(gateways[1]) != 10 || len(b.asked) != 10 || slices.Contains(b.told, gateways[0]) {
			t.Errorf("with one %s, %v were asked, and %v told", what, b.asked, b.told)
		}
	}
}

func TestAMemberThatNobodyListensForIsInvitedWhenAGatewayArrives(t *testing.T) {
	b := newBank()
	b.hear(2, &peer.Presence{Afresh: true})
	b.hear(3, &peer.Presence{Afresh: true})
	b.propose()
	b.passInSteps(3 * time.Second)
	b.arrive(gateways[1])
	b.pass(time.Millisecond)
	if !slices.Equal(b.asked, gateways[1:]) {
		t.Errorf("%v were asked", b.asked)
	}
}

// It cannot know whom the last leader asked, and hears nothing from the doors.
func TestANewLeaderInvitesFromTheMachinesTableAndTellsEveryGatewayTheOutcome(t *testing.T) {
	b := newBank()
	pay := b.propose()
	b.ask(shardtest.Transfer(hostile, 99, 1, 2, 1, honest), time.Second)
	b.pass(time.Millisecond)
	b.asked = nil
	clear(b.invitations)
	b.Leader = New(b.Config, b.shard, 1)
	b.passInSteps(10 * time.Millisecond)
	if len(b.asked) != 1 || b.invitations[1] != 1 {
		t.Fatalf("%v were asked for the member, and invitations by door are %v", b.asked, b.invitations)
	}
	b.vote(b.asked[0], pay)
	if !slices.Equal(b.told, []domain.TerminalID{sibling(b.asked[0])}) {
		t.Errorf("%v voted, and %v were sent a notice", b.asked[0], b.told)
	}
}

func TestAGatewayThatReconnectsIsAskedInPlaceOfOneThatHangs(t *testing.T) {
	for when, away := range map[string]struct {
		wasAsked bool
		length   time.Duration
	}{
		"with the invitation":                {true, 100 * time.Millisecond},
		"just as another is due to be asked": {false, askAnotherAfter + 100*time.Millisecond},
	} {
		b := newBank()
		b.propose()
		sound := b.asked[0]
		if !away.wasAsked {
			sound = sibling(sound)
		}
		b.hear(doorOf(sound), &peer.Presence{Departed: []domain.TerminalID{sound}})
		b.passInSteps(away.length)
		b.asked = nil
		b.arrive(sound)
		b.passInSteps(5 * time.Second)
		if b.timesAsked(sound) == 0 {
			t.Errorf("a gateway that lost its connection %s was not asked in the 5 s after it came back", when)
		}
	}
}
