package client_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

// The API takes such an id for the caller's, so a program may have paid with it and stored it.
func TestAnIDWithNoProposerCanBeReadBack(t *testing.T) {
	id := client.PaymentID{Anchor: 7, Time: 1799150400000, Key: client.NewKey()}
	if read, err := client.ParsePaymentID(id.String()); read != id {
		t.Errorf("%s was read as %s (%v)", id, read, err)
	}
	if _, err := client.ParsePaymentID(client.PaymentID{}.String()); err == nil {
		t.Error("the zero id was read, though terms take it for none")
	}
}

func TestANegativeTimeIsNotTakenForTheDefault(t *testing.T) {
	withFake(t, func(f *fake) {
		c, terms := f.dial(), client.Transfer(7, 8, 1, "EUR")
		terms.VoteTimeout = -time.Second
		_, err := c.Pay(f.within(time.Second), c.NewID(terms), terms)
		f.is(err, client.Malformed, client.ErrRefused)
		_, err = c.Propose(f.within(time.Second), c.NewID(terms), terms)
		f.is(err, client.Malformed, client.ErrRefused)
		_, err = c.Acquire(f.within(time.Second), client.Resource{Name: "job"}, client.LeaseOptions{TTL: -time.Second})
		f.is(err, client.Malformed, client.ErrRefused)
		f.quietFor(time.Second)
	})
}
