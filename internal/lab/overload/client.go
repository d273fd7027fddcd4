package overload

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// patience is how long a payment may wait to be sent.
const patience = 2 * time.Second

var addresses = []string{"1", "2", "3"}

var euro = domain.CurrencyOf("EUR")

type stream = *clientcore.Stream

// A client drives the real core. Its own processor is never short.
type client struct {
	*world
	crowd  *Crowd
	seen   *Seen
	id     domain.TerminalID
	limits domain.CallerLimits
	voter  domain.TerminalID // that it names, when it names one
	core   *clientcore.Client
	keys   uint64
}

// An errand is one of a client's calls.
type errand struct {
	clientcore.Call
	due, sent time.Duration
	request   call.Request // a payment's is made when it is first sent
	outcome   domain.State
}

// Each client pays from an account of its own into the next.
func (c *client) account() domain.AccountID { return 2 * domain.AccountID(c.id) }

func (c *client) start(door int) {
	for account := range domain.AccountID(2) {
		settings := domain.AccountSettings{Owner: c.id.Member(), Currency: euro, Opening: 1 << 40}
		c.leader.shard.Ledger.Open(c.account()+account, settings, nil, 1, 0)
	}
	c.core = clientcore.New(clientcore.Config{Servers: addresses, First: addresses[door], Listens: true, Random: c.random.Float64}, c)
	c.core.Connect(c.now)
	c.at(c.crowd.During.From, c.arrive)
}

// arrive starts a call, and draws the time of the next.
func (c *client) arrive() {
	if c.now >= c.crowd.During.To {
		return
	}
	e := &errand{due: c.now}
	e.Patience = patience
	e.Follows = true
	e.Data = e
	c.core.Start(c.now, &e.Call)
	mean := float64(time.Second) * float64(c.crowd.Clients) / c.crowd.PerSecond
	c.at(c.now+time.Duration(c.random.ExpFloat64()*mean), c.arrive)
}

// newPayment names a voter in one of four, or in each if voters think.
func (c *client) newPayment() *call.Pay {
	c.keys++
	pay := &call.Pay{ID: domain.PaymentID{Time: idTime(c.now), Maker: c.id, Anchor: c.account()}, Wait: true}
	binary.BigEndian.PutUint64(pay.ID.Key[8:], c.keys)
	amount := int64(1)
	if c.random.Float64() < c.crowd.Aborts {
		amount = 1 << 41
	}
	pay.Terms.Proposer = c.id
	pay.Terms.VoteTimeout = domain.DefaultVoteTimeout
	pay.Terms.Legs = []domain.Leg{
		{Account: c.account(), Amount: -amount, Currency: euro, Signer: c.id},
		{Account: c.account() + 1, Amount: amount, Currency: euro},
	}
	if (c.keys%4 == 0 || c.crowd.Think > 0) && c.voter != c.id {
		pay.Terms.Voters = []domain.TerminalID{c.voter}
	}
	return pay
}

// consider votes, after as long as its crowd thinks.
func (c *client) consider(invitation *domain.Invitation) {
	if c.crowd.Think == 0 {
		c.vote(invitation)
		return
	}
	thought := time.Duration(c.random.ExpFloat64() * float64(c.crowd.Think))
	c.at(c.now+thought, func() { c.vote(invitation) })
}

func (c *client) vote(invitation *domain.Invitation) {
	e := &errand{request: &call.Vote{ID: invitation.ID, Digest: invitation.Digest, Yes: true}}
	e.Finishing = true
	e.Data = e
	c.core.Start(c.now, &e.Call)
}

func (c *client) opened(conn *connection, window int) {
	conn.stream.Data = conn
	c.core.Opened(c.now, conn.stream, clientcore.Batch{Welcome: &pb.Welcome{Server: uint32(conn.door.id), Servers: addresses}, Window: c.heed(window)})
}

// heed returns a window or a hint as the client takes it.
func (c *client) heed(advice int) uint32 {
	if c.crowd.Impolite {
		return 0
	}
	return uint32(advice)
}

func (c *client) receive(conn *connection, b batch) {
	if conn.closed {
		return
	}
	c.core.Heard(c.now, conn.stream, clientcore.Batch{Window: c.heed(b.window)})
	for _, invitation := range b.invitations {
		c.consider(invitation)
	}
	for _, r := range b.answered {
		pending, _ := conn.stream.Call(r.tag)
		if pending == nil {
			continue
		}
		e := pending.Data.(*errand)
		c.seen.SlowestAnswer = max(c.seen.SlowestAnswer, c.now-e.sent)
		var answer clientcore.Answer
		switch a := r.answer.(type) {
		case *domain.Payment:
			e.outcome = a.State
			answer.Pending = a.State == domain.Pending
		case *domain.Problem:
			c.seen.Refusals++
			answer.Problem = c.problem(a)
		}
		c.core.Answered(c.now, conn.stream, r.tag, answer)
	}
}

func (c *client) problem(p *domain.Problem) *pb.Problem {
	problem := &pb.Problem{Code: pb.Code(p.Reason), Fate: pb.Fate_FATE_REFUSED, RetryAfterMs: c.heed(int(p.RetryAfter.Milliseconds()))}
	if p.Unknown {
		problem.Fate = pb.Fate_FATE_UNKNOWN
	}
	return problem
}

// The rest are the core's effects.

func (c *client) Connect(s stream, _ time.Duration) {
	c.seen.Handshakes++
	d := c.doors[slices.Index(addresses, s.Address)]
	c.at(c.now+latency, d.newTask(func() { d.accept(c, s) }).wake)
}

func (c *client) Send(s stream, tag uint64, attempt *clientcore.Call) {
	e := attempt.Data.(*errand)
	e.sent = c.now
	if e.request == nil {
		e.request = c.newPayment()
	}
	asked := e.request
	if e.Pending {
		asked = &call.Status{ID: e.request.(*call.Pay).ID, Wait: true}
	}
	conn := s.Data.(*connection)
	conn.unread = append(conn.unread, &request{on: conn, tag: tag, call: call.Call{Caller: c.id, Gateway: c.crowd.Gateways, Request: asked}})
	conn.reader.wakeAt(c.now + latency)
}

func (c *client) Ping(s stream) {
	conn := s.Data.(*connection)
	conn.pinged = true
	conn.reader.wakeAt(c.now + latency)
}

func (c *client) Done(ended *clientcore.Call) {
	if e := ended.Data.(*errand); !e.Finishing {
		c.seen.add(e.due, c.now, e.outcome)
	}
}

func (c *client) Lost(stream, *clientcore.Call) { c.seen.Unanswered++ }
func (c *client) Close(s stream)                { s.Data.(*connection).closed = true }
func (c *client) Wake(at time.Duration)         { c.at(at, func() { c.core.Tick(c.now) }) }
func (c *client) Hello(stream)                  {}
func (c *client) KeepAlive(stream, int)         {}
