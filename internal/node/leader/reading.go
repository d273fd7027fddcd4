package leader

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Some reads are cheap to ask for and dear to answer: a page of a feed can take
// as long as a hundred payments. Only the leader knows what one has cost, so it
// gives each member a share of its time for them.
const (
	// readingShare is that share, as one part in so many.
	readingShare = 10
	// readingBurst is how much of it a member may use at once.
	readingBurst = 20 * time.Millisecond
	// maxReadCost keeps a pause of the whole process from being blamed on one read.
	maxReadCost = 5 * time.Millisecond
)

// readDear answers a read, unless its member has used up its share.
func (l *Leader) readDear(a *ask) {
	member, began := a.call.Caller.Member(), l.now()
	paidAt := max(l.readingPaidAt[member], began)
	if debt := paidAt.Sub(began) - readingShare*readingBurst; debt > 0 && !a.call.Caller.Operator() {
		l.Tally.Shed++
		l.reply(a, domain.Refuse(domain.Overloaded, "member %d has its share of shard %d's time for reading: ask again shortly",
			member, l.shard.Self).After(max(debt, retryAfter)))
		return
	}
	l.reply(a, l.shard.Read(a.call).Answer)
	l.readingPaidAt[member] = paidAt.Add(readingShare * min(l.now().Sub(began), maxReadCost))
}
