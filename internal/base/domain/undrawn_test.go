package domain

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// atVersion1 is an answer as it travels until the upgrade from the first release is finished.
type atVersion1 struct{ Payment }

func (a *atVersion1) Fields(c *codec.Coder) {
	c.Begin(new(version.First))
	a.Payment.Fields(c)
}

func TestAHoldOfVersion1HasAllOfItsDebitLeft(t *testing.T) {
	for state, undrawn := range map[State]int64{Pending: 0, Authorised: 80, Committed: 0} {
		terms := Terms{Legs: []Leg{{Account: 1, Amount: 80}, {Account: 2, Amount: -80}}, CaptureWithin: time.Hour}
		var read atVersion1
		sent := atVersion1{Payment{Outcome: Outcome{State: state}, Detail: &PaymentDetail{Terms: terms, Undrawn: undrawn}}}
		if err := codec.Decode(codec.Append(nil, &sent), &read); err != nil || read.Detail.Undrawn != undrawn {
			t.Errorf("a hold that is %v arrived as %+v, with error %v", state, read.Detail, err)
		}
	}
}
