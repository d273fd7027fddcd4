package sim

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A thread is a goroutine of a process that takes turns with the world's. The
// replica's side is one, and so is each save and each flush of its rows.
//
// Invariant (replay): at most one thread runs at a time, and only while the world waits for it.
type thread struct {
	resume, yield chan struct{}
	asleep        atomic.Bool
	alarm         uint64 // only the latest one counts
	// lag is added to its next sync: a flush has much more to write than the log does.
	lag time.Duration
}

// threads are those of one process.
type threads struct {
	all     []*thread // oldest first
	main    *thread   // the replica's side
	running *thread   // or the last that ran
	// yielding is set while the main thread waits for another to end.
	yielding bool
	// beginning keeps a flush from giving its turn back before the call that starts it has returned.
	beginning sync.Mutex
}

// spawn returns a thread that will begin work after a delay.
func (p *process) spawn(delay time.Duration, work func()) *thread {
	t := &thread{resume: make(chan struct{}), yield: make(chan struct{})}
	p.all = append(p.all, t)
	go func() {
		<-t.resume
		defer close(t.yield)
		defer p.retire(t)
		defer func() { p.world.notePanic(recover()) }() // by then it may have been resumed in another world
		work()
	}()
	p.setAlarm(t, delay)
	return t
}

func (p *process) retire(t *thread) {
	p.all = slices.DeleteFunc(p.all, func(other *thread) bool { return other == t })
	t.alarm++
	p.endYield()
}

// endYield has the main thread look again at what it waits for.
func (p *process) endYield() {
	if p.yielding {
		p.setAlarm(p.main, 0)
	}
}

func (p *process) setAlarm(t *thread, d time.Duration) {
	t.alarm++
	alarm := t.alarm
	p.after(d, func() {
		if alarm == t.alarm {
			p.giveTurn(t)
			p.runOutIfDead()
		}
	})
}

func (p *process) giveTurn(t *thread) {
	p.running = t
	t.resume <- struct{}{}
	<-t.yield
}

// runOutIfDead lets a dead process's threads end. The main one goes last, since it waits for the others.
func (p *process) runOutIfDead() {
	for p.dead && len(p.all) > 0 {
		p.giveTurn(p.all[len(p.all)-1])
	}
}

// park gives the running thread's turn back. Pebble's goroutines call it too, for the thread that waits for them.
func (p *process) park() {
	p.beginning.Lock()
	t := p.running
	p.beginning.Unlock()
	wasAsleep := t.asleep.Swap(true)
	if wasAsleep {
		panic("sim: Pebble uses the disk of its own accord, so the run cannot repeat")
	}
	t.yield <- struct{}{}
	<-t.resume
	t.asleep.Store(false)
}

func (p *process) sleep(d time.Duration) {
	p.setAlarm(p.running, d)
	p.park()
}

// A scheduler is a process as its store.Scheduler.
type scheduler struct{ *process }

// Go holds a save back for a random time. Until then none of it can be read.
func (s scheduler) Go(work func()) {
	s.spawn(s.delay(s.world.saveTime), work)
}

func (s scheduler) delay(usually time.Duration) time.Duration {
	if s.dead {
		return 0
	}
	return s.rowsLag + s.world.between(0, usually+s.rowsSlowness)
}

// Begin gives a flush a thread, which stops inside each of its syncs.
func (s scheduler) Begin(start func() <-chan struct{}) {
	flush := s.spawn(0, func() {
		s.beginning.Lock()
		ended := start()
		s.beginning.Unlock()
		<-ended
	})
	flush.lag = s.delay(s.world.flushTime)
	s.inDisk = true
	s.sleep(0) // so that the new thread has its first turn
}

func (s scheduler) Sleep(d time.Duration) { s.sleep(d) }

func (s scheduler) Yield(done func() bool) {
	for !done() {
		s.inDisk, s.yielding = true, true
		s.park()
		s.yielding = false
	}
}
