package wire

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

type settlementPage struct {
	domain.Done
	page *pb.Settlement
}

// MergeSettlements adds up the shards' shares of a page. None of the answers may be a problem.
func MergeSettlements(period domain.Period, answers []call.Answer) call.Answer {
	shares := each(answers, func(a call.Answer) *domain.Settlement { return a.(*domain.Settlement) })
	all, feed := *shares[0], Feed{period: period, behind: make([]bool, len(shares))}
	all.Positions = nil
	for _, share := range shares {
		if share.Open != all.Open { // neither is the period of all the payments that commit now
			return askAgain("period %d is being closed, and a shard has yet to hear of that: ask again", min(all.Open, share.Open))
		}
		all.Settled = min(all.Settled, share.Settled)
		all.Closed = max(all.Closed, share.Closed)
		all.Restored = all.Restored || share.Restored
		all.Positions = append(all.Positions, share.Positions...)
		if all.Next == 0 || share.Next != 0 && share.Next < all.Next {
			all.Next = share.Next
		}
		feed.Cursors = append(feed.Cursors, share.After)
		feed.ends = append(feed.ends, share.Through)
	}
	page := &pb.Settlement{OpenPeriod: uint32(all.Open), LastSettled: uint32(all.Settled)}
	switch {
	case period == 0:
		return &settlementPage{page: page}
	case period >= all.Open:
		return domain.Refuse(domain.NotFound, "period %d has not been closed: the open one is %d", period, all.Open)
	case period > all.Settled:
		return askAgain("period %d is closed, and some of its postings may still be on their way: ask again", period)
	}
	// Some shard has yet to give its share of the members from Next on.
	whole := slices.DeleteFunc(all.Positions, func(p domain.NetPosition) bool { return all.Next != 0 && p.Member >= all.Next })
	positions := domain.Netted(whole)
	if end := pageEnd(positions); end < len(positions) {
		all.Next = positions[end].Member
		positions = positions[:end]
	}
	page.Positions = each(positions, func(p domain.NetPosition) *pb.Position {
		return &pb.Position{Member: uint32(p.Member), Currency: p.Currency.String(), Net: p.Net.String()}
	})
	page.Period = uint32(period)
	page.ClosedAtUs = microsOut(all.Closed)
	page.Restored = all.Restored
	page.NextMember = uint32(all.Next)
	page.LastPostings = each(feed.ends, func(end uint64) uint64 {
		_, number := domain.SplitCursor(end)
		return number
	})
	page.FeedCursor = feed.cursor()
	feed.period = 0
	page.SinceCursor = feed.cursor()
	return &settlementPage{page: page}
}

// maxPositions bounds a page, however many shards have a share in it. Only one member's can be more, and there are 17,576 currencies.
const maxPositions = 10_000

// pageEnd returns how many positions go in a page, which never parts a member's.
func pageEnd(positions domain.NetPositions) int {
	if len(positions) <= maxPositions {
		return len(positions)
	}
	over := positions[maxPositions].Member
	if first := slices.IndexFunc(positions, func(p domain.NetPosition) bool { return p.Member == over }); first > 0 {
		return first
	}
	if next := slices.IndexFunc(positions, func(p domain.NetPosition) bool { return p.Member > over }); next > 0 {
		return next
	}
	return len(positions)
}

// askAgain is a refusal that another door would give too.
func askAgain(format string, period domain.Period) *domain.Problem {
	p := domain.Refuse(domain.Unavailable, format, period)
	p.FromShard = true
	return p
}
