package door

import (
	"context"
	"net"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// A Clock gives a door virtual time.
type Clock interface {
	Now() time.Duration
	// After runs f later, on the goroutine that runs everything else.
	After(wait time.Duration, f func())
}

// NewSimulated returns a door with no port, poller or goroutine, whose streams are those given to Attach.
// It decides all that a real one does about payments, votes and leases.
func NewSimulated(config Config, clock Clock) *Door {
	d := newDoor(config)
	d.clock = clock
	d.recalls.lag = func() time.Duration { return 0 }
	d.parking.wake = func() { clock.After(0, d.tendParked) }
	return d
}

// SimulateLag gives the door what [netpoll.Poller.Lag] would. Without it, nothing ever waits to be read.
func (d *Door) SimulateLag(lag func() time.Duration) { d.recalls.lag = lag }

// Refusals returns how many requests the door has refused for want of room.
func (d *Door) Refusals() int64 { return d.counts.shed.Load() + d.counts.overQuota.Load() }

// An Attached is a stream of a simulated door.
type Attached struct {
	session *session
	batch   []byte // the one being taken
	write   func(batch []byte)
	broken  context.Context
}

// Attach is for a caller whose handshake has ended. The door gives its batches to write, which must not keep them, and may hang up.
// The first batch must wait for the pause.
func (d *Door) Attach(who identity.Identity, write func(batch []byte), hangUp func()) (_ *Attached, pause time.Duration) {
	c := &conn{role: who.Role, under: &metered{Conn: attachedSocket{hangUp: hangUp}, door: d}}
	c.alive, c.kill = context.WithCancel(context.Background())
	d.takeFile(who.Terminal)
	d.connect(who, c)
	a := &Attached{write: write, broken: c.alive}
	a.session = d.newSession(c, a)
	return a, max(c.caller().chargeHandshake(d.now()), d.payForHandshake(c.caller(), d.now()))
}

// Take gives the door a batch that has lain unread for a time, and returns the pause before the next.
func (a *Attached) Take(batch []byte, unread time.Duration) (pause time.Duration, _ error) {
	s := a.session
	a.batch = batch
	s.unread = unread
	debt := s.door.spendBytes(s.conn.caller(), len(batch), s.door.now())
	pause, err := s.step()
	return max(pause, debt), err
}

// Waiting is netpoll.Conn's.
func (a *Attached) Waiting(unread time.Duration) { a.session.out.apologise(unread) }

// CreditWait returns how long it may be until the stream is read again, for want of its member's credit.
func (a *Attached) CreditWait() time.Duration {
	return a.session.door.creditWait(a.session.conn.caller())
}

// Close ends the stream. It must not come between Hold and Release.
func (a *Attached) Close() {
	a.session.conn.drop()
	a.session.end()
}

func (a *Attached) receive(decode func([]byte) *domain.Problem) error {
	if p := decode(a.batch); p != nil {
		return p
	}
	return nil
}

func (a *Attached) send(e *encoder) error {
	a.write(e.Bytes())
	return nil
}

// Context is for the session.
func (a *Attached) Context() context.Context { return a.broken }
func (a *Attached) mayBlock() bool           { return false }
func (a *Attached) catchUp()                 {}

type attachedSocket struct {
	net.Conn
	hangUp func()
}

func (s attachedSocket) Close() error {
	s.hangUp()
	return nil
}
