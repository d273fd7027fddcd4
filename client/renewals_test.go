package client_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

// Each answer takes up to 70% of the lease, and they overtake each other.
func TestALeaseIsKeptThoughItsAnswersAreSlow(t *testing.T) {
	for seed := range uint64(14) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withFake(t, func(f *fake) {
				random, slowest := rand.New(rand.NewPCG(seed, 0)), time.Duration(seed+1)*50*time.Millisecond
				result := acquire(f.Context(), f.dial(), client.LeaseOptions{TTL: time.Second})
				asked := f.next("acquire")
				time.Sleep(slowest)
				asked.grant(5, time.Second)
				began := time.Now()
				for range 50 {
					r := f.next("renew")
					time.AfterFunc(slowest-time.Duration(random.Int64N(int64(slowest/2))), func() { r.renewed(time.Second) })
				}
				f.is(must(result()).Err(), nil)
				if took := time.Since(began); took < 9*time.Second {
					f.Errorf("it sent 50 renewals in %v", took)
				}
			})
		})
	}
}

func TestASlowGrantIsLostFromTheStartIfItsRenewalIsRefused(t *testing.T) {
	withFake(t, func(f *fake) {
		result := acquire(f.Context(), f.dial(), client.LeaseOptions{TTL: time.Second})
		asked := f.next("acquire")
		time.Sleep(600 * time.Millisecond)
		asked.grant(5, time.Second)
		f.next("renew").refuse(client.StaleToken)
		f.is(must(result()).Err(), client.ErrLeaseLost)
	})
}
