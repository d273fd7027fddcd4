package history

import (
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// maxAbsences is how many are remembered at least. When twice as many are, the older half goes.
const maxAbsences = 1 << 14

// absences are the segments in which a look-up through the archive has not found a payment. Segments never change, so they stay true.
// With them a look-up that ran out of time goes on from there when it is repeated. Any goroutine may use them.
type absences struct {
	mu           sync.Mutex
	newer, older map[absence]bool
}

type absence struct {
	from segment.Hash
	key  string
}

func (as *absences) has(a absence) bool {
	as.mu.Lock()
	defer as.mu.Unlock()
	return as.newer[a] || as.older[a]
}

func (as *absences) add(a absence) {
	as.mu.Lock()
	defer as.mu.Unlock()
	if as.newer == nil || len(as.newer) == maxAbsences {
		as.older = as.newer
		as.newer = map[absence]bool{}
	}
	as.newer[a] = true
}

// resuming is a farRead's past.Segments.
type resuming struct {
	Lender
	read *farRead
}

func (r resuming) Payment(g *shard.Segment, key []byte) ([]byte, error) {
	known, a := &r.read.archiver.absences, absence{g.Hash, string(key)}
	if known.has(a) {
		return nil, nil
	}
	row, err := r.Lender.Payment(g, key)
	if err == nil && row == nil {
		known.add(a)
		r.read.advanced = true
	}
	return row, err
}
