package door

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Every shard keeps a copy of each confinement and requirement. A merge makes one answer of theirs, or nil if they gave none.
type merge func([]call.Answer) call.Answer

type addressed[T any] interface {
	*T
	call.Request
	Address() *call.OnShard
}

// copies returns what askAll needs to send each shard its own copy of a request.
func copies[T any, R addressed[T]](request R) func(call.OnShard) call.Request {
	return func(s call.OnShard) call.Request {
		one := R(new(*request))
		*one.Address() = s
		return one
	}
}

// getSetting makes do with the shards that answer, so that one that is down does not keep a member from stopping a thief on the rest.
func (e *errand) getSetting(get func(call.OnShard) call.Request, merge merge) call.Answer {
	answers := e.askAll(get)
	merged := merge(answers)
	if p := firstProblem(answers); merged == nil || p != nil && p.Reason != domain.Unavailable {
		return p
	}
	return merged
}

// setSetting succeeds only if every shard has taken the change.
func (e *errand) setSetting(set func(call.OnShard) call.Request, merge merge) call.Answer {
	answers := e.askAll(set)
	switch p := firstProblem(answers); {
	case p == nil:
		return merge(answers)
	case !call.AllRefused(answers):
		return p.InDoubt()
	default:
		return p
	}
}
