package commit

import (
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// clearing is the closings that a coordinator has heard of and has yet to answer. Hundreds of
// thousands of payments may count on one account, so their credits are prepared over many entries.
type clearing struct {
	// Invariant (atomicity): a closing stays here until no undecided payment counts on its account.
	// Otherwise: Cleared is sent; the account closes; a vote commits a credit that cannot be refused.
	unanswered []unanswered

	// The rest follows from that and the open payments.
	through  map[domain.AccountID]uint64 // the highest of each account's closings
	counting []Ref                       // the payments that would credit such an account without a prepare, in order of arrival
	listed   bool                        // counting covers every closing
}

// An unanswered closing concerns the payments that had arrived when it was heard of. Later ones count on the account only if it was reopened.
type unanswered struct {
	account domain.AccountID
	through uint64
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

// concerns reports whether a payment would credit a closing account without a prepare.
func (k *clearing) concerns(p *Payment) bool {
	for i, leg := range p.Terms.Legs {
		if p.certain.has(i) && p.Arrival <= k.through[leg.Account] {
			return true
		}
	}
	return false
}

// NoteClosing begins to look for the undecided payments that would credit an account without a prepare.
func (c *Coordinator) NoteClosing(account domain.AccountID) {
	c.clearing.add(unanswered{account, c.arrivals})
}

// PrepareCertain asks for the credits of at most limit of those payments to be prepared. Once none is left, it returns the
// accounts whose closings may be answered. One that commits before its turn is safe too, since its decision precedes that answer.
func (c *Coordinator) PrepareCertain(limit int) (cleared []domain.AccountID) {
	k := &c.clearing
	if len(k.unanswered) == 0 {
		return nil
	}
	if !k.listed {
		c.listCounting()
	}
	for ; len(k.counting) > 0; k.counting = k.counting[1:] {
		if p := k.counting[0].Undecided(); p != nil {
			if limit == 0 {
				return nil
			}
			limit--
			p.certain = 0
			c.advance(p)
		}
	}
	for _, u := range k.unanswered {
		cleared = append(cleared, u.account)
	}
	*k = clearing{}
	return cleared
}

// listCounting looks at every open payment.
func (c *Coordinator) listCounting() {
	k := &c.clearing
	k.counting = nil
	for p := range c.open.all() {
		if !p.Final() && k.concerns(p) {
			k.counting = append(k.counting, p.Ref())
		}
	}
	slices.SortFunc(k.counting, func(a, b Ref) int { return cmp.Compare(a.arrival, b.arrival) })
	k.listed = true
}
