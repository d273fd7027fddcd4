package cutpart

import (
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A book is an account as the record of acts and its postings make it.
type book struct {
	balance     domain.Sum
	lastPosting uint64
	currency    domain.Currency
	act         uint64 // that opened it
	opening     int64  // by that act, until it is posted
	floor       int64  // by the last act that set it
	begun       bool   // whether it has what the postings that are not read made of it
}

func (b *book) format(number any) string { return amount.Format(number, b.currency.String()) }

// sumAccounts keeps the books again from the postings, and compares the accounts with them.
func (s *sums) sumAccounts() {
	accounts := ledger.Load(rows.NewDirtySet(s.Disk))
	books := make([]book, accounts.Len())
	accounts.Rows(func(place int, a ledger.AccountRow) {
		books[place] = book{currency: a.Currency}
	})
	s.sumActs(accounts, books)

	s.PostingsFrom = make([]uint64, s.Topology.Shards())
	number := s.unread
	s.Postings = s.unread - s.lineage.Birth().Postings // which may wrap around, until the live ones are added
	s.tally.Books -= shard.SweptOn(s.Disk)
	s.scanPostings(s.withSealed, func(p domain.Posting, counts bool) {
		if p.Number != number+1 {
			s.find("posting %d follows posting %d", p.Number, number)
		}
		number = p.Number
		s.Postings++
		if p.Act == 0 && counts {
			s.PostingsFrom[s.Topology.ShardOfAccount(p.Payment.Anchor)] += shard.MovementOf(&p).Hash()
		}
		if s.hasLeft(p.Account) {
			s.tally.AddToBooks(&p)
		} else if place := accounts.Place(p.Account); place >= 0 {
			s.begin(&books[place], shard.PositionBefore(&p))
			s.post(&books[place], p)
		} else {
			s.find("posting %d is on account %d, which does not exist", p.Number, p.Account)
		}
	})

	accounts.Rows(func(place int, a ledger.AccountRow) {
		at := shard.Position{Account: a.ID, Currency: a.Currency, Posting: a.LastPosting, Balance: a.Balance}
		if s.hasLeft(a.ID) {
			s.tally.Books -= at.Hash()
			return
		}
		s.begin(&books[place], at)
		s.compare(&a, books[place])
		s.Accounts++
		m := s.in(a.Currency)
		m.balances = m.balances.Plus(a.Balance)
	})
	if s.tally.Books != 0 {
		s.find("the sealed postings do not lead from the opening balances to those of the live state")
	}
}

// begin takes the live state's word for where the postings that are not read left an account,
// and takes that from their tally. If every account's word is true, nothing is left of it.
func (s *sums) begin(b *book, at shard.Position) {
	first := !b.begun
	b.begun = true
	if !first || at.Posting == 0 || at.Posting > s.unread {
		return
	}
	b.balance = at.Balance
	b.lastPosting = at.Posting
	s.tally.Books -= at.Hash()
	if b.opening != 0 {
		s.tally.Books -= shard.OpeningHash(at.Account, b.act, b.opening)
		b.opening = 0
	}
}

func (s *sums) post(b *book, p domain.Posting) {
	b.balance = b.balance.Plus(domain.SumOf(p.Amount))
	switch {
	case p.Act != 0 && (p.Act != b.act || p.Amount != b.opening):
		s.find("posting %d opens account %d with %s in the name of act %d, which did not", p.Number, p.Account, b.format(p.Amount), p.Act)
	case p.Currency != b.currency:
		s.find("posting %d is in %s, and account %d in %s", p.Number, p.Currency, p.Account, b.currency)
	case p.Previous != b.lastPosting:
		s.find("posting %d on account %d points back to %d, and should to %d", p.Number, p.Account, p.Previous, b.lastPosting)
	case p.Balance != b.balance:
		s.find("posting %d shows account %d at %s, and should at %s", p.Number, p.Account, b.format(p.Balance), b.format(b.balance))
	}
	b.lastPosting = p.Number
	if p.Act != 0 {
		b.opening = 0
	}
}

func (s *sums) compare(a *ledger.AccountRow, b book) {
	switch {
	case b.act == 0:
		s.find("account %d was opened by no act on record", a.ID)
	case b.opening != 0:
		s.find("account %d has no posting of the %s that act %d opened it with", a.ID, b.format(b.opening), b.act)
	case a.Balance != b.balance:
		s.find("account %d has a balance of %s, but its opening balance and postings make %s", a.ID, b.format(a.Balance), b.format(b.balance))
	case a.LastPosting != b.lastPosting:
		s.find("account %d points to posting %d, but its last is %d", a.ID, a.LastPosting, b.lastPosting)
	case a.Balance.Less(domain.SumOf(a.Floor)):
		s.find("account %d has a balance of %s, below its floor of %s", a.ID, b.format(a.Balance), b.format(a.Floor))
	case a.Floor != b.floor:
		s.find("account %d has a floor of %s, but the acts on record make it %s", a.ID, b.format(a.Floor), b.format(b.floor))
	}
}
