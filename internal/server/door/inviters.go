package door

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
)

// askAboutInviters passes a GetInviters or a SetInviters to every shard, since each keeps a copy.
func (e *errand) askAboutInviters(request call.Request) call.Answer {
	set, changes := request.(*call.SetInviters)
	answers := e.askAll(func(s call.OnShard) call.Request {
		if changes {
			return &call.SetInviters{OnShard: s, Members: set.Members, Replaces: set.Replaces}
		}
		return &call.GetInviters{OnShard: s}
	})
	switch p := firstProblem(answers); {
	case p == nil:
		return wire.MergeInviters(answers)
	case changes && !call.AllRefused(answers):
		return p.InDoubt()
	default:
		return p
	}
}
