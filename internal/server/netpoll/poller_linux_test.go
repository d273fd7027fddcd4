//go:build !portable

package netpoll

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
)

type writerFunc func([]byte)

func (f writerFunc) Write(b []byte) (int, error) { f(b); return len(b), nil }

func TestACrowdOfSlowReadsDoesNotKeepATrustedOneWaiting(t *testing.T) {
	expectToPassACrowd(t, Trusted, nil)
}

func TestABusyPollerKeepsToItsInterval(t *testing.T) {
	shorttest.Skip(t)
	const interval = 10 * time.Millisecond
	p, _ := runPoller(t, interval)
	var passes atomic.Int64
	var again *Task
	again = p.Deferred(func() { passes.Add(1); again.Wake() })
	began := time.Now()
	again.Wake()
	time.Sleep(20 * interval)
	// Without the beat there are thousands.
	if n, most := passes.Load(), burstBeats*quietPasses+2*int64(time.Since(began)/interval); n > most {
		t.Errorf("%d passes, want at most %d", n, most)
	}
}

func TestOneOwnersCrowdDoesNotKeepAnothersConnectionWaiting(t *testing.T) {
	expectToPassACrowd(t, Untrusted, new(Share))
}

func TestAPauseOfThePollerIsNotChargedToTheOwnerThatItWasReading(t *testing.T) {
	shorttest.Skip(t)
	p := &Poller{behind: true}
	unlucky, other := new(Share), new(Share)
	var order []*Share
	queue := func(owner *Share, takes time.Duration) {
		task := &Task{poller: p, rank: Untrusted, share: owner}
		task.run = func() {
			task.got = 100
			order = append(order, owner)
			time.Sleep(takes)
		}
		task.queue()
	}
	queue(unlucky, 200*time.Millisecond)
	for range 3 {
		queue(other, time.Millisecond)
	}
	p.runDue(Untrusted, time.Hour)

	p.behind = true
	order = nil
	queue(other, 0)
	queue(unlucky, 0)
	p.runDue(Untrusted, time.Hour)
	if order[0] != unlucky {
		t.Errorf("an owner that had one turn was charged %v, and one that had three %v", unlucky.used, other.used)
	}
}

func TestUnreadCountsFromWhenTheBytesCame(t *testing.T) {
	shorttest.Skip(t)
	p := must(NewPoller())
	defer p.close()
	events := make([]unix.EpollEvent, 2) // fewer than there are connections
	sinks, unread := make([]*sink, 5), make([]time.Duration, 5)
	for i := range sinks {
		sinks[i] = connect(t)
		must(0, p.Watch(sinks[i].Conn, Untrusted, func(task *Task) bool {
			_, err := io.Copy(&sinks[i].got, sinks[i].Conn)
			unread[i] = task.Unread()
			return err != ErrWouldBlock
		}))
	}
	p.runDue(Untrusted, time.Hour)
	const pause = 20 * time.Millisecond
	time.Sleep(pause) // idle, which does not count

	lastLook := time.Now()
	p.collect(events)
	for range 2 { // later bytes do not make the first younger
		for _, s := range sinks {
			s.far.Write([]byte{1})
			s.awaitBytes()
		}
		time.Sleep(pause)
		p.collect(events)
	}
	p.runDue(Untrusted, time.Hour)
	for i, got := range unread {
		if most := time.Since(lastLook); got < 2*pause || got > most {
			t.Errorf("connection %d was unread for %v, want %v to %v", i, got, 2*pause, most)
		}
	}
}

// awaitBytes returns once the kernel has something for a watched connection.
func (s *sink) awaitBytes() {
	files := []unix.PollFd{{Fd: int32(s.watched.(*watch).fd), Events: unix.POLLIN}}
	for files[0].Revents == 0 {
		unix.Poll(files, -1)
	}
}

func TestWhatHasLongLainUnreadGoesFirstForHalfOfTheTime(t *testing.T) {
	shorttest.Skip(t)
	p := &Poller{behind: true, collected: time.Now()}
	heavy, light := &Share{used: time.Hour}, new(Share)
	var order string
	queue := func(name string, owner *Share, unread time.Duration) {
		task := &Task{poller: p, rank: Untrusted, share: owner, unreadSince: p.collected.Add(-unread)}
		task.run = func() {
			order += name
			time.Sleep(time.Millisecond)
		}
		task.queue()
	}
	queue("c", heavy, LongWait)
	queue("b", heavy, 2*LongWait)
	queue("a", heavy, 3*LongWait)
	for range 3 {
		queue("-", light, 0)
	}
	p.runDue(Untrusted, 1) // one turn
	if p.owed < time.Millisecond {
		t.Errorf("a turn of a millisecond left the shares owed %v", p.owed)
	}
	p.owed = time.Millisecond // however long it really took
	p.runDue(Untrusted, 1)
	p.runDue(Untrusted, time.Hour)
	if want := "a-b--c"; order != want {
		t.Errorf("the order was %s, want %s", order, want)
	}
}

