package door

import (
	"cmp"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
)

// readTerms asks the coordinator of each payment in the shards' answers, in the caller's name and at its expense.
// A posting is in the feed only of its account's owner, whom a Status by way of that account would show the same.
//
// Invariant: no cursor passes a posting whose terms are missing. Its shard's answer is cut short there, or becomes the refusal.
func (e *errand) readTerms(f *wire.Feed, answers []call.Answer) {
	lacks := func(p domain.Posting) bool { return p.Act == 0 && f.Wants(&p) && f.Terms[p.Payment] == nil }
	var problem *domain.Problem
	// The second round is for each shard's first posting alone, so that a cursor moves even if every burst is partly refused.
	for _, most := range []int{f.Limit, 1} {
		var wanted []domain.Posting
		for _, answer := range answers {
			if part, ok := answer.(*domain.Postings); ok {
				wanted = append(wanted, part.Postings[:min(most, len(part.Postings))]...)
			}
		}
		problem = cmp.Or(e.askForTerms(f, slices.DeleteFunc(wanted, func(p domain.Posting) bool { return !lacks(p) })), problem)
	}
	for shard, answer := range answers {
		part, ok := answer.(*domain.Postings)
		if !ok {
			continue
		}
		if kept := slices.IndexFunc(part.Postings, lacks); kept == 0 {
			answers[shard] = problem
		} else if kept > 0 {
			life, _ := domain.SplitCursor(part.Cursor)
			answers[shard] = &domain.Postings{Shard: part.Shard, Postings: part.Postings[:kept], Cursor: domain.CursorAt(life, part.Postings[kept-1].Number), More: true}
		}
	}
}

// askForTerms returns a problem unless it has them all.
func (e *errand) askForTerms(f *wire.Feed, postings []domain.Posting) (problem *domain.Problem) {
	if late := e.outOfTime(); late != nil {
		return late
	}
	replies := map[domain.PaymentID]<-chan call.Answer{}
	for _, p := range postings {
		if replies[p.Payment] == nil {
			replies[p.Payment] = e.ask(&call.Status{ID: p.Payment, Detail: true, Via: p.Account})
		}
	}
	for id, reply := range replies {
		switch answer := (<-reply).(type) {
		case *domain.Payment:
			f.Terms[id] = &answer.Detail.Terms
		case *domain.Problem: // a feed is not in doubt, as a payment may be
			problem = &domain.Problem{Reason: answer.Reason, Message: answer.Message, RetryAfter: answer.RetryAfter}
		}
	}
	return problem
}
