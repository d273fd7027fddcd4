//go:build !portable

package netpoll

import (
	"cmp"
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A pass reads untrusted connections for as long as all else took, within these bounds.
	// With a fixed slice, a burst of answers to write would leave votes and pings unread.
	minSlice, maxSlice = time.Millisecond, 25 * time.Millisecond
	// A turn is charged to its share at no more than this, so that a pause of ours is not. Otherwise: the poller
	// loses its processor for 300 ms while it reads one owner; that owner is not read again until each
	// of twenty others has had as long; its votes lie unread until their payments have timed out.
	maxTurnTime, maxTimePerByte = 50 * time.Microsecond, time.Microsecond
	// toldEachPass bounds the time that a pass spends on connections that it does not read.
	toldEachPass = 32
)

// A Poller runs tasks in passes. A quiet one makes a pass as soon as there is a task. A busy one leaves a gap
// between passes. One that cannot keep up takes on more hands, if it may, and its tasks then run at the same time.
type Poller struct {
	crew
	rhythm
	notifier *Notifier
	sets     []unix.PollFd // an epoll set for each rank of connection

	mu      sync.Mutex
	due     [ranks][]*Task
	watches map[int32]*watch // by file
	stopped bool
	// collected is when the epoll sets were last emptied. Whatever they have now has come since.
	collected time.Time
	glancing  []unix.PollFd // Glance's copy of the sets

	// Shares count only while the poller is behind: the last pass left untrusted connections unread.
	behind bool
	least  time.Duration // what the first in line had used; no share saves up by being idle
	// owed is how long the shares alone must decide, to make up for the last pass that took the oldest first.
	owed time.Duration

	round   round
	glanced atomic.Bool // Glance has been called
	lagMeter
}

// A round is the running of one rank's tasks. It is under the poller's lock.
type round struct {
	rank           Rank
	ran, n         int
	ends           time.Time
	sharing, byAge bool
}

// A Task is work for a poller. It must not block.
type Task struct {
	poller *Poller
	rank   Rank
	share  *Share // nil for a deferred task
	run    func()
	got    int  // bytes that it read when it last ran; only the poller uses it
	due    bool // under the poller's lock

	dueSince time.Duration // likewise; it leaves out any rest

	// What is in the socket came after unreadSince, and what was last read from it after readSince. Only the poller uses them.
	// Invariant (termination): bytes keep their age once they are read. Otherwise: TLS reads two batches and empties
	// the socket; the door rests after the first; a third comes; the second passes for as young, and is answered late.
	unreadSince, readSince time.Time

	waiting func(unread time.Duration) // its connection's
	overdue bool                       // it has this turn for its age
	told    bool                       // since it was last read
}

// Unread returns how long ago, at most, the bytes that were last read from a watched connection came. Only the task itself may ask.
func (t *Task) Unread() time.Duration { return time.Since(t.readSince) }

// NewPoller returns a poller, which must be Run.
func NewPoller() (*Poller, error) {
	notifier, err := NewNotifier()
	if err != nil {
		return nil, err
	}
	p := &Poller{rhythm: noRhythm(), notifier: notifier, watches: map[int32]*watch{}, collected: time.Now()}
	for range deferred {
		set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			p.close()
			return nil, os.NewSyscallError("epoll_create", err)
		}
		p.sets = append(p.sets, unix.PollFd{Fd: int32(set), Events: unix.POLLIN})
	}
	p.noteLag(p.collected, nil)
	p.glancing = slices.Clone(p.sets)
	notifier.files = append(notifier.files, p.sets...)
	return p, nil
}

// Deferred returns a task that runs at the end of a pass.
func (p *Poller) Deferred(run func()) *Task { return &Task{poller: p, rank: deferred, run: run} }

// Wake makes the task run once more. It does not block.
func (t *Task) Wake() {
	t.poller.mu.Lock()
	t.queue()
	t.poller.mu.Unlock()
	t.poller.notifier.Notify()
}

func (t *Task) queue() {
	if !t.due {
		t.due = true
		t.dueSince = t.poller.collected.Sub(started)
		t.poller.due[t.rank] = append(t.poller.due[t.rank], t)
	}
}

// Run makes passes until ctx ends, and then closes the watched connections. It
// calls hold before a pass reads and release after, so that answers can leave together.
func (p *Poller) Run(ctx context.Context, hold, release func()) {
	defer p.close()
	defer context.AfterFunc(ctx, p.notifier.Notify)()
	events := make([]unix.EpollEvent, 256)
	var sending time.Duration // in the last pass
	for ctx.Err() == nil {
		if early := p.untilPass(); early > 0 && !p.behind {
			p.notifier.sleep(p.sets[:Trusted], early)
			if p.sets[Prompt].Revents == 0 && p.untilPass() > 0 { // it was only the runtime's signal
				continue
			}
		}
		tasks := p.collect(events)
		if tasks == 0 {
			p.notifier.Wait(p.idleWait())
			tasks = p.collect(events)
		}
		if tasks == 0 {
			continue
		}
		now := time.Now()
		p.beginPass(tasks)
		hold()
		prompt := p.runDue(Prompt, time.Hour)
		p.runDue(Trusted, time.Hour)
		release()
		if prompt > 0 {
			runtime.Gosched() // whom those packets have woken can run on this thread, and need not wait for another to wake
		}
		hold()
		p.runDue(Untrusted, max(minSlice, p.beat.Length()/4, min(sending+time.Since(now), maxSlice)))
		read := time.Now()
		p.runDue(deferred, time.Hour)
		release()
		sending = time.Since(read)
		p.notePass(now, read.Add(sending))
	}
}

