package door

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// The voter answers none, so every recall brings the same 3,000, in the same order.
func TestAVoterWhoseInvitationsWereDroppedArrivesAgain(t *testing.T) {
	const open = 3000
	r := newRig(t)
	r.frames = true
	go r.connect(alice, true).end()
	for round := 1; ; round++ {
		dropped := r.metric("notices_dropped_total")
		for n := range open {
			i := invitation(paymentID(bob, n))
			i.Terms.VoteTimeout = i.Remaining + time.Second
			r.door.Invite(alice.Terminal, i)
		}
		copiesDropped := r.metric("notices_dropped_total")
		r.door.Invite(alice.Terminal, &domain.Invitation{ID: paymentID(bob, open+round), Digest: domain.Digest{1}})
		if r.metric("notices_dropped_total") > copiesDropped || round > 3 {
			t.Fatalf("in round %d, a new invitation was dropped, or the old ones still were", round)
		}
		if copiesDropped == dropped {
			if sent := r.door.counts.invitations.Load(); sent != int64(open+round) {
				t.Errorf("after %d rounds, it has been sent %d", round, sent)
			}
			return
		}
		r.eventually("the leaders are told to invite it again", func() (told bool) {
			r.backend.with(func() { told = len(r.backend.presence) > round })
			return told
		})
	}
}

func TestDropsThatNeverEndHoldNoRecallUp(t *testing.T) {
	r := newRig(t)
	r.frames = true
	go r.connect(alice, true).end()
	n := 0
	r.eventually("the leaders are told to invite it again", func() (told bool) {
		for dropped := r.door.counts.dropped.Load(); r.door.counts.dropped.Load() == dropped; n++ {
			r.door.Invite(alice.Terminal, invitation(paymentID(bob, n)))
		}
		r.backend.with(func() { told = len(r.backend.presence) > 1 })
		return told
	})
}
