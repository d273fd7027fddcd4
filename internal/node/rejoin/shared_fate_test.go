package rejoin

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// The first host has lost its disk. Its witness has answered, and its replica has yet to.
func TestASilentReplicaIsAwaitedIfABlankWitnessMayShareItsHost(t *testing.T) {
	for _, shares := range []bool{false, true} {
		v := &Verdict{Shard: Shard{Self: 1, Replicas: []domain.ReplicaID{1, 2, 3}, Witnesses: []domain.MachineID{4, 5, 6}, SharesHosts: shares}}
		v.reports = []*Report{nil, {Phase: Asking}, {Phase: Sound}}
		v.present = v.reports
		v.witnessed = []Testimony{{Standing: Blank}, {Standing: Unproven}, {Standing: Proven}}
		if enough := v.heardEnough(); enough == shares {
			t.Errorf("with shared hosts %v, it has heard enough: %v", shares, enough)
		}
	}
}
