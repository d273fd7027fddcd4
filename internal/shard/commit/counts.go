package commit

import (
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
)

// This is how a debit counts towards daily limits. Counts go with the money: a draw takes its share of each of its hold's, and brings that back if it aborts.

// A count is how much of a debit has counted towards a limit, and on which day.
type count struct {
	ledger.Spender
	ledger.Spent
	inherited int64 // how much of it was counted for the hold that the debit draws on
	limit     int64 // that it was counted under; zero before version 3, which may have been any
}

func (k *count) Fields(c *codec.Coder) {
	codec.Uint(c, &k.Account)
	k.Terminal.Fields(c)
	k.Spent.Fields(c)
	codec.Int(c, &k.inherited)
	if c.Version >= version.Third {
		codec.Int(c, &k.limit)
	}
}

// An Allowance is the daily limit that a proposer which votes later had when it proposed. Its debits count
// under that even on a shard that has yet to hear of it, so the coordinator can tell whether its yes is within a limit.
type Allowance struct {
	Terminal domain.TerminalID
	Limit    int64
}

func (a *Allowance) Fields(c *codec.Coder) {
	a.Terminal.Fields(c)
	codec.Int(c, &a.Limit)
}

// countOf returns what a part, which may be nil, has counted for a spender on a day, or nil.
func (p *part) countOf(spender ledger.Spender, day domain.Day) *count {
	if p == nil || p.tab == nil {
		return nil
	}
	if i := slices.IndexFunc(p.tab.counts, func(k count) bool { return k.Spender == spender && k.Day == day }); i >= 0 {
		return &p.tab.counts[i]
	}
	return nil
}

// countsFor returns the counts that go with so much of a hold, which may be nil. Each spender's oldest go first.
func (p *part) countsFor(covered int64) (counts []count) {
	if p == nil || p.tab == nil {
		return nil
	}
	taken := map[ledger.Spender]int64{}
	for _, k := range p.tab.counts {
		k.Amount = min(k.Amount, covered-taken[k.Spender])
		k.inherited = k.Amount
		if k.Amount > 0 {
			taken[k.Spender] += k.Amount
			counts = append(counts, k)
		}
	}
	return counts
}

// trimCounts follows a further capture, which leaves a hold so much. Each spender's newest stay.
func (t *tab) trimCounts(left int64) {
	kept := map[ledger.Spender]int64{}
	for i := range slices.Backward(t.counts) {
		k := &t.counts[i]
		k.Amount = min(k.Amount, left-kept[k.Spender])
		kept[k.Spender] += k.Amount
	}
}

func (s *Participant) signersLimit(p *part, signer domain.TerminalID) int64 {
	limit := s.Confinements.DailyLimit(signer)
	if p.Origin != nil && p.Origin.Allowance.Terminal == signer {
		return min(cmp.Or(limit, p.Origin.Allowance.Limit), p.Origin.Allowance.Limit)
	}
	return limit
}

// countDebit counts a debit towards its account's limit and its signer's, or towards neither.
func (s *Participant) countDebit(p *part, account ledger.Ref, leg domain.Leg, hold *part) domain.Code {
	if s.Version < version.Third {
		return s.countDebitInVersion2(p, account, leg, hold)
	}
	accounts, signers := s.ledger.DailyLimit(account), s.signersLimit(p, leg.Signer)
	if accounts == 0 && signers == 0 && hold == nil {
		return domain.OK
	}
	signer := ledger.Spender{Account: leg.Account, Terminal: leg.Signer}
	s.uncountLooser(hold, signer, signers)
	today, inherited := s.ledger.Today(), hold.countsFor(p.covered(leg))
	inherited, again := s.recountRedirected(p, inherited, signer, signers)
	// What a hold covers was held already, so it is nothing new to the account.
	whole := count{Spender: ledger.Spender{Account: leg.Account}, Spent: ledger.Spent{Day: today, Amount: -leg.Amount - p.covered(leg)}, limit: accounts}
	if code := s.ledger.CheckLimit(whole.Spender, whole.Amount, accounts); code != domain.OK {
		return code
	}
	// But the signer's yes is new. It is spared only what has counted for it.
	own := count{Spender: signer, Spent: ledger.Spent{Day: today, Amount: -leg.Amount}, limit: signers}
	for _, k := range inherited {
		if k.Spender == own.Spender {
			own.Amount -= k.Amount
		}
	}
	if code := s.checkWith(own, again); code != domain.OK {
		return code
	}

	for _, k := range inherited {
		hold.countOf(k.Spender, k.Day).Amount -= k.inherited
		p.openTab().counts = append(p.openTab().counts, k)
	}
	s.addCount(p, whole)
	s.addCount(p, own)
	return domain.OK
}

// looser reports whether a count was made under a looser limit than some present one.
func (k *count) looser(limit int64) bool { return limit != 0 && (k.limit == 0 || k.limit > limit) }

