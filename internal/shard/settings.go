package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// This file has the settings that every shard keeps a copy of: budgets, who may invite a terminal, and what is required of a member.
//
// A change may reach only some shards, so their versions can differ. It names the highest version that its
// caller read on any of them, and becomes the next. A shard takes it unless it has that version already, or a later one.
//
// Invariant (late calls): a setting's version on a shard only rises. So once a change has reached every
// shard, every attempt that was made before it names a lower version than each of them has, and is refused.

func (s *Shard) loadSettings(disk rows.Disk) {
	s.inviters = map[domain.TerminalID]domain.Inviters{}
	s.Requirements = domain.Requirements{}
	rows.Load(disk, rows.Requirements, func(r *domain.Requirement) { s.Requirements[r.Member] = r })
	rows.Load(disk, rows.Budgets, func(o *domain.Override) { s.Budgets.Put(*o) })
	rows.Load(disk, rows.Inviters, func(i *domain.Inviters) { s.inviters[i.Terminal] = *i })
}

func (s *Shard) setBudget(r *call.SetBudget) *domain.Problem {
	present := s.Budgets.Get(r.For)
	next := domain.Override{Scope: r.For, Budget: r.Budget, Version: r.Replaces + 1}
	switch {
	case present == next:
		return nil // a retry
	case present.Version >= next.Version:
		return s.overtaken("the budget", uint64(present.Version))
	}
	if problem := s.checkCeiling(r.Replaces); problem != nil {
		return problem
	}
	s.Budgets.Put(next)
	s.dirty.Put(rows.Budgets.Key(uint64(r.For)), &next)
	return nil
}

// Inviters returns who may invite a terminal.
func (s *Shard) Inviters(terminal domain.TerminalID) *domain.Inviters {
	inviters := s.inviters[terminal]
	inviters.Terminal = terminal
	return &inviters
}

func (s *Shard) accepts(terminal domain.TerminalID, inviter domain.MemberID) bool {
	return s.inviters[terminal].Accept(inviter)
}

func (s *Shard) setInviters(caller domain.TerminalID, r *call.SetInviters) (*domain.Inviters, *domain.Problem) {
	present := s.inviters[caller]
	next := domain.Inviters{Terminal: caller, Members: r.Members, Version: r.Replaces + 1}
	switch {
	case present.Version == next.Version && slices.Equal(present.Members, next.Members):
		return &next, nil // a retry
	case present.Version >= next.Version:
		return nil, s.overtaken("your list of inviters", uint64(present.Version))
	}
	if problem := s.checkCeiling(r.Replaces); problem != nil {
		return nil, problem
	}
	s.inviters[caller] = next
	s.dirty.Put(rows.Inviters.Key(uint64(caller)), &next)
	return &next, nil
}

func (s *Shard) requirement(member domain.MemberID) *domain.Requirement {
	return cmp.Or(s.Requirements[member], &domain.Requirement{Member: member})
}

func (s *Shard) setRequirement(r *call.SetRequirement) (*domain.Requirement, *domain.Problem) {
	present := s.requirement(r.Member)
	next := &domain.Requirement{Member: r.Member, Demands: r.Demands, Version: r.Replaces + 1}
	switch {
	case present.Version == next.Version && present.Equal(&next.Demands):
		return present, nil // a retry
	case present.Version >= next.Version:
		return nil, s.overtaken("the requirement", uint64(present.Version))
	}
	if problem := s.checkCeiling(r.Replaces); problem != nil {
		return nil, problem
	}
	if s.Version >= version.Third {
		next.Follow(present, s.Coordinator.LatestID(), s.Ledger.PastRefunding)
	}
	s.putRequirement(next)
	return next, nil
}

func (s *Shard) putRequirement(r *domain.Requirement) {
	s.Requirements[r.Member] = r
	s.dirty.Put(rows.Requirements.Key(uint64(r.Member)), r)
}

// checkCeiling keeps a version within versionHeadroom of the id clock's seconds, which no call can move. Otherwise: a
// thief names the last version but one, and the setting can never be changed again. Now the next change waits a second.
func (s *Shard) checkCeiling(replaces domain.Revision) *domain.Problem {
	const soon = 60 // seconds, which allows for shards whose clocks differ
	milliseconds := uint64(s.IDClock.Millis())
	switch ceiling := milliseconds/1000 + versionHeadroom; {
	case uint64(replaces) <= ceiling:
		return nil
	case uint64(replaces) <= ceiling+soon:
		return domain.Refuse(domain.Unavailable, "version %d cannot be replaced yet on shard %d: ask again", replaces, s.Self).After(time.Second)
	}
	return domain.Refuse(domain.Malformed, "no setting can be at version %d yet: name the version that you read", replaces)
}

func (s *Shard) overtaken(setting string, present uint64) *domain.Problem {
	return domain.Refuse(domain.VersionConflict, "%s is at version %d on shard %d: read it again, and name the version that you replace",
		setting, present, s.Self).At(present)
}
