package socket

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func runPoller(t *testing.T, beat time.Duration) (p *Poller, stop func()) {
	p, err := NewPoller(beat)
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	running.Go(func() { p.Run(ctx, func() {}, func() {}) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return p, stop
}

// A sink is a watched connection, and the far end that writes to it.
type sink struct {
	*Conn
	far   net.Conn
	got   bytes.Buffer
	ended chan error
}

func newSink(t *testing.T, p *Poller, rank Rank, into io.Writer) *sink {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	s := &sink{ended: make(chan error, 1)}
	s.far, _ = net.Dial("tcp", l.Addr().String())
	t.Cleanup(func() { s.far.Close() })
	near, _ := l.Accept()
	if s.Conn = Wrap(near.(*net.TCPConn)); into == nil {
		into = &s.got
	}
	err = p.Watch(s.Conn, rank, func(*Task) bool {
		_, err := io.Copy(into, s.Conn)
		if err != ErrDry {
			s.ended <- err
		}
		return err != ErrDry
	})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEveryByteIsReadAndThenTheEnd(t *testing.T) {
	p, _ := runPoller(t, time.Millisecond)
	for rank := range chore {
		for _, size := range []int{0, 1, 16 << 10, 3 << 20} { // the end comes with the last bytes, or several turns later
			sent := make([]byte, size)
			rand.NewChaCha8([32]byte{}).Read(sent)
			s := newSink(t, p, rank, nil)
			s.far.Write(sent)
			s.far.Close()
			if err := <-s.ended; err != nil || !bytes.Equal(s.got.Bytes(), sent) {
				t.Errorf("rank %d read %d bytes of %d, and then %v", rank, s.got.Len(), size, err)
			}
		}
	}
}

func TestAWriteWaitsForRoomOrForClose(t *testing.T) {
	p, _ := runPoller(t, time.Millisecond)
	s, much, wrote := newSink(t, p, Trusted, nil), make([]byte, 32<<20), make(chan error)
	go func() {
		for range 2 {
			_, err := s.Write(much)
			wrote <- err
		}
	}()
	io.CopyN(io.Discard, s.far, int64(len(much)))
	if err := <-wrote; err != nil {
		t.Fatal(err)
	}
	s.Close()
	if err, read := <-wrote, <-s.ended; !errors.Is(err, net.ErrClosed) || !errors.Is(read, net.ErrClosed) {
		t.Fatalf("after Close, the write ended with %v and the read with %v", err, read)
	}
}

type writerFunc func([]byte)

func (f writerFunc) Write(b []byte) (int, error) { f(b); return len(b), nil }

func TestACrowdOfSlowReadsDoesNotKeepATrustedOneWaiting(t *testing.T) {
	p, _ := runPoller(t, time.Millisecond)
	const crowd = 40
	var served atomic.Int64
	queued, after := make(chan struct{}), make(chan int64, 1)
	trusted := newSink(t, p, Trusted, writerFunc(func([]byte) { after <- served.Load() }))
	var sinks []*sink
	for range crowd {
		sinks = append(sinks, newSink(t, p, Untrusted, writerFunc(func([]byte) {
			if <-queued; served.Add(1) == 3 {
				trusted.far.Write([]byte{1})
			}
			time.Sleep(2 * slice)
		})))
	}
	for _, s := range sinks {
		s.far.Write([]byte{1})
	}
	close(queued)
	if n := <-after; n > crowd/2 {
		t.Errorf("the trusted connection spoke after 3 of the crowd, and was read after %d", n)
	}
}

func TestABusyPollerKeepsToItsBeat(t *testing.T) {
	const beat = 10 * time.Millisecond
	p, _ := runPoller(t, beat)
	var passes atomic.Int64
	var again *Task
	again = p.Chore(func() { passes.Add(1); again.Wake() })
	began := time.Now()
	again.Wake()
	time.Sleep(20 * beat)
	// The runtime's signals end a few sleeps early, so the bound is loose. Without the beat there are thousands.
	if n, most := passes.Load(), burst+4*int64(time.Since(began)/beat); n > most {
		t.Errorf("%d passes, want at most %d", n, most)
	}
}

func TestAStoppedPollerClosesAllAndGivesItsProcessorBack(t *testing.T) {
	before := runtime.GOMAXPROCS(0)
	p, stop := runPoller(t, time.Millisecond)
	s := newSink(t, p, Untrusted, nil)
	stop()
	if _, err := s.far.Read(make([]byte, 1)); err != io.EOF || <-s.ended == nil || runtime.GOMAXPROCS(0) != before {
		t.Errorf("the far end read %v, and there are %d processors where there were %d", err, runtime.GOMAXPROCS(0), before)
	}
}
