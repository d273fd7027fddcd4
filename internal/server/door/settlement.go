package door

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
)

// readSettlement needs every shard, since a member's accounts may be on any.
func (d *Door) readSettlement(c *caller, get call.GetSettlement) (_ call.Answer, marked bool) {
	answers, marked := d.askAll(c, func(s call.OnShard) call.Request {
		one := get
		one.OnShard = s
		return &one
	})
	if p := firstProblem(answers); p != nil {
		return p, marked
	}
	return wire.MergeSettlements(get.Period, answers), marked
}
