package node

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// reportEvery is the least time between two reports of postings.
const reportEvery = 50 * time.Millisecond

// subscribers are the doors that a leader tells whose feeds have grown. One report serves them all.
// They end with its term: a door subscribes again at each new leader, and whenever packets were lost.
type subscribers struct {
	doors []domain.MachineID
	// Invariant (no gap): each door has been sent a report through this cursor, or a later one.
	through  uint64
	reportAt time.Duration
}

func (n *Replica) subscribe(door domain.MachineID, m *peer.Subscribe) {
	s := &n.subscribers
	s.doors = slices.DeleteFunc(s.doors, func(old domain.MachineID) bool { return old == door })
	if m.End || n.leader == nil {
		return
	}
	report := history.PostingsAfter(m.After, n.Shard)
	if len(s.doors) == 0 {
		s.through = report.Through
	}
	s.doors = append(s.doors, door)
	n.Port.Send(door, report)
}

// reportPostings returns how soon it must be called again, if nothing more is posted.
func (n *Replica) reportPostings() time.Duration {
	s := &n.subscribers
	if len(s.doors) == 0 || s.through == history.FeedEnd(n.Shard) {
		return math.MaxInt64
	}
	now := n.Machine.Clock.Now()
	if now < s.reportAt {
		return s.reportAt - now
	}
	report := history.PostingsAfter(s.through, n.Shard)
	s.through = report.Through
	s.reportAt = now + reportEvery
	for _, door := range s.doors {
		n.Port.Send(door, report)
	}
	return math.MaxInt64
}
