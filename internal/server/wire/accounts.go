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

// A list's cursor is a shard, a point, and how many of that shard's accounts have been passed.
// Once shards have split, a tilde and the number of splits follow.

func listAccountsIn(t *domain.Topology, in *pb.ListAccountsRequest) (call.Request, *domain.Problem) {
	sharding := t.Sharding()
	place, suffix, _ := strings.Cut(cmp.Or(in.Cursor, "0.0"), "~")
	switch splits, err := strconv.Atoi(cmp.Or(suffix, "0")); {
	case err != nil || splits < 0 || splits > t.ListedShards()-sharding.Founded:
		return nil, badCursor()
	case splits > sharding.Splits():
		return nil, unheardSplit()
	case splits < sharding.Splits() && in.Cursor != "":
		return nil, domain.Refuse(domain.Malformed, "a shard has split since this list began, and its accounts are in another order: begin again with no cursor")
	}
	first, second, _ := strings.Cut(place, ".")
	shard, badShard := strconv.ParseUint(first, 10, 16)
	after, badCount := strconv.ParseUint(second, 10, 64)
	if badShard != nil || badCount != nil || int(shard) >= sharding.Count {
		return nil, badCursor()
	}
	return &call.ListAccounts{OnShard: call.OnShard{To: domain.ShardID(shard), Among: sharding.Count}, After: after, Member: domain.MemberID(in.Member)}, nil
}

func accountsOut(page *domain.Accounts) *pb.AccountPage {
	out := &pb.AccountPage{Accounts: each(page.Accounts, func(a domain.Account) *pb.Account { return accountOut(&a) }), More: page.More}
	if page.More {
		out.Cursor = fmt.Sprintf("%d.%d", page.Shard, page.After)
	}
	if page.More && page.Splits > 0 {
		out.Cursor += fmt.Sprint("~", page.Splits)
	}
	return out
}
