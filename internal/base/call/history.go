package call

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// InHistory is a shard's answer to a call that it permits, but that only history can answer. Any of
// the shard's replicas then does that, away from its log. No caller is ever given this answer.
type InHistory struct {
	// Through is the last posting that the answer must take into account.
	Through uint64
	// Acts is how many the members' list has, if that is what is read.
	Acts uint64
	// Life is for the cursor of a page of postings. A replica's saved rows may not know it yet.
	Life domain.Generation
	// Uncounted says that the payment may have refunds from version 1.
	Uncounted bool
}

func (h *InHistory) Fields(c *codec.Coder) {
	codec.Uint(c, &h.Through)
	codec.Uint(c, &h.Acts)
	codec.Uint(c, &h.Life)
	if c.Version >= version.Fourth {
		c.Bool(&h.Uncounted)
	}
}