func TestAConnectionThatHasLongLainUnreadIsToldSoOnce(t *testing.T) {
	p := &Poller{collected: time.Now()}
	told := map[string][]time.Duration{}
	for _, c := range []struct {
		name   string
		unread time.Duration
	}{{"read", 3 * LongWait}, {"read next", 3 * LongWait}, {"old", 2 * LongWait}, {"young", LongWait / 2}} {
		task := &Task{poller: p, rank: Untrusted, share: new(Share), unreadSince: p.collected.Add(-c.unread), run: func() { time.Sleep(time.Microsecond) }}
		task.waiting = func(unread time.Duration) { told[c.name] = append(told[c.name], unread) }
		task.queue()
	}
	p.runDue(Untrusted, 1) // one turn
	p.runDue(Untrusted, 1)
	if len(told["read"])+len(told["young"]) > 0 || len(told["old"]) != 1 || told["old"][0] < 2*LongWait {
		t.Errorf("they were told %v", told)
	}
}

func TestAPollerThatCannotKeepUpTakesOnHandsAndLetsThemGo(t *testing.T) {
	shorttest.Skip(t)
	p, _ := runPoller(t, time.Millisecond)
	p.AllowHands(4)
	var running, most atomic.Int64
	var rest atomic.Bool
	tasks := make([]*Task, 8)
	for i := range tasks {
		var mine atomic.Int64
		tasks[i] = p.Deferred(func() {
			if mine.Add(1) > 1 {
				t.Error("a task runs twice at once")
			}
			now := running.Add(1)
			time.Sleep(time.Millisecond)
			most.Store(max(most.Load(), now))
			running.Add(-1)
			mine.Add(-1)
			if !rest.Load() {
				tasks[i].Wake()
			}
		})
	}
	for _, task := range tasks {
		task.Wake()
	}
	await := func(what string, done func() bool) {
		for began := time.Now(); !done(); time.Sleep(shift) {
			p.Deferred(func() {}).Wake()
			if time.Since(began) > time.Minute {
				t.Fatalf("%s: it has %d hands", what, p.Hands())
			}
		}
	}
	await("four tasks never ran at once", func() bool { return most.Load() >= 4 })
	rest.Store(true)
	await("it is idle", func() bool { return p.Hands() == 1 })
	if most.Load() > 4 {
		t.Errorf("%d ran at once", most.Load())
	}
}

func TestAGlanceMakesOnlyLaterBytesYounger(t *testing.T) {
	p, s := must(NewPoller()), connect(t)
	defer p.close()
	var unread time.Duration
	must(0, p.Watch(s.Conn, Untrusted, func(task *Task) bool {
		_, err := io.Copy(&s.got, s.Conn)
		unread = task.Unread()
		return err != ErrWouldBlock
	}))
	pass := func() {
		p.collect(make([]unix.EpollEvent, 2))
		p.runDue(Untrusted, time.Hour)
	}
	pass()
	const pause = 20 * time.Millisecond
	time.Sleep(pause)
	lastEmpty := time.Now()
	p.Glance()
	s.far.Write([]byte{1})
	s.awaitBytes()
	time.Sleep(pause)
	p.Glance()
	pass()
	if most := time.Since(lastEmpty); unread < pause || unread > most {
		t.Errorf("it was unread for %v, want %v to %v", unread, pause, most)
	}
}

// expectToPassACrowd has a connection speak while a crowd of slow ones is being read. Those share an owner, unless that is nil.
func expectToPassACrowd(t *testing.T, rank Rank, owner *Share) {
	shorttest.Skip(t)
	p, _ := runPoller(t, time.Millisecond)
	const crowd = 40
	var served atomic.Int64
	queued, after := make(chan struct{}), make(chan int64, 1)
	other := newSink(t, p, rank, writerFunc(func([]byte) { after <- served.Load() }))
	var sinks []*sink
	for range crowd {
		s := connect(t)
		s.Share = owner
		sinks = append(sinks, must(s, s.watch(p, Untrusted, writerFunc(func([]byte) {
			<-queued
			if served.Add(1) == 3 {
				other.far.Write([]byte{1})
			}
			time.Sleep(2 * minSlice)
		}))))
	}
	for _, s := range sinks {
		s.far.Write([]byte{1})
	}
	close(queued)
	if n := <-after; n > crowd/2 {
		t.Errorf("the other connection spoke after 3 of the crowd, and was read after %d", n)
	}
}
