package leader

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// A rolling restart lost invitations this way.
func TestWhatWasSentToADoorThatWentIsSentToTheVotersOther(t *testing.T) {
	for how, goes := range map[string]func(*rig){
		"falls silent": func(r *rig) { r.silent = 2 },
		"restarts":     func(r *rig) { r.Receive(2, &peer.Presence{Term: 1, Afresh: true}) },
	} {
		r := newRig()
		// The voter has moved from door 2 to door 3, but door 2's report comes last.
		for _, door := range []domain.MachineID{3, 2} {
			r.Receive(door, &peer.Presence{Term: 1, Arrived: []domain.TerminalID{honest}})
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
	r.Receive(2, &peer.Presence{Term: 1, Arrived: here})
	r.Receive(3, &peer.Presence{Term: 1, Arrived: here}) // it has moved, and door 2 is stopping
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
	r.Receive(2, &peer.Presence{Term: 1, Arrived: here})
	r.Receive(3, &peer.Presence{Term: 1, Arrived: here})
	r.Receive(2, &peer.Presence{Term: 1, Afresh: true, Arrived: here})
	r.ask(shardtest.Transfer(hostile, 1, 1, 2, 1, honest), time.Second)
	r.pass(tickEvery)
	if r.invitations[3] != 1 {
		t.Errorf("invitations by door are %v, want one at door 3", r.invitations)
	}
}

func TestAVoterIsFoundAndLostAlikeBeforeAndAfterItsReportIsFiled(t *testing.T) {
	const stays, leaves = 3*fileAtOnce - 1, 3*fileAtOnce - 2
	var p presence
	p.init(3)
	crowd := make([]domain.TerminalID, 3*fileAtOnce)
	for i := range crowd {
		crowd[i] = domain.TerminalID(i)
	}
	p.note(2, &peer.Presence{Afresh: true, Arrived: crowd})
	p.note(2, &peer.Presence{Arrived: []domain.TerminalID{0}, Departed: []domain.TerminalID{leaves}})
	for round := range 5 {
		got := fmt.Sprint(slices.Collect(p.doors(0)), slices.Collect(p.doors(stays)), slices.Collect(p.doors(leaves)))
		if got != "[2] [2] []" {
			t.Errorf("after %d rounds of filing, the doors are %s", round, got)
		}
		p.fileSome()
	}
	if len(p.unfiled) > 0 {
		t.Error("the report is still searched")
	}
}

// Doors 2 and 3 have not heard of the revocation. The terminal was at one before it, and comes to the other afterwards.
func TestARevokedTerminalIsSentNothingAndItsDoorsAreTold(t *testing.T) {
	r, here := newRig(), []domain.TerminalID{honest}
	r.Receive(2, &peer.Presence{Term: 1, Arrived: here})
	r.ask(call.Call{Caller: shardtest.Operator, Request: &call.Revoke{Terminal: honest}}, time.Second)
	r.pass(tickEvery)
	r.Receive(3, &peer.Presence{Term: 1, Arrived: here})
	if r.barred[3] != honest {
		t.Error("the door at which it arrived was not told")
	}
	pay := shardtest.Transfer(hostile, 1, 1, 2, 1, honest)
	r.ask(pay, time.Second)
	r.passInSteps(time.Minute)
	if id, _ := call.PaymentOf(pay.Request); !r.shard.Coordinator.Find(id).Final() {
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
		"close":             {func(r *rig, door domain.MachineID) { r.Receive(door, &peer.Presence{Term: 1, Departed: here}) }, 1},
		"lose their doors":  {func(r *rig, door domain.MachineID) { r.Receive(door, &peer.Presence{Term: 1, Afresh: true}) }, 1},
		"die with the site": {func(r *rig, door domain.MachineID) { r.Network.(darkNetwork).dark[door] = true }, 1},
	} {
		r := newRig()
		r.Network = darkNetwork{rigNetwork{r}, map[domain.MachineID]bool{}}
		r.presence.init(4)
		for door := range domain.MachineID(4) {
			r.Receive(door+1, &peer.Presence{Term: 1, Arrived: here})
		}
		r.ask(shardtest.Transfer(hostile, 1, 1, 2, 1, honest), time.Second)
		r.pass(tickEvery)
		if len(r.invitations) != maxPlaces || r.invitations[1] != 0 {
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
	r.presence.init(5)
	for door := domain.MachineID(2); door <= 5; door++ {
		r.Receive(door, &peer.Presence{Term: 1, Arrived: []domain.TerminalID{honest}})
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
		r.Receive(5, &peer.Presence{Term: 1, Afresh: true})
	}
}

// Ordering a terminal's places asks about each door, so the count of those questions stands for the time.
func TestADoorsReportSpendsNothingOnTerminalsThatHaveNoInvitation(t *testing.T) {
	r, asked := rigWithFourDoorsEach(1000), 0
	r.presence.alive = func(domain.MachineID) bool {
		asked++
		return true
	}
	r.Receive(5, &peer.Presence{Term: 1, Afresh: true})
	if asked > 0 {
		t.Errorf("it asked %d times whether a door is alive", asked)
	}
}

func rigWithFourDoorsEach(terminals domain.TerminalID) *rig {
	r := newRig()
	r.presence.init(5)
	for terminal := range terminals {
		for door := range domain.MachineID(4) {
			r.presence.move(terminal, door+1, true)
		}
	}
	return r
}
