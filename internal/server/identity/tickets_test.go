package identity

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

var till = Terminal(domain.Terminal(1, 1))

func ticketsOf(t testing.TB, ca *Authority, id domain.MachineID) *Tickets {
	return must(ca.Issue(Server(id))).Keeper().OpenTickets(filepath.Join(t.TempDir(), "keys"), func() bool { return false })
}

func ticketKeeper(ca *Authority, id Identity) *tls.Config {
	config := must(ca.Issue(id)).ClientTLS()
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	return config
}

func swap(t *testing.T, a, b *Tickets) {
	listener, done := bufconn.Listen(1<<14), make(chan error)
	go func() { done <- a.Swap(must(listener.Dial()), leafOf(b.keeper.Current())) }()
	if err := errors.Join(b.Swap(must(listener.Accept()), leafOf(a.keeper.Current())), <-done); err != nil {
		t.Fatal(err)
	}
}

// A visit is a handshake, and the first byte from the door, before which a ticket comes.
type visit struct {
	state        tls.ConnectionState
	err          error
	door, caller time.Duration // for which each end was not waiting
}

type stopwatch struct {
	net.Conn
	began time.Time // but for the reads
}

func (s *stopwatch) Read(b []byte) (int, error) {
	defer func(from time.Time) { s.began = s.began.Add(time.Since(from)) }(time.Now())
	return s.Conn.Read(b)
}

func call(listen, dial *tls.Config) (v visit) {
	listener, done := bufconn.Listen(1<<13), make(chan error)
	go func() {
		conn := &stopwatch{must(listener.Dial()), time.Now()}
		_, err := tls.Client(conn, dial).Read([]byte{0})
		v.caller = time.Since(conn.began)
		done <- err
	}()
	conn := &stopwatch{must(listener.Accept()), time.Now()}
	server := tls.Server(conn, listen)
	_, err := server.Write([]byte{0})
	v.door = time.Since(conn.began)
	v.err = errors.Join(err, <-done)
	v.state = server.ConnectionState()
	return v
}

func expect(t *testing.T, when string, door *Tickets, dial *tls.Config, want string) {
	t.Helper()
	v, got := call(door.DoorTLS(), dial), "full"
	if v.err != nil {
		got = "refused"
	} else if v.state.DidResume && must(Of(v.state)) == till {
		got = "resumed"
	}
	if got != want {
		t.Errorf("%s: the handshake was %s, and should be %s (%v)", when, got, want, v.err)
	}
}

func TestATicketIsGoodAtEveryDoorAndAfterARestart(t *testing.T) {
	ca := must(NewAuthority("c1"))
	one, two, dial := ticketsOf(t, ca, 1), ticketsOf(t, ca, 2), ticketKeeper(ca, till)
	expect(t, "at first", one, dial, "full")
	expect(t, "before the servers have met", two, dial, "full")
	swap(t, one, two)
	expect(t, "at another door", one, dial, "resumed")
	expect(t, "after a restart", one.keeper.OpenTickets(one.path, one.off), dial, "resumed")

	two.off = func() bool { return true }
	expect(t, "with tickets turned off", two, dial, "full")
	expect(t, "with a ticket from then", one, dial, "full")

	if bytes.Contains(must(os.ReadFile(one.path)), one.ring.Load().keys[0].Secret[:]) {
		t.Error("the file shows a key")
	}
	expect(t, "at a copy of the data folder", two.keeper.OpenTickets(one.path, one.off), dial, "full")
}

func TestAnExpiredCertificateCannotResume(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ca := must(NewAuthority("c1"))
		door := ticketsOf(t, ca, 1)
		ca.Validity = time.Hour
		dial := ticketKeeper(ca, till)
		expect(t, "at first", door, dial, "full")
		time.Sleep(59 * time.Minute)
		expect(t, "in date", door, dial, "resumed")
		time.Sleep(2 * time.Minute)
		expect(t, "out of date", door, dial, "refused")
	})
}

func TestAStolenKeyLastsAWeek(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		ca := must(NewAuthority("c1"))
		door, thief := ticketsOf(t, ca, 1), ticketsOf(t, ca, 2)
		thief.ring.Store(door.ring.Load())
		honest, forged := ticketKeeper(ca, till), ticketKeeper(ca, till)
		expect(t, "at first", door, honest, "full")
		for day := 1; day <= 8; day++ {
			time.Sleep(24 * time.Hour)
			if err := door.Rotate(); err != nil {
				t.Fatal(err)
			}
			expect(t, "an honest terminal", door, honest, "resumed")
			call(thief.DoorTLS(), forged)
			expect(t, "the thief", door, forged, map[bool]string{true: "resumed", false: "full"}[day < 7])
		}
	})
}

func TestNoTicketSpeaksForAnOperator(t *testing.T) {
	ca := must(NewAuthority("c1"))
	door, dial := ticketsOf(t, ca, 1), ticketKeeper(ca, Operator(1))
	call(door.DoorTLS(), dial)
	if v := call(door.DoorTLS(), dial); v.err != nil || v.state.DidResume {
		t.Errorf("an operator resumed, or got %v", v.err)
	}
	thief := door.DoorTLS()
	thief.WrapSession = door.ring.Load().crypt.EncryptTicket
	call(thief, dial)
	expect(t, "with a forged ticket", door, dial, "refused")
}

// BenchmarkHandshake times each end. Run it with -cpu 1.
func BenchmarkHandshake(b *testing.B) {
	ca := must(NewAuthority("c1"))
	for _, kind := range []string{"full", "resumed"} {
		for _, curve := range []tls.CurveID{tls.CurveP256, tls.X25519, tls.X25519MLKEM768} {
			b.Run(kind+"/"+curve.String(), func(b *testing.B) {
				listen, dial := ticketsOf(b, ca, 1).DoorTLS(), ticketKeeper(ca, till)
				listen.CurvePreferences, dial.CurvePreferences = []tls.CurveID{curve}, []tls.CurveID{curve}
				var door, caller time.Duration
				for b.Loop() {
					if kind == "full" {
						dial.ClientSessionCache.Put(ServerName, nil)
					}
					v := call(listen, dial)
					if v.err != nil {
						b.Fatal(v.err)
					}
					door += v.door
					caller += v.caller
				}
				b.ReportMetric(float64(door.Microseconds())/float64(b.N), "door-µs/op")
				b.ReportMetric(float64(caller.Microseconds())/float64(b.N), "caller-µs/op")
			})
		}
	}
}
