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
	p := must(newProxy(listener.Addr().String()))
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
