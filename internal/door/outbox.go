package door

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/call"
	"github.com/tollgate-clearing/tollgate/internal/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// A stream is not read while its unsent responses weigh more than maxUnsent.
	maxUnsent = 4096
	// maxSent bounds each list in a batch, by weight, so that it stays under gRPC's usual 4 MiB.
	maxSent = 512
	// A terminal that takes no batch for stuckAfter loses its connection.
	stuckAfter = 10 * time.Second
	// maxIdleWriters is how many writers wait for more work, keeping their grown stacks.
	maxIdleWriters = 32
)

type response struct {
	tag    uint64
	weight int
	answer call.Answer
}

// mail is what waits to be sent.
type mail struct {
	welcome   *pb.Welcome
	leave     bool
	responses []response
	// Strangers cause these, so each is bounded and shared out by proposing
	// member. What finds no room is dropped, which can only delay or abort its payment.
	invitations      []*domain.Invitation
	outcomes         []*domain.Payment
	invited, noticed shares
}

// An outbox collects what a session has to send. Whatever arrives while a writer
// wakes or writes goes into the next batch, so batches grow with the load and never wait.
type outbox struct {
	session *session

	mu      sync.Mutex
	changed sync.Cond // for the reader
	mail
	due      bool // a batch is to be sent, even an empty one
	writing  bool
	since    time.Duration // when the present batch was taken
	unsent   int           // the weight of responses
	expected int           // responses that have yet to come
	closed   bool
}

func (o *outbox) init(s *session) { o.session, o.changed.L = s, &o.mu }

// unlockAndSend sees to it that a writer comes.
func (o *outbox) unlockAndSend() {
	start := !o.writing && !o.closed
	o.due, o.writing = true, o.writing || start
	o.mu.Unlock()
	if start {
		o.session.door.writers.start(o.session)
	}
}

func (o *outbox) post(change func(*mail)) {
	o.mu.Lock()
	change(&o.mail)
	o.unlockAndSend()
}

func (o *outbox) expect(responses int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.expected += responses
}

func (o *outbox) respond(r response) {
	o.mu.Lock()
	o.expected--
	o.unsent += r.weight
	o.responses = append(o.responses, r)
	o.unlockAndSend()
}

func (o *outbox) invite(i *domain.Invitation) bool {
	o.mu.Lock()
	defer o.unlockAndSend()
	room := o.invited.admit(i.ID.Proposer.Member(), len(o.invitations), o.session.conn.caller().backlog())
	if room {
		o.invitations = append(o.invitations, i)
	}
	return room
}

func (o *outbox) notify(p *domain.Payment) bool {
	o.mu.Lock()
	defer o.unlockAndSend()
	room := o.noticed.admit(p.ID.Proposer.Member(), len(o.outcomes), o.session.conn.caller().backlog())
	if room {
		o.outcomes = append(o.outcomes, p)
	}
	return room
}

// awaitRoom makes a terminal that does not read wait to be read.
func (o *outbox) awaitRoom() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.unsent > maxUnsent && !o.closed {
		o.changed.Wait()
	}
}

// close waits until every request is answered, or the stream has failed. Nothing is sent afterwards.
func (o *outbox) close() {
	broken := o.session.stream.Context().Err() != nil
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.writing || o.expected > 0 && !o.closed && !broken {
		o.changed.Wait()
	}
	o.closed = true
}

func (o *outbox) stuck(now time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.since != 0 && now-o.since > stuckAfter
}

// write sends batches until nothing is due. It reuses the writer's spare mail and encoder.
func (o *outbox) write(spare *mail, e *encoder) {
	for o.take(spare) {
		e.batch(spare)
		err := o.session.stream.SendMsg(e)
		clear(spare.responses)
		clear(spare.invitations)
		clear(spare.outcomes)
		if err != nil {
			o.mu.Lock()
			o.closed = true
			o.mu.Unlock()
		}
	}
}

// take moves one batch's worth into m, or reports that the writer is done.
func (o *outbox) take(m *mail) bool {
	now := o.session.door.now()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.changed.Signal()
	if !o.due || o.closed {
		o.writing, o.since = false, 0
		return false
	}
	o.since = now
	m.welcome, m.leave, o.welcome, o.leave = o.welcome, o.leave, nil, false

	n, weight := 0, 0
	for ; n < len(o.responses) && weight < maxSent; n++ {
		weight += o.responses[n].weight
	}
	o.unsent -= weight
	move(&m.responses, &o.responses, n)
	move(&m.invitations, &o.invitations, maxSent)
	move(&m.outcomes, &o.outcomes, maxSent)
	for _, i := range m.invitations {
		o.invited.release(i.ID.Proposer.Member())
	}
	for _, p := range m.outcomes {
		o.noticed.release(p.ID.Proposer.Member())
	}
	o.due = len(o.responses)+len(o.invitations)+len(o.outcomes) > 0
	return true
}

// move replaces to's items with up to n from the front of from.
func move[T any](to, from *[]T, n int) {
	n = min(n, len(*from))
	*to = append((*to)[:0], (*from)[:n]...)
	clear((*from)[:n])
	if n == len(*from) && cap(*from) <= maxSent {
		*from = (*from)[:0]
	} else if *from = (*from)[n:]; len(*from) == 0 {
		*from = nil
	}
}

// writers are shared by all sessions, so that an idle one has none. A writer
// that a terminal blocks holds up nobody else: another is started.
type writers struct {
	work chan *session
	stop <-chan struct{}
	idle atomic.Int32
}

func (w *writers) start(s *session) {
	select {
	case w.work <- s:
	default:
		go w.run(s)
	}
}

func (w *writers) run(s *session) {
	var spare mail
	var e encoder
	for s != nil {
		s.out.write(&spare, &e)
		s = w.next()
	}
}

func (w *writers) next() *session {
	defer w.idle.Add(-1)
	if w.idle.Add(1) > maxIdleWriters {
		return nil
	}
	select {
	case s := <-w.work:
		return s
	case <-w.stop:
		return nil
	}
}
