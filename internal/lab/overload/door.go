package overload

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/ratelimit"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// These are as in the real door and its router.
const (
	answerWithin, hold = 1500 * time.Millisecond, 1200 * time.Millisecond
	budgetBurst        = time.Second
	refusalCharge      = 8 // requests
	maxBatch           = 1024
)

// A door uses its windows as the real one does.
type door struct {
	*processor
	id      domain.MachineID
	callers map[domain.TerminalID]*caller
	credit  admission.Credit
	members map[domain.MemberID]*admission.Account

	inbox   mailbox[peer.Message]
	outbox  []fromDoor
	flusher *task
	// asked are the calls of the last answerWithin; answered ones are nil. asked[i] has the tag firstTag+i.
	asked    []*request
	firstTag uint64
}

// A caller is one client's state at one door.
type caller struct {
	*door
	limits             domain.CallerLimits
	budget             ratelimit.Bucket
	debtor             admission.Debtor
	nap                time.Duration
	newWork, finishing admission.Window[*request]
	impoliteUntil      time.Duration
	tending            *task
	listener           *connection
}

// A connection is a stream between a client and a door.
type connection struct {
	*caller
	client *client
	stream stream
	closed bool

	reader, writer *task
	unread         []*request
	pinged         bool
	unsent         batch
}

type request struct {
	on            *connection
	tag           uint64
	call          call.Call
	arrived, sent time.Duration
	window        *admission.Window[*request]
	answer        call.Answer
}

// A batch is what a door writes to a client.
type batch struct {
	window      int
	answered    []*request
	invitations []*domain.Invitation
}

func newDoor(w *world, id domain.MachineID) *door {
	d := &door{processor: &processor{world: w}, id: id, callers: map[domain.TerminalID]*caller{}, members: map[domain.MemberID]*admission.Account{}}
	d.inbox.reader = d.newTask(d.hearLeader)
	d.flusher = d.newTask(func() {
		w.leader.inbox.post(d.processor, d.outbox)
		d.outbox = nil
	})
	w.every(20*time.Millisecond, d.newTask(d.giveUpOnOld).wake)
	return d
}

// accept shakes hands, and then tells the client of its connection.
func (d *door) accept(client *client, s stream) {
	c := d.callers[client.id]
	if c == nil {
		limits := client.limits
		backlog := max(4096, 4*limits.InFlight)
		c = &caller{door: d, limits: limits, newWork: admission.NewWindow[*request](limits.InFlight, admission.Unproven),
			finishing: admission.NewWindow[*request](backlog, admission.UnprovenFinishing)}
		c.finishing.Roomy = true
		if d.members[client.id.Member()] == nil {
			d.members[client.id.Member()] = new(admission.Account)
		}
		c.debtor.Account = d.members[client.id.Member()]
		c.tending = d.newTask(c.tend)
		d.callers[client.id] = c
	}
	conn := &connection{caller: c, client: client, stream: s}
	conn.reader = d.newTask(conn.read)
	conn.writer = d.newTask(conn.write)
	c.listener = conn
	d.tell(&peer.Presence{Arrived: []domain.TerminalID{client.id}})
	d.spend(handshakeCost)
	window := c.newWork.Size()
	d.send(func() { client.opened(conn, window) })
}

func (d *door) tell(message peer.Message) {
	d.outbox = append(d.outbox, fromDoor{d.id, message})
	d.flusher.wake()
}

// read takes one batch, unless its caller is over its budget.
func (c *connection) read() {
	if c.closed || len(c.unread) == 0 && !c.pinged {
		return
	}
	if wait := c.budget.Wait(c.now, budgetBurst); wait > 0 {
		c.reader.wakeAt(c.now + wait)
		return
	}
	if wait := c.credit.Wait(&c.debtor, c.now); wait > 0 {
		c.nap = min(max(2*c.nap, time.Millisecond), time.Second)
		c.reader.wakeAt(c.now + min(wait+time.Millisecond, c.nap))
		return
	}
	c.nap = 0
	c.spend(packetCost)
	requests := c.unread[:min(len(c.unread), maxBatch)]
	c.unread = c.unread[len(requests):]
	c.charge(len(requests))
	for _, r := range requests {
		c.offer(r)
	}
	c.tendLater()
	if len(c.unread) > 0 {
		c.reader.wake()
	} else if c.pinged {
		c.pinged = false
		c.charge(refusalCharge)
		c.writer.wake()
	}
}