// recountRedirected judges what a raise redirects as a new payment, as far as it has counted for the signer under a looser limit.
// What counted on an earlier day is not inherited, and so counts today. What has counted today must fit again.
//
// Otherwise: a till holds 500 for its own member; its limit is lowered to 10; it raises the hold, with 499 for a stranger.
func (s *Participant) recountRedirected(p *part, counts []count, signer ledger.Spender, limit int64) (inherited []count, again int64) {
	if p.Origin == nil {
		return counts, 0
	}
	left := p.Origin.Redirected
	for _, k := range counts {
		if k.Spender == signer && k.looser(limit) {
			moved := min(k.Amount, left)
			left -= moved
			if k.Day == s.ledger.Today() {
				again += moved
			} else {
				k.Amount -= moved
				k.inherited = k.Amount
			}
		}
		if k.Amount > 0 {
			inherited = append(inherited, k)
		}
	}
	return inherited, again
}

// checkWith judges a new count together with some of what has counted today, as if that were new too.
func (s *Participant) checkWith(fresh count, again int64) domain.Code {
	if again != 0 {
		s.ledger.Spend(fresh.Spender, -again)
		defer s.ledger.Spend(fresh.Spender, again)
	}
	return s.ledger.CheckLimit(fresh.Spender, fresh.Amount+again, fresh.limit)
}

// uncountLooser gives back what a hold, which may be nil, has counted for a signer under a looser limit. So its draws count under the new one.
// That is only for a reservation, whose Payee is its own account. Any other hold can be captured without counting.
func (s *Participant) uncountLooser(hold *part, signer ledger.Spender, limit int64) {
	if hold == nil || limit == 0 || hold.Payee != signer.Account {
		return
	}
	for i, k := range hold.tab.counts {
		if k.Spender != signer || !k.looser(limit) || k.Amount == 0 {
			continue
		}
		if k.Day == s.ledger.Today() {
			s.ledger.Spend(signer, -k.Amount)
		}
		hold.tab.counts[i].Amount = 0
	}
}

func (s *Participant) addCount(p *part, fresh count) {
	if fresh.limit == 0 || fresh.Amount == 0 {
		return
	}
	s.ledger.Spend(fresh.Spender, fresh.Amount)
	if k := p.countOf(fresh.Spender, fresh.Day); k != nil {
		k.Amount += fresh.Amount
		k.limit = fresh.limit
	} else {
		p.openTab().counts = append(p.openTab().counts, fresh)
	}
}

// countDebitInVersion2 gives a draw only today's counts, of the spenders that have limits now.
func (s *Participant) countDebitInVersion2(p *part, account ledger.Ref, leg domain.Leg, hold *part) domain.Code {
	limits := [2]int64{s.ledger.DailyLimit(account), s.Confinements.DailyLimit(leg.Signer)}
	if limits == [2]int64{} {
		return domain.OK
	}
	// What a hold covers has counted already, but not for a terminal that draws on another's reservation.
	fresh := [2]int64{-leg.Amount - p.covered(leg), -leg.Amount}
	if hold != nil && hold.Legs[hold.leg(leg.Account)].Signer == leg.Signer {
		fresh[1] = fresh[0]
	}
	spenders := [2]ledger.Spender{{Account: leg.Account}, {Account: leg.Account, Terminal: leg.Signer}}
	for i, spender := range spenders {
		if limits[i] == 0 {
			continue
		}
		if fresh[i] > max(limits[i]-s.ledger.SpentToday(spender), 0) {
			return domain.OverLimit
		}
	}
	for i, spender := range spenders {
		if limits[i] == 0 {
			continue
		}
		s.ledger.Spend(spender, fresh[i])
		own := count{Spender: spender, Spent: ledger.Spent{Day: s.ledger.Today(), Amount: fresh[i]}}
		if holds := hold.countOf(spender, own.Day); holds != nil {
			own.inherited = min(holds.Amount, p.covered(leg))
			own.Amount += own.inherited
			holds.Amount -= own.inherited
		}
		p.openTab().counts = append(p.openTab().counts, own)
	}
	return domain.OK
}

// giveBack follows the end of a debit, of which so much was not posted. If it is a draw that has aborted, it comes with its hold.
func (s *Participant) giveBack(p *part, account domain.AccountID, unposted int64, hold *part) {
	for _, own := range p.tab.counts {
		freed, today := min(own.Amount, unposted), own.Day == s.ledger.Today()
		if own.Account != account || s.Version < version.Third && (freed == 0 || !today) {
			continue
		}
		if holds := hold.countOf(own.Spender, own.Day); holds != nil {
			holds.Amount += own.inherited
			freed -= own.inherited
		}
		if today {
			s.ledger.Spend(own.Spender, -freed)
		}
	}
}
