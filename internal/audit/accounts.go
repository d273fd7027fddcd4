package audit

import (
	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/ledger"
	"github.com/tollgate-clearing/tollgate/internal/rows"
)

// A book is an account as its opening balance and its postings make it.
type book struct {
	balance     domain.Sum
	lastPosting uint64
	currency    domain.Currency
}

// sumAccounts keeps the books again from the postings, and compares the accounts with them.
func (s *sums) sumAccounts() {
	accounts := ledger.Load(rows.NewJournal(s.Disk))
	books := make([]book, accounts.Len())
	accounts.Rows(func(place int, a ledger.AccountRow) {
		books[place] = book{balance: domain.SumOf(a.Opening), currency: a.Currency}
	})

	var number uint64
	ledger.ScanPostings(s.Disk, func(p domain.Posting) {
		if p.Number != number+1 {
			s.find("posting %d follows posting %d", p.Number, number)
		}
		number = p.Number
		s.Postings++
		s.PostingsFrom[s.Topology.ShardOfAccount(p.Payment.Anchor)] += legOf(p).hash()
		if place := accounts.Place(p.Account); place >= 0 {
			s.post(&books[place], p)
		} else {
			s.find("posting %d is on account %d, which does not exist", p.Number, p.Account)
		}
	})

	accounts.Rows(func(place int, a ledger.AccountRow) {
		s.compare(&a, books[place])
		s.Accounts++
		m := s.in(a.Currency)
		m.opening, m.balances = m.opening.Plus(domain.SumOf(a.Opening)), m.balances.Plus(a.Balance)
	})
}

func (s *sums) post(b *book, p domain.Posting) {
	b.balance = b.balance.Plus(domain.SumOf(p.Amount))
	switch {
	case p.Currency != b.currency:
		s.find("posting %d is in %s, and account %d in %s", p.Number, p.Currency, p.Account, b.currency)
	case p.Previous != b.lastPosting:
		s.find("posting %d on account %d points back to %d, and should to %d", p.Number, p.Account, p.Previous, b.lastPosting)
	case p.Balance != b.balance:
		s.find("posting %d shows account %d at %s, and should at %s", p.Number, p.Account, p.Balance, b.balance)
	}
	b.lastPosting = p.Number
}

func (s *sums) compare(a *ledger.AccountRow, b book) {
	switch {
	case a.Balance != b.balance:
		s.find("account %d has a balance of %s, but its opening balance and postings make %s", a.ID, a.Balance, b.balance)
	case a.LastPosting != b.lastPosting:
		s.find("account %d points to posting %d, but its last is %d", a.ID, a.LastPosting, b.lastPosting)
	case a.Balance.Less(domain.SumOf(a.Floor)):
		s.find("account %d has a balance of %s, below its floor of %d", a.ID, a.Balance, a.Floor)
	}
}
