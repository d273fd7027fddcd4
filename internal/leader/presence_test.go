package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/peer"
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
		for _, door := range []domain.ServerID{3, 2} {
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

// A site that came back after a cut lost them this way.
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
