package attack

import (
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// absent is the number of a terminal that never connects.
const absent = 4000

func pick[T any](from []T) T { return from[rand.N(len(from))] }

func (c *caller) account() uint64 { return pick(pick(c.Accounts)) }

func (c *caller) id(key string, anchor uint64) *pb.PaymentId {
	return &pb.PaymentId{Proposer: c.terminal(c.number), Anchor: anchor, Key: []byte(key), Time: uint64(c.Time)}
}

func transfer(from, to uint64) *pb.Terms {
	return &pb.Terms{Legs: []*pb.Leg{
		{Account: from, Amount: -1, Currency: workload.Currency},
		{Account: to, Amount: 1, Currency: workload.Currency},
	}}
}

// smallest returns the terms of a payment that commits, between any two shards.
func (c *caller) smallest() *pb.Terms {
	return transfer(pick(c.Accounts)[rand.N(8)], pick(c.Accounts)[8+rand.N(8)])
}

// waiting returns the terms of a payment that stays open until the attack ends.
func (c *caller) waiting() *pb.Terms {
	terms := c.smallest()
	terms.Voters = []*pb.Terminal{c.terminal(absent + rand.N[uint32](64))}
	terms.VoteTimeoutMs = c.left()
	return terms
}

// largest returns terms with as much of everything as is allowed. They wait for the member's first 27 terminals.
func (c *caller) largest() *pb.Terms {
	terms := &pb.Terms{Memo: strings.Repeat("m", 140), VoteTimeoutMs: c.left(), VoteLater: true}
	var voters uint32
	voter := func() *pb.Terminal {
		voters++
		return c.terminal(voters)
	}
	first := rand.N(len(c.Accounts))
	for i := range 15 {
		terms.Legs = append(terms.Legs, &pb.Leg{Account: c.Accounts[(first+i)%len(c.Accounts)][i], Amount: -1 << 30, Currency: workload.Currency, Signer: voter()})
	}
	terms.Legs = append(terms.Legs, &pb.Leg{Account: c.Accounts[first][15], Amount: 15 << 30, Currency: workload.Currency})
	for range 8 {
		terms.Voters = append(terms.Voters, voter())
	}
	for range 4 {
		terms.Fences = append(terms.Fences, &pb.Fence{Resource: longName(c.invent()), Token: rand.Uint64() >> 1, Holder: voter()})
	}
	return terms
}

func longName(name string) *pb.Resource {
	return &pb.Resource{Name: name + strings.Repeat("n", 128-len(name))}
}

func (c *caller) pay(key string, terms *pb.Terms) *pb.Request {
	return &pb.Request{Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: c.id(key, terms.Legs[0].Account), Terms: terms}}}
}

func vote(id *pb.PaymentId, yes bool) *pb.Request {
	return &pb.Request{Body: &pb.Request_Vote{Vote: &pb.VoteRequest{Id: id, Yes: yes}}}
}

func cancel(id *pb.PaymentId) *pb.Request {
	return &pb.Request{Body: &pb.Request_Cancel{Cancel: &pb.CancelRequest{Id: id}}}
}

func status(id *pb.PaymentId, wait bool) *pb.Request {
	return &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Id: id, Wait: wait, Detail: !wait}}}
}

func (c *caller) acquire(r *pb.Resource, ticket uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_Acquire{Acquire: &pb.AcquireRequest{
		Resource: r, Ticket: ticket, TtlMs: c.left(), WaitLimitMs: c.left(), Serial: uint64(time.Now().UnixMicro())}}}
}

func await(r *pb.Resource, ticket uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_Await{Await: &pb.AwaitRequest{Resource: r, Ticket: ticket, Wait: true}}}
}

func renew(r *pb.Resource, token uint64, ms uint32) *pb.Request {
	return &pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{Resource: r, Token: token, TtlMs: ms}}}
}

func release(r *pb.Resource, token uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Resource: r, Token: token}}}
}

func put(r *pb.Resource, token, version uint64, bytes int) *pb.Request {
	data := make([]byte, bytes)
	for i := range data { // or the disk would compress it
		data[i] = byte(rand.Uint32())
	}
	return &pb.Request{Body: &pb.Request_Put{Put: &pb.PutRequest{Resource: r, Token: token, Version: version, Data: data}}}
}

func declare(r *pb.Resource, replaces uint32, sharers int) *pb.Request {
	return &pb.Request{Body: &pb.Request_DeclarePool{DeclarePool: &pb.DeclarePoolRequest{Resource: r, Slots: 1, Replaces: replaces, SharedWith: members(sharers)}}}
}

func members(n int) (ids []uint32) {
	for i := range uint32(n) {
		ids = append(ids, 1<<30+i)
	}
	return ids
}

// A claim is a place in a queue, or with a token a lease.
type claim struct {
	resource      *pb.Resource
	ticket, token uint64
}

// claim tries for so many leases, and returns the claims that it got. They last until the attack ends.
func (c *caller) claim(ask asker, n int, resource func() *pb.Resource) (claims []claim) {
	for ; n > 0 && c.ctx.Err() == nil; n -= maxBatch {
		requests := make([]*pb.Request, min(n, maxBatch))
		for i := range requests {
			requests[i] = c.acquire(resource(), rand.Uint64()|1)
		}
		for i, answer := range ask(requests...) {
			if asked := requests[i].GetAcquire(); answer.GetStanding() != nil {
				claims = append(claims, claim{asked.Resource, asked.Ticket, answer.GetStanding().GetLease().GetToken()})
			}
		}
	}
	return claims
}

// floodWithClaims takes some claims, and then floods with requests about them.
func (c *caller) floodWithClaims(n int, resource func() *pb.Resource, request func(claim) *pb.Request) {
	var claims []claim
	c.converse(func(ask asker) {
		for len(claims) == 0 && c.ctx.Err() == nil {
			claims = c.claim(ask, n, resource)
		}
	})
	if len(claims) > 0 {
		c.flood(func() *pb.Request { return request(pick(claims)) })
	}
}

func (c *caller) newLock() *pb.Resource { return &pb.Resource{Name: c.invent()} }

// floodAboutPayments proposes some payments, and then floods with requests about them.
func (c *caller) floodAboutPayments(n int, terms func() *pb.Terms, request func(*pb.PayRequest) *pb.Request) {
	proposals := make([]*pb.Request, n)
	for i := range proposals {
		proposals[i] = c.pay(c.invent(), terms())
	}
	c.converse(func(ask asker) { ask(proposals...) })
	c.flood(func() *pb.Request { return request(pick(proposals).GetPay()) })
}
