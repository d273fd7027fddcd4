package door

import (
	"context"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var banksGateway = identity.Gateway(domain.Terminal(7, 1))

func membersInvitation(n int) *domain.Invitation {
	i := invitation(paymentID(alice, n))
	i.ForMember = true
	return i
}

// collect polls until it has had so many invitations and outcomes together.
func collect(t *testing.T, c pb.ClearingClient, request *pb.PollRequest, n int) *pb.Mail {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	all := new(pb.Mail)
	for len(all.Invitations)+len(all.Outcomes) < n {
		mail := must(c.Poll(ctx, request))
		all.Invitations = append(all.Invitations, mail.Invitations...)
		all.Outcomes = append(all.Outcomes, mail.Outcomes...)
		all.Previews = append(all.Previews, mail.Previews...)
	}
	return all
}

func TestAPollerGetsWhatCameBetweenItsPollsAndIsMissedWhenItHangsUp(t *testing.T) {
	r := newRig(t)
	conn, request := r.dial(banksGateway), &pb.PollRequest{ForMember: true}
	c := pb.NewClearingClient(conn)
	if mail := must(c.Poll(t.Context(), request)); len(mail.Invitations) > 0 || mail.Leave {
		t.Errorf("the first poll got {%v}", mail)
	}
	const many = 2*maxSent + 1
	for n := range many {
		r.door.Invite(banksGateway.Terminal, membersInvitation(n))
	}
	r.door.Notify(banksGateway.Terminal, payment(paymentID(alice, 1), domain.Committed))
	if mail := collect(t, c, request, many+1); len(mail.Invitations) != many || !mail.Invitations[0].ForMember {
		t.Errorf("it got %d invitations and %d outcomes", len(mail.Invitations), len(mail.Outcomes))
	}
	conn.Close()
	r.eventually("it arrives once, and departs", func() bool { return r.backend.saw("arrive", "depart") })
}

func TestOnlyAPollerThatAsksIsShownPreviews(t *testing.T) {
	for want, asks := range []bool{false, true} {
		r := newRig(t)
		c, request := r.clearing(banksGateway), &pb.PollRequest{ForMember: true, Previews: asks}
		must(c.Poll(t.Context(), request))
		preview := membersInvitation(1)
		preview.Digest = domain.Digest{}
		r.door.Invite(banksGateway.Terminal, preview)
		r.door.Notify(banksGateway.Terminal, payment(paymentID(alice, 2), domain.Committed))
		mail := collect(t, c, request, 1)
		if len(mail.Previews) != want || len(mail.Invitations) > 0 || asks && !mail.Previews[0].ForMember {
			t.Errorf("a poll of {%v} got {%v}", request, mail)
		}
	}
}

func TestAConnectionThatStopsPollingStopsListeningAndHoldsNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	c := r.clearing(bob)
	must(c.Poll(t.Context(), &pb.PollRequest{}))
	for n := range 100_000 {
		r.door.Invite(bob.Terminal, invitation(paymentID(alice, n)))
	}
	if r.door.counts.dropped.Load() == 0 {
		t.Error("its mail has no bound")
	}
	r.eventually("it departs", func() bool { return r.backend.saw("arrive", "depart") && r.door.holdings.bytes() == 0 })
	must(c.Poll(t.Context(), &pb.PollRequest{}))
	r.eventually("it arrives again", func() bool { return r.backend.saw("arrive", "depart", "arrive") })
}

func TestAPollerIsToldToLeaveADoorThatDrains(t *testing.T) {
	r := newRig(t)
	c := r.clearing(bob)
	must(c.Poll(t.Context(), &pb.PollRequest{}))
	r.door.SetDraining(true)
	if mail := must(c.Poll(t.Context(), &pb.PollRequest{})); !mail.Leave {
		t.Errorf("it got {%v}", mail)
	}
}

func TestOnlyAGatewayThatAsksIsInvitedForItsMember(t *testing.T) {
	r := newRig(t)
	_, err := r.clearing(bob).Poll(t.Context(), &pb.PollRequest{ForMember: true})
	wantRefusal(t, problemIn(err), pb.Code_CODE_NOT_PERMITTED)
	_, err = r.clearing(admin).Poll(t.Context(), &pb.PollRequest{})
	wantRefusal(t, problemIn(err), pb.Code_CODE_NOT_PERMITTED)
	till := r.open(bob)
	till.Send(&pb.ClientBatch{Hello: &pb.Hello{Listen: true, ForMember: true}})
	wantRefusal(t, problemIn(till.end()), pb.Code_CODE_NOT_PERMITTED)

	// A released client would not see that the member's debit is its own to sign.
	released := r.connect(banksGateway, true)
	r.door.Invite(banksGateway.Terminal, membersInvitation(1))
	r.door.Invite(banksGateway.Terminal, invitation(paymentID(alice, 2)))
	var got []*pb.Invitation
	for len(got) == 0 {
		got = must(released.Recv()).Invitations
	}
	if len(got) != 1 || got[0].ForMember {
		t.Errorf("it was sent %v", got)
	}
}

func TestAPollerLeavesADoorThatMissesAShardOnlyOnceItHasHadItsInvitations(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.door.setReach(&pb.Reach{Missing: []uint32{1}, Instead: []string{"elsewhere:7100"}})
	c, began := r.clearing(bob), time.Now()
	r.eventually("it is told to leave", func() bool { return must(c.Poll(t.Context(), &pb.PollRequest{})).Leave })
	if stayed := time.Since(began); stayed < tryDoorFor {
		t.Errorf("it was told after %v", stayed)
	}
}
