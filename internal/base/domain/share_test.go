package domain

import (
	"math"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestAPayeesShareStopsAtTheLargestAmount(t *testing.T) {
	r := Requirement{Demands: Demands{Fees: []Fee{{Account: 9}}}}
	sale := &Sale{Posted: []Leg{{Account: 8, Amount: math.MaxInt64}, {Account: 9, Amount: 1}}}
	// Version 2 overflows, and its logs must replay as they did.
	for rules, want := range map[version.Number]int64{version.Second: math.MinInt64, version.Third: math.MaxInt64} {
		if share, _ := r.Share(Leg{Account: 8}, sale, 1, rules); share != want {
			t.Errorf("in version %v it is %d", rules, share)
		}
	}
}
