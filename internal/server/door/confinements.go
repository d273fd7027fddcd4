package door

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
)

// getConfinement makes do with the shards that answer, so that one that is down does not keep a member from stopping a thief on the rest.
func (e *errand) getConfinement(get call.GetConfinement) call.Answer {
	answers := e.askAll(func(s call.OnShard) call.Request { return &call.GetConfinement{OnShard: s, Terminal: get.Terminal} })
	merged := wire.MergeConfinements(answers)
	if p := firstProblem(answers); merged == nil || p != nil && p.Reason != domain.Unavailable {
		return p
	}
	return merged
}

// setConfinement succeeds only if every shard has taken the change.
func (e *errand) setConfinement(set call.SetConfinement) call.Answer {
	answers := e.askAll(func(s call.OnShard) call.Request {
		one := set
		one.OnShard = s
		return &one
	})
	switch p := firstProblem(answers); {
	case p == nil:
		return wire.MergeConfinements(answers)
	case !call.AllRefused(answers):
		return p.InDoubt()
	default:
		return p
	}
}
