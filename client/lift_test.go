package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var confinedTill = client.Terminal{Member: 12, Number: 4}

// changeSentBy answers a call's read of a setting and then its change, and returns the change.
func changeSentBy[T any](f *fake, setting, change string, answer *pb.Response, call func() (T, error)) request {
	f.Helper()
	result := start(call)
	f.next("get_" + setting).reply(&pb.Response{Body: answer.Body})
	sent := f.next(change)
	sent.reply(&pb.Response{Body: answer.Body})
	_, err := result()
	f.equal(err, nil)
	return sent
}

type confineCall func(context.Context, client.Terminal, client.Restrictions) (client.Confinement, error)

func (f *fake) confinementSentBy(call confineCall, to client.Restrictions) *pb.SetConfinementRequest {
	f.Helper()
	answer := &pb.Response{Body: &pb.Response_Confinement{Confinement: &pb.Confinement{}}}
	return changeSentBy(f, "confinement", "set_confinement", answer, func() (client.Confinement, error) {
		return call(f.Context(), confinedTill, to)
	}).GetSetConfinement()
}

func TestOnlyLoosenAsksToLiftAConfinement(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		for _, to := range []client.Restrictions{{}, {Accounts: []uint64{7}}} {
			f.equal(f.confinementSentBy(c.Confine, to).Lift, false)
			f.equal(f.confinementSentBy(c.Loosen, to).Lift, true)
		}
	})
}

func TestAnEmptiedListOfAccountsIsNotSentUnlessTheTerminalOnlyReceives(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		for _, call := range []confineCall{c.Confine, c.Loosen} {
			emptied := client.Restrictions{Accounts: []uint64{}}
			_, err := call(f.within(time.Second), confinedTill, emptied)
			f.quietFor(time.Second)
			f.is(err, client.ErrRefused, client.Malformed)

			emptied.ReceiveOnly = true
			f.equal(f.confinementSentBy(call, emptied).Restrictions.ReceiveOnly, true)
		}
	})
}

func TestOnlyLiftDailyLimitAsksToLiftADailyLimit(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		lifts := func(call func() (client.Account, error)) bool {
			answer := &pb.Response{Body: &pb.Response_Account{Account: &pb.Account{}}}
			return changeSentBy(f, "account", "set_daily_limit", answer, call).GetSetDailyLimit().Lift
		}
		f.equal(lifts(func() (client.Account, error) { return c.SetDailyLimit(f.Context(), 7, 500) }), false)
		f.equal(lifts(func() (client.Account, error) { return c.SetDailyLimit(f.Context(), 7, 0) }), false)
		f.equal(lifts(func() (client.Account, error) { return c.LiftDailyLimit(f.Context(), 7) }), true)
	})
}

func TestOnlyLiftInvitersAsksToLiftAListOfInviters(t *testing.T) {
	withFake(t, func(f *fake) {
		c := f.dial()
		lifts := func(call func() (client.Inviters, error)) bool {
			answer := &pb.Response{Body: &pb.Response_Inviters{Inviters: &pb.Inviters{}}}
			return changeSentBy(f, "inviters", "set_inviters", answer, call).GetSetInviters().Lift
		}
		f.equal(lifts(func() (client.Inviters, error) { return c.SetInviters(f.Context(), 13) }), false)
		f.equal(lifts(func() (client.Inviters, error) { return c.SetInviters(f.Context()) }), false)
		f.equal(lifts(func() (client.Inviters, error) { return c.LiftInviters(f.Context()) }), true)
	})
}
