package overload

import (
	"cmp"
	"encoding/binary"
	"strconv"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	api "github.com/tollgate-clearing/tollgate/internal/server/wire"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// usualPatience is how long a payment may wait to be sent.
const usualPatience = 2 * time.Second

var euro = domain.CurrencyOf("EUR")

type stream = *clientcore.Stream

// A client drives the real core. Its own processor is never short.
type client struct {
	*world
	crowd    *Crowd
	seen     *Seen
	identity identity.Identity
	voter    domain.TerminalID            // that it names, when it names one
	accounts map[bool][2]domain.AccountID // its own, by whether they are aside
	core     *clientcore.Client
	keys     uint64
}

// An errand is one of a client's calls.
type errand struct {
	clientcore.Call
	due, sent time.Duration
	request   *pb.Request // a payment's is made when it is first sent
	outcome   domain.State
	aside     bool
}

func (c *client) start(door domain.MachineID) {
	open := func(on domain.ShardID) [2]domain.AccountID {
		return [2]domain.AccountID{c.openAccount(on, c.crowd.Member), c.openAccount(on, c.crowd.Member)}
	}
	c.accounts = map[bool][2]domain.AccountID{false: open(c.crowd.Shard)}
	if c.crowd.Aside > 0 || c.crowd.Fee {
		c.accounts[true] = open(domain.ShardID(len(c.shards) - 1))
	}
	config := clientcore.Config{Servers: c.addresses, First: c.addresses[door-1], Listens: true, Standby: c.crowd.Standby, Random: c.random.Float64}
	if c.scene.Unadvertised {
		config.First = "0"
		config.Servers = []string{config.First}
		config.OnlyThese = true
	}
	c.core = clientcore.New(config, c)
	c.core.Connect(c.now)
}

// arrive starts a call, and draws the time of the next.
func (c *client) arrive() {
	if c.now >= c.crowd.During.To {
		return
	}
	if c.now > c.crowd.During.From || !c.crowd.Staggered {
		e := &errand{due: c.now, aside: c.crowd.Aside > 0 && c.random.Float64() < c.crowd.Aside}
		e.Patience = cmp.Or(c.crowd.Patience, usualPatience)
		e.Follows = true
		e.Data = e
		if !e.aside {
			c.seen.Hanging++
		}
		c.core.Start(c.now, &e.Call)
	}
	mean := float64(time.Second) * float64(c.crowd.Clients) / c.crowd.PerSecond
	c.at(c.now+time.Duration(c.random.ExpFloat64()*mean), c.arrive)
}

// newPayment names a voter in one of four, or in each if voters think.
func (c *client) newPayment(accounts [2]domain.AccountID) *pb.Request {
	c.keys++
	id := domain.PaymentID{Time: idTime(c.now), Maker: c.identity.Terminal, Anchor: accounts[0]}
	binary.BigEndian.PutUint64(id.Key[8:], c.keys)
	amount := int64(1)
	if c.random.Float64() < c.crowd.Aborts {
		amount = 1 << 41
	}
	terms := &pb.Terms{Legs: []*pb.Leg{{Account: uint64(accounts[0]), Amount: -amount, Currency: "EUR"}, {Account: uint64(accounts[1]), Amount: amount, Currency: "EUR"}}}
	if c.crowd.Fee {
		terms.Legs[0].Amount--
		terms.Legs = append(terms.Legs, &pb.Leg{Account: uint64(c.accounts[true][1]), Amount: 1, Currency: "EUR"})
	}
	if (c.keys%4 == 0 || c.crowd.Think > 0) && c.voter != c.identity.Terminal {
		terms.Voters = []*pb.Terminal{api.TerminalOut(c.voter)}
	}
	return &pb.Request{Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: api.IDOut(&id), Terms: terms, Wait: true}}}
}

// consider votes, after as long as its crowd thinks.
func (c *client) consider(invitation *pb.Invitation) {
	thought := time.Duration(c.random.ExpFloat64() * float64(c.crowd.Think))
	c.at(c.now+thought, func() {
		e := &errand{request: &pb.Request{Body: &pb.Request_Vote{Vote: &pb.VoteRequest{Id: invitation.Id, Digest: invitation.Digest, Yes: true}}}}
		e.Kind = clientcore.KindOf(e.request)
		e.Data = e
		c.core.Start(c.now, &e.Call)
	})
}

