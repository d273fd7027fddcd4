package shard

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// uptimes are the last that were logged, by which the next leader measures the time without one.
//
// Invariant (paying once): they are the last leader's. Otherwise: a gap goes unmeasured; an order is paid;
// a machine from before the gap comes back at the next election; the gap counts against that order.
type uptimes struct {
	bounds []domain.UptimeBounds
	at     domain.LeaseTime // the ledger's measured time
}

var uptimesKey = rows.Globals.Key('u')

func (u *uptimes) Fields(c *codec.Coder) {
	codec.Slice(c, &u.bounds)
	codec.Int(c, &u.at)
}

func (s *Shard) noteUptimes(e *Entry) {
	if e.Version >= version.Fourth && (len(e.Uptimes) > 0 || e.NewLeader && len(s.uptimes.bounds) > 0) {
		s.uptimes = uptimes{slices.Clone(e.Uptimes), s.Ledger.Measured()}
		s.dirty.Put(uptimesKey, &s.uptimes)
	}
}

// Uptimes returns the last that were logged, and how much time the shard has measured since.
func (s *Shard) Uptimes() (_ []domain.UptimeBounds, age time.Duration) {
	return s.uptimes.bounds, s.Ledger.Measured().Sub(s.uptimes.at)
}