func (c *connection) write() {
	b := c.unsent
	c.unsent = batch{}
	b.window = c.newWork.Size()
	c.send(func() { c.client.receive(c, b) })
}

func (c *caller) charge(requests int) {
	c.budget.Charge(c.now, ratelimit.Cost(requests, c.limits.RequestsPerSecond))
}

func (c *caller) offer(r *request) {
	c.spend(requestCost)
	r.arrived = c.now
	c.credit.Charge(&c.debtor, admission.CreditCost(r.call.Request), c.now)
	r.window = &c.newWork
	if r.call.Class() == call.Finishing {
		r.window = &c.finishing
	}
	c.take(r, r.window.Offer(r, c.now))
}

func (c *caller) take(r *request, step admission.Step) {
	switch step {
	case admission.Send:
		r.sent = c.now
		c.tell(&peer.Ask{Term: term, Tag: c.firstTag + uint64(len(c.asked)), Hold: hold, Call: r.call})
		c.asked = append(c.asked, r)
	case admission.Refuse:
		c.spend(refusalCost)
		c.charge(refusalCharge)
		c.impoliteUntil = c.now + c.budget.Used(c.now)
		r.answer = &domain.Problem{Reason: domain.Overloaded, RetryAfter: admission.RetryAfter}
		r.finish()
	case admission.Answer:
		r.finish()
	}
}

func (c *caller) tend() {
	for _, window := range []*admission.Window[*request]{&c.finishing, &c.newWork} {
		for r, step := window.Next(c.now); step != admission.None; r, step = window.Next(c.now) {
			c.take(r, step)
		}
	}
	c.tendLater()
}

func (c *caller) tendLater() {
	for _, window := range []*admission.Window[*request]{&c.finishing, &c.newWork} {
		if at, waits := window.Due(c.now); waits {
			c.tending.wakeAt(at)
		}
	}
}

func (d *door) hearLeader() {
	for _, message := range d.inbox.take() {
		switch m := message.(type) {
		case *peer.Reply:
			if i := m.Tag - d.firstTag; i < uint64(len(d.asked)) {
				d.asked[i].answered(m.Answer, m.Marked)
				d.asked[i] = nil
			}
		case *peer.Invite:
			conn := d.callers[m.To].listener
			conn.unsent.invitations = append(conn.unsent.invitations, &m.Invitation)
			conn.writer.wake()
		}
	}
}

func (d *door) giveUpOnOld() {
	for len(d.asked) > 0 && (d.asked[0] == nil || d.now-d.asked[0].sent >= answerWithin) {
		if r := d.asked[0]; r != nil {
			r.answered(domain.Refuse(domain.Unavailable, "the shard did not answer in time").InDoubt(), false)
		}
		d.asked = d.asked[1:]
		d.firstTag++
	}
}

func (r *request) answered(answer call.Answer, marked bool) {
	r.answer = answer
	if problem, refused := answer.(*domain.Problem); marked && refused && passing(problem) {
		r.window.Delay(r, r.arrived)
	} else {
		hasty := r.window == &r.on.newWork && r.on.now >= r.on.impoliteUntil && r.on.budget.Used(r.on.now) > budgetBurst/2
		r.window.Answered(marked || hasty)
		r.finish()
	}
	r.on.tendLater()
}

func passing(p *domain.Problem) bool {
	return p.Reason == domain.Unavailable || p.Reason == domain.Overloaded || p.Reason == domain.Quota
}

func (r *request) finish() {
	if p, refused := r.answer.(*domain.Problem); !refused || p.Reason != domain.Overloaded && p.Reason != domain.Quota {
		r.on.credit.Refund(&r.on.debtor, admission.CreditCost(r.call.Request))
	}
	r.on.unsent.answered = append(r.on.unsent.answered, r)
	r.on.writer.wake()
}
