package main

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

func TestSearchClosesInFromEitherSide(t *testing.T) {
	for _, limit := range []float64{120, 3_999, 4_000, 70_000} {
		var best float64
		_ = search(4_000, func(rate float64) (bool, error) {
			if rate <= limit {
				best = max(best, rate)
			}
			return rate <= limit, nil
		})
		if best < limit*0.9 {
			t.Errorf("the limit is %v, but the search reached only %v", limit, best)
		}
	}
}

// A slowLedger does one transfer at a time.
type slowLedger struct {
	turn     chan struct{}
	takes    time.Duration
	accounts int
	moved    map[int64]int64
}

func (l *slowLedger) pay(_ context.Context, t transfer) error {
	time.Sleep(t.vote)
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	time.Sleep(l.takes)
	l.moved[t.payer] -= t.amount
	l.moved[t.payee] += t.amount
	return nil
}

func (l *slowLedger) balances(_ context.Context, each func(account, balance int64)) error {
	for account := int64(1); account <= int64(l.accounts); account++ {
		each(account, workload.OpeningBalance+l.moved[account])
	}
	return nil
}

func TestTheDriverTimesQueueingAndAuditsBalances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, err := workload.Load(filepath.Join("workloads", "zipf-vote.yaml"))
		if err != nil {
			t.Fatal(err)
		}
		w.SetAccounts(1_000)
		l := &slowLedger{make(chan struct{}, 1), 10 * time.Millisecond, w.Size.Accounts, map[int64]int64{}}
		d := newDriver(l, &yard{}, w)
		try := func(rate float64) trial {
			got, err := d.try(t.Context(), rate)
			if err != nil {
				t.Fatal(err)
			}
			return got
		}

		if got := try(10); !got.passed() || got.P50 != 10 {
			t.Errorf("a light load should wait 10 ms besides the vote: %v", got)
		}
		if got := try(95); got.swamped() || got.passed() {
			t.Errorf("time spent queueing should count: %v", got)
		}
		if got := try(400); !got.swamped() {
			t.Errorf("four times the capacity should swamp it: %v", got)
		}

		if err := d.audit(t.Context()); err != nil {
			t.Error(err)
		}
		l.moved[7]++
		if err := d.audit(t.Context()); err == nil || !strings.Contains(err.Error(), "account 7 ") {
			t.Errorf("the audit missed a wrong balance: %v", err)
		}
	})
}

// A toyLedger takes 10 ms for a batch of 100 in each of two lanes, and 50 ms for every tenth.
type toyLedger struct {
	*market
	off int64 // what it adds to the fee account
}

func (l toyLedger) lanes() []lane {
	pay := func(_ context.Context, watch *stopwatch) error {
		for n := 1; !watch.stopped.Load(); n++ {
			began := time.Now()
			for range 100 {
				l.draw(l.firstPayer, l.payers)
			}
			time.Sleep(10 * time.Millisecond)
			if n%10 == 0 {
				time.Sleep(40 * time.Millisecond)
			}
			watch.done(100, began)
		}
		return nil
	}
	return []lane{pay, pay}
}

func (l toyLedger) balances(_ context.Context, accounts []uint64) (balances []int64, _ error) {
	for _, account := range accounts {
		balance := l.moved[account].Load()
		if account >= l.firstPayer {
			balance += openingBalance
		} else if account == feeAccount {
			balance += l.off
		}
		balances = append(balances, balance)
	}
	return balances, nil
}

func (toyLedger) check(context.Context) error { return nil }

func TestAClosedLoopCountsOnlyTheTimedPartAndAuditsBalances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarket(withFee, 1_000)
		got, err := timeLanes(t.Context(), &yard{}, 705*time.Millisecond, 1400*time.Millisecond, toyLedger{market: m}.lanes())
		if err != nil || int(got.perSecond) != 14_285 || got.p50 != 10*time.Millisecond || got.p99 != 50*time.Millisecond {
			t.Errorf("2,000 payments in each 140 ms were timed as %v, %v", got, err)
		}
		if err := m.audit(t.Context(), toyLedger{market: m}); err != nil {
			t.Error(err)
		}
		if m.audit(t.Context(), toyLedger{m, 1}) == nil {
			t.Error("the audit missed a wrong balance")
		}
	})
}
