package store

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// Reclaimable returns the last segment whose rows have been deleted, and are shown by no view that is open.
// Any goroutine may call it.
func (s *State) Reclaimable() uint64 {
	if s.store.Simulated {
		return 0 // a compaction is work that no Scheduler would see
	}
	s.viewsMu.Lock()
	defer s.viewsMu.Unlock()
	through := s.collected.Load()
	for view := range s.views {
		through = min(through, view.collected)
	}
	return through
}

// Reclaim gives back the space of ranges whose rows have all been deleted. Pebble would leave it until other writes called for a
// compaction there, and history, which only appends, makes few that do. It also gives back that of the accounts'
// old versions, which otherwise come to several times the accounts themselves.
func (v *View) Reclaim(ranges []rows.Range) {
	ranges = slices.DeleteFunc(slices.Clone(ranges), func(r rows.Range) bool { return bytes.Compare(r.From, r.To) >= 0 })
	accounts := rows.Range{From: rows.Accounts.Key(), To: prefixEnd(rows.Accounts.Key())}
	v.reading(func(s *Store) {
		// Rows that a view kept may have reached the last level, where Compact rewrites only what something newer overlaps.
		for _, r := range ranges {
			s.check("delete sealed rows", v.state.db.DeleteRange(r.From, r.To, pebble.NoSync))
		}
		for _, r := range append(ranges, accounts) {
			s.check("compact old rows", v.state.db.Compact(context.Background(), r.From, r.To, false))
		}
	})
}
