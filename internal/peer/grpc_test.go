package peer

import (
	"context"
	"crypto/tls"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/identity"
	"github.com/tollgate-clearing/tollgate/internal/socket"
)

// runGRPC calls before ahead of each packet's delivery.
func (p *pair) runGRPC(id domain.ServerID, before func()) *GRPC {
	keeper, poller := p.keepers[id-1], must(socket.NewPoller(time.Millisecond))
	wire := NewGRPC(NewTransport(TransportConfig{Poller: poller, Self: id, Servers: 2, Log: slog.New(slog.NewTextHandler(p, nil)),
		Address:   func(id domain.ServerID) string { return p.listeners[id-1].Addr().String() },
		AcceptTLS: keeper.PeerTLS(), DialTLS: keeper.DialTLS,
		Identify: func(state tls.ConnectionState) (domain.ServerID, error) {
			who, err := identity.Of(state)
			return who.Server, err
		}}))
	ctx, stop := context.WithCancel(context.Background())
	go poller.Run(ctx, func() {}, func() {})
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		wire.Run(ctx, p.listeners[id-1], func(via domain.ServerID, packet []byte) error {
			before()
			offer(p.packets, string('0'+rune(via))+" says "+string(packet))
			return nil
		})
	}()
	p.t.Cleanup(func() { stop(); <-stopped })
	return wire
}

func TestGRPCCarriesPacketsBothWays(t *testing.T) {
	p := newPair(t)
	one, two := p.runGRPC(1, func() {}), p.runGRPC(2, func() {})
	long := strings.Repeat("long", 1<<18)
	p.await(p.packets, "1 says hello", func() {
		one.Write(2, nil, []byte("first"))
		one.Write(2, []byte("hel"), []byte("lo"))
		one.Flush(2)
	})
	p.await(p.packets, "2 says "+long, func() { two.Write(1, nil, []byte(long)); two.Flush(1) })
	p.await(p.packets, "2 says self", func() { two.Write(2, nil, []byte("self")); two.Flush(2) })
}

func TestGRPCDropsWhatAStalledServerWillNotTake(t *testing.T) {
	p, turns := newPair(t), make(chan struct{}, 1)
	defer close(turns)
	turns <- struct{}{}
	one := p.runGRPC(1, func() {})
	p.runGRPC(2, func() { <-turns })
	p.await(p.packets, "1 says hello", func() { one.Write(2, nil, []byte("hello")); one.Flush(2) })
	packet := make([]byte, 1<<20)
	for range 200 {
		one.Write(2, nil, packet)
		one.Flush(2)
	}
	s := one.streams[1].Load()
	if s == nil {
		return // it fell silent, and its queue went with it
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.batch != nil && len(*s.batch) > maxBacklog+4+len(packet) {
		t.Errorf("%d bytes wait", len(*s.batch))
	}
}
