package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/presence"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// A rolling restart lost invitations this way.
func TestWhatWasSentToADoorThatWentIsSentToTheVotersOther(t *testing.T) {
	for how, goes := range map[string]func(*rig){
		"falls silent": func(r *rig) { r.silent = 2 },
		"restarts":     func(r *rig) { r.hear(2, &peer.Presence{Afresh: true}) },
	} {
		r := newRig()
		// The voter has moved from door 2 to door 3, but door 2's report comes last.
		for _, door := range []domain.MachineID{3, 2} {
			r.hear(door, &peer.Presence{Arrived: []domain.TerminalID{honest}})
		}
		r.ask(shardtest.Transfer(hostile, 1, 1, 2, 1, honest), time.Second)
		r.pass(0)
		goes(r)
		r.pass(tickEvery)
		if r.invitations[2] != 1 || r.invitations[3] != 1 {
			t.Errorf("when door 2 %s, invitations by door are %v, want one at each", how, r.invitations)
		}
	}
}

// And on a starved machine it lost them this way.
func TestAVoterAtADoorThatWasOnlySlowIsNotForgotten(t *testing.T) {
	r, here := newRig(), []domain.TerminalID{honest}
	r.hear(2, &peer.Presence{Arrived: here})
	r.hear(3, &peer.Presence{Arrived: here}) // it has moved, and door 2 is stopping
	r.silent = 3
	r.pass(tickEvery)
	r.silent = 2
	r.ask(shardtest.Transfer(hostile, 1, 1, 2, 1, honest), time.Second)
	r.pass(tickEvery)
	if r.invitations[3] != 1 {
		t.Errorf("invitations by door are %v, want one at door 3", r.invitations)
	}
}

// A site that came back after a partition lost them this way.
func TestADoorThatComesBackDoesNotTakeAVoterThatHasLeftIt(t *testing.T) {
	r, here := newRig(), []domain.TerminalID{honest}
	r.hear(2, &peer.Presence{Arrived: here})
	r.hear(3, &peer.Presence{Arrived: here})
	r.hear(2, &peer.Presence{Afresh: true, Arrived: here})
	r.ask(shardtest.Transfer(hostile, 1, 1, 2, 1, honest), time.Second)
	r.pass(tickEvery)
	if r.invitations[3] != 1 {
		t.Errorf("invitations by door are %v, want one at door 3", r.invitations)
	}
}

// Doors 2 and 3 have not heard of the revocation. The terminal was at one before it, and comes to the other afterwards.
func TestARevokedTerminalIsSentNothingAndItsDoorsAreTold(t *testing.T) {
	r, here := newRig(), []domain.TerminalID{honest}
	r.hear(2, &peer.Presence{Arrived: here})
	r.ask(call.Call{Caller: shardtest.Operator, Request: &call.Revoke{Terminal: honest}}, time.Second)
	r.pass(tickEvery)
	r.hear(3, &peer.Presence{Arrived: here})
	if r.barred[3] != honest {
		t.Error("the door at which it arrived was not told")
	}
	pay := shardtest.Transfer(hostile, 1, 1, 2, 1, honest)
	r.ask(pay, time.Second)
	r.passInSteps(time.Minute)
	if id := call.PaymentOf(pay.Request); !r.shard.Coordinator.Find(*id).Final() {
		t.Fatal("the payment has no outcome to tell")
	}
	if len(r.invitations)+len(r.notices) > 0 || r.barred[2] != honest {
		t.Errorf("by door, invitations are %v, notices %v, and revocations %v", r.invitations, r.notices, r.barred)
	}
}

// A voter listens at door 1 throughout, and three more of its processes at doors 2 to 4 for a while.
func TestTheOnlyListenerLeftIsInvited(t *testing.T) {
	here := []domain.TerminalID{honest}
	for how, test := range map[string]struct {
		goes func(*rig, domain.MachineID)
		open int // invitations that it is sent for a payment that was open by then
	}{
		"close":             {func(r *rig, door domain.MachineID) { r.hear(door, &peer.Presence{Departed: here}) }, 1},
		"lose their doors":  {func(r *rig, door domain.MachineID) { r.hear(door, &peer.Presence{Afresh: true}) }, 1},
		"die with the site": {func(r *rig, door domain.MachineID) { r.Network.(darkNetwork).dark[door] = true }, 1},
	} {
		r := newRig()
		r.Network = darkNetwork{rigNetwork{r}, map[domain.MachineID]bool{}}
		r.addDoors(4)
		for door := range domain.MachineID(4) {
			r.hear(door+1, &peer.Presence{Arrived: here})
		}
		r.ask(shardtest.Transfer(hostile, 1, 1, 2, 1, honest), time.Second)
		r.pass(tickEvery)
		if len(r.invitations) != presence.MaxDoors || r.invitations[1] != 0 {
			t.Fatalf("invitations by door are %v, want them at the newest three", r.invitations)
		}
		for door := range domain.MachineID(3) {
			test.goes(r, door+2)
		}
		r.pass(tickEvery)
		r.ask(shardtest.Transfer(hostile, 2, 1, 2, 1, honest), time.Second)
		r.pass(tickEvery)
		if r.invitations[1] != test.open+1 {
			t.Errorf("when the others %s, invitations by door are %v, want %d at door 1", how, r.invitations, test.open+1)
		}
	}
}

