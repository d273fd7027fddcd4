package wire

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A list's cursor is a shard, a point, and how many of that shard's accounts or payments have been passed.
// Once shards have split, a tilde and the number of splits follow.

func listAccountsIn(t *domain.Topology, in *pb.ListAccountsRequest) (call.Request, *domain.Problem) {
	on, after, problem := listCursorIn(t, in.Cursor)
	return &call.ListAccounts{OnShard: on, After: after, Member: domain.MemberID(in.Member)}, problem
}

func listCursorIn(t *domain.Topology, cursor string) (on call.OnShard, after uint64, _ *domain.Problem) {
	sharding := t.Sharding()
	place, suffix, _ := strings.Cut(cmp.Or(cursor, "0.0"), "~")
	switch splits, err := strconv.Atoi(cmp.Or(suffix, "0")); {
	case err != nil || splits < 0 || splits > t.ListedShards()-sharding.Founded:
		return on, 0, badCursor()
	case splits > sharding.Splits():
		return on, 0, unheardSplit()
	case splits < sharding.Splits() && cursor != "":
		return on, 0, domain.Refuse(domain.Malformed, "a shard has split since this list began, and its items are in another order: begin again with no cursor")
	}
	first, second, _ := strings.Cut(place, ".")
	shard, badShard := strconv.ParseUint(first, 10, 16)
	after, badCount := strconv.ParseUint(second, 10, 64)
	if badShard != nil || badCount != nil || int(shard) >= sharding.Count {
		return on, 0, badCursor()
	}
	return call.OnShard{To: domain.ShardID(shard), Among: sharding.Count}, after, nil
}

func listCursor(shard domain.ShardID, after uint64, splits int) string {
	if splits > 0 {
		return fmt.Sprintf("%d.%d~%d", shard, after, splits)
	}
	return fmt.Sprintf("%d.%d", shard, after)
}

func accountsOut(page *domain.Accounts) *pb.AccountPage {
	out := &pb.AccountPage{Accounts: each(page.Accounts, func(a domain.Account) *pb.Account { return accountOut(&a) }), More: page.More}
	if page.More {
		out.Cursor = listCursor(page.Shard, page.After, page.Splits)
	}
	return out
}

func holdsOut(page *domain.Holds) *pb.HoldPage {
	out := &pb.HoldPage{Holds: each(page.Holds, func(p domain.Payment) *pb.Payment { return paymentOut(&p) }), More: page.More}
	if page.More {
		out.Cursor = listCursor(page.Shard, page.After, page.Splits)
	}
	return out
}
