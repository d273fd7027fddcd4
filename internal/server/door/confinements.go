package door

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
)

// getConfinement makes do with the shards that answer, so that one that is down does not keep a member from stopping a thief on the rest.
func (d *Door) getConfinement(c *caller, get call.GetConfinement) (_ call.Answer, marked bool) {
	answers, marked := d.askAll(c, func(s call.OnShard) call.Request { return &call.GetConfinement{OnShard: s, Terminal: get.Terminal} })
	merged := wire.MergeConfinements(answers)
	if p := firstProblem(answers); merged == nil || p != nil && p.Reason != domain.Unavailable {
		return p, marked
	}
	return merged, marked
}

// setConfinement succeeds only if every shard has taken the change.
func (d *Door) setConfinement(c *caller, set call.SetConfinement) (_ call.Answer, marked bool) {
	answers, marked := d.askAll(c, func(s call.OnShard) call.Request {
		one := set
		one.OnShard = s
		return &one
	})
	switch p := firstProblem(answers); {
	case p == nil:
		return wire.MergeConfinements(answers), marked
	case !call.AllRefused(answers):
		return p.InDoubt(), marked
	default:
		return p, marked
	}
}
