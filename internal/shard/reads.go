package shard

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
	"github.com/tollgate-clearing/tollgate/internal/shard/lease"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
)

// Read answers a call that changes nothing. It is linearizable if the last
// entry applied was stamped after the call arrived.
func (s *Shard) Read(c call.Call) Result {
	if s.InHistory(c.Request) {
		return Result{Answer: s.LeftToHistory(c.Request)}
	}
	switch r := c.Request.(type) {
	case *call.Status:
		return payment(s.Coordinator.Status(c.Caller, r.ID, r.Via))
	case *call.GetAccount:
		return answer(s.Ledger.Account(r.Account), s.mayRead(c.Caller, r.Account))
	case *call.FindReadable:
		return Result{Answer: s.findReadable(c.Caller, r)}
	case *call.ListAccounts:
		if s.Ledger.Sweeping() { // which moves accounts to places that the cursor has passed
			return Result{Answer: domain.Refuse(domain.Unavailable, "shard %d has just split, and cannot list its accounts for a moment: ask again", s.Self).After(time.Second)}
		}
		return Result{Answer: s.listAccounts(r)}
	case *call.Statement:
		if problem := s.mayRead(c.Caller, r.Account); problem != nil && (r.RefundsOf == nil || s.Ledger.Account(r.Account) == nil) {
			return Result{Answer: problem}
		}
		return answer(&call.InHistory{Through: s.Ledger.LastPosting(r.Account), Life: s.Catalogue.Lives.Current()}, cmp.Or(s.checkCursor(r.Cursor), s.checkRecount(r)))
	case *call.Feed:
		return answer(s.readFeed(r), s.checkCursor(r.Cursor))
	case *call.GetSettlement:
		settlement, life := s.Ledger.Settlement(r.Period, r.Member, r.From), s.Catalogue.Lives.Current()
		if r.Period <= s.growth.Birth().Settled { // its parent has those figures
			settlement = s.Ledger.Settlement(0, 0, 0)
		}
		settlement.After = domain.CursorAt(life, settlement.After)
		settlement.Through = domain.CursorAt(life, settlement.Through)
		return Result{Answer: settlement}
	case *call.OpenAccounts:
		return answer(s.closures(r), s.openAccounts(r))

	case *call.Await:
		return answer(s.Leases.Standing(lease.Key{Resource: r.Resource, Terminal: c.Caller, Ticket: r.Ticket}, s.Now.Lease))
	case *call.Inspect:
		if problem := s.Leases.Permit(r.Resource, c.Caller); problem != nil {
			return Result{Answer: problem}
		}
		return Result{Answer: s.Leases.Inspect(r.Resource)}
	case *call.Watch:
		if problem := s.Leases.Permit(r.Resource, c.Caller); problem != nil {
			return Result{Answer: problem}
		}
		return Result{Answer: s.Leases.Summary(r.Resource)}
	case *call.Get:
		return answer(s.Leases.Get(r.Resource, r.Cell), s.Leases.Permit(r.Resource, c.Caller))
	case *call.CheckToken:
		if problem := s.Leases.Permit(r.Resource, c.Caller); problem != nil {
			return Result{Answer: problem}
		}
		return answer(s.Leases.Check(domain.Fence{Resource: r.Resource, Token: r.Token, Holder: r.Holder}))

	case *call.GetInviters:
		return Result{Answer: s.Inviters(c.Caller)}
	case *call.GetConfinement:
		return Result{Answer: s.confinement(r.Terminal)}
	case *call.GetRequirement:
		return Result{Answer: s.requirement(r.Member)}
	case *call.GetRefunded:
		return Result{Answer: s.Ledger.Refunded(ledger.Purchase{Account: r.Account, Sale: r.Sale})}
	case *call.FindOrder:
		if id, found := s.Ledger.PaymentOf(ledger.Order{Account: r.Account, Member: c.Caller.Member(), Reference: r.Reference}); found {
			return Result{Answer: &id}
		}
		return Result{Answer: domain.Refuse(domain.NotFound, "no payment of yours has %q to be paid once to account %d: one may be on its way, so pay it once to be sure", r.Reference, r.Account)}
	case *call.ListHolds:
		return Result{Answer: s.listHolds(r)}
	case *call.ListOlderRaises:
		return Result{Answer: &domain.Holds{Holds: s.viewsOf(s.Coordinator.OlderRaises())}}
	case *call.GetBudgets:
		return Result{Answer: &call.Budgets{Overrides: s.Budgets.All()}}
	case *call.ListActs:
		return Result{Answer: s.listActs(r)}
	case *call.LastCut:
		return Result{Answer: &domain.CutNumber{Number: s.Cut}}
	case *call.Survey:
		survey := &domain.Survey{Contended: s.Leases.Contended(r.Limit), Evidence: s.Coordinator.Evidence(r.Limit)}
		survey.AwaitsActivation = s.Catalogue.AwaitsActivation
		survey.ActivationBegun = s.Catalogue.AwaitsActivation && s.Catalogue.ActivationBegun
		if r.AllEvidence {
			survey.Evidence = s.Coordinator.Evidence(math.MaxInt)
			survey.AllEvidence = true
		}
		open := s.Coordinator.Urgent(r.Limit)
		if r.AuthorisedBy != 0 {
			open = s.Coordinator.AuthorisedBy(r.AuthorisedBy, r.After, r.Limit)
		}
		survey.Open = s.viewsOf(open)
		return Result{Answer: survey}
	}
	panic(fmt.Sprintf("shard: a %T is not a read", c.Request))
}

