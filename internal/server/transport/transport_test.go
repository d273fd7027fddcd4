package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/server/accept"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

// A pair is two servers' credentials and ports, and what their transports receive and log.
type pair struct {
	t               *testing.T
	keepers         [2]*identity.Keeper
	listeners       [2]net.Listener
	packets, logged chan string
	movedTo         atomic.Value // an address, which takes the place of the listeners'
}

func newPair(t *testing.T) *pair {
	shorttest.Skip(t)
	p := &pair{t: t, packets: make(chan string, 100), logged: make(chan string, 100)}
	authority := must(identity.NewAuthority("test"))
	for i := range p.keepers {
		p.keepers[i] = must(authority.Issue(identity.Server(domain.MachineID(i + 1)))).Keeper()
		p.listeners[i] = must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { p.listeners[i].Close() })
	}
	return p
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func offer(to chan<- string, text string) {
	select {
	case to <- text:
	default:
	}
}

func (p *pair) Write(line []byte) (int, error) {
	offer(p.logged, string(line))
	return len(line), nil
}

func (p *pair) address(id domain.MachineID) string {
	if moved, ok := p.movedTo.Load().(string); ok {
		return moved
	}
	return p.listeners[id-1].Addr().String()
}

// heartbeat is a packet that only keeps a connection from being taken for dead.
const heartbeat = "heartbeat"

func (p *pair) run(id domain.MachineID, changes ...func(*Transport)) *Transport {
	keeper := p.keepers[id-1]
	poller := must(netpoll.NewPoller())
	transport := New(Config{Poller: poller, Self: id, Prompt: func(domain.MachineID) bool { return false }, Log: slog.New(slog.NewTextHandler(p, nil)),
		Address:   p.address,
		Gate:      accept.NewGate(netpoll.MaxFiles, slog.New(slog.DiscardHandler)),
		AcceptTLS: keeper.PeerTLS(), DialTLS: keeper.DialTLS,
		Identify: func(state tls.ConnectionState) (domain.MachineID, error) {
			who, err := identity.Of(state)
			return who.Server, err
		}})
	transport.Expect(2)
	for _, change := range changes {
		change(transport)
	}
	ctx, stop := context.WithCancel(context.Background())
	go poller.Run(ctx, func() {}, func() {})
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		transport.Run(ctx, p.listeners[id-1], func(via domain.MachineID, packet []byte) error {
			if string(packet) != heartbeat {
				offer(p.packets, string('0'+rune(via))+" says "+string(packet))
			}
			return nil
		})
	}()
	p.t.Cleanup(func() { stop(); <-stopped })
	return transport
}

// await calls try until a text with the phrase comes.
func (p *pair) await(texts <-chan string, phrase string, try func()) {
	p.t.Helper()
	for timeout := time.After(time.Minute); ; {
		select {
		case text := <-texts:
			if strings.Contains(text, phrase) {
				return
			}
		case <-time.After(10 * time.Millisecond):
			try()
		case <-timeout:
			p.t.Fatalf("nothing said %q", phrase)
		}
	}
}

func TestTransportCarriesPacketsBothWays(t *testing.T) {
	p := newPair(t)
	one, two := p.run(1), p.run(2)
	long := strings.Repeat("long", 1<<18)
	p.await(p.packets, "1 says hello", func() { one.Write(2, []byte("hel"), []byte("lo")); one.Flush(2) })
	p.await(p.packets, "2 says "+long, func() { two.Write(1, nil, []byte(long)); two.Flush(1) })
}

func TestEveryFlushIsCarriedOutThoughAnotherIsWriting(t *testing.T) {
	const senders, each = 8, 12
	p := newPair(t)
	one, two := p.run(1), p.run(2)
	go func() {
		for ctx := t.Context(); ctx.Err() == nil; sleep(ctx, redialIn) {
			two.Write(1, nil, []byte(heartbeat))
			two.Flush(1)
		}
	}()
	for one.connTo(2) == nil {
		time.Sleep(time.Millisecond)
	}
	packet := func(sender byte, n int) []byte { return bytes.Repeat([]byte{sender, byte(n)}, 1+n*sendAtOnce/each) }
	for sender := range byte(senders) {
		go func() {
			for n := range each {
				one.Write(2, nil, packet(sender, n))
				one.Flush(2)
			}
		}()
	}
	var got [senders]int
	for range senders * each {
		select {
		case said := <-p.packets:
			said = strings.TrimPrefix(said, "1 says ")
			sender := said[0]
			if said != string(packet(sender, got[sender])) {
				t.Fatalf("sender %d's packet %d is damaged, or out of order", sender, got[sender])
			}
			got[sender]++
		case <-time.After(time.Minute):
			t.Fatalf("only %d packets came", got)
		}
	}
}

func TestAPacketMayTakeLongToArrive(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.run(2)
	conn := must(tls.Dial("tcp", p.listeners[1].Addr().String(), p.keepers[0].DialTLS(2)))
	defer conn.Close()
	const size = 100
	must(conn.Write([]byte{framing, 0, 0, 0, size}))
	for range size {
		time.Sleep(deadAfter * 3 / 2 / size)
		if _, err := conn.Write([]byte("x")); err != nil {
			t.Fatal(err)
		}
	}
	p.await(p.packets, "1 says "+strings.Repeat("x", size), func() {})
}

func TestAnotherProtocolVersionIsRefused(t *testing.T) {
	p := newPair(t)
	p.run(2)
	conn := must(tls.Dial("tcp", p.listeners[1].Addr().String(), p.keepers[0].DialTLS(2)))
	defer conn.Close()
	must(conn.Write([]byte{framing + 1, 0, 0, 0, 1, 'x'}))
	p.await(p.logged, "run the same release on both", func() {})
	io.ReadAll(conn)
	if len(p.packets) > 0 {
		t.Fatalf("%s", <-p.packets)
	}
}
