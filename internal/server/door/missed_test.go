package door

import "testing"

func TestAVoterWhoseInvitationsWereDroppedArrivesAgain(t *testing.T) {
	r := newRig(t)
	r.frames = true
	s := r.connect(alice, true)
	for n := 0; r.metric("notices_dropped_total") == 0; n++ {
		for i := range 2000 {
			r.door.Invite(alice.Terminal, invitation(paymentID(bob, 2000*n+i)))
		}
	}
	s.do(voteRequest(paymentID(bob, 0)))
	r.eventually("the leaders are told to invite it again", func() bool { return r.backend.saw("arrive", "arrive") })
}
