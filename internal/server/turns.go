package server

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

// turns runs a replica's work and its log's writes so that neither waits for the other, and a quick write wakes no other thread.
// One goroutine does both. While that is in a write, a second stands in for it, if there is work. journal/asynchronous-writes.md has the gain.
type turns struct {
	waker   waker
	standIn *netpoll.Bell

	woken, writeDue, writing atomic.Bool

	// Invariant: only the goroutine that holds working uses the replica, and none does after a failure.
	working sync.Mutex
	failure error
}

// yieldEvery keeps a write from finding its goroutine overdue. Go's monitor takes the processor from one that is in a system
// call and has not met the scheduler for 10 ms, and then polls every 20 µs for a while. A wait on a Notifier never meets it.
const yieldEvery = 5 * time.Millisecond

type waker interface {
	Notify()
	Wait(time.Duration)
	Close()
}

// wake asks for work to be called. It does not block.
func (t *turns) wake() {
	t.woken.Store(true)
	if t.writing.Load() {
		t.standIn.Notify()
	} else {
		t.waker.Notify()
	}
}

// wakeWriter asks for write to be called. Only work may call it, and only once the last write has done its part.
func (t *turns) wakeWriter() { t.writeDue.Store(true) }

// run returns when the context ends or work fails. work says how soon it must be called again.
func (t *turns) run(ctx context.Context, work func() (time.Duration, error), write func()) error {
	ctx, cancel := context.WithCancel(ctx)
	var standIn sync.WaitGroup
	defer standIn.Wait()
	defer cancel()
	context.AfterFunc(ctx, t.waker.Notify)
	context.AfterFunc(ctx, t.standIn.Notify)
	standIn.Go(func() { t.standInFor(ctx, work) })

	var lastWrite time.Duration
	var yielded time.Time
	for ctx.Err() == nil {
		wait, err := t.take(work)
		if err != nil {
			return err
		}
		due := t.writeDue.Swap(false)
		if !due {
			t.waker.Wait(wait)
			continue
		}
		if time.Since(yielded) >= yieldEvery {
			runtime.Gosched()
			yielded = time.Now()
		}
		t.writing.Store(true)
		if t.woken.Load() || wait < lastWrite { // if it takes longer than the last, a message or the door's tick will wake the other
			t.standIn.Notify()
		}
		began := time.Now()
		write()
		lastWrite = time.Since(began)
		t.writing.Store(false)
	}
	return nil
}

func (t *turns) standInFor(ctx context.Context, work func() (time.Duration, error)) {
	for ctx.Err() == nil {
		t.standIn.Wait(time.Hour)
		for ctx.Err() == nil && t.writing.Load() {
			wait, err := t.take(work)
			if !t.writing.Load() { // the first may have gone to sleep, knowing nothing of this turn
				t.waker.Notify()
			}
			if err != nil {
				return
			}
			t.standIn.Wait(wait)
		}
	}
}

func (t *turns) take(work func() (time.Duration, error)) (wait time.Duration, _ error) {
	t.working.Lock()
	defer t.working.Unlock()
	if t.failure == nil {
		t.woken.Store(false)
		wait, t.failure = work()
	}
	return wait, t.failure
}
