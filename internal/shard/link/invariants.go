package link

import (
	"fmt"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Keeps reports whether a message is in the outbox for a shard.
func (l *Ends) Keeps(to domain.ShardID, number uint64) bool {
	return l.Trimmed(to) < number && number <= l.Last(to)
}

// CheckInvariants reports an end whose cursors or outbox are out of order.
func (l *Ends) CheckInvariants(self domain.ShardID) error {
	if e := &l.ends[self]; e.applied != 0 || e.last() != 0 {
		return fmt.Errorf("shard %d has used a link to itself", self)
	}
	for shard := range l.ends {
		e := &l.ends[shard]
		if e.savedFrom > e.trimmed || e.savedThrough > e.last() {
			return fmt.Errorf("messages %d to %d for shard %d are on disk, and %d to %d in memory",
				e.savedFrom+1, e.savedThrough, shard, e.trimmed+1, e.last())
		}
		for i := 1; i < len(e.outbox); i++ {
			if m, before := &e.outbox[i], &e.outbox[i-1]; m.queued < before.queued || m.version() < before.version() {
				return fmt.Errorf("message %d for shard %d has an earlier time or version than the one before it", e.trimmed+uint64(i)+1, shard)
			}
		}
	}
	return nil
}
