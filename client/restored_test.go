package client_test

import (
	"context"
	"errors"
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

func withDigest(state client.State, digest string) *pb.Payment {
	return &pb.Payment{Id: id.Proto(), State: pb.State(state), Digest: []byte(digest)}
}

func TestAPendingPayIsNotToldTheOutcomeOfOtherTerms(t *testing.T) {
	withFake(t, func(f *fake) {
		result := pay(f.Context(), f.dial())
		f.next("pay").payment(withDigest(client.Pending, "first"))
		following := f.next("status")
		following.send(&pb.ServerBatch{Time: uint64(domain.IDTimeAt(1, 0))})
		following.payment(withDigest(client.Committed, "other"))
		f.next("pay").refuse(client.IDReused)
		_, err := result()
		f.is(err, client.ErrUnknown, client.IDReused)
	})
}

// An accepted loss forgets the pending payment, and another till gives its id other terms. The cluster's generation stays the same.
func TestAPendingPayIsNotToldOfOtherTermsAfterAnAcceptedLoss(t *testing.T) {
	withFake(t, func(f *fake) {
		result := pay(f.Context(), f.dial())
		f.next("pay").payment(withDigest(client.Pending, "first"))
		f.next("status").payment(withDigest(client.Pending, "other"))
		f.next("status").payment(withDigest(client.Committed, "other"))
		f.next("pay").refuse(client.IDReused)
		_, err := result()
		f.is(err, client.ErrUnknown, client.IDReused)
	})
}

// The digest covers the proposer, so it differs if another till has sent the same terms.
func TestAPendingPayIsToldTheOutcomeOfItsRepeatByAnotherTill(t *testing.T) {
	withFake(t, func(f *fake) {
		result := pay(f.Context(), f.dial())
		f.next("pay").payment(withDigest(client.Pending, "first"))
		f.next("status").payment(withDigest(client.Committed, "other"))
		f.next("pay").payment(withDigest(client.Committed, "other"))
		f.equal(must(result()).State, client.Committed)
	})
}

// The door outlives a loss on another shard, and so does its wait for the outcome.
func TestASecondResponseIsHeldToTheDigestOfTheFirst(t *testing.T) {
	for digest, want := range map[string]error{"first": nil, "other": client.IDReused} {
		withFake(t, func(f *fake) {
			c := f.dial()
			result := start(func() (client.Payment, error) { return c.Capture(f.Context(), id) })
			vote := f.next("vote")
			vote.reply(&pb.Response{More: true, Body: &pb.Response_Payment{Payment: withDigest(client.Pending, "first")}})
			vote.payment(withDigest(client.Committed, digest))
			_, err := result()
			f.equal(errors.Is(err, want), true)
		})
	}
}

func TestAPendingCaptureIsNotToldOfOtherTerms(t *testing.T) {
	captured := withDigest(client.Committed, "other")
	captured.Captured = 1
	for _, other := range []*pb.Payment{withDigest(client.Authorised, "other"), captured, withDigest(client.Committed, "other")} {
		withFake(t, func(f *fake) {
			c := f.dial()
			result := start(func() (client.Payment, error) { return c.Capture(f.Context(), id) })
			f.next("vote").payment(withDigest(client.Pending, "first"))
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

// A hold from before a restore is called lost once it ends, even by a capture or a raise that came after.
func TestARepeatedDrawIsToldItsOwnOutcomeThoughItsHoldIsLost(t *testing.T) {
	drawn := terms
	drawn.DrawsOn = chargeID
	for state, draw := range map[client.State]func(*client.Client, context.Context, client.PaymentID, client.PaymentID, int64) (client.Payment, error){
		client.Committed: (*client.Client).CaptureMore, client.Authorised: (*client.Client).Raise,
	} {
		withFake(t, func(f *fake) {
			c := f.dial()
			result := start(func() (client.Payment, error) { return draw(c, f.Context(), id, chargeID, 250) })
			f.next("status").problem(&pb.Problem{Fate: pb.Fate_FATE_UNKNOWN, Code: pb.Code_CODE_LOST})
			f.next("status").payment(&pb.Payment{Id: id.Proto(), State: pb.State(state), Detail: &pb.PaymentDetail{Terms: drawn.Proto()}})
			repeat := f.next("pay")
			f.equal(repeat.GetPay().Terms, drawn.Proto())
			repeat.state(state)
			f.equal(must(result()).State, state)
		})
	}
}
