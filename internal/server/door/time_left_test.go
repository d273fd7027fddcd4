package door

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// The first invitation waits in the mailbox, and the second behind it in the outbox.
func TestAnInvitationsTimeRunsWhileItWaitsForAPoll(t *testing.T) {
	t.Parallel()
	const pause = 200 * time.Millisecond
	r := newRig(t)
	c := r.clearing(bob)
	must(c.Poll(t.Context(), &pb.PollRequest{}))
	for _, m := range r.door.mailboxes.Range {
		m.(*mailbox).idle.Stop()
	}
	r.door.Invite(bob.Terminal, invitation(paymentID(alice, 1)))
	time.Sleep(pause)
	r.door.Invite(bob.Terminal, invitation(paymentID(alice, 2)))
	time.Sleep(pause)
	for i, got := range collect(t, c, &pb.PollRequest{}, 2).Invitations {
		left, most := time.Duration(got.RemainingMs)*time.Millisecond, time.Minute-time.Duration(2-i)*pause+pause/4
		if left > most || left < most/2 {
			t.Errorf("invitation %d has %v left, want under %v", i+1, left, most)
		}
	}
}

func TestAPlainCallsWaitForItsTurnCountsTowardsItsDeadline(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	c := r.clearing(alice)
	must(c.Pay(t.Context(), pay(1)))
	who := r.door.caller(alice.Terminal)
	r.eventually("a call has waited, and the backend is told so", func() bool {
		for range maxReceiving {
			who.receiving <- struct{}{}
		}
		time.AfterFunc(600*time.Millisecond, func() {
			for range maxReceiving {
				<-who.receiving
			}
		})
		if got := must(c.Pay(t.Context(), pay(2))); domain.State(got.State) != domain.Committed {
			t.Fatalf("got {%v}", got)
		}
		var waited time.Duration
		r.backend.with(func() { waited = r.backend.waited })
		return waited > 300*time.Millisecond
	})
}
