package wire

import (
	"errors"
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestAPeriodIsGivenOnlyOnceEveryShardHasSettledIt(t *testing.T) {
	answer := MergeSettlements(1, []call.Answer{&domain.Settlement{Open: 2, Settled: 1}, &domain.Settlement{Open: 2}})
	err, _ := answer.(error)
	if p, ok := errors.AsType[*domain.Problem](err); !ok || p.Reason != domain.Unavailable {
		t.Errorf("the answer is %+v", answer)
	}
}

func TestAPeriodsFeedBeginsAndEndsWithThePeriod(t *testing.T) {
	share := &domain.Settlement{Open: 9, Settled: 8, PeriodSummary: domain.PeriodSummary{After: 1000, Through: 1002}}
	page := AnswerOut(MergeSettlements(5, []call.Answer{share})).(*pb.Settlement)
	request, _ := feedIn(&pb.FeedRequest{Cursor: page.FeedCursor}, domain.Unreplicated(1))
	feed := request.(*Feed)
	if !slices.Equal(feed.Cursors, []uint64{1000}) {
		t.Fatalf("it begins after %v", feed.Cursors)
	}
	answer, _ := feed.Merge([]call.Answer{&domain.Postings{Postings: []domain.Posting{{Period: 4}, {Period: 5}, {Period: 6}}, Cursor: 1003, More: true}})
	if got := AnswerOut(answer).(*pb.PostingPage); len(got.Postings) != 1 || got.More {
		t.Errorf("the page is %v", got)
	}
}

func TestASettlementGivesTheNumberOfEachShardsLastPostingInAnyLife(t *testing.T) {
	share := &domain.Settlement{Open: 2, Settled: 1, PeriodSummary: domain.PeriodSummary{Through: domain.CursorAt(3, 9)}}
	if page := AnswerOut(MergeSettlements(1, []call.Answer{share})).(*pb.Settlement); !slices.Equal(page.LastPostings, []uint64{9}) {
		t.Errorf("they are %v", page.LastPostings)
	}
}

func TestNoPeriodIsSaidToBeOpenUntilItIsOnEveryShard(t *testing.T) {
	ahead, behind := &domain.Settlement{Open: 3, Settled: 1}, &domain.Settlement{Open: 2, Settled: 1}
	for period := range domain.Period(3) {
		for _, shares := range [][]call.Answer{{ahead, behind}, {behind, ahead}} {
			answer := MergeSettlements(period, shares)
			if problem, ok := answer.(*domain.Problem); !ok || problem.Reason != domain.Unavailable || !problem.FromShard {
				t.Errorf("asked for period %d, it answers %+v", period, answer)
			}
		}
	}
}

func TestAPeriodsCursorHoldsOnlyInItsOwnLife(t *testing.T) {
	f := &Feed{period: 1, ends: []uint64{domain.CursorAt(1, 9)}}
	for life, lost := range map[domain.Generation]bool{1: false, 2: true} {
		if p := f.Lost([]call.Answer{&domain.Postings{Cursor: domain.CursorAt(life, 3)}}); (p != nil) != lost {
			t.Errorf("a page of life %d gave %v", life, p)
		}
	}
}
