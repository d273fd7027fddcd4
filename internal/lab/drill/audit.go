package drill

import (
	"context"

	"github.com/tollgate-clearing/tollgate/internal/ops/cut"
)

func (r *run) takeCut() *cut.Cut {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	c, err := cut.Take(ctx, r.cluster.Config.ForOperators(), r.cluster.Operator.ClientTLS())
	r.must(err)
	r.cleanups = append(r.cleanups, func() error { c.Close(); return nil })
	return c
}

func (r *run) audit(c *cut.Cut, which string) *cut.AuditReport {
	return r.judge(c.Audit(r.ctx), which)
}

func (r *run) judge(report *cut.AuditReport, which string) *cut.AuditReport {
	r.must(nil)
	if !report.Passed() {
		r.violate("the %s cluster fails its audit:\n%s", which, report)
	}
	r.say("audited the %s cluster: %d payments, %d committed", which, report.Payments, report.Committed)
	return report
}