func (c *client) receive(conn *connection, batch *pb.ServerBatch) {
	if conn.closed {
		return
	}
	hints := clientcore.BatchOf(batch)
	if c.crowd.Impolite {
		hints.Window = 0
	}
	if c.crowd.Impolite || c.crowd.Deaf {
		hints.BehindMs = 0
		hints.Reach = nil
	}
	if conn.open {
		c.core.Heard(c.now, conn.stream, hints)
	} else {
		conn.open = true
		c.core.Opened(c.now, conn.stream, hints)
	}
	for _, invitation := range batch.Invitations {
		c.consider(invitation)
	}
	for _, r := range batch.Responses {
		c.answer(conn.stream, r)
	}
}

func (c *client) answer(s stream, r *pb.Response) {
	call, first := s.Call(r.Tag)
	if call == nil {
		return
	}
	e, problem := call.Data.(*errand), r.GetProblem()
	if first {
		c.seen.SlowestAnswer = max(c.seen.SlowestAnswer, c.now-e.sent)
	}
	e.outcome = domain.State(r.GetPayment().GetState())
	if problem != nil {
		c.seen.Refusals++
		if c.crowd.Impolite {
			problem.RetryAfterMs = 0
			problem.WillRecall = false
		}
	}
	c.core.Answered(c.now, s, r.Tag, clientcore.Answer{Problem: problem, Pending: e.outcome == domain.Pending, More: r.More})
}

// ended takes the end of a connection that the client did not close.
func (c *client) ended(conn *connection) {
	if conn.open {
		c.core.Broken(c.now, conn.stream)
	} else {
		c.core.Failed(c.now, conn.stream, nil)
	}
}

// The rest are the core's effects.

func (c *client) Connect(s stream, limit time.Duration) {
	id := domain.MachineID(must(strconv.Atoi(s.Address)))
	if id == 0 {
		id = c.balance()
	}
	server := c.servers[id-1]
	conn := &connection{server: server, client: c, stream: s}
	s.Data = conn
	if s.ConnectWithin == 0 {
		c.greet(conn, limit)
		return
	}
	at := c.knock(id)
	c.at(min(at, c.now+s.ConnectWithin), func() {
		switch {
		case conn.closed:
		case at == c.now:
			c.greet(conn, limit)
		default:
			c.ended(conn)
		}
	})
}

func (c *client) greet(conn *connection, limit time.Duration) {
	server := conn.server
	if c.scene.lightAgain(server.id, c.now) > c.now+clientcore.DialLimit {
		limit = clientcore.DialLimit
	}
	c.at(c.now+limit, func() {
		if !conn.open {
			c.ended(conn)
		}
	})
	conn.connect(func() {
		if server.dead {
			conn.reset()
			return
		}
		c.seen.handshakes = append(c.seen.handshakes, c.now)
		server.strangers = append(server.strangers, conn)
		server.greeter.wake()
	})
	c.Hello(conn.stream)
}

func (c *client) Send(s stream, tag uint64, attempt *clientcore.Call) {
	e := attempt.Data.(*errand)
	e.sent = c.now
	if e.request == nil {
		e.request = c.newPayment(c.accounts[e.aside])
	}
	request := &pb.Request{Tag: tag, Body: e.request.Body}
	if e.Pending {
		request.Body = &pb.Request_Status{Status: &pb.StatusRequest{Id: e.request.GetPay().Id, Wait: true}}
	}
	connectionOf(s).write(&pb.ClientBatch{Requests: []*pb.Request{request}})
}

func (c *client) Ping(s stream) {
	c.seen.Pings++
	connectionOf(s).write(new(pb.ClientBatch))
}

func (c *client) Done(ended *clientcore.Call) {
	if e := ended.Data.(*errand); !e.Finishing && !e.aside {
		c.seen.Hanging--
		c.seen.add(e.due, c.now, e.outcome)
	}
}

func connectionOf(s stream) *connection { return s.Data.(*connection) }

func (c *client) Hello(s stream)                { connectionOf(s).write(&pb.ClientBatch{Hello: s.Hello(true)}) }
func (c *client) Lost(stream, *clientcore.Call) { c.seen.Unanswered++ }
func (c *client) Close(s stream)                { connectionOf(s).hangUp() }
func (c *client) Wake(at time.Duration)         { c.at(at, func() { c.core.Tick(c.now) }) }
func (c *client) KeepAlive(stream, int)         {}

func (c *client) ResendWithin(s stream, longest time.Duration) {
	connectionOf(s).up.longestPause = longest
}