// All four doors fall silent just after the invitation has gone to three. The one that it did not go to comes back.
func TestAnOpenInvitationGoesToTheOnlyDoorThatComesBack(t *testing.T) {
	r, dark := newRig(), map[domain.MachineID]bool{}
	r.Network = darkNetwork{rigNetwork{r}, dark}
	r.addDoors(5)
	for door := domain.MachineID(2); door <= 5; door++ {
		r.hear(door, &peer.Presence{Arrived: []domain.TerminalID{honest}})
	}
	r.ask(shardtest.Transfer(hostile, 1, 1, 2, 1, honest), time.Second)
	r.pass(tickEvery)
	for door := domain.MachineID(2); door <= 5; door++ {
		dark[door] = true
	}
	r.passInSteps(3 * tickEvery)
	dark[2] = false
	r.passInSteps(time.Second)
	if r.invitations[2] != 1 {
		t.Errorf("invitations by door are %v, want one at door 2", r.invitations)
	}
}

// A door reports afresh, while every terminal of a full cluster listens at four.
func BenchmarkAReportAmongTerminalsWithFourDoors(b *testing.B) {
	r := rigWithFourDoorsEach(250_000)
	for b.Loop() {
		r.hear(5, &peer.Presence{Afresh: true})
	}
}

// Ordering a terminal's places asks about each door, so the count of those questions stands for the time.
func TestADoorsReportSpendsNothingOnTerminalsThatHaveNoInvitation(t *testing.T) {
	r, asked := rigWithFourDoorsEach(1000), 0
	r.Network = countingNetwork{rigNetwork{r}, &asked}
	r.hear(5, &peer.Presence{Afresh: true})
	if asked > 0 {
		t.Errorf("it asked %d times whether a door is alive", asked)
	}
}

func rigWithFourDoorsEach(terminals domain.TerminalID) *rig {
	r := newRig()
	r.addDoors(5)
	news := new(peer.Presence)
	for terminal := range terminals {
		news.Arrived = append(news.Arrived, terminal)
	}
	for door := range domain.MachineID(4) {
		r.Presence.Note(door+1, news)
	}
	return r
}

type countingNetwork struct {
	rigNetwork
	asked *int
}

func (n countingNetwork) Alive(domain.MachineID) bool {
	*n.asked++
	return true
}

func TestWhoIsShownAPreview(t *testing.T) {
	here, pay := []domain.TerminalID{honest}, func() call.Call { return shardtest.Transfer(hostile, 1, 1, 2, 1, honest) }
	by := func(caller domain.TerminalID, request call.Request) func(*rig) {
		return func(r *rig) { r.ask(call.Call{Caller: caller, Request: request}, time.Second) }
	}
	for who, c := range map[string]struct {
		before func(*rig)
		want   int
	}{
		"a voter that asked":                    {func(*rig) {}, 1},
		"one that came again, and did not":      {func(r *rig) { r.hear(2, &peer.Presence{Arrived: here}) }, 0},
		"one that has left":                     {func(r *rig) { r.hear(2, &peer.Presence{Departed: here}) }, 0},
		"one whose door has restarted":          {func(r *rig) { r.hear(2, &peer.Presence{Afresh: true}) }, 0},
		"one that is revoked":                   {by(shardtest.Operator, &call.Revoke{Terminal: honest}), 0},
		"one whose proposer is revoked":         {by(shardtest.Operator, &call.Revoke{Terminal: hostile}), 0},
		"one that shuts the proposer out":       {by(honest, &call.SetInviters{Members: []domain.MemberID{999}}), 0},
		"one whose payment is only asked again": {func(r *rig) { r.ask(pay(), time.Second) }, 0},
	} {
		r, previews := newRig(), 0
		r.hear(2, &peer.Presence{Arrived: here, Previews: here})
		c.before(r)
		r.pass(tickEvery)
		r.invited = func(m *peer.Invite) {
			if m.Invitation.Preview() {
				previews++
			}
		}
		r.ask(pay(), time.Second)
		r.pass(tickEvery)
		if previews != c.want {
			t.Errorf("%s was shown %d", who, previews)
		}
	}
}
