package door

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A connection that polls is a listening stream whose batches leave only as answers to Poll. So it is bounded, charged, sent
// away and missed as any listener is. An answer is lost only with its connection, and a new one brings the open invitations again.

const (
	// pollWait is how long a poll that finds nothing is held.
	pollWait = time.Second
	// pollAgainWithin is how long a connection goes on listening after a poll.
	pollAgainWithin = 3 * time.Second
	// A poller stays for tryDoorFor at a door that misses some shards. Every door may miss them, and it must still vote on the others.
	tryDoorFor = 5 * time.Second
)

// A mailbox is the carrier of a connection's polls.
type mailbox struct {
	conn    *conn
	wants   domain.Listening
	opened  time.Duration
	alive   context.Context
	close   context.CancelFunc
	idle    *time.Timer
	polling chan struct{} // is full while a poll is open
	mail    chan delivery
}

// A delivery is a batch that waits for a poll.
type delivery struct {
	mail  *pb.Mail
	since time.Duration
}

// open takes its wait off its invitations' time.
func (d delivery) open(now time.Duration) *pb.Mail {
	for _, i := range d.mail.Invitations {
		i.RemainingMs -= min(uint32((now - d.since).Milliseconds()), i.RemainingMs)
	}
	return d.mail
}

func hasNews(m *pb.Mail) bool { return len(m.Invitations)+len(m.Outcomes)+len(m.Previews) > 0 }

// poll waits for a connection's invitations and outcomes.
func (d *Door) poll(ctx context.Context, from *conn, request *pb.PollRequest) (proto.Message, *domain.Problem) {
	m, p := d.mailboxOf(from, domain.Listening{ForMember: request.ForMember, Previews: request.Previews})
	if p != nil {
		return nil, p
	}
	select {
	case m.polling <- struct{}{}:
		defer func() { <-m.polling }()
	default:
		return nil, domain.Refuse(domain.Quota, "this connection is polling already: make one poll at a time").After(admission.RetryAfter)
	}
	m.idle.Reset(pollWait + pollAgainWithin)
	defer m.idle.Reset(pollAgainWithin)
	select {
	case next := <-m.mail:
		mail := next.open(d.now())
		if hasNews(mail) { // the work of reading them is paid for by whoever caused them
			visitOf(ctx).submitted = true
		}
		mail.Leave = mail.Leave || d.betterElsewhere(m)
		return mail, nil
	case <-time.After(min(pollWait, call.HoldFor(visitOf(ctx).waited()))):
	case <-m.alive.Done():
	case <-ctx.Done(): // an answer that left now would be lost, so the next poll starts afresh
		m.close()
	}
	return &pb.Mail{Leave: d.betterElsewhere(m)}, nil
}

func (d *Door) betterElsewhere(m *mailbox) bool {
	return d.Leaving() || d.cutOff() || pointsElsewhere(d.reach.Load().whole()) && d.now()-m.opened > tryDoorFor
}

// mailboxOf returns a connection's mailbox, and opens one if it has none.
func (d *Door) mailboxOf(from *conn, wants domain.Listening) (*mailbox, *domain.Problem) {
	if open, ok := d.mailboxes.Load(from); ok {
		m := open.(*mailbox)
		if m.alive.Err() == nil && m.wants == wants {
			return m, nil
		}
		m.close()
		d.mailboxes.CompareAndDelete(from, m)
	}
	c := from.caller()
	if c.id.Operator() {
		return nil, domain.Refuse(domain.NotPermitted, "operators are never invited: use a terminal's credentials")
	}
	vacate, p := c.open(true)
	if p != nil {
		return nil, p
	}
	m := &mailbox{conn: from, wants: wants, opened: d.now(), polling: make(chan struct{}, 1), mail: make(chan delivery)}
	m.alive, m.close = context.WithCancel(from.alive)
	m.idle = time.AfterFunc(pollAgainWithin, m.close)
	s := d.newSession(from, m)
	p = s.greet(&pb.Hello{Listen: true, ForMember: wants.ForMember, Previews: wants.Previews})
	context.AfterFunc(m.alive, func() {
		d.mailboxes.CompareAndDelete(from, m)
		s.end()
		vacate()
	})
	if p != nil {
		m.close()
		return nil, p
	}
	if other, raced := d.mailboxes.Swap(from, m); raced {
		other.(*mailbox).close()
	}
	if m.alive.Err() != nil {
		d.mailboxes.CompareAndDelete(from, m)
	}
	return m, nil
}

// send waits for a poll to take the batch, if it has anything for one.
func (m *mailbox) send(e *encoder) error {
	batch := new(pb.ServerBatch)
	if err := proto.Unmarshal(e.Bytes(), batch); err != nil {
		return err
	}
	mail := &pb.Mail{Invitations: batch.Invitations, Outcomes: batch.Outcomes, Previews: batch.Previews, Leave: batch.Leave}
	// A poll at a drained door waits as usual, and only then says leave. Otherwise a poller that found no other would get no invitation.
	if !hasNews(mail) && (!batch.Leave || m.conn.under.door.draining.Load()) {
		return nil
	}
	held := 4 * len(e.Bytes())
	m.conn.hold(held)
	defer m.conn.hold(-held)
	select {
	case m.mail <- delivery{mail, m.conn.under.door.now()}:
		return nil
	case <-m.alive.Done():
		return m.alive.Err()
	}
}

func (m *mailbox) receive(func([]byte) *domain.Problem) error { return errors.ErrUnsupported }
func (m *mailbox) mayBlock() bool                             { return true }
func (m *mailbox) catchUp()                                   {}
func (m *mailbox) Context() context.Context                   { return m.alive }
