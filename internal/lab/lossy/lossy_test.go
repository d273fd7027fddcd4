package lossy

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

// A receiver notes what arrived, and when the last of it did.
type receiver struct {
	got string
	at  time.Time
}

func (r *receiver) Write(b []byte) (int, error) {
	r.got += string(b)
	r.at = time.Now()
	return len(b), nil
}

func (r *receiver) Close() error { return nil }

func TestWhatIsSentInTheDarkArrivesInOrderAtARetransmission(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name        string
		dark, every time.Duration
		writes      int
		opening     bool
		want        time.Duration
	}{
		{name: "no fault", writes: 1},
		{name: "a lone packet", dark: ms, writes: 1, want: 200 * ms},
		{name: "the next packet reveals the loss", dark: ms, every: 30 * ms, writes: 2, want: 30 * ms},
		{name: "the window is used up", dark: 15 * ms, every: ms, writes: 20, want: 200 * ms},
		{name: "nothing is sent after a timeout", dark: 250 * ms, every: 300 * ms, writes: 2, want: 600 * ms},
		{name: "the timeout doubles", dark: 700 * ms, writes: 1, want: 1400 * ms},
		{name: "a new connection", dark: ms, writes: 1, opening: true, want: time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				began, far := time.Now(), new(receiver)
				l := &line{
					loses:   func() bool { return time.Since(began) < c.dark },
					socket:  func() (io.WriteCloser, error) { return far, nil },
					opening: c.opening,
				}
				const letters = "abcdefghijklmnopqrstuvwxyz"
				for i := range c.writes {
					if b := []byte{letters[i]}; !l.take(b) {
						far.Write(b)
					}
					time.Sleep(c.every)
				}
				time.Sleep(time.Minute)
				l.mu.Lock()
				defer l.mu.Unlock()
				if took := far.at.Sub(began); far.got != letters[:c.writes] || took != c.want || l.stalled {
					t.Errorf("%q arrived after %v, not %v; stalled: %t", far.got, took, c.want, l.stalled)
				}
			})
		})
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAFaultHoldsBothWaysOfItsOwnPathsOnly(t *testing.T) {
	shorttest.Skip(t)
	const caller, callee, third = 1, 2, 3
	for _, c := range []struct {
		from  End
		fault Fault
		held  bool
	}{
		{caller, Fault{callee, Everyone, 1}, true},
		{caller, Fault{caller, Everyone, 1}, true},
		{caller, Fault{caller, callee, 1}, true},
		{caller, Fault{callee, caller, 1}, true},
		{caller, Fault{callee, caller, 0}, false},
		{caller, Fault{callee, third, 1}, false},
		{caller, Fault{callee, Terminals, 1}, false},
		{caller, Fault{third, Everyone, 1}, false},
		{Terminals, Fault{callee, Everyone, 1}, true},
		{Terminals, Fault{callee, Terminals, 1}, true},
		{Terminals, Fault{callee, caller, 1}, false},
		{Terminals, Fault{third, Terminals, 1}, false},
	} {
		n, listener := must(New()), must(net.Listen("tcp", "127.0.0.1:0"))
		if err := n.Listens(callee, listener.Addr().String()); err != nil {
			t.Fatal(err)
		}
		near := netpoll.Wrap(must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn))
		far := netpoll.Wrap(must(listener.Accept()).(*net.TCPConn))
		out, back := n.join(c.from, near), n.join(callee, far)
		out(nil) // as if the connection had opened before the fault

		n.Begin(c.fault)
		heldOut, heldBack := out([]byte("out")), back([]byte("back"))
		lost := n.Heal()
		if heldOut != c.held || heldBack != c.held || (lost > 0) != c.held {
			t.Fatalf("%+v: held out %t and back %t, and lost %d", c, heldOut, heldBack, lost)
		}
		if c.held {
			must(io.ReadFull(near, make([]byte, len("back"))))
		}
		near.Close()
		if got := must(io.ReadAll(far)); c.held && string(got) != "out" {
			t.Errorf("%+v: %q came before the hang-up", c, got)
		}
		far.Close()
		listener.Close()
		n.Close()
	}
}
