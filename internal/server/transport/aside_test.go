package transport

import (
	"crypto/tls"
	"io"
	"testing"
	"time"
)

func TestAnAsideDeliversMoreThanTheSocketsHold(t *testing.T) {
	const protocol, size = "long/1", 32 << 20
	p := newPair(t)
	written := make(chan struct{})
	send := func(conn *tls.Conn) error {
		defer close(written)
		conn.SetDeadline(time.Time{})
		_, err := conn.Write(make([]byte, size))
		return err
	}
	p.run(2, func(answering *Transport) {
		answering.Asides = map[string]Aside{protocol: send}
		answering.AcceptTLS.NextProtos = []string{protocol}
	})
	var got int64
	err := p.run(1).CallAside(t.Context(), 2, protocol, func(conn *tls.Conn) (err error) {
		conn.SetDeadline(time.Time{})
		select {
		case <-written:
			t.Error("the sender did not wait for its reader")
		case <-time.After(time.Second):
		}
		got, err = io.Copy(io.Discard, conn)
		return err
	})
	if err != nil || got != size {
		t.Errorf("%d of %d bytes came, and then %v", got, size, err)
	}
}