// An idle poller must look at its connections many times a second, or after a pause of the process it could not tell how old their bytes are.

// Glance looks for it, so that it need not wake. A goroutine that wakes anyway may call it, and must then go on doing so.
func (p *Poller) Glance() {
	p.glanced.Store(true)
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); !p.stopped && !anyReadable(p.glancing) {
		p.collected = now
		p.noteLag(now, p.due[Untrusted])
	}
}

func (p *Poller) idleWait() time.Duration {
	if p.glanced.Load() {
		return time.Minute
	}
	return maxSleep
}

// collect queues the connections that have news, and returns how many tasks are due.
func (p *Poller) collect(events []unix.EpollEvent) (due int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for _, set := range p.sets {
		// A set gives its oldest news first, and at most one event for each connection. So this is enough, however fast more comes.
		for taken := 0; taken < len(p.watches); taken += len(events) {
			news := takeEvents(set.Fd, events)
			for _, event := range news {
				if w := p.watches[event.Fd]; w != nil {
					w.note(event.Events, p.collected)
				}
			}
			if len(news) < len(events) {
				break
			}
		}
	}
	p.collected = now
	p.noteLag(now, p.due[Untrusted])
	for _, tasks := range p.due {
		due += len(tasks)
	}
	return due
}

// runDue runs the tasks that are due now, in order, until the time is up. It returns how many it ran.
func (p *Poller) runDue(rank Rank, within time.Duration) (ran int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	due := &p.due[rank]
	if len(*due) == 0 {
		p.behind = p.behind && rank != Untrusted
		return 0
	}
	sharing := rank == Untrusted && p.behind
	if sharing {
		p.orderByShare(*due)
	}
	byAge := sharing && p.owed <= 0
	if byAge {
		p.putOldestFirst(*due)
	}
	began := time.Now()
	n := len(*due)
	p.round = round{rank: rank, n: n, ends: began.Add(within), sharing: sharing, byAge: byAge}
	p.mu.Unlock()
	if hands := min(p.Hands(), n); hands > 1 {
		together(hands, func(int) { p.runTasks() })
	} else {
		p.runTasks()
	}
	p.mu.Lock()
	ran = p.round.ran
	if byAge {
		p.owed = time.Since(began)
	} else if sharing {
		p.owed -= time.Since(began)
	}
	if rank == Untrusted {
		p.behind = ran < n
	}
	left := copy(*due, (*due)[ran:])
	clear((*due)[left:])
	*due = (*due)[:left]
	if rank == Untrusted {
		p.tellWaiting(*due)
	}
	return ran
}

// tellWaiting is for the connections that a pass has left unread. It lets go of the poller's lock meanwhile.
func (p *Poller) tellWaiting(left []*Task) {
	var waiting []*Task
	for _, task := range left {
		if len(waiting) < toldEachPass && task.waiting != nil && !task.told && p.collected.Sub(task.unreadSince) >= LongWait {
			task.told = true
			waiting = append(waiting, task)
		}
	}
	p.mu.Unlock()
	defer p.mu.Lock()
	for _, task := range waiting {
		task.waiting(time.Since(task.unreadSince))
	}
}

// runTasks is one hand's part in a round.
func (p *Poller) runTasks() {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := &p.round
	for now := time.Now(); r.ran < r.n && (r.ran == 0 || now.Before(r.ends)); {
		task, began := p.due[r.rank][r.ran], now
		r.ran++
		task.due = false
		task.overdue = r.byAge && now.Sub(task.unreadSince) >= LongWait
		p.mu.Unlock()
		task.run()
		p.mu.Lock()
		now = time.Now()
		if r.sharing {
			task.share.used += min(now.Sub(began), maxTurnTime+time.Duration(task.got)*maxTimePerByte)
		}
	}
}

// orderByShare takes a list that is not empty. Each owner's tasks stay in their order.
func (p *Poller) orderByShare(due []*Task) {
	for _, task := range due {
		task.share.used = max(task.share.used, p.least)
	}
	slices.SortStableFunc(due, func(a, b *Task) int { return cmp.Compare(a.share.used, b.share.used) })
	p.least = due[0].share.used
}

// putOldestFirst moves only the tasks that have waited long.
func (p *Poller) putOldestFirst(due []*Task) {
	waited := func(t *Task) time.Duration { return max(p.collected.Sub(t.unreadSince), LongWait) }
	slices.SortStableFunc(due, func(a, b *Task) int { return cmp.Compare(waited(b), waited(a)) })
}

func (p *Poller) close() {
	p.mu.Lock()
	watches := p.watches
	p.watches = nil
	p.stopped = true
	p.mu.Unlock()
	for _, w := range watches {
		_ = w.Close() // only a socket
	}
	for rank := range deferred {
		p.runDue(rank, time.Hour)
	}
	for _, set := range p.sets {
		unix.Close(int(set.Fd))
	}
	p.notifier.Close()
}
