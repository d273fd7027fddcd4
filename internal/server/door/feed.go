package door

import (
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
)

// idleFeedWait is how long a follower waits at the end of a period. It asks again at once, and would otherwise spin.
const idleFeedWait = time.Second

// readFeed asks every shard, or for a follower only those that may have something for it. One that
// does not answer holds up only its own postings, until the others have no more.
//
// A call either waits or reads, since the two together could take more than 2 s.
func (d *Door) readFeed(c *caller, f *wire.Feed) (_ call.Answer, marked bool) {
	if f.Idle {
		time.Sleep(idleFeedWait)
		return f.Empty(false), false
	}
	var unread []domain.ShardID
	if f.Wait {
		woken := make(chan bool, 1)
		unread = d.Backend.AwaitPostings(c.id.Member(), f.Cursors, func(more bool) { woken <- more })
		if len(unread) == 0 {
			return f.Empty(<-woken), false
		}
	} else {
		for shard := range f.Cursors {
			if !f.Ended(shard) {
				unread = append(unread, domain.ShardID(shard))
			}
		}
	}
	answers, marked := d.askForParts(c, f, unread)
	if p := f.Lost(answers); p != nil {
		return p, marked
	}
	page, moved := f.Merge(answers)
	if p := firstProblem(answers); p != nil && !moved {
		return p, marked
	}
	return page, marked
}

// askForParts returns an answer for every shard, and whether any was marked.
func (d *Door) askForParts(c *caller, f *wire.Feed, unread []domain.ShardID) ([]call.Answer, bool) {
	var marked atomic.Bool
	replies := make([]<-chan call.Answer, len(f.Cursors))
	for _, shard := range unread {
		replies[shard] = d.askNoting(c, f.Part(shard, unread), &marked)
	}
	answers := make([]call.Answer, len(replies))
	for shard, reply := range replies {
		if reply == nil {
			answers[shard] = f.Unmoved(domain.ShardID(shard))
		} else {
			answers[shard] = <-reply
		}
	}
	return answers, marked.Load()
}
