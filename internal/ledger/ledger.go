// Package ledger keeps one shard's accounts. It holds amounts, not accounts, so
// payments on a hot account never wait for each other.
package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/codec"
	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/rows"
)

// An account has no pointers, so the collector never reads the millions of them.
type account struct {
	id domain.AccountID
	domain.AccountSettings

	// Invariant: balance - held >= Floor. A debit that was prepared can
	// therefore always commit.
	balance domain.Sum
	// Held and incoming are not stored. They are rebuilt from the prepared parts.
	held, incoming domain.Sum

	lastPosting uint64
	delegates   setID
	dirty       bool
}

const blockSize = 1024

// A Ledger is a shard's accounts and postings. Accounts are never closed and
// never change currency.
type Ledger struct {
	journal   *rows.Journal
	index     map[domain.AccountID]uint32
	blocks    []*[blockSize]account
	dirty     []*account
	delegates memberSets
	postings  postings
}

// Load returns the ledger that is on disk, with nothing held.
func Load(journal *rows.Journal) *Ledger {
	l := &Ledger{journal: journal, index: map[domain.AccountID]uint32{}}
	var row AccountRow
	journal.Disk().Scan(rows.Accounts.Key(), func(key, value []byte) {
		rows.Decode(key, value, &row)
		l.add(account{id: row.ID, AccountSettings: row.AccountSettings, balance: row.Balance,
			lastPosting: row.LastPosting, delegates: l.delegates.retain(row.Delegates)})
	})
	l.postings.load(journal)
	return l
}

func (l *Ledger) add(a account) *account {
	n := uint32(len(l.index))
	if n%blockSize == 0 {
		l.blocks = append(l.blocks, new([blockSize]account))
	}
	l.index[a.id] = n
	added := &l.blocks[n/blockSize][n%blockSize]
	*added = a
	return added
}

func (l *Ledger) find(id domain.AccountID) *account {
	if n, ok := l.index[id]; ok {
		return &l.blocks[n/blockSize][n%blockSize]
	}
	return nil
}

func (l *Ledger) touch(a *account) {
	if !a.dirty {
		a.dirty = true
		l.dirty = append(l.dirty, a)
	}
}

// Len returns the number of accounts.
func (l *Ledger) Len() int { return len(l.index) }

// Conflicts reports whether the account exists with other settings.
func (l *Ledger) Conflicts(id domain.AccountID, settings domain.AccountSettings) bool {
	a := l.find(id)
	return a != nil && a.AccountSettings != settings
}

// Open opens an account unless it exists.
func (l *Ledger) Open(id domain.AccountID, settings domain.AccountSettings, delegates []domain.MemberID) {
	if l.find(id) == nil {
		l.touch(l.add(account{id: id, AccountSettings: settings,
			balance: domain.SumOf(settings.Opening), delegates: l.delegates.retain(delegates)}))
	}
}

// Access says whether a member may debit, lease and read an account.
func (l *Ledger) Access(id domain.AccountID, member domain.MemberID) domain.Code {
	return l.access(l.find(id), member)
}

func (l *Ledger) access(a *account, member domain.MemberID) domain.Code {
	switch {
	case a == nil:
		return domain.UnknownAccount
	case a.Owner != member && !slices.Contains(l.delegates.members(a.delegates), member):
		return domain.NotPermitted
	}
	return domain.OK
}

// Account returns an account, or nil.
func (l *Ledger) Account(id domain.AccountID) *domain.Account {
	a := l.find(id)
	if a == nil {
		return nil
	}
	return &domain.Account{ID: id, AccountSettings: a.AccountSettings, Delegates: l.delegates.members(a.delegates),
		Balance: a.balance, Held: a.held, Incoming: a.incoming}
}

// SetDelegates replaces an existing account's delegates.
func (l *Ledger) SetDelegates(id domain.AccountID, delegates []domain.MemberID) {
	a := l.find(id)
	l.delegates.release(a.delegates)
	a.delegates = l.delegates.retain(delegates)
	l.touch(a)
}

// Check says whether a leg is allowed, funds apart.
func (l *Ledger) Check(leg domain.Leg) domain.Code { return l.check(l.find(leg.Account), leg) }

