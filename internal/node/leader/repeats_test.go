package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// Otherwise a terminal that retries through an outage runs out of deposits, which makes it retry more.
func TestRepeatsCostNoDepositUnlessTheirPaymentHasAborted(t *testing.T) {
	for amount, limited := range map[int64]bool{1: false, 1e9: true} {
		r := newRig()
		r.Limits = domain.DefaultLimits()
		for n := range uint64(500) {
			pay := shardtest.Transfer(honest, n, 2, 1, amount)
			for range 3 { // before it is logged, and after it is settled
				r.ask(pay, time.Second)
				r.ask(pay, time.Second)
				r.pass(time.Millisecond)
			}
		}
		if refused := r.count(refusedAs(domain.Quota)); refused > 0 != limited {
			t.Errorf("of payments of %d, %d attempts were refused", amount, refused)
		}
	}
}
