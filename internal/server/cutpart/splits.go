package cutpart

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// After a split both halves have the earlier rows. Each counts only its own, so the shards' sums add up as ever. The
// postings of an account that has left must still lead from its opening to where it stood then, or the tallies would prove nothing of the rest.

// hasLeft reports whether a split has given an account to another shard.
func (s *sums) hasLeft(account domain.AccountID) bool { return !s.lineage.Counts(account) }

// addTallies takes only the Books of a segment that was inherited.
func (s *sums) addTallies() {
	rows.Load(s.Disk, rows.Segments, func(g *shard.Segment) {
		if g.Number <= s.lineage.Birth().Begun {
			g.Tally = shard.Tally{Books: g.Tally.Books}
		}
		s.tally.Add(g.Tally)
	})
}

// openLeft takes from the tally the opening balance of each account that an act opened here, and that has since left.
func (s *sums) openLeft(act call.Act, request *call.OpenAccounts) {
	then := s.lineage.OfAct(act.Number)
	if len(then.Forks) == len(s.lineage.Forks) {
		return
	}
	for id, run := range request.Accounts(then.In(s.Topology), then.Self) {
		if !s.hasLeft(id) || s.left[id] {
			continue
		}
		s.left[id] = true
		if run.Opening != 0 {
			s.tally.Books -= shard.OpeningHash(id, act.Number, run.Opening)
		}
	}
}

// countedIn returns which accounts' rows in a segment count on this shard.
func countedIn(lineage shard.Lineage, segment uint64) func(domain.AccountID) bool {
	if segment <= lineage.Birth().Begun {
		return func(domain.AccountID) bool { return false }
	}
	return lineage.OfSegment(segment).Counts
}

// A share is some of the live rows, and says whose count on this shard.
type share struct {
	rows.Disk
	has    func(key []byte) bool
	counts func(domain.AccountID) bool
}

func (s share) Scan(prefix []byte, visit func(key, value []byte)) {
	s.Disk.Scan(prefix, func(key, value []byte) {
		if s.has(key) {
			visit(key, value)
		}
	})
}

// liveShares sets apart the rows of a segment that was begun before a split, since the other half may have sealed it already.
func (p Part) liveShares() []share {
	lineage, k := shard.LineageOf(p.Disk), shard.CatalogueOf(p.Disk)
	if k.Sealed.Number == k.Begun.Number || len(lineage.OfSegment(k.Begun.Number).Forks) == len(lineage.Forks) {
		return []share{{p.live(), func([]byte) bool { return true }, lineage.Counts}}
	}
	ranges := shard.RowsBetween(k.Sealed, k.Begun).All()
	begun := func(key []byte) bool {
		return slices.ContainsFunc(ranges, func(r rows.Range) bool { return r.Has(key) })
	}
	return []share{{p.live(), begun, countedIn(lineage, k.Begun.Number)}, {p.live(), func(key []byte) bool { return !begun(key) }, lineage.Counts}}
}
