package salvage_test

import (
	"errors"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
)

func TestAnAuditOutlastsAReplicaThatPassesItsCutInASnapshot(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	check(t, s.WipeDisk(3))
	c := s.cut()
	defer c.Close()
	s.pay(0, 0)
	check(t, errors.Join(s.Restart(3), s.WaitReady(t.Context())))
	if report := c.Audit(t.Context()); !report.Passed() || report.Replicas != 6 {
		t.Error(report)
	}
}
