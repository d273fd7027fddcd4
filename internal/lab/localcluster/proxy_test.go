package localcluster

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAOneWayPartitionIsSilentUntilHealed(t *testing.T) {
	shorttest.Skip(t)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	p := must(newProxy(listener.Addr().String(), 0))
	defer p.Close()
	dialler := must(net.Dial("tcp", p.listener.Addr().String()))
	callee := must(listener.Accept())
	defer callee.Close()

	p.out.shut()
	must(dialler.Write([]byte("held")))
	must(callee.Write([]byte("b")))
	must(dialler.Read(make([]byte, 1)))
	dialler.Close()
	callee.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if _, err := callee.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("something crossed the partition: %v", err)
	}

	p.heal()
	callee.SetReadDeadline(time.Time{})
	if got := string(must(io.ReadAll(callee))); got != "held" {
		t.Errorf("after healing, got %q", got)
	}
}

func TestALongLineDelaysEveryWriteAndLosesNoneToAHangUp(t *testing.T) {
	shorttest.Skip(t)
	const delay = 30 * time.Millisecond
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	p := must(newProxy(listener.Addr().String(), delay))
	defer p.Close()
	dialler := must(net.Dial("tcp", p.listener.Addr().String()))
	callee := must(listener.Accept())
	defer callee.Close()

	began := time.Now()
	must(callee.Write([]byte("a")))
	must(dialler.Read(make([]byte, 1)))
	must(dialler.Write([]byte("there and ")))
	must(dialler.Write([]byte("back")))
	dialler.Close()
	if got := string(must(io.ReadAll(callee))); got != "there and back" || time.Since(began) < 2*delay {
		t.Errorf("got %q after %v", got, time.Since(began))
	}
}
