package client_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// invitedAt is the cluster's time when these tests' first invitation is sent.
const invitedAt = 1_000_000

func (f *fake) inviteAsOf(asOf uint64, digest string) {
	f.newest().send(&pb.ServerBatch{Time: asOf, Invitations: []*pb.Invitation{
		{Id: id.Proto(), Terms: new(pb.Terms), Digest: []byte(digest), RemainingMs: 10_000, AsOf: asOf}}})
}

func (r request) detail(state client.State, digest string, awaited ...*pb.Terminal) {
	r.reply(&pb.Response{Body: &pb.Response_Payment{Payment: &pb.Payment{Id: id.Proto(), State: pb.State(state),
		Detail: &pb.PaymentDetail{Digest: []byte(digest), AwaitedVoters: awaited}}}})
}

// voteOnce returns a client that has cast one vote, and the count of its handler's calls.
func (f *fake) voteOnce() (*client.Client, *atomic.Int32) {
	asked := new(atomic.Int32)
	f.config.Vote = func(context.Context, client.Invitation) (bool, error) { return asked.Add(1) == 1, nil }
	c := f.dial()
	f.inviteAsOf(invitedAt, "first")
	f.next("vote").state(client.Committed)
	return c, asked
}

// To the client, a repeat that lay unread through a pause is one that comes late.
func TestTheHandlerIsNotAskedAgainHoweverLateARepeatComes(t *testing.T) {
	withFake(t, func(f *fake) {
		c, asked := f.voteOnce()
		for _, state := range []client.State{client.Pending, client.Authorised, client.Committed, client.Aborted} {
			time.Sleep(time.Minute)
			f.equal(c.VotesRemembered(), 0)
			f.inviteAsOf(invitedAt, "first")
			f.next("status").detail(state, "first", &pb.Terminal{Member: 9, Number: 9})
			f.quietFor(time.Second)
			f.equal(asked.Load(), 1)
		}
	})
}

func TestAnInvitationIsAnsweredIfItIsNewOrItsVoteIsStillAwaited(t *testing.T) {
	withFake(t, func(f *fake) {
		_, asked := f.voteOnce()
		time.Sleep(11 * time.Second)
		f.inviteAsOf(invitedAt+11_000, "prompt")
		f.next("vote").state(client.Aborted)
		f.inviteAsOf(invitedAt, "delayed")
		f.next("status").detail(client.Pending, "delayed", &pb.Terminal{Member: 12, Number: 3})
		f.next("vote").state(client.Aborted)
		f.equal(asked.Load(), 3)
	})
}

// A client's memory of its votes rests on both.
func TestTheClusterDatesInvitationsAndTellsAVoterWhetherItIsAwaited(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 7, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1000})
	invitations := make(chan *pb.Invitation, 100)
	observer := client.Observer{Invited: func(m *pb.Invitation, _ time.Time) { invitations <- m }}
	voter := localtest.Dial(t, c, "2.1", client.Config{Listen: true, Observer: observer})
	shop := localtest.Dial(t, c, "1.1", client.Config{})
	sale := terms
	sale.Voters = []client.Terminal{voter.Self(), {Member: 3, Number: 1}}
	sale.VoteTimeout = time.Minute
	id := must(shop.FreshID(t.Context(), sale))
	must(shop.Propose(t.Context(), id, sale))
	awaited := func() bool {
		return slices.Contains(must(voter.Explain(t.Context(), id)).Detail.AwaitedVoters, voter.Self())
	}

	m := <-invitations
	before := awaited()
	must(voter.Cast(t.Context(), id, m.Digest, true))
	if after := awaited(); !before || after {
		t.Errorf("awaited before its vote: %v, and after it: %v", before, after)
	}
	const margin = 5000
	if m.AsOf < id.Time-margin || m.AsOf > voter.Time()+margin {
		t.Errorf("the invitation is dated %d, its id %d and the vote's answer %d", m.AsOf, id.Time, voter.Time())
	}
}
