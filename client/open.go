package client

import (
	"context"
	"iter"
	"math"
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
// alone, so a call that failed part way can be made again. If any exists with other settings, none is opened. It is for operators.
func (c *Client) OpenAccounts(ctx context.Context, runs ...AccountRun) error {
	return c.OpenInBulk(ctx, slices.Values(runs), nil)
}

// OpenInBulk is OpenAccounts for millions. If progress is set, it is told how
// many accounts have been dealt with so far, by one goroutine at a time.
func (c *Client) OpenInBulk(ctx context.Context, runs iter.Seq[AccountRun], progress func(done uint64)) error {
	_, err := c.OpenAndCount(ctx, runs, progress)
	return err
}

// Opened says what became of the accounts that were to be opened.
type Opened struct {
	// Open counts those that are new, or were open already.
	Open uint64
	// Closed counts those that were opened before, and are closing or closed. They stay so.
	Closed uint64
	// HighestClosed is the highest number among those.
	HighestClosed uint64
}

// OpenAndCount is OpenInBulk, and also says how many of the accounts are open.
func (c *Client) OpenAndCount(ctx context.Context, runs iter.Seq[AccountRun], progress func(done uint64)) (Opened, error) {
	all := slices.Collect(runs)
	// A server sees only a part of a long run, so could not tell that its numbers had wrapped round.
	for _, run := range all {
		if run.First > math.MaxUint64-run.Count {
			return Opened{}, refusal(Malformed, "%d accounts from %d are out of range: the last number is %d", run.Count, run.First, uint64(math.MaxUint64-1))
		}
	}
	calls := 0
	for range openRequests(slices.Values(all)) {
		calls++
	}
	if calls > 1 { // a server checks each call as a whole, but knows nothing of the others
		if _, err := c.sendOpenings(ctx, all, true, progress); err != nil {
			failure := *asError(err)
			failure.Unknown = false
			return Opened{}, &failure
		}
	}
	opened, err := c.sendOpenings(ctx, all, false, progress)
	if err != nil && calls > 1 {
		return opened, afterEffect(err)
	}
	return opened, err
}

func (c *Client) sendOpenings(ctx context.Context, runs []AccountRun, checkOnly bool, progress func(done uint64)) (Opened, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelOpens)
	var mu sync.Mutex
	var opened Opened
	for request, accounts := range openRequests(slices.Values(runs)) {
		if checkOnly { // a server that does not know this field then has nothing to open
			request = &pb.OpenAccountsRequest{RunsToCheck: request.Runs}
		}
		group.Go(func() error {
			response, err := operate(ctx, c, pb.OperatorClient.OpenAccounts, request)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if !checkOnly {
				opened.Open += accounts - response.Closed
				opened.Closed += response.Closed
				opened.HighestClosed = max(opened.HighestClosed, response.HighestClosed)
			}
			if progress != nil {
				progress(opened.Open + opened.Closed)
			}
			return nil
		})
		if ctx.Err() != nil {
			group.Go(func() error { return &Error{Code: Unavailable, Message: "not sent", cause: context.Cause(ctx)} })
			break
		}
	}
	err := group.Wait()
	return opened, err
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
