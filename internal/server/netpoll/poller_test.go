package netpoll

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/beat"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
)

const quarters beat.Gap = 25

func runPoller(t *testing.T, interval time.Duration) (p *Poller, stop func()) {
	p, err := NewPoller()
	if err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	p.Follow(beat.New(func() time.Duration { return time.Since(began) }, 4*interval), quarters)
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

func connect(t *testing.T) *sink {
	shorttest.Skip(t)
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	s := &sink{far: must(net.Dial("tcp", l.Addr().String())), ended: make(chan error, 1)}
	s.Conn = Wrap(must(l.Accept()).(*net.TCPConn))
	t.Cleanup(func() { s.far.Close(); s.Close() })
	return s
}

// watch has what comes copied into a writer, or if that is nil into got.
func (s *sink) watch(p *Poller, rank Rank, into io.Writer) error {
	if into == nil {
		into = &s.got
	}
	return p.Watch(s.Conn, rank, func(*Task) bool {
		_, err := io.Copy(into, s.Conn)
		if err != ErrWouldBlock {
			s.ended <- err
		}
		return err != ErrWouldBlock
	})
}

func newSink(t *testing.T, p *Poller, rank Rank, into io.Writer) *sink {
	s := connect(t)
	return must(s, s.watch(p, rank, into))
}

func TestEveryByteIsReadAndThenTheEnd(t *testing.T) {
	p, _ := runPoller(t, time.Millisecond)
	for rank := range deferred {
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

func TestADeadlineFromBeforeTheWatchIsForgotten(t *testing.T) {
	p, _ := runPoller(t, time.Millisecond)
	s := connect(t)
	s.SetDeadline(time.Now())
	if err := s.watch(p, Trusted, nil); err != nil {
		t.Fatal(err)
	}
	s.far.Write([]byte{1})
	s.far.Close()
	if err := <-s.ended; err != nil || s.got.Len() != 1 {
		t.Errorf("read %d bytes, and then %v", s.got.Len(), err)
	}
}

func TestAStoppedPollerWatchesNoMore(t *testing.T) {
	p, stop := runPoller(t, time.Millisecond)
	stop()
	if err := connect(t).watch(p, Trusted, nil); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Watch said %v", err)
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
