package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestAPreviewCountsOnlyForTheVerySameTerms(t *testing.T) {
	for _, c := range []struct {
		invitedAfter time.Duration
		memo         string
		want         any
		votesAfter   time.Duration
	}{
		{20 * time.Millisecond, "shown", "shown", 3 * time.Second},
		{20 * time.Millisecond, "other", nil, 20 * time.Millisecond},
		{2500 * time.Millisecond, "shown", nil, 2500 * time.Millisecond},
	} {
		withFake(t, func(f *fake) {
			previewed, givenUp := make(chan any, 1), make(chan bool, 2)
			f.config.Preview = func(ctx context.Context, p client.Preview) any {
				select {
				case <-ctx.Done():
				case <-time.After(3 * time.Second):
				}
				givenUp <- ctx.Err() != nil
				return p.Terms.Memo
			}
			f.config.Vote = func(_ context.Context, i client.Invitation) (bool, error) {
				previewed <- i.Previewed
				return true, nil
			}
			f.dial()
			preview, began := &pb.Invitation{Id: id.Proto(), Terms: &pb.Terms{Memo: "shown"}, RemainingMs: 10_000}, time.Now()
			f.newest().send(&pb.ServerBatch{Previews: []*pb.Invitation{preview, preview}})
			f.quietFor(c.invitedAfter)
			f.newest().send(&pb.ServerBatch{Invitations: []*pb.Invitation{{Id: id.Proto(), Terms: &pb.Terms{Memo: c.memo}, Digest: make([]byte, 32), RemainingMs: 10_000}}})
			f.equal(<-previewed, c.want)
			f.equal(time.Since(began), c.votesAfter)
			f.equal(<-givenUp, c.want == nil)
			f.next("vote").state(client.Committed)
			f.equal(len(givenUp), 0)
		})
	}
}

func TestAVoterIsGivenWhatItMadeOfAPreview(t *testing.T) {
	c := realCluster(t)
	shop := localtest.Dial(t, c, "1.1", client.Config{})
	voter := localtest.Dial(t, c, "2.1", client.Config{
		Preview: func(_ context.Context, p client.Preview) any { return p.Terms.Legs[1].Amount },
		Vote:    func(_ context.Context, i client.Invitation) (bool, error) { return i.Previewed == int64(3), nil },
	})
	terms := client.Transfer(7, 8, 3, "EUR")
	terms.Voters = []client.Terminal{voter.Self()}
	must(shop.Pay(t.Context(), shop.NewID(terms), terms)) // the leader may not yet have heard of the voter
	if p := must(shop.Pay(t.Context(), shop.NewID(terms), terms)); !p.Committed() {
		t.Errorf("got %+v", p)
	}
}

func TestEachOfAMembersGatewaysIsInvitedToWhatItWasShown(t *testing.T) {
	c := realCluster(t)
	shop := localtest.Dial(t, c, "1.1", client.Config{})
	for _, name := range []string{"2.7", "2.8"} {
		localtest.DialGateway(t, c, name, client.Config{ForMember: true,
			Preview: func(_ context.Context, p client.Preview) any { return p.ForMember },
			Vote:    func(_ context.Context, i client.Invitation) (bool, error) { return i.Previewed == true, nil },
		})
	}
	terms := client.Transfer(7, 8, 1, "EUR")
	terms.Voters = []client.Terminal{client.Member(2)}
	must(shop.Pay(t.Context(), shop.NewID(terms), terms)) // the leader may not yet have heard of the gateways
	for range 12 {
		if p := must(shop.Pay(t.Context(), shop.NewID(terms), terms)); !p.Committed() {
			t.Fatalf("got %+v", p)
		}
	}
}
