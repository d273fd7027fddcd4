package ledger

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// After a split each half has the other's accounts too. They never change again, and are swept
// out a slice at a time: the last account takes the place of each. So places hold only between sweeps.

// A sweep is how far that has come. Its row is written only once the shard has split.
type sweep struct {
	active bool
	next   int // all accounts before this place stay
	// gains counts the rows that have what the accounts which were removed had gained, until a period is closed.
	gains uint64
	// Until so many postings have been counted, a page may be as far out of date as if there were still so many pages.
	staleUntil uint64
	pages      int
}

var sweepKey = rows.Globals.Key('w')

func gainsKey(number uint64) []byte { return rows.Periods.Key(0, number) }

func (s *sweep) Fields(c *codec.Coder) {
	c.Bool(&s.active)
	codec.Int(c, &s.next)
	codec.Uint(c, &s.gains)
	codec.Uint(c, &s.staleUntil)
	codec.Int(c, &s.pages)
}

// BeginSweep follows a split.
func (l *Ledger) BeginSweep() {
	l.sweep.active = true
	l.sweep.next = 0
	l.dirty.Put(sweepKey, &l.sweep)
}

// Sweeping reports whether it may still have other shards' accounts.
func (l *Ledger) Sweeping() bool { return l.sweep.active }

// Sweep looks at so many accounts. It shows those that are not the shard's to removed, and removes them.
func (l *Ledger) Sweep(limit int, owns func(domain.AccountID) bool, removed func(AccountRow)) {
	s, pages, first := &l.sweep, l.accountPageCount(), l.sweep.next/accountsPerPage
	s.pages = l.stalestPages(pages)
	s.staleUntil = l.postings.counted() + uint64(s.pages+1)*accountsPerPage
	var gains []domain.NetPosition
	for ; limit > 0 && s.next < l.count; limit-- {
		a := l.at(s.next)
		if owns(a.id) {
			s.next++
			continue
		}
		gains = append(gains, domain.NetPosition{Member: a.Owner, Currency: a.Currency, Net: a.gained()})
		removed(l.row(a))
		l.remove(s.next)
	}
	left := l.accountPageCount()
	for number := first; number <= s.next/accountsPerPage && number < left-1; number++ {
		l.writeAccountPage(number)
	}
	if left > 0 {
		l.writeAccountPage(left - 1)
	}
	for number := left; number < pages; number++ {
		l.dirty.Delete(rows.Accounts.Key(uint64(number)))
	}
	if l.accountPages.next >= left {
		l.accountPages.next = 0
	}
	if netted := domain.Netted(gains); len(netted) > 0 {
		s.gains++
		l.dirty.Put(gainsKey(s.gains), &netted)
	}
	s.active = s.next < l.count
	if !s.active {
		l.buildIndex() // a smaller one
	}
	l.dirty.Put(sweepKey, s)
}

// remove takes an account away, with its rows. Its refunds' totals go in their turn, and its terminals' spending stays, unread.
func (l *Ledger) remove(place int) {
	a := l.at(place)
	if a.marks&controlled != 0 {
		l.dirty.Delete(rows.Controls.Key(uint64(a.id)))
		l.dirty.Delete(Spender{Account: a.id}.key())
	}
	if a.delegatesVersion != 0 {
		l.dirty.Delete(rows.FirstDelegates.Key(uint64(a.id)))
	}
	l.delegates.release(a.delegates)
	l.accounts.remove(place)
}

// stalestPages returns how many pages must be reckoned with to tell how far out of date one can be.
func (l *Ledger) stalestPages(pages int) int {
	if l.postings.counted() < l.sweep.staleUntil {
		return max(pages, l.sweep.pages)
	}
	return pages
}

// forgetSweptGains takes them from all earlier totals, since later ones will lack them.
func (l *Ledger) forgetSweptGains() {
	if l.sweep.gains == 0 {
		return
	}
	var less []domain.NetPosition
	for ; l.sweep.gains > 0; l.sweep.gains-- {
		var gains domain.NetPositions
		l.dirty.Get(gainsKey(l.sweep.gains), &gains)
		l.dirty.Delete(gainsKey(l.sweep.gains))
		less = appendNegated(less, gains)
	}
	var settled domain.NetPositions
	l.dirty.Get(settledTotalsKey, &settled)
	l.dirty.Put(settledTotalsKey, new(domain.Netted(append(settled, less...))))
	for i := range l.periods.closed {
		closed := &l.periods.closed[i]
		closed.totals = domain.Netted(append(closed.totals, less...))
	}
	l.dirty.Put(sweepKey, &l.sweep)
}

// Disinherit leaves all the postings so far to the positions of the shard that made them.
func (l *Ledger) Disinherit() {
	l.forgetSweptGains()
	totals := domain.NetPositions(l.totals())
	l.dirty.Put(settledTotalsKey, &totals)
	for i := range l.periods.closed {
		l.periods.closed[i].totals = slices.Clone(totals)
	}
}
