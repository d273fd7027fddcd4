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

func listAccountsIn(t *domain.Topology, in *pb.ListAccountsRequest) (call.Request, *domain.Problem) {
	first, second, _ := strings.Cut(cmp.Or(in.Cursor, "0.0"), ".")
	shard, badShard := strconv.ParseUint(first, 10, 16)
	after, badCount := strconv.ParseUint(second, 10, 64)
	if badShard != nil || badCount != nil || int(shard) >= t.Shards() {
		return nil, badCursor()
	}
	return &call.ListAccounts{OnShard: call.OnShard{To: domain.ShardID(shard)}, After: after, Member: domain.MemberID(in.Member)}, nil
}

func accountsOut(page *domain.Accounts) *pb.AccountPage {
	out := &pb.AccountPage{Accounts: each(page.Accounts, func(a domain.Account) *pb.Account { return accountOut(&a) }), More: page.More}
	if page.More {
		out.Cursor = fmt.Sprintf("%d.%d", page.Shard, page.After)
	}
	return out
}
