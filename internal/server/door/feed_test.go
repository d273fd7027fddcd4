package door

import (
	"encoding/base64"
	"fmt"
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestAFeedRefusesAnotherMembersCursor(t *testing.T) {
	r := newRig(t)
	r.backend.upgrading.Store(true)
	r.backend.answerWith(func(k call.Call) call.Answer { return &domain.Postings{Cursor: k.Request.(*call.Feed).Cursor + 5} })
	alices, bobs := r.clearing(alice), r.clearing(bob)

	old := must(alices.Feed(t.Context(), &pb.FeedRequest{})).Cursor
	if kind := must(base64.RawURLEncoding.DecodeString(old))[0]; kind != 1 {
		t.Errorf("before the upgrade has finished, a cursor is of kind %d, which the third release refuses", kind)
	}
	r.backend.upgrading.Store(false)
	marked := must(alices.Feed(t.Context(), &pb.FeedRequest{Cursor: old})).Cursor
	_, err := bobs.Feed(t.Context(), &pb.FeedRequest{Cursor: marked})
	wantRefusal(t, problemIn(err), pb.Code_CODE_MALFORMED)

	r.backend.answerWith(func(k call.Call) call.Answer {
		if from := k.Request.(*call.Feed).Cursor; from != 10 {
			t.Errorf("after two pages, a shard is read from %d", from)
		}
		return &domain.Postings{Cursor: 10}
	})
	must(alices.Feed(t.Context(), &pb.FeedRequest{Cursor: marked}))
}

func TestAFeedWithTermsPassesNoPostingWhoseTermsItCouldNotRead(t *testing.T) {
	r := newRig(t)
	lengths, asked := []uint64{300, 0, 7, 11}, 0
	r.backend.answerWith(func(c call.Call) call.Answer {
		if status, is := c.Request.(*call.Status); is {
			asked++
			if asked%5 == 0 {
				return domain.Refuse(domain.Unavailable, "an election")
			}
			if c.Caller != alice.Terminal || status.Via != status.ID.Anchor {
				t.Errorf("%v asks for %+v", c.Caller, status)
			}
			return &domain.Payment{Detail: &domain.PaymentDetail{Terms: domain.Terms{Memo: fmt.Sprint(status.ID.Time)}}}
		}
		f := c.Request.(*call.Feed)
		page := &domain.Postings{Shard: f.To, Cursor: f.Cursor}
		for page.Cursor < lengths[f.To] && len(page.Postings) < f.Limit {
			page.Cursor++
			id := domain.PaymentID{Time: domain.IDTime(page.Cursor), Anchor: 1 + domain.AccountID(f.To)}
			page.Postings = append(page.Postings, domain.Posting{Number: page.Cursor, Payment: id, Account: id.Anchor})
		}
		page.More = page.Cursor < lengths[f.To]
		return page
	})
	client, seen := r.clearing(alice), make([]uint64, len(lengths))
	for page := (&pb.PostingPage{More: true}); page.More; {
		next, err := client.Feed(t.Context(), &pb.FeedRequest{Cursor: page.Cursor, Limit: domain.MaxFeedPage, Terms: true})
		if err != nil && problemIn(err).GetCode() == pb.Code_CODE_UNAVAILABLE {
			continue
		}
		page = must(next, err)
		for _, p := range page.Postings {
			seen[p.Shard]++
			if p.Number != seen[p.Shard] || p.Terms.GetMemo() != fmt.Sprint(p.Number) {
				t.Fatalf("in place of posting %d there is %v", seen[p.Shard], p)
			}
		}
	}
	if !slices.Equal(seen, lengths) {
		t.Errorf("saw %v of %v", seen, lengths)
	}
}
