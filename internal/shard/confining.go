package shard

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Every shard keeps a copy of every confinement, with versions as in settings.go.

// versionHeadroom is how far a confinement's version may be ahead of the id clock, which no call can move.
// Otherwise: a thief names the highest version there is, and the confinement can never be changed again.
const versionHeadroom = 1 << 20

func (s *Shard) loadConfinements(disk rows.Disk) {
	s.Confinements = domain.Confinements{}
	rows.Load(disk, rows.Confinements, s.putConfinement)
}

func (s *Shard) putConfinement(c *domain.Confinement) {
	if s.Confinements[c.Terminal] == nil {
		s.confinedBy.Add(c.Terminal.Member(), 1)
	}
	s.Confinements[c.Terminal] = c
}

func (s *Shard) confinement(terminal domain.TerminalID) *domain.Confinement {
	if c := s.Confinements[terminal]; c != nil {
		return c
	}
	return &domain.Confinement{Terminal: terminal}
}

func (s *Shard) setConfinement(caller domain.TerminalID, r *call.SetConfinement) (*domain.Confinement, *domain.Problem) {
	present := s.confinement(r.Terminal)
	next := &domain.Confinement{Terminal: r.Terminal, Restrictions: r.Restrictions, Version: r.Replaces + 1}
	switch {
	case r.Replaces > uint64(s.IDClock)+versionHeadroom:
		return nil, domain.Refuse(domain.Malformed, "no confinement can be at version %d yet: name the version that you read", r.Replaces)
	case present.Version == next.Version && present.Equal(&next.Restrictions):
		return present, nil // a retry
	case present.Version >= next.Version:
		return nil, s.overtaken("the confinement", present.Version)
	case present.Version == 0 && !caller.Operator() && !s.confinedBy.Admits(caller.Member(), s.Limits.Confinements):
		return nil, domain.Refuse(domain.TooLarge, "member %d has its share of confinements: ask an operator to confine %s", caller.Member(), r.Terminal)
	}
	s.putConfinement(next)
	s.dirty.Put(rows.Confinements.Key(uint64(r.Terminal)), next)
	return next, nil
}

// checkConfinement refuses a logged call that its caller's confinement forbids.
// It lists what is allowed, so a new kind of call is forbidden until somebody has thought about it.
func (s *Shard) checkConfinement(c call.Call) *domain.Problem {
	switch c.Request.(type) {
	case *call.Pay, *call.Vote: // the coordinator judges each yes, so a repeat still learns its outcome
		return nil
	case *call.Cancel, *call.Release: // and it judges whose payment may be cancelled
		return nil
	}
	if s.Confinements.Suspended(c.Caller) {
		return domain.Refuse(domain.Suspended, "%s or its member is suspended: see tollgate confinement show", c.Caller)
	}
	own := s.Confinements[c.Caller]
	if own == nil || own.None() {
		return nil
	}
	var leased domain.Resource
	switch r := c.Request.(type) {
	case *call.SetInviters:
	case *call.Acquire:
		leased = r.Resource
	case *call.Renew:
		leased = r.Resource
	case *call.Put:
		leased = r.Resource
	default:
		return domain.Refuse(domain.Confined, "%s is confined, so it cannot change its member's settings: use a terminal that is not", c.Caller)
	}
	if !s.Confinements.MayLease(c.Caller, leased) {
		return domain.Refuse(domain.Confined, "%s is confined, and may not use account %d: see tollgate confinement show", c.Caller, leased.Account)
	}
	return nil
}
