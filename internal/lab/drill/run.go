package drill

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/history"
	"github.com/tollgate-clearing/tollgate/internal/lab/local"
)

// A run is one drill in progress. As in a test, a step that cannot be done ends
// the script, so that scripts need not pass errors along.
type run struct {
	Options
	ctx   context.Context
	abort context.CancelCauseFunc
	began time.Time

	cluster *local.Cluster
	load    *load
	probe   *prober

	mu       sync.Mutex
	result   Result
	recorder *history.Writer // of the script's own terminals
	clients  []func()        // each ends one of those terminals
	opened   uint64          // how many accounts they have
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

// inject counts a fault that has just been delivered.
func (r *run) inject(format string, args ...any) {
	r.say(format, args...)
	r.count(1)
}

// count adds faults or lies that are too many to tell one by one.
func (r *run) count(injected int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Injected += injected
}

// violate records a broken promise that the history alone would not show.
func (r *run) violate(format string, args ...any) {
	r.say("VIOLATION: "+format, args...)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Violations++
	r.result.Breaches = append(r.result.Breaches, fmt.Sprintf(format, args...))
}

// figure reports a number, to three decimal places.
func (r *run) figure(key string, value float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Figures[key] = math.Round(1000*value) / 1000
}

// atMost and atLeast report a figure that has a target.
func (r *run) atMost(key string, value, target float64) {
	r.target(key, value, value <= target, "at most", target)
}

func (r *run) atLeast(key string, value, target float64) {
	r.target(key, value, value >= target, "at least", target)
}

func (r *run) target(key string, value float64, met bool, bound string, target float64) {
	r.figure(key, value)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !met {
		r.result.Missed = append(r.result.Missed, fmt.Sprintf("%s is %v, and should be %s %v", key, r.result.Figures[key], bound, target))
	}
}

func ms(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// startCluster starts the run's cluster.
func (r *run) startCluster(options local.Options) {
	options.Binary = r.Binary
	if r.Dir != "" {
		options.Dir = filepath.Join(r.Dir, "cluster")
	}
	var err error
	r.cluster, err = local.Start(r.ctx, options)
	r.must(err)
	r.cleanups = append(r.cleanups, r.cluster.Close)
	r.figure("servers", float64(r.cluster.Topology.Servers()))
	r.say("%d shards on %d servers are up", r.cluster.Topology.Shards(), r.cluster.Topology.Servers())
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
