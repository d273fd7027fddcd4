package netpoll

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// fill writes 32 MiB with nobody reading.
func fill(t *testing.T) (q *Queue, peer net.Conn, written []byte) {
	shorttest.Skip(t)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	q = NewQueue(Wrap(must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)))
	peer = must(listener.Accept())
	t.Cleanup(func() { q.Close(); peer.Close() })
	for i := range 512 {
		chunk := bytes.Repeat([]byte{byte(i)}, 1<<16)
		written = append(written, chunk...)
		must(q.Write(chunk))
		clear(chunk)
	}
	if q.Backlog() == 0 {
		t.Fatal("the kernel took it all")
	}
	return q, peer, written
}

func TestAQueueKeepsWhatTheKernelWillNotTake(t *testing.T) {
	q, peer, want := fill(t)
	got := make([]byte, len(want))
	must(io.ReadFull(peer, got))
	q.Wait()
	if !bytes.Equal(got, want) {
		t.Error("the bytes arrived changed or out of order")
	}
}

func TestClosingAQueueEndsTheWait(t *testing.T) {
	q, _, _ := fill(t)
	q.Close()
	q.Wait()
	if _, err := q.Write([]byte{1}); err == nil || q.Backlog() != 0 {
		t.Errorf("a closed queue said %v, and keeps %d bytes", err, q.Backlog())
	}
}
