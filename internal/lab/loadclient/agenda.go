package loadclient

import (
	"container/heap"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

// mostInTurn functions are run between two readings of the sockets.
const mostInTurn = 1024

// A thrifty agenda wakes every thriftyPeriod, and the kernel's slack. Its work counts towards that, so a busy one rests less.
const thriftyPeriod = 900 * time.Microsecond

// An Agenda reads its lines' connections, and runs short functions at given times, all on one goroutine.
// A goroutine for each connection has a stack that is never in the cache, and makes two calls for each read.
type Agenda struct {
	epoch   time.Time
	poller  *netpoll.Driven
	thrifty atomic.Bool
	// dialling counts its lines' attempts to connect. They have goroutines of their own, which need the processor whenever the agenda does not.
	dialling atomic.Int32

	mu      sync.Mutex
	entries entries
	closed  bool
}

// NewAgenda starts an agenda. The caller must Close it.
func NewAgenda() (*Agenda, error) {
	poller, err := netpoll.NewDriven()
	if err != nil {
		return nil, err
	}
	a := &Agenda{epoch: time.Now(), poller: poller}
	go a.run()
	return a, nil
}

// BeThrifty makes the agenda wake about once a millisecond, and not for each packet. What it hears is then up to that much later.
// It is for a load that takes processor time from the servers: see journal/load-generator.md.
func (a *Agenda) BeThrifty() { a.thrifty.Store(true) }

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
		a.poller.Rouse()
	}
}

// Close drops whatever has yet to run, and every connection.
func (a *Agenda) Close() {
	a.mu.Lock()
	a.closed = true
	a.mu.Unlock()
	a.poller.Rouse()
}

func (a *Agenda) run() {
	defer a.poller.Close()
	var woke time.Duration
	for {
		a.poller.Pass()
		switch wait, open := a.runDue(); {
		case !open:
			return
		case wait <= 0:
			runtime.Gosched()
		case a.thrifty.Load():
			a.poller.Doze(woke+thriftyPeriod-a.now(), a.dialling.Load() == 0)
			woke = a.now()
			runtime.Gosched() // so that what woke with it is sent in this pass
		default:
			a.poller.Wait(wait)
		}
	}
}

// runDue runs what was due when it began, and says how long to wait for more.
func (a *Agenda) runDue() (wait time.Duration, open bool) {
	now := a.now()
	for range mostInTurn {
		next, open := a.takeDue(now)
		if !open || next.do == nil {
			return max(next.at-a.now(), 1), open
		}
		next.do()
	}
	return 0, true
}

// takeDue takes the first entry if it is due, and otherwise returns only its time.
func (a *Agenda) takeDue(now time.Duration) (next entry, open bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case len(a.entries) == 0:
		next.at = now + time.Hour
	case a.entries[0].at > now:
		next.at = a.entries[0].at
	default:
		next = a.entries[0]
		heap.Pop(&a.entries)
	}
	return next, !a.closed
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
