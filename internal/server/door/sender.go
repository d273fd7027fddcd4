package door

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/beat"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

const (
	// A session that is owed busyFrom answers or more is written to once in a
	// beat. Any other has little to gather, and never waits.
	busyFrom = 4
	// maxIdleWriters is how many writers wait for more work, keeping their grown stacks.
	maxIdleWriters = 32
)

// A sender decides when, and on which goroutine, each outbox is written. An
// outbox is in each list at most once, so the sessions bound them.
type sender struct {
	pacer  *netpoll.Task
	poller *netpoll.Poller // nil in a simulation

	mu       sync.Mutex // taken after any outbox's
	holders  int
	passing  bool      // the poller holds
	gathered []*outbox // until the next Release
	booked   []booking

	// Writers are for outboxes that may block. One that a terminal blocks holds
	// up nobody else: another is started.
	work chan *outbox
	stop <-chan struct{}
	idle atomic.Int32
}

// Hold lets what is answered or pushed gather until Release, so that a terminal
// gets it in one write. Nothing that blocks may come between the two.
func (d *Door) Hold() {
	d.sender.mu.Lock()
	defer d.sender.mu.Unlock()
	d.sender.holders++
}

// Release sends what has gathered, even if others still hold, unless the poller is about to. It does not block.
func (d *Door) Release() {
	s := &d.sender
	s.mu.Lock()
	s.holders--
	s.writeAndUnlock()
}

// BeginPass is the poller's Hold. Nothing is written until EndPass, so that the calls which it reads are in time for the leaders' step.
func (d *Door) BeginPass() {
	d.sender.mu.Lock()
	defer d.sender.mu.Unlock()
	d.sender.passing = true
}

// EndPass is the poller's Release.
func (d *Door) EndPass() {
	s := &d.sender
	s.mu.Lock()
	s.passing = false
	s.writeAndUnlock()
}

// send writes an outbox now, or at the next Release.
func (s *sender) send(o *outbox) {
	s.mu.Lock()
	s.gathered = append(s.gathered, o)
	if s.holders > 0 {
		s.mu.Unlock()
		return
	}
	s.writeAndUnlock()
}

func (s *sender) writeAndUnlock() {
	if len(s.gathered) == 0 || s.passing {
		s.mu.Unlock()
		return
	}
	w := scratches.Get().(*scratch)
	defer scratches.Put(w)
	w.outboxes, s.gathered = s.gathered, w.outboxes[:0]
	s.mu.Unlock()
	s.writeAll(w.outboxes, w)
	clear(w.outboxes)
}

// A booking is an outbox that the pacer is to write, at a time on the beat's clock.
type booking struct {
	outbox *outbox
	at     time.Duration
}

// book has the pacer write a busy session's outbox, and reports true, unless its last batch was long enough ago.
func (s *sender) book(o *outbox, ago time.Duration) bool {
	if s.poller == nil {
		return false
	}
	b := s.poller.Beat()
	wait := b.Of(beat.Deliver) - ago
	if wait <= 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.booked = append(s.booked, booking{o, b.Now() + wait})
	if len(s.booked) == 1 {
		s.pacer.Wake()
	}
	return true
}

// keepPace serves the busy sessions that are due, in a pass that the poller makes anyway.
// Each keeps its own time. Otherwise one pass would write to them all, while Raft's packets lay unread.
func (s *sender) keepPace() {
	w := scratches.Get().(*scratch)
	defer scratches.Put(w)
	w.outboxes = w.outboxes[:0]
	now := s.poller.Beat().Now()
	s.mu.Lock()
	for _, b := range s.booked {
		if b.at <= now {
			w.outboxes = append(w.outboxes, b.outbox)
		}
	}
	s.booked = slices.DeleteFunc(s.booked, func(b booking) bool { return b.at <= now })
	if len(s.booked) > 0 {
		s.pacer.Wake()
	}
	s.mu.Unlock()
	s.writeAll(slices.DeleteFunc(w.outboxes, func(o *outbox) bool { return !o.keepBooking() }), w)
	clear(w.outboxes)
}

// writeAll shares the writing among the poller's hands, if it has several.
func (s *sender) writeAll(outboxes []*outbox, w *scratch) {
	if s.poller == nil || s.poller.Hands() == 1 {
		for _, o := range outboxes {
			s.write(o, w)
		}
		return
	}
	netpoll.Divide(s.poller, outboxes, func(some []*outbox) {
		own := scratches.Get().(*scratch)
		defer scratches.Put(own)
		for _, o := range some {
			s.write(o, own)
		}
	})
}

// write sends one batch here and now if it can, since waking a writer costs more
// than the write. What remains is a writer's, so that no terminal keeps this goroutine.
func (s *sender) write(o *outbox, w *scratch) {
	if carrier := o.session.carrier; !carrier.mayBlock() {
		o.write(w)
		if !carrier.mayBlock() && !o.again() {
			return
		}
	}
	if clock := o.session.door.clock; clock != nil {
		clock.After(0, func() { s.send(o) })
		return
	}
	select {
	case s.work <- o:
	default:
		go s.runWriter(o)
	}
}

func (s *sender) runWriter(o *outbox) {
	for w := new(scratch); o != nil; o = s.next() {
		o.catchUp() // with the batch that made it a writer's
		for more := true; more; more = o.again() {
			o.write(w)
			w.encoder.shrink()
			o.catchUp()
		}
	}
}

func (s *sender) next() *outbox {
	defer s.idle.Add(-1)
	if s.idle.Add(1) > maxIdleWriters {
		return nil
	}
	select {
	case o := <-s.work:
		return o
	case <-s.stop:
		return nil
	}
}

// A scratch is the memory that writing needs, so that sessions keep none.
type scratch struct {
	outboxes []*outbox
	mail     mail
	encoder  encoder
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}
