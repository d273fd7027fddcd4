//go:build knownissue

// Known issue: pending-call-told-of-other-terms

package client_test

import (
	"testing"
	"testing/synctest"

	"github.com/tollgate-clearing/tollgate/client"
)

// An accepted loss forgets the pending payment, and another till gives its id other terms. The cluster's generation stays the same.
func TestAPendingPayIsNotToldOfOtherTermsAfterAnAcceptedLoss(t *testing.T) {
	withFake(t, func(f *fake) {
		result := pay(f.Context(), f.dial())
		f.next("pay").state(client.Pending)
		f.next("status").state(client.Committed)
		synctest.Wait()
		if len(f.requests) > 0 {
			f.next("pay").refuse(client.IDReused)
		}
		_, err := result()
		f.is(err, client.ErrUnknown, client.IDReused)
	})
}
