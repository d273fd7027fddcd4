package cutpart

import (
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	machine "github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// created is what one operator made in one currency.
type created struct {
	accounts           uint64
	opening, overdraft domain.Sum
}

// sumActs checks that the record of acts has no gap, and opens the books from it.
func (s *sums) sumActs(accounts *ledger.Ledger, books []book) {
	var sealed [2]uint64 // by list
	rows.Load(s.Disk, rows.Segments, func(g *machine.Segment) { sealed[call.ByMembers] += g.Tally.Acts })
	for list, whose := range []string{call.ByOperators: "operators'", call.ByMembers: "members'"} {
		found := sealed[list]
		count := machine.ScanActs(s.live(), call.ActList(list), func(act call.Act) {
			found++
			switch request := act.Request.(type) {
			case *call.OpenAccounts:
				s.openBooks(act, request, accounts, books)
				s.openLeft(act, request)
			case *call.SetControls:
				s.moveFloor(act, request, accounts, books)
			}
		})
		if found != count {
			s.find("the record has %d of the %s %d acts", found, whose, count)
		}
	}
}

// openBooks credits each account to the first act that names it. Later ones left it alone.
func (s *sums) openBooks(act call.Act, request *call.OpenAccounts, accounts *ledger.Ledger, books []book) {
	for id, run := range request.Accounts(s.Topology, s.Shard) {
		place := accounts.Place(id)
		if place < 0 {
			s.find("act %d opened account %d, which does not exist", act.Number, id)
			continue
		}
		if books[place].act != 0 {
			continue
		}
		if accounts.Conflicts(id, run.AccountSettings, run.Delegates) {
			s.find("account %d has other settings than act %d opened it with", id, act.Number)
		}
		books[place].act = act.Number
		books[place].opening = run.Opening
		books[place].floor = run.Floor

		c := s.createdBy(act.Caller, run.Currency)
		c.accounts++
		c.opening = c.opening.Plus(domain.SumOf(run.Opening))
		c.overdraft = c.overdraft.Minus(domain.SumOf(run.Floor))
	}
}

// moveFloor charges an operator with whatever it adds to an overdraft, since that can be spent.
func (s *sums) moveFloor(act call.Act, request *call.SetControls, accounts *ledger.Ledger, books []book) {
	if s.hasLeft(request.Account) {
		return
	}
	place := accounts.Place(request.Account)
	if place < 0 {
		s.find("act %d set the controls of account %d, which does not exist", act.Number, request.Account)
		return
	}
	b := &books[place]
	if request.Floor < b.floor {
		c := s.createdBy(act.Caller, b.currency)
		c.overdraft = c.overdraft.Plus(domain.SumOf(b.floor)).Minus(domain.SumOf(request.Floor))
	}
	b.floor = request.Floor
}

func (s *sums) createdBy(operator domain.TerminalID, currency domain.Currency) *created {
	m := s.in(currency)
	if m.created[operator] == nil {
		m.created[operator] = new(created)
	}
	return m.created[operator]
}
