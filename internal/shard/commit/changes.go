package commit

import (
	"iter"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func (c *Coordinator) noteAuthorised(p *Payment) {
	c.Authorised = append(c.Authorised, p)
	c.decidedBefore = append(c.decidedBefore, len(c.Decided))
}

// Changes yields, in order, each payment that the last entry authorised or decided, with the state that it gave it. One may come twice.
func (c *Coordinator) Changes() iter.Seq2[*Payment, domain.State] {
	return func(yield func(*Payment, domain.State) bool) {
		authorised := 0
		for decided := 0; decided <= len(c.Decided); decided++ {
			for ; authorised < len(c.Authorised) && c.decidedBefore[authorised] == decided; authorised++ {
				if !yield(c.Authorised[authorised], domain.Authorised) {
					return
				}
			}
			if decided < len(c.Decided) && !yield(c.Decided[decided], c.Decided[decided].State) {
				return
			}
		}
	}
}
