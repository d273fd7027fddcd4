package ledger

import (
	"fmt"
	"slices"
	"sort"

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
	Marks            Marks
}

func (r *AccountRow) Fields(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	r.AccountSettings.Fields(c)
	codec.Uints(c, &r.Delegates)
	codec.Uint(c, &r.DelegatesVersion)
	r.Balance.Fields(c)
	codec.Uint(c, &r.LastPosting)
	codec.Uint(c, &r.Marks)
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
	return AccountRow{a.id, a.settings(), l.delegates.members(a.delegates), a.delegatesVersion, a.balance, a.lastPosting, a.marks}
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

// WriteChanged writes the accounts that have been opened, or given delegates or controls. It must follow every call that does so.
func (l *Ledger) WriteChanged() {
	for _, number := range l.accountPages.changed {
		l.writeAccountPage(number)
	}
	l.accountPages.changed = l.accountPages.changed[:0]
}

// behind returns how many postings the oldest of so many pages of accounts may lack. Every page has been written since the sealed ones.
func (p *postings) behind(pages int) uint64 {
	return min(p.count-p.sealed, uint64(pages+1)*accountsPerPage)
}

// Load returns the ledger that is on disk, with nothing held.
func Load(dirty *rows.DirtySet) *Ledger {
	l := &Ledger{dirty: dirty}
	dirty.Get(accountPagesKey, &l.accountPages)
	l.postings.load(dirty)
	dirty.Get(periodsKey, &l.periods)
	dirty.Get(sweepKey, &l.sweep)
	dirty.Get(expiringKey, &l.expiring)
	dirty.Get(calendarKey, &l.calendar)
	var older, newer []change
	first, end := (l.postings.count-l.postings.behind(l.stalestPages(pagesOn(dirty.Disk()))))/pageSize, l.postings.count/pageSize
	middle := (first + end) / 2
	rows.ReadTogether(dirty.Disk(),
		l.loadAccounts,
		func() { older = l.postings.changes(first, middle) },
		func() { newer = appendChanges(l.postings.changes(middle, end), l.postings.tail) },
	)
	l.catchUp(older)
	l.catchUp(newer)
	return l
}

// pagesOn counts the pages of accounts without reading them all.
func pagesOn(disk rows.Disk) int {
	missing := func(number int) bool { return disk.Get(rows.Accounts.Key(uint64(number))) == nil }
	bound := 1
	for !missing(bound) {
		bound *= 2
	}
	return sort.Search(bound, missing)
}

func (l *Ledger) loadAccounts() {
	rows.ScanSlices(l.dirty.Disk(), rows.Accounts.Key(), func(_ []byte, page []AccountRow) {
		for _, row := range page {
			a := newAccount(row.ID, row.AccountSettings, l.delegates.retain(row.Delegates))
			a.marks = row.Marks
			a.balance = row.Balance
			a.lastPosting = row.LastPosting
			a.delegatesVersion = row.DelegatesVersion
			l.addUnindexed(a)
		}
	})
	l.buildIndex()
}

// A change is what loading needs of a posting.
type change struct {
	account domain.AccountID
	posting uint64
	amount  int64
}

func appendChanges(changes []change, page Page) []change {
	for i := range page {
		changes = append(changes, change{page[i].Account, page[i].Number, page[i].Amount})
	}
	return changes
}

// changes reads the pages from one up to another, and leaves room for one more.
func (p *postings) changes(first, end uint64) []change {
	changes := make([]change, 0, (end-first+1)*pageSize)
	// Scans let the disk read ahead. Each covers the keys that differ only in their last byte.
	for from := first &^ 0xff; from < end; from += 0x100 {
		key := rows.Postings.Key(from)
		rows.ScanSlices(p.dirty.Disk(), key[:len(key)-1], func(key []byte, page []domain.Posting) {
			if number := from + uint64(key[len(key)-1]); first <= number && number < end {
				changes = appendChanges(changes, page)
			}
		})
	}
	if uint64(len(changes)) != (end-first)*pageSize {
		panic(rows.Failure{Err: fmt.Errorf("some of pages %d to %d of the postings are missing: %w", first, end-1, rows.ErrCorrupt)})
	}
	return changes
}

// catchUp makes those of the changes that the accounts lack.
func (l *Ledger) catchUp(changes []change) {
	var ids []domain.AccountID
	for batch := range slices.Chunk(changes, BlockSize) {
		ids = ids[:0]
		for _, c := range batch {
			ids = append(ids, c.account)
		}
		l.accounts.Warm(ids, nil)
		for _, c := range batch {
			if a := l.find(c.account); a != nil && c.posting > a.lastPosting {
				a.balance = a.balance.Plus(domain.SumOf(c.amount))
				a.lastPosting = c.posting
			}
		}
	}
}

// Checkpoint gives w the counters. The dirty set has the rest.
func (l *Ledger) Checkpoint(w rows.Writer) {
	l.dirty.Write(w, accountPagesKey, &l.accountPages)
	l.postings.checkpoint(w)
	l.opened = 0
	l.dirty.Write(w, periodsKey, &l.periods)
}

// Rows visits every account, in the order in which they were opened.
func (l *Ledger) Rows(visit func(place int, row AccountRow)) {
	for place := range l.count {
		visit(place, l.row(l.at(place)))
	}
}

// Place returns an account's place in that order, or -1.
func (l *Ledger) Place(id domain.AccountID) int { return l.placeOf(id) }
