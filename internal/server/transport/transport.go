// Package transport carries the packets of package peer between servers, over TLS.
package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/accept"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
	"github.com/tollgate-clearing/tollgate/proto/tcp"
)

const (
	maxPacket = 64 << 20
	redialIn  = 100 * time.Millisecond
	// deadAfter closes a connection that has gone quiet. Live ones carry pings.
	deadAfter = 3 * time.Second
)

// framing is the version of the connections between servers, below the packets, which carry
// their own. Servers that differ in it refuse each other, so it cannot change in a rolling upgrade.
const framing = 6

// Config is what a Transport needs.
type Config struct {
	Self domain.MachineID
	// Address is empty for a server that is not in the cluster. Call Expect when it has more.
	Address func(domain.MachineID) string
	Gate    *accept.Gate
	// AcceptTLS and DialTLS must admit only this cluster's servers, and Identify says which one it is.
	// It is asked again every second, and a connection is closed once it fails.
	AcceptTLS *tls.Config
	DialTLS   func(domain.MachineID) *tls.Config
	Identify  func(tls.ConnectionState) (domain.MachineID, error)
	// Poller reads the connections. Those to servers that are Prompt are read at once.
	Poller *netpoll.Poller
	Prompt func(domain.MachineID) bool
	Log    *slog.Logger
	// Introduce, if set, comes before each connection that this server dials, and may prevent it.
	Introduce func(context.Context, domain.MachineID) error
	// Asides answer CallAside, by protocol.
	Asides map[string]Aside
}

// A Transport is a peer.Wire of framed TLS connections. Two servers share one
// connection, dialled by the lower id, so that TCP's acknowledgements ride on replies.
type Transport struct {
	Config
	receive func(via domain.MachineID, packet []byte) error
	lines   atomic.Pointer[[]*line] // by server - 1
	grown   chan struct{}

	BytesSent, PacketsSent atomic.Int64
}

// A line is what is kept for another server.
type line struct {
	conn atomic.Pointer[conn]

	mu    sync.Mutex // is held to change conn to another
	moves uint32     // the most that a certificate of that server has shown
}

// New returns a transport that drops every packet until it runs.
func New(cfg Config) *Transport {
	t := &Transport{Config: cfg, grown: make(chan struct{}, 1)}
	t.lines.Store(new([]*line))
	t.AcceptTLS = cfg.AcceptTLS.Clone()
	t.AcceptTLS.NextProtos = slices.Collect(maps.Keys(cfg.Asides))
	return t
}

// Expect makes room for the servers up to a number. One goroutine at a time may call it.
func (t *Transport) Expect(last domain.MachineID) {
	lines := slices.Clip(*t.lines.Load())
	for len(lines) < int(last) {
		lines = append(lines, new(line))
	}
	t.lines.Store(&lines)
	select {
	case t.grown <- struct{}{}:
	default: // Run has yet to look
	}
}

// connTo returns nil if there is none.
func (t *Transport) connTo(id domain.MachineID) *conn {
	if lines := *t.lines.Load(); int(id) <= len(lines) {
		return lines[id-1].conn.Load()
	}
	return nil
}

// Write implements peer.Wire.
func (t *Transport) Write(to domain.MachineID, head, body []byte) {
	if c := t.connTo(to); c != nil {
		c.add(head, body)
		t.BytesSent.Add(int64(len(head) + len(body)))
	}
}

// Flush implements peer.Wire.
func (t *Transport) Flush(to domain.MachineID) {
	if c := t.connTo(to); c != nil {
		c.flush(&t.PacketsSent)
	}
}

// Drop closes at once the connections whose certificates are unwanted.
func (t *Transport) Drop(unwanted func(*x509.Certificate) bool) {
	for _, l := range *t.lines.Load() {
		if c := l.conn.Load(); c != nil && unwanted(c.secure.ConnectionState().PeerCertificates[0]) {
			c.Close()
		}
	}
}

