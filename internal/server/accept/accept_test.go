package accept

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/metrics"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newPort(limits Limits, spareFiles int) *Port {
	return NewGate(func() int { return spareFiles }, slog.New(slog.DiscardHandler)).Port(limits)
}

// fill adds strangers that the port is not waiting for, until there is no room. It returns the last.
func fill(p *Port) (last *Stranger) {
	for {
		c, _ := net.Pipe()
		s := &Stranger{Conn: &netpoll.Conn{Conn: c}, port: p}
		if !p.enter(s, 0) {
			return last
		}
		last = s
	}
}

// connect returns both ends of a connection to the port.
func connect(t *testing.T, p *Port) (*Stranger, net.Conn) {
	shorttest.Skip(t)
	l, accepted := must(net.Listen("tcp", "127.0.0.1:0")), make(chan *Stranger)
	go p.Serve(t.Context(), l, func(s *Stranger) { accepted <- s })
	caller := must(net.Dial("tcp", l.Addr().String()))
	t.Cleanup(func() { caller.Close() })
	return <-accepted, caller
}

func TestStallersMakeRoomAndTheBusyDoNot(t *testing.T) {
	p := newPort(Door, ampleFiles)
	last := fill(p)
	if p.enter(&Stranger{}, time.Hour) {
		t.Error("a handshake that waits for its turn was evicted")
	}
	const from = time.Minute
	last.waitingFrom.Store(int64(from))
	if p.enter(&Stranger{}, from+Door.Patience/2) || !p.enter(&Stranger{}, from+Door.Patience) || p.strangers.Len() != Door.Places {
		t.Error("a staller must make room when the port's patience ends, and no sooner")
	}
}

func TestACallerThatHasNotSaidHelloMakesRoomSooner(t *testing.T) {
	s, _ := connect(t, newPort(Door, ampleFiles))
	stalled := func() bool {
		s.waitingFrom.Store(int64(time.Minute))
		return s.stalled(time.Minute+Door.Patience/2, Door.Patience)
	}
	if !stalled() {
		t.Error("a silent caller keeps its place as long as one that is half way through")
	}
	must(s.Write([]byte{0}))
	if stalled() {
		t.Error("a caller that has been answered was not given the port's whole patience")
	}
}

func TestOnlyTheTimeThatTheCallerTakesCountsAgainstIt(t *testing.T) {
	p := newPort(Door, ampleFiles)
	s, caller := connect(t, p)
	// stalled reports whether the caller is found stalled during its next read.
	stalled := func(patience time.Duration) (found bool) {
		s.await(func([]byte) (int, error) {
			found = s.stalled(p.gate.now(), patience)
			return 0, nil
		}, nil)
		return found
	}
	p.gate.started = p.gate.started.Add(-time.Hour) // while the server is at work
	if stalled(time.Hour) {
		t.Error("a caller would be evicted for the time that the server kept it waiting")
	}
	s.await(func([]byte) (int, error) {
		p.gate.started = p.gate.started.Add(-time.Hour)
		return 0, nil
	}, nil)
	caller.Write([]byte{0})
	must(s.Read(make([]byte, 1)))
	if !stalled(time.Hour) {
		t.Error("one more byte made up for an hour's wait")
	}
}

func TestStrangersLeaveMostSpareFiles(t *testing.T) {
	for _, spare := range []int{scarceFiles, 1024, ampleFiles, 1 << 20} {
		taken := 0
		for _, limits := range []Limits{Door, Peer, Monitor} {
			p := newPort(limits, spare)
			if fill(p) == nil {
				t.Errorf("with %d files the %s port has no place", spare, limits.Name)
			}
			taken += p.strangers.Len()
		}
		if taken > min(spare, ampleFiles)/2 {
			t.Errorf("strangers took %d of %d files", taken, spare)
		}
	}
}

func TestAStrangerIsReadOnlySoFar(t *testing.T) {
	for size, want := range map[int]int{1: maxReads, 2 * maxBytes: maxBytes} {
		s, caller := connect(t, newPort(Door, ampleFiles))
		caller.Write(make([]byte, 2*maxBytes))
		got, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, s, make([]byte, size))
		if got != int64(want) || !errors.Is(err, errTooMuch) {
			t.Errorf("in reads of %d: got %d bytes and %v, want %d", size, got, err, want)
		}
	}
}

func TestRefusalsDoNotFillTheLog(t *testing.T) {
	var log bytes.Buffer
	p := NewGate(netpoll.MaxFiles, slog.New(slog.NewTextHandler(&log, nil))).Port(Peer)
	for range 100 {
		p.refuse(&net.TCPAddr{}, io.EOF)
	}
	if lines := strings.Count(log.String(), "\n"); lines != 1 || p.Refused() != 100 {
		t.Errorf("%d refusals made %d lines", p.Refused(), lines)
	}
}

func TestACallerThatLeftWhileItWaitedForItsTurnCostsNoHandshake(t *testing.T) {
	shorttest.Skip(t)
	p := newPort(Door, ampleFiles)
	p.turns = netpoll.NewTurns(1)
	other := netpoll.Turn{Of: p.turns}
	other.Take()
	s, caller := connect(t, p)
	caller.Write([]byte{0})
	caller.Close()
	go func() {
		for !p.turns.Busy() || !s.HungUp() {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(longTurn + time.Millisecond)
		other.Give()
	}()
	if n, err := s.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("TLS was given %d bytes to work on, and the error %v", n, err)
	}
}

func TestAFloodOfOneFailureHidesNoOther(t *testing.T) {
	var log bytes.Buffer
	gate := NewGate(netpoll.MaxFiles, slog.New(slog.NewTextHandler(&log, nil)))
	gate.DeclareMetrics(metrics.NewRegistry())
	p := gate.Port(Door)
	for range 100 {
		p.refuse(&net.TCPAddr{}, io.EOF)
		p.refuse(&net.TCPAddr{}, &identity.Refusal{Reason: identity.Foreign, Err: errors.New(strings.Repeat("x\n", 4000))})
	}
	p.Note(&net.TCPAddr{}, &identity.Refusal{Reason: identity.Revoked, Err: io.EOF})
	if text := log.String(); strings.Count(text, "\n") != 3 || len(text) > 1500 || !strings.Contains(text, "reason=revoked") {
		t.Errorf("the log has:\n%s", text)
	}
	var foreign dto.Metric
	if err := gate.failures.WithLabelValues("door", "foreign").Write(&foreign); err != nil || foreign.Counter.GetValue() != 100 {
		t.Errorf("%v were counted, with error %v", foreign.Counter.GetValue(), err)
	}
}
