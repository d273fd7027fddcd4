package birth

import (
	"math"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// Logged reports whether a child's log has its birth, beyond the index through which it has applied so many of the shard's entries.
// A child logs that only once its parent has split, so the entry need not be known to have been replicated.
func Logged(s *store.Store, applied, entries uint64) bool {
	counted := true
	for index := applied + 1; index <= s.Log.End().Index; index++ {
		read, err := s.Log.Entries(index, index+1, math.MaxUint64)
		if err != nil || len(read[0].Data) == 0 {
			continue
		}
		var e shard.Entry
		switch data := read[0].Data; {
		case IsSeed(data):
			counted = false
		case codec.Decode(data, &e) != nil, !e.Bare():
		case e.Split.Shards == int(s.Label.Shard)+1 && (!counted || e.Split.After.Entries == entries): // one that came too late did nothing
			return true
		}
		entries++
	}
	return false
}