func (l *Ledger) check(a *account, leg domain.Leg) domain.Code {
	switch {
	case a == nil:
		return domain.UnknownAccount
	case leg.Debit() && l.access(a, leg.Signer.Member()) != domain.OK:
		return domain.NotPermitted
	case a.Currency != leg.Currency:
		return domain.WrongCurrency
	}
	return domain.OK
}

// Prepare holds a debit's amount or notes a credit's, after which the leg can
// be committed whatever else happens. Any code but OK means that nothing changed.
func (l *Ledger) Prepare(leg domain.Leg) domain.Code {
	a := l.find(leg.Account)
	if code := l.check(a, leg); code != domain.OK {
		return code
	}
	if leg.Debit() && a.balance.Minus(a.held).Plus(domain.SumOf(leg.Amount)).Less(domain.SumOf(a.Floor)) {
		return domain.InsufficientFunds
	}
	a.reserve(leg, +1)
	return domain.OK
}

// Restore puts back a leg that was prepared before a restart.
func (l *Ledger) Restore(leg domain.Leg) { l.find(leg.Account).reserve(leg, +1) }

// Abort undoes a prepared leg.
func (l *Ledger) Abort(leg domain.Leg) { l.find(leg.Account).reserve(leg, -1) }

// Commit moves a prepared leg's money and appends its posting.
func (l *Ledger) Commit(leg domain.Leg, payment domain.PaymentID, at domain.WallTime) {
	a := l.find(leg.Account)
	a.reserve(leg, -1)
	l.post(a, leg, payment, at)
}

// Credit commits a credit that was not prepared, because it is known to be good.
func (l *Ledger) Credit(leg domain.Leg, payment domain.PaymentID, at domain.WallTime) {
	a := l.find(leg.Account)
	if code := l.check(a, leg); code != domain.OK || leg.Debit() {
		panic(fmt.Sprintf("ledger: payment %s committed %+v unprepared, and it is %s", payment, leg, code))
	}
	l.post(a, leg, payment, at)
}

func (l *Ledger) post(a *account, leg domain.Leg, payment domain.PaymentID, at domain.WallTime) {
	a.balance = a.balance.Plus(domain.SumOf(leg.Amount))
	if a.balance.Minus(a.held).Less(domain.SumOf(a.Floor)) {
		panic(fmt.Sprintf("ledger: payment %s took account %+v below its floor", payment, *a))
	}
	a.lastPosting = l.postings.append(domain.Posting{Previous: a.lastPosting, Payment: payment,
		Account: a.id, Amount: leg.Amount, Currency: leg.Currency, Balance: a.balance, At: at})
	l.touch(a)
}

func (a *account) reserve(leg domain.Leg, sign int64) {
	if leg.Debit() {
		a.held = a.held.Minus(domain.SumOf(sign * leg.Amount))
	} else {
		a.incoming = a.incoming.Plus(domain.SumOf(sign * leg.Amount))
	}
}

// An AccountRow is an account on disk.
type AccountRow struct {
	ID domain.AccountID
	domain.AccountSettings
	Delegates   []domain.MemberID
	Balance     domain.Sum
	LastPosting uint64
}

func (r *AccountRow) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	r.AccountSettings.Code(c)
	codec.Uints(c, &r.Delegates)
	r.Balance.Code(c)
	codec.Uint(c, &r.LastPosting)
}

// Pending returns how many accounts the next checkpoint will write.
func (l *Ledger) Pending() int { return len(l.dirty) }

// Checkpoint gives w what has changed.
func (l *Ledger) Checkpoint(w rows.Writer) {
	var row AccountRow
	var key []byte
	slices.SortFunc(l.dirty, func(a, b *account) int { return cmp.Compare(a.id, b.id) }) // Pebble takes keys in order faster
	for _, a := range l.dirty {
		row = AccountRow{a.id, a.AccountSettings, l.delegates.members(a.delegates), a.balance, a.lastPosting}
		key = rows.Accounts.AppendKey(key[:0], uint64(a.id))
		l.journal.Write(w, key, &row)
		a.dirty = false
	}
	l.dirty = l.dirty[:0]
	l.postings.checkpoint(w)
}
