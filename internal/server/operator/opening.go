package operator

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// shortestList is the fewest single accounts that are dealt out. Fewer stay whole, and so are one line among the acts.
const shortestList = 256

// openAccounts asks every shard first, so that a conflict on one changes none.
func (o *Service) openAccounts(c Caller, runs []domain.AccountRun, checkOnly bool) (proto.Message, *domain.Problem) {
	runsOf := func(call.OnShard) []domain.AccountRun { return runs }
	if isList(runs) {
		if p := (&call.OpenAccounts{Runs: runs}).Check(c.ID()); p != nil { // no shard will see the whole
			return nil, p
		}
		runsOf = func(s call.OnShard) []domain.AccountRun { return o.partOf(runs, s) }
	}
	answers, p := c.AskAll(func(s call.OnShard) call.Request {
		return &call.OpenAccounts{OnShard: s, Runs: runsOf(s), CheckOnly: true}
	})
	if p != nil {
		refusal := *p
		refusal.Unknown = false
		return nil, &refusal
	}
	var all call.Closures
	for _, answer := range answers {
		if closures, ok := answer.(*call.Closures); ok {
			all.Add(*closures)
		}
	}
	out := &pb.OpenAccountsResponse{Closed: all.Count, HighestClosed: uint64(all.Highest)}
	if checkOnly {
		return out, nil
	}
	return out, changeAll(c, func(s call.OnShard) call.Request { return &call.OpenAccounts{OnShard: s, Runs: runsOf(s)} })
}

// isList reports whether each shard is to get only its own accounts. A shard logs all that it gets, and keeps
// that for ever as an act. So a bank's file of accounts, sent whole, would cost its size for every shard.
func isList(runs []domain.AccountRun) bool {
	return len(runs) >= shortestList && !slices.ContainsFunc(runs, func(run domain.AccountRun) bool { return run.Count > 1 })
}

// partOf returns one shard's part of a list.
//
// Invariant: it goes by the number of shards that the call names. Otherwise: a call goes to
// four shards; this door hears of a fifth; the accounts of that one are in no part.
func (o *Service) partOf(list []domain.AccountRun, s call.OnShard) (part []domain.AccountRun) {
	sharding := o.Topology.Sharding()
	sharding.Count = s.Among
	for _, run := range list {
		if sharding.Owner(domain.BucketOfAccount(run.First)) == s.To {
			part = append(part, run)
		}
	}
	return part
}
