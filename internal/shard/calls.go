package shard

import (
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A Result is a call's answer, or else the payment that the answer is about.
// Only the leader knows when a payment's outcome may be told.
// It has four words, which is the most that the compiler keeps in registers.
type Result struct {
	Answer  call.Answer
	Payment *commit.Payment
	// Grew is the bytes that the call added to a value or a declaration. It may be negative.
	Grew int32
	// Repeat is set for a Pay that found its payment there already.
	Repeat bool
}

func answer[A call.Answer](a A, problem *domain.Problem) Result {
	if problem != nil {
		return Result{Answer: problem}
	}
	return Result{Answer: a}
}

func payment(p *commit.Payment, problem *domain.Problem) Result {
	if problem != nil {
		return Result{Answer: problem}
	}
	return Result{Payment: p}
}

// Barred refuses a caller that has been revoked. What it has done to a server is recorded all the same.
func (s *Shard) Barred(c call.Call) *domain.Problem {
	if !s.revoked[c.Caller] {
		return nil
	}
	if _, done := c.Request.(call.ServerAct); done {
		return nil
	}
	return domain.Refuse(domain.Revoked, "%s has been revoked: ask an operator to enrol a new terminal", c.Caller)
}

// execute carries out a call that was logged, and records it if it is an act.
func (s *Shard) execute(c call.Call) Result {
	// An upgrade that its leader admitted has raised the entry's version, so it is too late to refuse it.
	_, upgraded := c.Request.(*call.Upgrade)
	if problem := s.Barred(c); problem != nil && !upgraded {
		return Result{Answer: problem}
	}
	if problem := s.checkConfinement(c); problem != nil {
		return Result{Answer: problem}
	}
	if !isAct(c) {
		written := s.Leases.Written
		result := s.carryOut(c)
		result.Grew = int32(s.Leases.Written - written)
		return result
	}
	before, waited := s.dirty.Changes(), s.Catalogue.FloorWaits
	result := s.carryOut(c)
	s.Ledger.WriteChanged()
	changedRows := s.dirty.Changes() != before || s.Catalogue.FloorWaits != waited // the dirty set does not count the catalogue
	if _, refused := result.Answer.(*domain.Problem); changedRows || !refused {
		s.acts.record(c, changedRows, s.Now.Wall)
	}
	return result
}

// InHistory reports whether a request is about a payment that only history can tell of.
func (s *Shard) InHistory(r call.Request) bool {
	id := call.PaymentOf(r)
	return id != nil && id.Time < s.Floor && s.Coordinator.InHistory(*id)
}

func (s *Shard) carryOut(c call.Call) Result {
	if s.InHistory(c.Request) {
		return Result{Answer: s.LeftToHistory(c.Request)}
	}
	if s.Version < version.Second && call.NeedsSecondVersion(c.Request) {
		return Result{Answer: call.NotYetUpgraded()}
	}
	if s.Version < version.Fourth && call.NeedsFourthVersion(c.Request) {
		return Result{Answer: call.NotYetFourth()}
	}
	switch r := c.Request.(type) {
	case *call.Pay:
		started := s.Coordinator.Started
		result := payment(s.Coordinator.Propose(r.ID, &r.Terms, s.certain(r), r.Sale))
		result.Repeat = result.Payment != nil && s.Coordinator.Started == started
		return result
	case *call.Vote:
		return payment(s.Coordinator.Vote(c.Caller, r))
	case *call.Cancel:
		return payment(s.Coordinator.Cancel(c.Caller, r.ID))

	case *call.Acquire:
		if problem := s.checkLeasesFrom(r); problem != nil {
			return Result{Answer: problem}
		}
		return answer(s.Leases.Acquire(lease.Key{Resource: r.Resource, Terminal: c.Caller, Ticket: r.Ticket}, r.Serial, s.underCeiling(r.TTL), r.WaitLimit, c.Gateway))
	case *call.Await: // which is logged only to accept a lease
		return answer(s.Leases.Accept(lease.Key{Resource: r.Resource, Terminal: c.Caller, Ticket: r.Ticket}))
	case *call.Renew:
		return answer(s.Leases.Renew(domain.Fence{Resource: r.Resource, Token: r.Token, Holder: c.Caller}, s.underCeiling(r.TTL)))
	case *call.Release:
		if r.Ticket != 0 {
			ended, problem := s.Leases.Withdraw(lease.Key{Resource: r.Resource, Terminal: c.Caller, Ticket: r.Ticket}, r.Serial)
			return answer(&domain.Released{Ended: ended}, problem)
		}
		return s.release(domain.Fence{Resource: r.Resource, Token: r.Token, Holder: c.Caller})
	case *call.EndLease:
		return s.release(domain.Fence{Resource: r.Resource, Token: r.Token})
	case *call.DeclarePool:
		return s.asOwner(c.Caller, r.Resource, func() *domain.Problem {
			return s.Leases.Declare(r.Resource, r.Replaces, lease.Settings{Slots: r.Slots, SharedWith: r.SharedWith, MaxHold: r.MaxHold})
		})
	case *call.DeletePool:
		return s.asOwner(c.Caller, r.Resource, func() *domain.Problem { return s.Leases.Delete(r.Resource, r.Replaces) })
	case *call.Put:
		return answer(&r.Value, s.Leases.Put(r.Resource, r.Cell, c.Caller, r.Value))

	case *call.SetDelegates:
		return answer(s.setDelegates(c.Caller, r))
	case *call.SetGuard:
		return answer(s.setGuard(c.Caller, r))
	case *call.SetScreening:
		return answer(s.setScreening(c.Caller, r))
	case *call.SetDailyLimit:
		return answer(s.setDailyLimit(c.Caller, r))
	case *call.SetRequirement:
		return answer(s.setRequirement(r))
	case *call.SetControls:
		return answer(s.setControls(c.Caller, r))
	case *call.SetConfinement:
		return answer(s.setConfinement(c.Caller, r))
	case *call.SetInviters:
		return answer(s.setInviters(c.Caller, r))
	case *call.SetBudget:
		return answer(&domain.Done{}, s.setBudget(r))
	case *call.OpenAccounts:
		return answer(&domain.Done{}, s.openAccounts(r))
	case *call.Revoke:
		s.revoke(r.Terminal)
		return Result{Answer: &domain.Done{}}
	case *call.Activate:
		return answer(&domain.Done{}, s.activate(r))
	case *call.ClosePeriod:
		return answer(&domain.Done{}, s.closePeriod(r.Period))
	case *call.CloseGap:
		return answer(&domain.Done{}, s.closeGap())
	case *call.Vouch:
		s.noteVouch(r)
		return Result{Answer: &domain.Done{}}
	case call.ServerAct, *call.Upgrade: // the leader has raised the entry's version
		return Result{Answer: &domain.Done{}}
	case *call.SetLayout:
		return answer(&domain.Done{}, s.setLayout(r))
	case *call.ConsentToRepair:
		return answer(&domain.Done{}, s.consentToRepair(r))
	case *call.PassOrders:
		return answer(&domain.Done{}, s.passOrders(r))
	case *call.Split: // only recorded, since the leader does the rest
		return Result{Answer: &domain.Done{}}
	case *call.Cut:
		if s.Cut != r.Number { // the leader has put it in the entry, unless there was a higher one
			return Result{Answer: domain.Refuse(domain.Busy, "cut %d has been overtaken by cut %d: take another", r.Number, s.Cut)}
		}
		return Result{Answer: &domain.Done{}}
	}
	panic(fmt.Sprintf("shard: a %T was logged", c.Request))
}

func (s *Shard) revoke(terminal domain.TerminalID) {
	if s.revoked[terminal] {
		return
	}
	s.freeRoomOf(terminal)
	s.revoked[terminal] = true
	s.NewlyRevoked = append(s.NewlyRevoked, terminal)
	s.dirty.Put(rows.Revoked.Key(uint64(terminal)), &terminal)
}

func (s *Shard) release(f domain.Fence) Result {
	ended, problem := s.Leases.Release(f)
	return answer(&domain.Released{Ended: ended}, problem)
}

// asOwner makes a change to a resource that is only for its owner and operators. A name's owner has been checked already.
func (s *Shard) asOwner(caller domain.TerminalID, r domain.Resource, change func() *domain.Problem) Result {
	if r.Account != 0 {
		if problem := s.mayRead(caller, r.Account); problem != nil {
			return Result{Answer: problem}
		}
		if owner := s.Ledger.Account(r.Account).Owner; owner != caller.Member() && !caller.Operator() {
			return Result{Answer: domain.Refuse(domain.NotPermitted, "delegates cannot declare or delete %s: ask member %d, who owns it", r, owner)}
		}
	}
	if problem := change(); problem != nil {
		return Result{Answer: problem}
	}
	return Result{Answer: s.Leases.Summary(r)}
}

func (s *Shard) setDelegates(caller domain.TerminalID, r *call.SetDelegates) (*domain.Account, *domain.Problem) {
	if problem := s.mayRead(caller, r.Account); problem != nil {
		return nil, problem
	}
	old := s.Ledger.Account(r.Account)
	change := ownersChange{setting: "list of delegates", present: old.DelegatesVersion, replaces: r.Replaces, same: slices.Equal(old.Delegates, r.Delegates)}
	if news, problem := change.weigh(caller, old); !news {
		return old, problem
	}
	s.Ledger.SetDelegates(r.Account, r.Delegates)
	s.Leases.Reconsider(domain.Resource{Account: r.Account}, false)
	return s.Ledger.Account(r.Account), nil
}

func (s *Shard) setGuard(caller domain.TerminalID, r *call.SetGuard) (*domain.Account, *domain.Problem) {
	if problem := s.mayRead(caller, r.Account); problem != nil {
		return nil, problem
	}
	if s.Version < version.Second {
		return nil, domain.Refuse(domain.NotPermitted, "version %v has no guards: ask an operator to run tollgate upgrade finish", s.Version)
	}
	old := s.Ledger.Account(r.Account)
	change := ownersChange{setting: "guard", present: old.GuardVersion, replaces: r.Replaces, same: old.Guarded == r.Guarded}
	if news, problem := change.weigh(caller, old); !news {
		return old, problem
	}
	s.Ledger.SetGuard(r.Account, r.Guarded)
	return s.Ledger.Account(r.Account), nil
}

func (s *Shard) setDailyLimit(caller domain.TerminalID, r *call.SetDailyLimit) (*domain.Account, *domain.Problem) {
	if problem := s.mayRead(caller, r.Account); problem != nil {
		return nil, problem
	}
	old := s.Ledger.Account(r.Account)
	limit := old.DailyLimits.Of(caller)
	change := ownersChange{setting: "daily limit", present: limit.Version, replaces: r.Replaces, same: limit.Amount == r.Limit}
	if news, problem := change.weigh(caller, old); !news {
		return old, problem
	}
	*limit = domain.DailyLimit{Amount: r.Limit, Version: limit.Version.Next()}
	s.Ledger.SetDailyLimits(r.Account, old.DailyLimits)
	return s.Ledger.Account(r.Account), nil
}

// An ownersChange replaces a setting of an account that is only for its owner and operators.
type ownersChange struct {
	setting           string
	present, replaces domain.Revision
	same              bool // as the present value
}

// weigh reports whether the change is to be made. A retry is neither made nor refused.
func (c ownersChange) weigh(caller domain.TerminalID, a *domain.Account) (news bool, _ *domain.Problem) {
	switch {
	case a.Owner != caller.Member() && !caller.Operator():
		return false, domain.Refuse(domain.NotPermitted, "delegates cannot change the %s: ask member %d, who owns account %d", c.setting, a.Owner, a.ID)
	case c.present == c.replaces.Next() && c.same:
		return false, nil
	case c.present != c.replaces:
		return false, domain.Refuse(domain.VersionConflict, "account %d's %s is at version %d, not %d: read the account, and name the version that you replace",
			a.ID, c.setting, c.present, c.replaces).At(uint64(c.present))
	}
	return true, nil
}

func (s *Shard) openAccounts(r *call.OpenAccounts) *domain.Problem {
	for id, run := range r.Accounts(s.Topology, s.Self) {
		if s.Ledger.Conflicts(id, run.AccountSettings, run.Delegates) {
			return domain.Refuse(domain.AccountExists, "account %d was opened with other settings or delegates: repeat them exactly, or use another number", id)
		}
	}
	if !r.CheckOnly {
		for id, run := range r.Accounts(s.Topology, s.Self) {
			s.Ledger.Open(id, run.AccountSettings, run.Delegates, s.acts.next(call.ByOperators), s.Now.Wall)
		}
	}
	return nil
}
