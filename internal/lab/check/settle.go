package check

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// Beyond about this many payments, only a sample of the plain commits is read
	// again. Final balances still account for every one.
	commitsToReread = 2_000_000
	// About this many accounts that no payment names are read too.
	idleAccountsToRead = 10_000

	// The reader waits this long for a cluster that is still healing, and then for
	// the longest vote timeout. Liars ask for timeouts that no cluster allows.
	healingTime    = time.Minute
	longestTimeout = 10 * time.Minute
)

// Settle adds the final state to the history in dir, by reading it through the
// given doors with an operator's credentials. Call it when every client has
// stopped and every fault is healed. It waits for open payments to end and for
// their holds to be returned; whatever outlasts its patience is left for Run
// to report. If the run is timed, a cluster that answers too slowly is an error too.
func Settle(ctx context.Context, dir string, doors []pb.ClearingClient, timed bool) error {
	payments, accounts, err := questions(dir)
	if err != nil {
		return err
	}
	record, err := recording.Create(dir, "final")
	if err != nil {
		return err
	}
	var timeout time.Duration
	for _, q := range payments {
		timeout = max(timeout, min(q.timeout, longestTimeout))
	}
	err = settle(ctx, &reader{doors: doors, record: record, patience: healingTime + timeout, timed: timed}, payments, accounts)
	return errors.Join(err, record.Close())
}

func settle(ctx context.Context, r *reader, payments []statusQuestion, accounts []uint64) error {
	missing, err := readStatuses(ctx, r, payments)
	for err == nil {
		if err := r.readAll(ctx, requests(accounts, accountRequest), nothingHeld); err != nil {
			return fmt.Errorf("read final balances: %w", err)
		}
		// "Not found" is not final: a proposal may still have been on its way. The
		// balances stand only if none arrived while they were read.
		before := len(missing)
		missing, err = readStatuses(ctx, r, missing)
		if err == nil && len(missing) == before {
			return nil
		}
	}
	return fmt.Errorf("read final statuses: %w", err)
}

type statusQuestion struct {
	id      paymentID
	detail  bool
	timeout time.Duration
}

// questions returns the payments and the accounts that the final state must cover.
func questions(dir string) (payments []statusQuestion, accounts []uint64, err error) {
	r, err := load(dir, Options{})
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = r.close() }() // it is only read

	proposals := uint64(1)
	for _, w := range r.workers {
		proposals += uint64(w.proposals)
	}
	var mu sync.Mutex
	named := make(shelf[uint64], len(r.workers))
	r.eachPart(func(w *worker, part int) {
		var asked []statusQuestion
		for id, events := range subjects(w, r.payments, part, paymentOf) {
			p := newPayment(id, events)
			if p.committedBy != never && len(p.proposals) == 1 {
				if hash(id)%proposals < commitsToReread {
					asked = append(asked, statusQuestion{id: id})
				}
			} else if p.loggedBy != never || p.timeout > 0 {
				asked = append(asked, statusQuestion{id: id, detail: true, timeout: p.timeout})
			}
			for _, e := range events {
				for _, l := range e.Request.GetPay().GetTerms().GetLegs() {
					named.put(w, l.Account, l.Account)
				}
			}
		}
		mu.Lock()
		defer mu.Unlock()
		payments = append(payments, asked...)
	})
	r.eachPart(func(w *worker, part int) {
		numbers := named.take(w, part, nil)
		slices.Sort(numbers)
		numbers = slices.DeleteFunc(slices.Compact(numbers), func(n uint64) bool { return r.setup.opening(n) == nil })
		mu.Lock()
		defer mu.Unlock()
		accounts = append(accounts, numbers...)
	})
	accounts = append(accounts, r.setup.sample(idleAccountsToRead)...)
	slices.Sort(accounts)
	return payments, slices.Compact(accounts), r.err()
}

// readStatuses reads until each payment is decided, and returns those not found.
func readStatuses(ctx context.Context, r *reader, payments []statusQuestion) (missing []statusQuestion, err error) {
	var mu sync.Mutex
	err = r.readAll(ctx, requests(payments, statusRequest), func(request *pb.Request, response *pb.Response) bool {
		if response.GetProblem().GetCode() == pb.Code_CODE_NOT_FOUND {
			id, _ := paymentOf(&event{recording.Event{Request: request}})
			mu.Lock()
			defer mu.Unlock()
			missing = append(missing, statusQuestion{id: id, detail: true})
		}
		payment := response.GetPayment()
		return !undecided(payment) && len(payment.GetDetail().GetAwaitedShards()) == 0
	})
	return missing, err
}

func nothingHeld(_ *pb.Request, response *pb.Response) bool {
	account := response.GetAccount()
	return account == nil || account.Held == "0" && account.Incoming == "0"
}

func statusRequest(q statusQuestion) *pb.Request {
	return &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Id: q.id.proto(), Detail: q.detail}}}
}

func accountRequest(number uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: number}}}
}

// requests yields a request for each item, a batch at a time.
func requests[T any](items []T, request func(T) *pb.Request) iter.Seq[[]*pb.Request] {
	return func(yield func([]*pb.Request) bool) {
		for chunk := range slices.Chunk(items, readsPerBatch) {
			batch := make([]*pb.Request, len(chunk))
			for i, item := range chunk {
				batch[i] = request(item)
			}
			if !yield(batch) {
				return
			}
		}
	}
}
