package client_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestAFurtherCapturesProofSaysWhoWasNotAsked(t *testing.T) {
	authority, now := must(identity.NewAuthority("ours")), time.Now().UnixMicro()
	server := must(authority.Issue(identity.Server(1)))
	guest, hotel, bank := client.Terminal{Member: 1, Number: 1}, client.Terminal{Member: 2, Number: 1}, client.Member(3)
	for name, test := range map[string]struct {
		change func(*pb.PaymentDetail)
		want   []client.Terminal
	}{
		"a further capture":          {func(*pb.PaymentDetail) {}, []client.Terminal{guest, bank}},
		"one of its proposer's own":  {func(d *pb.PaymentDetail) { d.Terms.Legs[0].Signer = hotel.Proto() }, []client.Terminal{bank, guest}},
		"a draw that waited for yes": {func(d *pb.PaymentDetail) { d.ProposedAtUs-- }, nil},
		"a raise":                    {func(d *pb.PaymentDetail) { d.Terms.CaptureWithinMs = 1000 }, nil},
		"a plain payment":            {func(d *pb.PaymentDetail) { d.Terms.DrawsOn = nil }, nil},
	} {
		terms := client.Transfer(7, 8, 400, "EUR")
		terms.Legs[0].Signer = guest
		terms.Voters = []client.Terminal{bank, guest}
		terms.DrawsOn = must(client.ParsePaymentID("2.1:7:1799150400000:019b8a2f6c1e7d34a1c05e9f3b7d2468"))
		detail := &pb.PaymentDetail{Terms: terms.Proto(), ProposedAtUs: now, DecidedAtUs: now}
		detail.Terms.Proposer = hotel.Proto()
		test.change(detail)
		statement := must(proto.Marshal(&pb.ReceiptStatement{Payment: &pb.Payment{State: pb.State_STATE_COMMITTED, Detail: detail}, SignedAtUs: now}))
		if proof := must(signAs(server, "Tollgate receipt 1\x00", statement).Verify(caOf(t, authority))); !slices.Equal(proof.NotAsked, test.want) {
			t.Errorf("for %s, these were not asked: %v", name, proof.NotAsked)
		}
	}
}
