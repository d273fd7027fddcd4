package drill

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
)

// A run is one drill in progress. As in a test, a step that cannot be done ends
// the script, so that scripts need not pass errors along.
type run struct {
	Options
	ctx   context.Context
	abort context.CancelCauseFunc
	began time.Time

	cluster *localcluster.Cluster
	load    *load
	parts   int      // of the load, if not the usual number
	partEnv []string // added to their environment
	probe   *prober

	sayFigures bool // as soon as each is known

	stormLoads int // how many of them have been made
	lanes      int // of faults so far, each with random numbers of its own

	mu       sync.Mutex
	result   Result
	recorder *recording.Writer // of the script's own terminals
	clients  []func()          // each ends one of those terminals
	opened   uint64            // how many accounts they have
	cleanups []func() error
}

// sized returns the first value, or in a full run the second.
func sized[T any](r *run, small, full T) T {
	if r.Full {
		return full
	}
	return small
}

// spawn runs part of a script on its own goroutine, and returns a function that waits for it.
func (r *run) spawn(part func()) (wait func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		part()
	}()
	return func() { <-done }
}

// repeat calls step at each interval, until the function that it returns is called.
func (r *run) repeat(interval time.Duration, step func()) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	wait := r.spawn(func() {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for ctx.Err() == nil {
			step()
			select {
			case <-ticker.C:
			case <-ctx.Done():
			}
		}
	})
	return func() { cancel(); wait() }
}

// must ends the script if a step failed. Call it only from the script, or under spawn or repeat.
func (r *run) must(err error) {
	if err != nil {
		r.abort(err)
	}
	if r.ctx.Err() != nil {
		runtime.Goexit()
	}
}

func (r *run) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-r.ctx.Done():
	}
	r.must(nil)
}

func (r *run) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Log != nil {
		fmt.Fprintf(r.Log, "%6.1fs  %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
	}
}

// close ends everything. After a failure it adds any crash, which is the likely cause.
func (r *run) close(failed bool) (err error) {
	r.abort(nil)
	if failed && r.cluster != nil {
		err = r.cluster.Crashes()
	}
	err = errors.Join(err, r.dismissClients())
	for _, cleanup := range slices.Backward(r.cleanups) {
		err = errors.Join(err, cleanup())
	}
	return err
}

// crowd spawns n parts, and returns a function that waits for them all.
func (r *run) crowd(n int, part func(i int)) (wait func()) {
	waits := make([]func(), n)
	for i := range waits {
		waits[i] = r.spawn(func() { part(i) })
	}
	return func() {
		for _, wait := range waits {
			wait()
		}
	}
}

// each calls do for 0 to n-1, up to width at a time, and waits.
func (r *run) each(n, width int, do func(i int)) {
	var next atomic.Int64
	r.crowd(width, func(int) {
		for {
			i := int(next.Add(1) - 1)
			if i >= n {
				break
			}
			do(i)
		}
	})()
	r.must(nil)
}