// Repeated returns the payment that a call would find if it were logged, if it is a repeat of a Pay that would change nothing. Otherwise it returns nil.
func (s *Shard) Repeated(c call.Call) *commit.Payment {
	r, pay := c.Request.(*call.Pay)
	if !pay || s.Barred(c) != nil || s.checkConfinement(c) != nil {
		return nil
	}
	if p := s.Coordinator.Find(r.ID); p != nil && p.CheckRepeat(&r.Terms, s.Version) == nil {
		return p
	}
	return nil
}

// readFeed gives nothing until its reader has had all that the shard inherited, so that each account's postings come in order.
func (s *Shard) readFeed(r *call.Feed) call.Answer {
	if _, read := domain.SplitCursor(r.ParentsCursor); read < s.growth.Birth().Postings {
		return &domain.Postings{Shard: s.Self, Cursor: r.Cursor, More: true}
	}
	return &call.InHistory{Through: s.Ledger.Recent().Count, Life: s.Catalogue.Lives.Current()}
}

// listAccounts reads one page. After this shard's last account, the list goes on with the next shard's.
func (s *Shard) listAccounts(r *call.ListAccounts) *domain.Accounts {
	sharding := s.Topology.Sharding()
	sharding.Count = cmp.Or(r.Among, sharding.Count)
	accounts, passed := s.Ledger.List(r.Member, r.After)
	if passed < s.Ledger.Len() {
		return &domain.Accounts{Accounts: accounts, More: true, Shard: s.Self, After: uint64(passed), Splits: sharding.Splits()}
	}
	return &domain.Accounts{Accounts: accounts, More: int(s.Self)+1 < sharding.Count, Shard: s.Self + 1, Splits: sharding.Splits()}
}

// listHolds goes from shard to shard, as listAccounts does.
func (s *Shard) listHolds(r *call.ListHolds) *domain.Holds {
	sharding := s.Topology.Sharding()
	sharding.Count = cmp.Or(r.Among, sharding.Count)
	holds, next := s.Coordinator.Holds(r.Member, r.After)
	page := &domain.Holds{More: true, Shard: s.Self, After: next, Splits: sharding.Splits()}
	if next == 0 {
		page.Shard++
		page.More = int(page.Shard) < sharding.Count
	}
	page.Holds = s.viewsOf(holds)
	return page
}

func (s *Shard) viewsOf(payments []*commit.Payment) (views []domain.Payment) {
	for _, p := range payments {
		view := p.View()
		view.Detail = p.Detail(s.Ends.Trimmed)
		views = append(views, *view)
	}
	return views
}

func (s *Shard) findReadable(caller domain.TerminalID, r *call.FindReadable) *call.Readable {
	for _, account := range r.Accounts {
		if s.Ledger.Permits(account, caller.Member()) && s.Owns(account) {
			return &call.Readable{Account: account}
		}
	}
	return &call.Readable{}
}

// mayRead refuses a caller that may not read an account. Only an operator is told that one does not exist.
func (s *Shard) mayRead(caller domain.TerminalID, account domain.AccountID) *domain.Problem {
	switch {
	case !caller.Operator() && !s.Ledger.Permits(account, caller.Member()):
		return domain.NotYourAccount(account, caller.Member())
	case s.Ledger.Account(account) == nil:
		return domain.Refuse(domain.UnknownAccount, "there is no account %d: check the number, or open it", account)
	}
	return nil
}

func (s *Shard) closures(r *call.OpenAccounts) *call.Closures {
	found := new(call.Closures)
	for id := range r.Accounts(s.Topology, s.Self) {
		if s.Ledger.ClosingOrClosed(id) {
			found.Add(call.Closures{Count: 1, Highest: id})
		}
	}
	return found
}
