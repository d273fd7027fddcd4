package commit

import (
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// clearing is the closings that a coordinator has heard of and has yet to answer. Hundreds of
// thousands of payments may count on one account, so they are aborted over many entries.
type clearing struct {
	// Invariant (atomicity): a closing stays here until no undecided payment counts on its account.
	// Otherwise: Cleared is sent; the account closes; a vote commits a credit that cannot be refused.
	unanswered []unanswered

	// The rest follows from that and the open payments.
	through map[domain.AccountID]uint64 // the highest of each account's closings
	doomed  []doomed                    // in order of arrival; some may have been decided since
	listed  bool                        // doomed covers every closing
}

// An unanswered closing concerns the payments that had arrived when it was heard of. Later ones count on the account only if it was reopened.
type unanswered struct {
	account domain.AccountID
	through uint64
}

type doomed struct {
	arrival uint64
	payment *Payment
}

func (u *unanswered) Fields(c *codec.Coder) {
	codec.Uint(c, &u.account)
	codec.Uint(c, &u.through)
}

func (k *clearing) add(u unanswered) {
	if k.through == nil {
		k.through = map[domain.AccountID]uint64{}
	}
	k.unanswered = append(k.unanswered, u)
	k.through[u.account] = u.through
	k.listed = false
}

// load rebuilds what is not saved.
func (k *clearing) load() {
	saved := k.unanswered
	k.unanswered = nil
	for _, u := range saved {
		k.add(u)
	}
}

// countsOn returns a closing account that a payment would credit without a prepare, or 0.
func (k *clearing) countsOn(p *Payment) domain.AccountID {
	if len(k.unanswered) == 0 || p.certain == 0 {
		return 0
	}
	for i, leg := range p.Terms.Legs {
		if p.certain.has(i) && p.Arrival <= k.through[leg.Account] {
			return leg.Account
		}
	}
	return 0
}

// NoteClosing dooms the undecided payments that would credit an account without a prepare.
func (c *Coordinator) NoteClosing(account domain.AccountID) {
	c.clearing.add(unanswered{account, c.arrivals})
}

// AbortCertain aborts at most limit of those payments. Once none is left, it returns the accounts whose closings may be answered.
func (c *Coordinator) AbortCertain(limit int) (cleared []domain.AccountID) {
	k := &c.clearing
	if len(k.unanswered) == 0 {
		return nil
	}
	if !k.listed {
		c.listDoomed()
	}
	for ; len(k.doomed) > 0; k.doomed = k.doomed[1:] {
		if p := k.doomed[0].payment; !p.Final() {
			if limit == 0 {
				return nil
			}
			limit--
			c.abort(p, domain.Outcome{Reason: domain.AccountClosed, Account: k.countsOn(p)})
		}
	}
	for _, u := range k.unanswered {
		cleared = append(cleared, u.account)
	}
	*k = clearing{}
	return cleared
}

// listDoomed looks at every open payment.
func (c *Coordinator) listDoomed() {
	k := &c.clearing
	k.doomed = nil
	for p := range c.open.all() {
		if !p.Final() && k.countsOn(p) != 0 {
			k.doomed = append(k.doomed, doomed{p.Arrival, p})
		}
	}
	slices.SortFunc(k.doomed, func(a, b doomed) int { return cmp.Compare(a.arrival, b.arrival) })
	k.listed = true
}
