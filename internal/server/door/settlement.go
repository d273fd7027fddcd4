package door

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
)

// readSettlement needs every shard, since a member's accounts may be on any.
func (e *errand) readSettlement(get call.GetSettlement) call.Answer {
	answers := e.askAll(func(s call.OnShard) call.Request {
		one := get
		one.OnShard = s
		return &one
	})
	if p := firstProblem(answers); p != nil {
		return p
	}
	return wire.MergeSettlements(get.Period, answers)
}
