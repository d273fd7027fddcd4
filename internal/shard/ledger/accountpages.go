package ledger

import (
	"fmt"
	"slices"
	"sort"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A payment appends postings to the disk, and does not rewrite its accounts there.
// Accounts are stored in pages of accountsPerPage, in the order in which they were
// opened. After every accountsPerPage postings one page is rewritten, round robin.
// So no page is more postings out of date than there are accounts, and Load replays
// those. What is written depends only on the log, so replicas' rows stay identical.
//
// Only one in countedInRun counts, of the credits that are copied from a block. Otherwise
// rewriting accounts that have not changed would be most of what a credit to a busy account costs.
const accountsPerPage, countedInRun = 64, 8

// An AccountPage is a row of accounts, as they were when it was written.
type AccountPage []AccountRow

// Fields reads into the page's memory, if that has room.
func (s *AccountPage) Fields(c *codec.Coder) {
	codec.Resize(c, (*[]AccountRow)(s))
	before := new(AccountRow)
	for i := range *s {
		row := &(*s)[i]
		if c.Version >= version.Fourth {
			row.fieldsAfter(c, before)
		} else {
			row.Fields(c)
		}
		before = row
	}
}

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

// fieldsAfter leaves out what an account shares with the one before it. Accounts are opened in runs, so that is nearly always all but its balance.
func (r *AccountRow) fieldsAfter(c *codec.Coder, before *AccountRow) {
	alike := r.like(before)
	c.Bool(&alike)
	if !alike {
		r.Fields(c)
		return
	}
	if c.Reading() {
		*r = *before
	}
	codec.Since(c, &r.ID, before.ID)
	moved := r.Balance.Minus(domain.SumOf(r.Opening))
	moved.Fields(c)
	if c.Reading() {
		r.Balance = moved.Plus(domain.SumOf(r.Opening))
	}
	codec.Uint(c, &r.LastPosting)
}

func (r *AccountRow) like(other *AccountRow) bool {
	return r.AccountSettings == other.AccountSettings && r.Marks == other.Marks &&
		r.DelegatesVersion == other.DelegatesVersion && slices.Equal(r.Delegates, other.Delegates)
}

type accountPages struct {
	next    int   // the page to rewrite next
	changed []int // pages that this call changed, other than by a posting
	scratch AccountPage

	// Invariant (durability): every page has been written since there were only so many uncounted postings, so it has those.
	uncounted uint64
	// samples are later ones, oldest first. Each takes its place once every page has been written since.
	samples []sample
}

// A sample is how many postings had and had not been counted at one moment. There are about samplesPerRound for each round of the pages.
type sample struct{ counted, uncounted uint64 }

const samplesPerRound = 8

func (r *sample) Fields(c *codec.Coder) {
	codec.Uint(c, &r.counted)
	codec.Uint(c, &r.uncounted)
}

var accountPagesKey = rows.Globals.Key('a')

func (s *accountPages) Fields(c *codec.Coder) {
	codec.Int(c, &s.next)
	if c.Version >= version.Fourth {
		codec.Uint(c, &s.uncounted)
		codec.Slice(c, &s.samples)
	}
}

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

// countPostings follows the making of a few postings, of which some count. It rewrites the next page if that is due.
func (l *Ledger) countPostings(made, counted uint64) {
	p, s := &l.postings, &l.accountPages
	p.uncounted += made - counted
	if p.counted()%accountsPerPage >= counted {
		return
	}
	l.writeAccountPage(s.next)
	s.next = (s.next + 1) % l.accountPageCount()
	s.note(sample{p.counted(), p.uncounted}, l.round(l.accountPageCount()))
}

// note takes a sample if one is due, and passes those that are a round old.
func (s *accountPages) note(now sample, round uint64) {
	for len(s.samples) > 0 && now.counted-s.samples[0].counted >= round {
		s.uncounted = s.samples[0].uncounted
		s.samples = s.samples[1:]
	}
	last := len(s.samples) - 1
	if now.uncounted > s.uncounted && (last < 0 || now.counted-s.samples[last].counted >= round/samplesPerRound) {
		s.samples = append(s.samples, now)
	}
}

// round returns how many postings are counted, at most, before each of so many pages has been written again.
func (l *Ledger) round(pages int) uint64 { return uint64(l.stalestPages(pages)+1) * accountsPerPage }

func (p *postings) counted() uint64 { return p.count - p.uncounted }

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
func (l *Ledger) behind(pages int) uint64 {
	p := &l.postings
	return min(p.count-p.sealed, l.round(pages)+p.uncounted-l.accountPages.uncounted)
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
	l.loadAccountsAndCatchUp()
	return l
}

// loadAccountsAndCatchUp reads the postings that the accounts may lack while it reads those. It takes about as many at once as there are accounts.
func (l *Ledger) loadAccountsAndCatchUp() {
	p, pages := &l.postings, pagesOn(l.dirty.Disk())
	first, end := (p.count-l.behind(pages))/pageSize, p.count/pageSize
	atOnce := uint64(pages+2) * accountsPerPage / pageSize
	for load := l.loadAccounts; load != nil || first < end; load = nil {
		var older, newer []change
		last := min(first+atOnce, end)
		middle := (first + last) / 2
		reads := []func(){func() { older = p.changes(first, middle) }, func() { newer = p.changes(middle, last) }}
		if load != nil {
			reads = slices.Insert(reads, 0, load)
		}
		rows.ReadTogether(l.dirty.Disk(), reads...)
		l.catchUp(older)
		l.catchUp(newer)
		first = last
	}
	l.catchUp(appendChanges(nil, p.tail))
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
	var page AccountPage // a start reads millions of accounts, whose garbage would make it map half as much memory again
	l.dirty.Disk().Scan(rows.Accounts.Key(), func(key, value []byte) {
		rows.Decode(key, value, &page)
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

// changes reads the pages from one up to another.
func (p *postings) changes(first, end uint64) []change {
	changes := make([]change, 0, (end-first)*pageSize)
	var page Page
	// Scans let the disk read ahead. Each covers the keys that differ only in their last byte.
	for from := first &^ 0xff; from < end; from += 0x100 {
		key := rows.Postings.Key(from)
		p.dirty.Disk().Scan(key[:len(key)-1], func(key, value []byte) {
			if number := from + uint64(key[len(key)-1]); first <= number && number < end {
				rows.Decode(key, value, &page)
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
