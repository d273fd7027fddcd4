package client_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A restore can lose a payment, or open a decided one again, between two attempts of one call.

func (r request) payment(p *pb.Payment) {
	r.reply(&pb.Response{Body: &pb.Response_Payment{Payment: p}})
}

func TestAPendingPayIsNotToldTheOutcomeOfOtherTerms(t *testing.T) {
	withFake(t, func(f *fake) {
		result := pay(f.Context(), f.dial())
		f.next("pay").state(client.Pending)
		following := f.next("status")
		following.send(&pb.ServerBatch{Time: uint64(domain.IDTimeAt(1, 0))})
		following.state(client.Committed)
		f.next("pay").refuse(client.IDReused)
		_, err := result()
		f.is(err, client.ErrUnknown, client.IDReused)
	})
}

func TestAPendingCaptureIsNotToldOfAnAuthorisation(t *testing.T) {
	for _, other := range []*pb.Payment{
		{Id: id.Proto(), State: pb.State_STATE_AUTHORISED},
		{Id: id.Proto(), State: pb.State_STATE_COMMITTED, Captured: 1},
	} {
		withFake(t, func(f *fake) {
			c := f.dial()
			result := start(func() (client.Payment, error) { return c.Capture(f.Context(), id) })
			f.next("vote").state(client.Pending)
			f.next("status").payment(other)
			_, err := result()
			f.is(err, client.ErrUnknown, client.IDReused)
		})
	}
}

func TestNoYesWithoutConsentIsSentForAPaymentThatIsDecided(t *testing.T) {
	withFake(t, func(f *fake) {
		c, digest := f.dial(), []byte("digest")
		for _, vote := range []func() (client.Payment, error){
			func() (client.Payment, error) { return c.Vote(f.Context(), chargeID, digest, true) },
			func() (client.Payment, error) { return c.Sign(f.Context(), chargeID, digest, upTo(249)) },
		} {
			result := start(vote)
			f.next("status").payment(&pb.Payment{Id: chargeID.Proto(), State: pb.State_STATE_ABORTED,
				Detail: &pb.PaymentDetail{Terms: charge.Proto(), Digest: digest, AwaitedVoters: []*pb.Terminal{c.Self().Proto()}}})
			f.quietFor(time.Second)
			f.equal(must(result()).State, client.Aborted)
		}
	})
}

func TestNoYesIsSentForOtherTermsThanWereHeldToTheConsent(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		result := start(func() (client.Payment, error) { return c.Sign(f.Context(), chargeID, []byte("other"), upTo(250)) })
		f.next("status").payment(&pb.Payment{Id: chargeID.Proto(), State: pb.State_STATE_PENDING,
			Detail: &pb.PaymentDetail{Terms: charge.Proto(), Digest: []byte("digest"), AwaitedVoters: []*pb.Terminal{c.Self().Proto()}}})
		f.quietFor(time.Second)
		_, err := result()
		f.is(err, client.ErrRefused, client.WrongDigest)
	})
}