// Run keeps connections to all servers and passes their packets to receive, until ctx ends.
func (t *Transport) Run(ctx context.Context, listener net.Listener, receive func(domain.MachineID, []byte) error) {
	t.receive = receive
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		for dialled := t.Self; ctx.Err() == nil; {
			for int(dialled) < len(*t.lines.Load()) {
				dialled++
				id := dialled
				running.Go(func() { t.keepDialling(ctx, id) })
			}
			select {
			case <-t.grown:
			case <-ctx.Done():
			}
		}
	})
	err := t.Gate.Port(accept.Peer).Serve(ctx, listener, func(s *accept.Stranger) { t.answer(ctx, s) })
	t.report(ctx, "any server that calls", err)
	<-ctx.Done()
}

func (t *Transport) answer(ctx context.Context, s *accept.Stranger) {
	tcp.ResendSooner(s.Conn.Conn.(*net.TCPConn))
	queue := &corked{Queue: netpoll.NewQueue(s.Conn)}
	secure, err := s.Handshake(t.AcceptTLS, queue)
	switch {
	case err != nil:
	case secure.ConnectionState().NegotiatedProtocol != "":
		queue.block()
		_ = t.Asides[secure.ConnectionState().NegotiatedProtocol].run(secure) // the caller tries again
	default:
		t.report(ctx, s.RemoteAddr().String(), t.serve(ctx, &conn{corked: queue, secure: secure}))
	}
}

func (t *Transport) keepDialling(ctx context.Context, id domain.MachineID) {
	dialer := net.Dialer{Timeout: time.Second}
	var last string
	for ; ctx.Err() == nil; sleep(ctx, redialIn) {
		address := t.Address(id)
		if address == "" { // it has been removed, for good
			return
		}
		raw, err := tcp.Dial(ctx, &dialer, address)
		if err == nil && t.Introduce != nil {
			if err = t.Introduce(ctx, id); err != nil {
				raw.Close()
			}
		}
		if err == nil {
			tcp.ResendSooner(raw)
			queue := &corked{Queue: netpoll.NewQueue(netpoll.Wrap(raw))}
			err = t.serve(ctx, &conn{corked: queue, secure: tls.Client(queue, t.DialTLS(id)), dialled: address})
		}
		var passing *net.OpError // whose text names a new port each time
		if errors.As(err, &passing) {
			err = passing.Err
		}
		if err.Error() != last {
			last = err.Error()
			t.report(ctx, fmt.Sprint("server ", id), err)
		}
	}
}

