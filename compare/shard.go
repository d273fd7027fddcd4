package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sort"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
)

// A kind of payment is one row of the comparison with TigerBeetle.
type kind string

const (
	simple   kind = "simple"
	withFee  kind = "fee"  // three legs
	withVote kind = "vote" // the amount is held, and then moved
)

const (
	feeAccount, firstMerchant = 1, 2
	openingBalance            = 1_000_000_000 // of a payer
	price, fee                = 1000, 10
	// An audit reads the busiest accounts, and others at random.
	busiestAudited, audited = 200, 10_000
)

// A market draws payments, and knows what each balance must be if they all commit.
// As in workloads/zipf.yaml, one account in five is a merchant's, drawn by Zipf 0.99.
type market struct {
	kind               kind
	firstPayer, payers uint64
	weights            []float64 // of each merchant and all before it
	moved              []atomic.Int64
}

func newMarket(kind kind, accounts uint64) *market {
	merchants := accounts / 5
	m := &market{kind: kind, firstPayer: firstMerchant + merchants, payers: accounts - merchants}
	m.moved = make([]atomic.Int64, m.firstPayer+m.payers)
	total := 0.0
	for rank := range merchants {
		total += math.Pow(float64(rank+1), -0.99)
		m.weights = append(m.weights, total)
	}
	return m
}

// draw picks one of count payers from first on, and a merchant.
func (m *market) draw(first, count uint64) (payer, merchant uint64) {
	payer = first + rand.Uint64N(count)
	merchant = firstMerchant + uint64(sort.SearchFloat64s(m.weights, rand.Float64()*m.weights[len(m.weights)-1]))
	m.moved[payer].Add(-price)
	if m.kind == withFee {
		m.moved[merchant].Add(price - fee)
		m.moved[feeAccount].Add(fee)
	} else {
		m.moved[merchant].Add(price)
	}
	return payer, merchant
}

func (m *market) audit(ctx context.Context, l batchLedger) error {
	accounts := make([]uint64, min(audited, len(m.moved)-1))
	for i := range accounts {
		accounts[i] = uint64(i + 1)
		if i >= busiestAudited {
			accounts[i] = 1 + rand.Uint64N(uint64(len(m.moved)-1))
		}
	}
	balances, err := l.balances(ctx, accounts)
	if err != nil {
		return fmt.Errorf("read balances: %w", err)
	}
	for i, account := range accounts {
		want := m.moved[account].Load()
		if account >= m.firstPayer {
			want += openingBalance
		}
		if balances[i] != want {
			return fmt.Errorf("account %d has %d, but its confirmed transfers make %d", account, balances[i], want)
		}
	}
	return l.check(ctx)
}

// A batchLedger is one replicated group, with a market's accounts open.
type batchLedger interface {
	// lanes returns functions that each send one batch after another, until the watch has stopped.
	lanes() []lane
	balances(ctx context.Context, accounts []uint64) ([]int64, error)
	// check is whatever more the system can be held to.
	check(ctx context.Context) error
}

// compareShards gives one shard and TigerBeetle all that they will take.
func compareShards(ctx context.Context, args []string) error {
	var (
		flags    = flag.NewFlagSet("shard", flag.ExitOnError)
		systems  = flags.String("systems", "tigerbeetle,tollgate", "the systems to run")
		kinds    = flags.String("kinds", "simple,fee,vote", "the kinds of payment")
		accounts = flags.Uint64("accounts", 1_000_000, "how many accounts")
		rounds   = flags.Int("rounds", 3, "how often to run each, in turn")
		warmup   = flags.Duration("warmup", 5*time.Second, "how long to run before timing")
		length   = flags.Duration("duration", 8*time.Second, "how long to time")
		profiles = flags.String("profiles", "", "a `folder` for CPU profiles of Tollgate's servers")
		beetle   beetleSettings
		gate     shardSettings
	)
	beetle.declare(flags)
	gate.declare(flags)
	_ = flags.Parse(args) // it exits on an error
	starters := map[string]func(context.Context, *yard, *market) (batchLedger, error){"tigerbeetle": beetle.start, "tollgate": gate.start}
	if *accounts < 1000 {
		return fmt.Errorf("-accounts is %d: give at least 1000", *accounts)
	}
	return inTurn(*rounds, list(*kinds), list(*systems), func(y *yard, row, system string) (timing, error) {
		if !slices.Contains([]kind{simple, withFee, withVote}, kind(row)) || starters[system] == nil {
			return timing{}, fmt.Errorf("choose from %s, and from %s", flags.Lookup("kinds").DefValue, flags.Lookup("systems").DefValue)
		}
		m := newMarket(kind(row), *accounts)
		l, err := starters[system](ctx, y, m)
		if err != nil {
			return timing{}, err
		}
		syscall.Sync() // so that no run waits for the setup's writes
		var profiling errgroup.Group
		if s, ours := l.(*shard); ours && *profiles != "" {
			profiling.Go(func() error {
				sleep(ctx, *warmup)
				return localcluster.Profile(ctx, s.cluster.Operator, s.cluster.Config.Present(), *length, filepath.Join(*profiles, row))
			})
		}
		t, err := timeLanes(ctx, y, *warmup, *length, l.lanes())
		if err = errors.Join(err, profiling.Wait()); err != nil {
			return t, err
		}
		return t, m.audit(ctx, l)
	})
}

// each calls do for every number below n, some at a time.
func each(n, atOnce int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}
