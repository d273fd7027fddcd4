package client

import (
	"context"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// The server's bounds on one call, and how many calls are made at once.
const (
	maxOpenAccounts = 65_536
	maxOpenRuns     = 4096
	parallelOpens   = 4
)

// An AccountRun is Count accounts with consecutive numbers and the same settings.
type AccountRun struct {
	First          uint64
	Count          uint64
	Owner          uint32
	Delegates      []uint32
	Currency       string
	Floor          int64
	OpeningBalance int64
}

// OpenAccounts opens accounts. One that exists with the same settings is left
// alone, so a call that failed part way can be made again. It is for operators.
func (c *Client) OpenAccounts(ctx context.Context, runs ...AccountRun) error {
	return c.OpenInBulk(ctx, slices.Values(runs), nil)
}

// OpenInBulk is OpenAccounts for millions. If progress is set, it is told how
// many accounts are open so far, by one goroutine at a time.
func (c *Client) OpenInBulk(ctx context.Context, runs iter.Seq[AccountRun], progress func(opened uint64)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelOpens)
	var (
		mu     sync.Mutex
		opened uint64
		calls  int
	)
	for request, accounts := range openRequests(runs) {
		calls++
		group.Go(func() error {
			if _, err := operate(ctx, c, pb.OperatorClient.OpenAccounts, request); err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			opened += accounts
			if progress != nil {
				progress(opened)
			}
			return nil
		})
		if ctx.Err() != nil {
			group.Go(func() error { return &Error{Code: Unavailable, Message: "not sent", cause: context.Cause(ctx)} })
			break
		}
	}
	err := group.Wait()
	if err != nil && calls > 1 {
		return afterEffect(err)
	}
	return err
}

// openRequests packs runs into requests, and says how many accounts each opens.
func openRequests(runs iter.Seq[AccountRun]) iter.Seq2[*pb.OpenAccountsRequest, uint64] {
	return func(yield func(*pb.OpenAccountsRequest, uint64) bool) {
		request, accounts := new(pb.OpenAccountsRequest), uint64(0)
		for run := range runs {
			for run.Count > 0 {
				n := min(run.Count, maxOpenAccounts-accounts)
				request.Runs = append(request.Runs, &pb.AccountRun{
					First: run.First, Count: uint32(n), Owner: run.Owner, Delegates: run.Delegates,
					Currency: run.Currency, Floor: run.Floor, OpeningBalance: run.OpeningBalance,
				})
				run.First += n
				run.Count -= n
				accounts += n
				if accounts == maxOpenAccounts || len(request.Runs) == maxOpenRuns {
					if !yield(request, accounts) {
						return
					}
					request, accounts = new(pb.OpenAccountsRequest), 0
				}
			}
		}
		if accounts > 0 {
			yield(request, accounts)
		}
	}
}
