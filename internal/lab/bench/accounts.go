package bench

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tollgate-clearing/tollgate/internal/lab/load"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// accountsPerCall keeps a call well inside the time that a server gives it, even on a busy machine.
const accountsPerCall = 1 << 15

// accountRuns returns a workload's accounts in runs of at most limit.
func accountRuns(w *workload.Workload, limit int) (runs []*pb.AccountRun) {
	for _, run := range w.Size.Runs() {
		for done := 0; done < run.Count; done += limit {
			runs = append(runs, &pb.AccountRun{
				First: uint64(run.First) + uint64(done), Count: uint32(min(limit, run.Count-done)),
				Owner: uint32(run.Owner), Currency: workload.Currency, OpeningBalance: workload.OpeningBalance,
			})
		}
	}
	return runs
}

// openAccounts opens the accounts, and says so in the history.
func (l *Load) openAccounts(ctx context.Context) error {
	l.log("opening %d accounts on %d servers", l.plan.Size.Accounts, len(l.target.Holders))
	if err := OpenAccounts(ctx, l.target, l.plan.Workload); err != nil {
		return err
	}
	opened, err := recording.Create(l.History(), "accounts")
	if err != nil {
		return err
	}
	opened.Opened(accountRuns(l.plan.Workload, math.MaxInt32)...)
	return opened.Close()
}

// OpenAccounts opens a workload's accounts. The checker must know what each held
// at the start, so it refuses accounts that an earlier run has used.
func OpenAccounts(ctx context.Context, target *load.Target, w *workload.Workload) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for i, run := range accountRuns(w, accountsPerCall) {
		group.Go(func() error {
			return tryServers(groupCtx, target, i, func(conn *grpc.ClientConn) error {
				_, err := pb.NewOperatorClient(conn).OpenAccounts(groupCtx, &pb.OpenAccountsRequest{Runs: []*pb.AccountRun{run}})
				return err
			})
		})
	}
	elsewhere := "give the run accounts of its own with --first-account, or use a fresh cluster"
	if err := group.Wait(); err != nil {
		return fmt.Errorf("open accounts: %w\nif they exist already, %s", err, elsewhere)
	}
	// The first payments' payees are likely to have been paid by any earlier run.
	plan := workload.NewPlan(w)
	for n := range 20 {
		pay := plan.Payment(uint64(n))
		read := &pb.GetAccountRequest{Account: uint64(pay.Legs()[len(pay.Legs())-1].Account)}
		err := tryServers(ctx, target, n, func(conn *grpc.ClientConn) error {
			account, err := pb.NewClearingClient(conn).GetAccount(ctx, read)
			if err == nil && account.Balance != strconv.Itoa(workload.OpeningBalance) {
				return fmt.Errorf("account %d has been used before: %s", account.Id, elsewhere)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// tryServers tries a call on one server after another, for up to a minute, while the failure is a passing one.
func tryServers(ctx context.Context, target *load.Target, server int, call func(*grpc.ClientConn) error) error {
	for start := time.Now(); ; server++ {
		err := call(target.Holders[server%len(target.Holders)])
		switch status.Code(err) {
		case codes.Unavailable, codes.ResourceExhausted, codes.DeadlineExceeded:
			if ctx.Err() == nil && time.Since(start) < time.Minute {
				time.Sleep(100 * time.Millisecond)
				continue
			}
		}
		return err
	}
}
