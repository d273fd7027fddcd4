package loadclient

import (
	"container/heap"
	"sync"
	"time"
)

// An Agenda runs short functions at given times, all on one goroutine. The
// runtime's timers start a goroutine each, whose stack then has to grow.
type Agenda struct {
	epoch time.Time
	wake  chan struct{}

	mu      sync.Mutex
	entries entries
	closed  bool
}

// NewAgenda starts an agenda. The caller must Close it.
func NewAgenda() *Agenda {
	a := &Agenda{epoch: time.Now(), wake: make(chan struct{}, 1)}
	go a.run()
	return a
}

func (a *Agenda) now() time.Duration { return time.Since(a.epoch) }

// After runs do after a delay. It must not block.
func (a *Agenda) After(delay time.Duration, do func()) { a.at(a.now()+delay, do) }

func (a *Agenda) at(at time.Duration, do func()) {
	a.mu.Lock()
	first := len(a.entries) == 0 || at < a.entries[0].at
	a.entries = append(a.entries, entry{at, do})
	heap.Fix(&a.entries, len(a.entries)-1) // Push would allocate
	a.mu.Unlock()
	if first {
		a.rouse()
	}
}

// Close drops whatever has yet to run.
func (a *Agenda) Close() {
	a.mu.Lock()
	a.closed = true
	a.mu.Unlock()
	a.rouse()
}

func (a *Agenda) rouse() {
	select {
	case a.wake <- struct{}{}:
	default:
	}
}

func (a *Agenda) run() {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		do, wait, open := a.next()
		switch {
		case !open:
			return
		case do != nil:
			do()
		default:
			timer.Reset(wait)
			select {
			case <-timer.C:
			case <-a.wake:
			}
		}
	}
}

// next takes a function that is due, or else says how long to wait.
func (a *Agenda) next() (do func(), wait time.Duration, open bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.entries) == 0 {
		return nil, time.Hour, !a.closed
	}
	wait = a.entries[0].at - a.now()
	if wait <= 0 {
		do = a.entries[0].do
		heap.Pop(&a.entries)
	}
	return do, wait, !a.closed
}

type entry struct {
	at time.Duration
	do func()
}

// entries is a heap, earliest first.
type entries []entry

func (e entries) Len() int           { return len(e) }
func (e entries) Less(i, j int) bool { return e[i].at < e[j].at }
func (e entries) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *entries) Push(x any)        { *e = append(*e, x.(entry)) }

// Pop returns nothing, since the caller has read the top already.
func (e *entries) Pop() any {
	last := len(*e) - 1
	(*e)[last] = entry{}
	*e = (*e)[:last]
	return nil
}
