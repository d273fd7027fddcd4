package commit

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// maxListed bounds the authorisations that one page of a list looks through, since no payment is applied meanwhile.
const maxListed = 4096

// listAuthorisation adds one to the end of the list. Those that have ended are left there until they are half of it.
func (c *Coordinator) listAuthorisation(p *Payment) {
	if len(c.listed) > 2*c.authorisations+maxListed {
		c.listed = slices.DeleteFunc(c.listed, func(r Ref) bool { return r.Undecided() == nil })
	}
	c.listed = append(c.listed, p.Ref())
}

func (c *Coordinator) sortListed() {
	slices.SortFunc(c.listed, func(a, b Ref) int { return cmp.Compare(a.arrival, b.arrival) })
}

// Holds returns a page of the authorised payments to which a member is a party, or of all if it is zero.
// It begins after so many arrivals, and says after how many the next page does, or zero if there is none.
func (c *Coordinator) Holds(member domain.MemberID, after uint64) (holds []*Payment, next uint64) {
	first, passed := sort.Search(len(c.listed), func(i int) bool { return c.listed[i].arrival > after }), 0
	for _, ref := range c.listed[first:] {
		p := ref.Undecided()
		if p == nil {
			continue
		}
		if passed == maxListed || len(holds) == domain.MaxPage {
			return holds, p.Arrival - 1
		}
		passed++
		if p.State == domain.Authorised && (member == 0 || p.readable(member.Party())) {
			holds = append(holds, p)
		}
	}
	return holds, 0
}
