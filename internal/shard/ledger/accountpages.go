package ledger

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A payment appends postings to the disk, and does not rewrite its accounts there.
// Accounts are stored in pages of accountsPerPage, in the order in which they were
// opened. After every accountsPerPage postings one page is rewritten, round robin.
// So no page is more postings out of date than there are accounts, and Load replays
// those. What is written depends only on the log, so replicas' rows stay identical.
const accountsPerPage = 64

// An AccountPage is a row of accounts, as they were when it was written.
type AccountPage []AccountRow

func (s *AccountPage) Fields(c *codec.Coder) { codec.Slice(c, (*[]AccountRow)(s)) }

// An AccountRow is an account on disk.
type AccountRow struct {
	ID domain.AccountID
	domain.AccountSettings
	Delegates        []domain.MemberID
	DelegatesVersion domain.Revision
	Balance          domain.Sum
	LastPosting      uint64
}

func (r *AccountRow) Fields(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	r.AccountSettings.Fields(c)
	codec.Uints(c, &r.Delegates)
	codec.Uint(c, &r.DelegatesVersion)
	r.Balance.Fields(c)
	codec.Uint(c, &r.LastPosting)
}

type accountPages struct {
	next    int   // the page to rewrite next
	changed []int // pages that this call changed, other than by a posting
	scratch AccountPage
}

var accountPagesKey = rows.Globals.Key('a')

func (s *accountPages) Fields(c *codec.Coder) { codec.Int(c, &s.next) }

func (l *Ledger) accountPageCount() int { return (l.count + accountsPerPage - 1) / accountsPerPage }

func (l *Ledger) row(a *account) AccountRow {
	return AccountRow{a.id, a.AccountSettings, l.delegates.members(a.delegates), a.delegatesVersion, a.balance, a.lastPosting}
}

func (l *Ledger) writeAccountPage(number int) {
	page := l.accountPages.scratch[:0]
	for place := number * accountsPerPage; place < min((number+1)*accountsPerPage, l.count); place++ {
		page = append(page, l.row(l.at(place)))
	}
	l.accountPages.scratch = page
	l.dirty.Put(rows.Accounts.Key(uint64(number)), &l.accountPages.scratch)
}

func (l *Ledger) writeNextAccountPage() {
	l.writeAccountPage(l.accountPages.next)
	l.accountPages.next = (l.accountPages.next + 1) % l.accountPageCount()
}

func (l *Ledger) noteChanged(place int) {
	if changed := l.accountPages.changed; !slices.Contains(changed[max(0, len(changed)-1):], place/accountsPerPage) {
		l.accountPages.changed = append(changed, place/accountsPerPage)
	}
}

// WriteChanged writes the accounts that have been opened or given delegates. It must follow every call that does either.
func (l *Ledger) WriteChanged() {
	for _, number := range l.accountPages.changed {
		l.writeAccountPage(number)
	}
	l.accountPages.changed = l.accountPages.changed[:0]
}

// behind returns how many postings the oldest page of accounts may lack. Every page has been written since the sealed ones.
func (l *Ledger) behind() uint64 {
	return min(l.postings.count-l.postings.sealed, uint64(l.accountPageCount()+1)*accountsPerPage)
}

// Load returns the ledger that is on disk, with nothing held.
func Load(dirty *rows.DirtySet) *Ledger {
	l := &Ledger{dirty: dirty}
	dirty.Get(accountPagesKey, &l.accountPages)
	rows.Load(dirty.Disk(), rows.Accounts, func(page *AccountPage) {
		for _, row := range *page {
			l.addUnindexed(account{id: row.ID, AccountSettings: row.AccountSettings, balance: row.Balance,
				lastPosting: row.LastPosting, delegates: l.delegates.retain(row.Delegates), delegatesVersion: row.DelegatesVersion})
		}
	})
	l.buildIndex()
	l.postings.load(dirty)
	l.postings.scanAfter(l.postings.count-l.behind(), l.catchUp)
	return l
}

// catchUp posts whatever of a page the accounts lack.
func (l *Ledger) catchUp(page Page) {
	ids := make([]domain.AccountID, 0, pageSize)
	for i := range page {
		ids = append(ids, page[i].Account)
	}
	l.accounts.Warm(ids)
	for i := range page {
		p := &page[i]
		if a := l.find(p.Account); a != nil && p.Number > a.lastPosting {
			a.balance = a.balance.Plus(domain.SumOf(p.Amount))
			a.lastPosting = p.Number
		}
	}
}

// Checkpoint gives w the counters. The dirty set has the rest.
func (l *Ledger) Checkpoint(w rows.Writer) {
	l.dirty.Write(w, accountPagesKey, &l.accountPages)
	l.postings.checkpoint(w)
}

// Rows visits every account, in the order in which they were opened.
func (l *Ledger) Rows(visit func(place int, row AccountRow)) {
	for place := range l.count {
		visit(place, l.row(l.at(place)))
	}
}

// Place returns an account's place in that order, or -1.
func (l *Ledger) Place(id domain.AccountID) int { return l.placeOf(id) }
