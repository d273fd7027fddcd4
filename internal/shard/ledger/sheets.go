package ledger

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A payment does not write its accounts to the disk: its postings say it all, and
// they only append. Accounts are stored in sheets of consecutive places, and for
// each sheetful of postings the next sheet in turn is written afresh. So a sheet
// is never more postings behind than there are accounts, and loading adds those.
// What is written depends only on the log, so replicas' rows stay identical.
const sheetSize = 64

// A Sheet is a row of accounts, as they were when it was written.
type Sheet []AccountRow

func (s *Sheet) Code(c *codec.Coder) { codec.Slice(c, (*[]AccountRow)(s)) }

// An AccountRow is an account on disk.
type AccountRow struct {
	ID domain.AccountID
	domain.AccountSettings
	Delegates        []domain.MemberID
	DelegatesVersion domain.Revision
	Balance          domain.Sum
	LastPosting      uint64
}

func (r *AccountRow) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	r.AccountSettings.Code(c)
	codec.Uints(c, &r.Delegates)
	codec.Uint(c, &r.DelegatesVersion)
	r.Balance.Code(c)
	codec.Uint(c, &r.LastPosting)
}

type sheets struct {
	next    int   // in turn
	changed []int // by this call, other than by a posting
	scratch Sheet
}

var sheetsKey = rows.Globals.Key('a')

func (s *sheets) Code(c *codec.Coder) { codec.Int(c, &s.next) }

func (l *Ledger) sheetCount() int { return (l.count + sheetSize - 1) / sheetSize }

func (l *Ledger) row(a *account) AccountRow {
	return AccountRow{a.id, a.AccountSettings, l.delegates.members(a.delegates), a.delegatesVersion, a.balance, a.lastPosting}
}

func (l *Ledger) writeSheet(number int) {
	sheet := l.sheets.scratch[:0]
	for place := number * sheetSize; place < min((number+1)*sheetSize, l.count); place++ {
		sheet = append(sheet, l.row(l.at(place)))
	}
	l.sheets.scratch = sheet
	l.journal.Put(rows.Accounts.Key(uint64(number)), &l.sheets.scratch)
}

func (l *Ledger) writeNextSheet() {
	l.writeSheet(l.sheets.next)
	l.sheets.next = (l.sheets.next + 1) % l.sheetCount()
}

func (l *Ledger) noteChanged(place int) {
	if changed := l.sheets.changed; !slices.Contains(changed[max(0, len(changed)-1):], place/sheetSize) {
		l.sheets.changed = append(changed, place/sheetSize)
	}
}

// WriteChanged writes the accounts that have been opened or given delegates. It must follow every call that does either.
func (l *Ledger) WriteChanged() {
	for _, number := range l.sheets.changed {
		l.writeSheet(number)
	}
	l.sheets.changed = l.sheets.changed[:0]
}

// Load returns the ledger that is on disk, with nothing held.
func Load(journal *rows.Journal) *Ledger {
	l := &Ledger{journal: journal}
	journal.Get(sheetsKey, &l.sheets)
	rows.Load(journal.Disk(), rows.Accounts, func(sheet *Sheet) {
		for _, row := range *sheet {
			l.add(account{id: row.ID, AccountSettings: row.AccountSettings, balance: row.Balance,
				lastPosting: row.LastPosting, delegates: l.delegates.retain(row.Delegates), delegatesVersion: row.DelegatesVersion})
		}
	})
	l.postings.load(journal)
	behind := min(l.postings.count, uint64(l.sheetCount()+1)*sheetSize)
	l.postings.scanAfter(l.postings.count-behind, func(p *domain.Posting) {
		if a := l.find(p.Account); a != nil && p.Number > a.lastPosting {
			a.balance, a.lastPosting = a.balance.Plus(domain.SumOf(p.Amount)), p.Number
		}
	})
	return l
}

// Checkpoint gives w the counters. The journal has the rest.
func (l *Ledger) Checkpoint(w rows.Writer) {
	l.journal.Write(w, sheetsKey, &l.sheets)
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
