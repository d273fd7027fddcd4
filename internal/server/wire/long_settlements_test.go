package wire

import (
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Each shard has one member, with so many currencies.
func TestAJoinedPageIsBoundedAndKeepsEachMemberWhole(t *testing.T) {
	for _, test := range []struct{ currencies, pages []int }{
		{[]int{17576, 17576, 3, 17576}, []int{17576, 17576, 3, 17576}},
		{[]int{4000, 6000, 1, 2}, []int{10000, 3}},
		{[]int{4000, 6001, 1}, []int{4000, 6002}},
	} {
		var pages []int
		for from := uint32(1); from != 0 && len(pages) < 10; {
			var shares []call.Answer
			for shard, currencies := range test.currencies {
				share, member := &domain.Settlement{Open: 2, Settled: 1}, domain.MemberID(shard+1)
				for k := 0; k < currencies && uint32(member) >= from; k++ {
					currency := domain.Currency{'A' + byte(k/676), 'A' + byte(k/26%26), 'A' + byte(k%26)}
					share.Positions = append(share.Positions, domain.NetPosition{Member: member, Currency: currency, Net: domain.SumOf(1)})
				}
				shares = append(shares, share)
			}
			page := AnswerOut(MergeSettlements(1, shares)).(*pb.Settlement)
			pages = append(pages, len(page.Positions))
			from = page.NextMember
		}
		if !slices.Equal(pages, test.pages) {
			t.Errorf("members with %v positions came in pages of %v", test.currencies, pages)
		}
	}
}