func (t *Transport) report(ctx context.Context, peer string, err error) {
	if err != nil && ctx.Err() == nil {
		t.Log.Info("no connection", "to", peer, "error", err)
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// serve runs a connection until it fails.
func (t *Transport) serve(ctx context.Context, c *conn) error {
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	c.SetDeadline(time.Now().Add(deadAfter))
	id, err := t.greet(c)
	if err != nil {
		return err
	}
	c.SetDeadline(time.Time{})

	l := (*t.lines.Load())[id-1]
	if !l.adopt(c, identity.PostOf(c.secure.ConnectionState().PeerCertificates[0]).Moves) {
		return fmt.Errorf("server %d has been moved, and this is its old machine: stop it there", id)
	}
	defer l.conn.CompareAndSwap(c, nil)
	if _, err := t.Identify(c.secure.ConnectionState()); err != nil { // again, since a Drop during the greeting has missed it
		return err
	}
	return t.keepReading(id, c)
}

// adopt makes c the connection, in place of any other, unless it is to a machine whose successor has been seen.
// Otherwise: a moved server's old machine starts again; the two displace each other for ever; neither counts.
func (l *line) adopt(c *conn, moves uint32) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if moves < l.moves {
		return false
	}
	l.moves = moves
	if old := l.conn.Swap(c); old != nil {
		old.Close()
	}
	return true
}

// greet exchanges the framing, and returns who is at the other end.
func (t *Transport) greet(c *conn) (domain.MachineID, error) {
	secure := c.secure
	if _, err := secure.Write([]byte{framing}); err != nil {
		return 0, err
	}
	version := make([]byte, 1)
	if _, err := io.ReadFull(secure, version); err != nil {
		return 0, err
	}
	id, err := t.Identify(secure.ConnectionState())
	switch {
	case err != nil:
		return 0, err
	case id == 0 || int(id) > len(*t.lines.Load()) || id == t.Self:
		return 0, fmt.Errorf("server %d is not a peer in this cluster file: give every server the same list", id)
	case version[0] != framing:
		return 0, fmt.Errorf("server %d frames packets in version %d and this one in %d: run the same release on both", id, version[0], framing)
	}
	return id, nil
}

// endOf returns when to close a connection that began now, since only a new handshake can show a renewed certificate.
// All servers' may end together, so one that has the time is closed at random in the last hour.
func endOf(certificate *x509.Certificate, now time.Time) time.Time {
	if certificate.NotAfter.Sub(now) <= time.Hour {
		return certificate.NotAfter
	}
	return certificate.NotAfter.Add(-rand.N(time.Hour))
}

// keepReading has the poller read a connection, and returns when that fails or falls silent.
func (t *Transport) keepReading(from domain.MachineID, c *conn) error {
	handshake := c.secure.ConnectionState()
	in := packets{from: c.secure}
	failed := make(chan error, 1)
	rank := netpoll.Trusted
	if t.Prompt(from) {
		rank = netpoll.Prompt
	}
	c.Bulky = !identity.PostOf(handshake.PeerCertificates[0]).DoorOnly // a door is trusted less, and must not hold a pass up
	err := t.Poller.Watch(c.Conn, rank, func(*netpoll.Task) (finished bool) {
		for {
			packet, err := in.next()
			if err == nil {
				err = t.receive(from, packet)
			}
			if err == netpoll.ErrWouldBlock {
				return false
			} else if err != nil {
				failed <- err
				return true
			}
		}
	})
	const every = deadAfter / 3
	ends := endOf(handshake.PeerCertificates[0], time.Now())
	for quiet := 0; err == nil; {
		select {
		case err = <-failed:
		case <-time.After(every - time.Duration(time.Now().UnixNano())%every): // all connections together, so that they wake the process once
			_, err = t.Identify(handshake)
			if time.Now().After(ends) {
				err = errors.New("the certificate that it showed has expired, or soon will")
			}
			if c.dialled != "" && c.dialled != t.Address(from) { // or else an old machine that still runs would keep the new one out
				err = errors.New("it has been moved")
			}
			if err == nil && t.Prompt(from) != (rank == netpoll.Prompt) {
				err = errors.New("a replica has moved, so it is to be read at another rank")
			}
			quiet++
			wasHeard := in.heard.Swap(false)
			if wasHeard {
				quiet = 0
			} else if quiet == 3 {
				err = os.ErrDeadlineExceeded
			}
		}
	}
	return err
}

// packets reads a connection's packets, each after its length. It goes on where an error left off.
type packets struct {
	from   io.Reader
	length [4]byte
	packet []byte // nil until the length is whole
	got    int    // bytes of the one or the other
	// heard is set when any bytes come. On a slow link, one large packet may take longer than deadAfter.
	heard atomic.Bool
}

func (p *packets) next() (packet []byte, _ error) {
	if p.packet == nil {
		if err := p.fill(p.length[:]); err != nil {
			return nil, err
		}
		n := binary.BigEndian.Uint32(p.length[:])
		if n > maxPacket {
			return nil, fmt.Errorf("a packet of %d bytes", n)
		}
		p.packet = make([]byte, n)
	}
	if err := p.fill(p.packet); err != nil {
		return nil, err
	}
	packet = p.packet
	p.packet = nil
	return packet, nil
}

func (p *packets) fill(b []byte) error {
	n, err := io.ReadFull(p, b[p.got:])
	p.got += n
	if err == nil {
		p.got = 0
	}
	return err
}

// Read notes each part as it comes, since on systems other than Linux fill waits for the whole.
func (p *packets) Read(b []byte) (int, error) {
	n, err := p.from.Read(b)
	if n > 0 {
		p.heard.Store(true)
	}
	return n, err
}
