package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// A lane does one thing after another until the watch has stopped, and tells the watch of each.
type lane func(context.Context, *stopwatch) error

// A stopwatch counts what ends while it runs.
type stopwatch struct {
	running, stopped atomic.Bool

	mu   sync.Mutex
	laps []lap
}

// A lap is some operations that took the same time.
type lap struct {
	count int
	took  time.Duration
}

func (s *stopwatch) done(count int, since time.Time) {
	if s.running.Load() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.laps = append(s.laps, lap{count, time.Since(since)})
	}
}

// A timing is the result of a closed loop. Its processor times are for each operation.
type timing struct {
	perSecond            float64
	p50, p99             time.Duration
	serverCPU, clientCPU time.Duration
}

func (t timing) String() string {
	return fmt.Sprintf("%8.0f/s, p50 %6.1f ms, p99 %6.1f ms, CPU of servers %7.1f us and of clients %6.1f us",
		t.perSecond, t.p50.Seconds()*1e3, t.p99.Seconds()*1e3, t.serverCPU.Seconds()*1e6, t.clientCPU.Seconds()*1e6)
}

func timeLanes(ctx context.Context, y *yard, warmup, length time.Duration, lanes []lane) (timing, error) {
	var watch stopwatch
	group, ctx := errgroup.WithContext(ctx)
	for _, lane := range lanes {
		group.Go(func() error { return lane(ctx, &watch) })
	}
	sleep(ctx, warmup)
	servers, clients, began := y.cpu(), ownCPU(), time.Now()
	watch.running.Store(true)
	sleep(ctx, length)
	watch.running.Store(false)
	length = time.Since(began)
	clients = ownCPU() - clients
	servers = y.cpu() - servers
	watch.stopped.Store(true)
	if err := group.Wait(); err != nil {
		return timing{}, err
	}

	total := 0
	for _, l := range watch.laps {
		total += l.count
	}
	if total == 0 {
		return timing{}, errors.New("nothing was done in the timed part")
	}
	slices.SortFunc(watch.laps, func(a, b lap) int { return cmp.Compare(a.took, b.took) })
	return timing{
		perSecond: float64(total) / length.Seconds(), p50: nth(watch.laps, total/2), p99: nth(watch.laps, total*99/100),
		serverCPU: servers / time.Duration(total), clientCPU: clients / time.Duration(total),
	}, nil
}

// nth returns how long operation n took, counting from 0.
func nth(laps []lap, n int) time.Duration {
	for n >= laps[0].count {
		n -= laps[0].count
		laps = laps[1:]
	}
	return laps[0].took
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// inTurn runs every row on a fresh copy of every system, and then all again. It ends with each one's median run, and the rates of all.
func inTurn(rounds int, rows, systems []string, run func(y *yard, row, system string) (timing, error)) error {
	var names []string
	timings := map[string][]timing{}
	for round := range rounds {
		for _, row := range rows {
			for _, system := range systems {
				y, err := newYard()
				if err != nil {
					return err
				}
				t, err := run(y, row, system)
				y.close()
				if err != nil {
					return fmt.Errorf("%s, %s: %w", system, row, err)
				}
				name := fmt.Sprintf("%-10s %-11s", row, system)
				log.Println(name, t)
				if round == 0 {
					names = append(names, name)
				}
				timings[name] = append(timings[name], t)
			}
		}
	}
	for _, name := range names {
		var rates []int
		for _, t := range timings[name] {
			rates = append(rates, int(t.perSecond))
		}
		slices.SortFunc(timings[name], func(a, b timing) int { return cmp.Compare(a.perSecond, b.perSecond) })
		fmt.Println(name, timings[name][(len(rates)-1)/2], rates)
	}
	return nil
}
