package wire

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestInvitersAreTheLatestOfAnyShard(t *testing.T) {
	list := func(version domain.Revision, member domain.MemberID) call.Answer {
		return &domain.Inviters{Members: []domain.MemberID{member}, Version: version}
	}
	for _, test := range []struct {
		shards  []call.Answer
		partial bool
	}{
		{[]call.Answer{list(2, 7), list(2, 7)}, false},
		{[]call.Answer{list(1, 8), list(2, 7), list(1, 8)}, true},
		{[]call.Answer{list(2, 7), list(2, 8)}, true}, // two callers each won on one
	} {
		got := AnswerOut(MergeInviters(test.shards)).(*pb.Inviters)
		if got.Version != 2 || got.Members[0] != 7 || got.Partial != test.partial {
			t.Errorf("got {%v}, want member 7 at version 2, with partial %v", got, test.partial)
		}
	}
}
