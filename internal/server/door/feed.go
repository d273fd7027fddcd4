package door

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
)

// A member may have maxLongPages read at once. Any more are cut to the usual length, so long pages add little to what it can make a door hold.
const maxLongPages = 2

// readFeed asks every shard, or for a follower only those that may have something for it. One that
// does not answer holds up only its own postings, until the others have no more.
//
// A call either waits or reads, since the two together could take more than 2 s.
func (e *errand) readFeed(f *wire.Feed) call.Answer {
	if p := f.ReadBy(e.caller.id.Member(), e.door.Backend.Version() >= version.Fourth); p != nil {
		return p
	}
	if f.Idle {
		time.Sleep(call.HoldFor(e.waited())) // a follower at the end of a period asks again at once, and would otherwise spin
		return f.Empty(false)
	}
	var unread []domain.ShardID
	if f.Wait {
		woken := make(chan bool, 1)
		unread = e.door.Backend.AwaitPostings(e.caller.id.Member(), f.Cursors, e.waited(), func(more bool) { woken <- more })
		if len(unread) == 0 {
			return f.Empty(<-woken)
		}
	} else {
		for shard := range f.Cursors {
			if !f.Ended(shard) {
				unread = append(unread, domain.ShardID(shard))
			}
		}
	}
	if f.Limit > domain.MaxPage {
		reading := e.caller.member.longPages.Add(1)
		defer e.caller.member.longPages.Add(-1)
		if reading > maxLongPages {
			f.Limit = domain.MaxPage
		}
	}
	answers := e.askForParts(f, unread)
	if p := f.Lost(answers); p != nil {
		return p
	}
	if f.Terms != nil {
		e.readTerms(f, answers)
	}
	page, moved := f.Merge(answers)
	if p := firstProblem(answers); p != nil && !moved {
		return p
	}
	return page
}

// askForParts returns an answer for every shard.
func (e *errand) askForParts(f *wire.Feed, unread []domain.ShardID) []call.Answer {
	replies := make([]<-chan call.Answer, len(f.Cursors))
	for _, shard := range unread {
		replies[shard] = e.ask(f.Part(shard, unread))
	}
	answers := make([]call.Answer, len(replies))
	for shard, reply := range replies {
		if reply == nil {
			answers[shard] = f.Unmoved(domain.ShardID(shard))
		} else {
			answers[shard] = <-reply
		}
	}
	return answers
}
