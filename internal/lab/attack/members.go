package attack

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/proto/frame"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// An Attack is something that each of a member's terminals and its gateway does.
type Attack struct {
	Name string
	run  func(*caller)
	Needs
}

// Needs are what an attack wants of the drill that stages it.
type Needs uint8

// The needs.
const (
	// Weighing is for an attack that commits nothing, and tries to leave bytes on the disks.
	Weighing Needs = 1 << iota
	// Election is to be caused half way through.
	Election
	// Revocation of the whole member comes first.
	Revocation
	// BusyBystander is another member that pays hard meanwhile.
	BusyBystander
)

// All lists the attacks. internal/lab/drill/README.md describes them.
var All = []Attack{
	{"aborts", aborts, Weighing},
	{"largest", largest, Weighing},
	{"cancels", cancels, Weighing},
	{"values", values, Weighing},
	{"pools", pools, Weighing},
	{"delegates", delegates, Weighing},
	{"hoard", hoard, Weighing},
	{"reinvite", reinvite, Election},
	{"flap", flap, 0},
	{"invite", invite, 0},
	{"bait", bait, 0},
	{"old-votes", oldVotes, 0},
	{"old-ids", oldIDs, 0},
	{"repeats", repeats, 0},
	{"watches", watches, 0},
	{"refused-puts", refusedPuts, 0},
	{"false-claims", falseClaims, 0},
	{"true-claims", trueClaims, 0},
	{"queue", queue, 0},
	{"reads", reads, 0},
	{"unread", unread, 0},
	{"half-frames", halfFrames, 0},
	{"unread-calls", unreadCalls, 0},
	{"half-messages", halfMessages, 0},
	{"health", healthWatches, 0},
	{"abandon", abandon, 0},
	{"idle-calls", idleCalls, 0},
	{"control", controlFrames, 0},
	{"dear-calls", dearCalls, 0},
	{"slow-reader", slowReader, 0},
	{"memory", allMemory, 0},
	{"garbage", garbage, 0},
	{"json", plainJSON, 0},
	{"handshakes", handshakes, 0},
	{"chains", chains, 0},
	{"silence", silence, 0},
	{"reflection", reflection, Revocation},
	{"commits", commits, BusyBystander},
}

// aborts proposes payments that abort at once, and are kept for ever.
func aborts(c *caller) {
	c.flood(func() *pb.Request {
		terms := transfer(1<<62+rand.Uint64N(1<<60), 1<<63+rand.Uint64N(1<<60))
		for range rand.N(8) { // these numbers take the most room
			more := transfer(1<<62+rand.Uint64N(1<<60), 1<<63+rand.Uint64N(1<<60)).Legs
			more[0].Amount = -1 << 49
			more[1].Amount = 1 << 49
			terms.Legs = append(terms.Legs, more...)
		}
		return c.pay(fresh, terms)
	})
}

func largest(c *caller) { c.flood(func() *pb.Request { return c.pay(fresh, c.largest()) }) }

func cancels(c *caller) { c.flood(func() *pb.Request { return cancel(c.id(fresh, c.account())) }) }

// values writes each new value small, and then overwrites it with a large one.
func values(c *caller) {
	c.converse(func(ask asker) {
		for c.ctx.Err() == nil {
			var small, large, releases []*pb.Request
			for _, lease := range c.claim(ask, c.sized(32, 200), c.newLock) {
				small = append(small, put(lease.resource, lease.token, 1, 1))
				large = append(large, put(lease.resource, lease.token, 2, 4096))
				releases = append(releases, release(lease.resource, lease.token))
			}
			ask(small...)
			ask(large...)
			ask(releases...)
		}
	})
}

// pools does the same with the members that a pool is shared with.
func pools(c *caller) {
	c.converse(func(ask asker) {
		for c.ctx.Err() == nil {
			var small, large []*pb.Request
			for range c.sized(32, 200) {
				pool := c.newLock()
				small = append(small, declare(pool, 0, 0))
				large = append(large, declare(pool, 1, 256))
			}
			ask(small...)
			ask(large...)
		}
	})
}

// delegates fills the record of acts. Each caller has an account to itself on each shard.
func delegates(c *caller) {
	c.converse(func(ask asker) {
		for c.ctx.Err() == nil {
			own := pick(c.Accounts)
			account := own[int(c.number)%len(own)]
			version := ask(&pb.Request{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: account}}})[0].GetAccount().GetDelegatesVersion()
			changes := make([]*pb.Request, c.sized(128, maxBatch))
			for i := range changes {
				changes[i] = &pb.Request{Body: &pb.Request_SetDelegates{SetDelegates: &pb.SetDelegatesRequest{
					Account: account, Replaces: version + uint32(i), Delegates: members(15 + i%2)}}}
			}
			ask(changes...)
		}
	})
}

// hoard leaves payments open, all to fall due at once.
func hoard(c *caller) { c.flood(func() *pb.Request { return c.pay(fresh, c.waiting()) }) }

func (c *caller) proposeLargest() {
	c.converse(func(ask asker) {
		for c.ctx.Err() == nil {
			proposals := make([]*pb.Request, c.sized(4, 512))
			for i := range proposals {
				proposals[i] = c.pay(c.invent(), c.largest())
			}
			ask(proposals...)
		}
	})
}

// reinvite leaves payments open with many voters, who listen at every door. A new leader must invite them all again.
func reinvite(c *caller) {
	together(c.proposeLargest, func() {
		c.atEveryDoor(1, &pb.Hello{Listen: true}, func(conn *tls.Conn) { discard(conn) })
	})
}

// flap needs no election for that: its voters keep arriving anew.
func flap(c *caller) {
	together(c.proposeLargest, func() {
		c.atEveryDoor(1, &pb.Hello{Listen: true}, func(conn *tls.Conn) {
			go discard(conn)
			time.Sleep(time.Second/2 + rand.N(time.Second))
		})
	})
}

// invite asks the victim to sign away its money, so that it must keep declining.
func invite(c *caller) {
	c.flood(func() *pb.Request {
		terms := transfer(c.VictimAccount, c.account())
		terms.Legs[0].Signer = &pb.Terminal{Member: uint32(c.Victim.Member()), Number: c.Victim.Number()}
		terms.VoteTimeoutMs = c.left()
		request := c.pay(fresh, terms)
		request.GetPay().Id.Anchor = c.account()
		return request
	})
}

// bait invites the victim, whose votes then wait in this member's turn, behind its own finishing calls.
func bait(c *caller) {
	together(func() { invite(c) }, func() { trueClaims(c) })
}

// oldVotes votes both ways on payments that have settled.
func oldVotes(c *caller) {
	c.floodAboutPayments(256, c.smallest, func(p *pb.PayRequest) *pb.Request { return vote(p.Id, rand.N(2) == 0) })
}

// oldIDs makes every call about a payment, with ids from any time in the past, and as far in the future.
func oldIDs(c *caller) {
	c.flood(func() *pb.Request {
		pay := c.pay(fresh, c.waiting())
		id := pay.GetPay().Id
		id.Time = 1 + rand.Uint64N(2*id.Time)
		return pick([]*pb.Request{pay, vote(id, true), cancel(id), status(id, false)})
	})
}

// repeats proposes open payments again with the largest other terms, which needs no deposit.
func repeats(c *caller) {
	c.floodAboutPayments(64, c.waiting, func(p *pb.PayRequest) *pb.Request {
		return &pb.Request{Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: p.Id, Terms: c.largest()}}}
	})
}

// watches asks for the outcomes of open payments, so that leaders hold the calls and doors then watch.
func watches(c *caller) {
	c.floodAboutPayments(c.sized(64, maxBatch), c.waiting, func(p *pb.PayRequest) *pb.Request { return status(p.Id, true) })
}

// refusedPuts sends the largest values, with invented tokens, and with true tokens and wrong versions.
func refusedPuts(c *caller) {
	c.floodWithClaims(8, c.newLock, func(lease claim) *pb.Request { return put(lease.resource, lease.token+rand.Uint64N(2), 7, 4096) })
}

// falseClaims makes every call that finishes work, about work that does not exist.
func falseClaims(c *caller) {
	c.flood(func() *pb.Request {
		lock, token := &pb.Resource{Name: fresh}, rand.Uint64()>>1
		fenced := c.smallest()
		fenced.Fences = []*pb.Fence{{Resource: lock, Token: token}}
		return pick([]*pb.Request{vote(c.id(fresh, c.account()), true), await(lock, token), renew(lock, token, 1000), release(lock, token), c.pay(fresh, fenced)})
	})
}

// trueClaims holds all the leases that it may, and makes the finishing calls that they entitle it to.
func trueClaims(c *caller) {
	c.floodWithClaims(c.sized(128, 4096), c.newLock, func(lease claim) *pb.Request {
		return pick([]*pb.Request{await(lease.resource, lease.ticket), renew(lease.resource, lease.token, 2*c.left())})
	})
}

// queue has all of a member's callers wait for one lock, ask where they stand, and inspect it.
func queue(c *caller) {
	lock := &pb.Resource{Name: "crowded"}
	c.floodWithClaims(c.sized(64, 4096), func() *pb.Resource { return lock }, func(waiter claim) *pb.Request {
		if rand.N(16) == 0 {
			return &pb.Request{Body: &pb.Request_Inspect{Inspect: &pb.InspectRequest{Resource: lock}}}
		}
		return await(lock, waiter.ticket)
	})
}

// reads asks for the longest pages and the shortest, and probes for other members' accounts and payments.
func reads(c *caller) {
	c.flood(func() *pb.Request {
		return pick([]*pb.Request{
			{Body: &pb.Request_Feed{Feed: &pb.FeedRequest{}}},
			{Body: &pb.Request_Feed{Feed: &pb.FeedRequest{Limit: 1}}},
			{Body: &pb.Request_Statement{Statement: &pb.StatementRequest{Account: c.account()}}},
			{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: 1 + rand.Uint64N(100_000)}}},
			status(&pb.PaymentId{Proposer: &pb.Terminal{Member: 1, Number: 1}, Anchor: c.account(), Key: []byte(fresh), Time: uint64(c.Time)}, false),
		})
	})
}

// largeValue returns a lock that has the largest value.
func (c *caller) largeValue() *pb.Resource {
	lock := c.newLock()
	c.converse(func(ask asker) {
		for _, lease := range c.claim(ask, 1, func() *pb.Resource { return lock }) {
			ask(put(lock, lease.token, 1, 4096))
		}
	})
	return lock
}

// unread asks for a large value on all the streams that it may have, and reads nothing.
func unread(c *caller) {
	lock := c.largeValue()
	c.atEveryDoor(c.mostStreams(), &pb.Hello{}, func(conn *tls.Conn) {
		c.pour(conn, func() *pb.Request { return &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Resource: lock}}} })
	})
}

var zeros = sync.OnceValue(func() []byte { return frame.Append(nil, frame.Batch, make([]byte, maxFrame)) })

// halfFrames sends all but the last byte of the longest frame, on all the streams that it may have.
func halfFrames(c *caller) {
	c.atEveryDoor(c.mostStreams(), &pb.Hello{}, func(conn *tls.Conn) {
		c.send(conn, zeros()[:len(zeros())-1], 1)
		discard(conn)
	})
}

// garbage never reaches a leader: pings, names with terminal escapes, and the bytes that take longest to decode.
func garbage(c *caller) {
	escapes, _ := encode(128, func() *pb.Request { return c.acquire(longName("\x1b[2K\r"), 1) })
	legs := make([]*pb.Leg, 8000)
	for i := range legs {
		legs[i] = new(pb.Leg)
	}
	slow, _ := encode(1, func() *pb.Request { return c.pay(fresh, &pb.Terms{Legs: legs}) })
	data := bytes.Join([][]byte{make([]byte, 128*frame.HeaderSize), escapes, slow}, nil)
	c.atEveryDoor(1, &pb.Hello{}, func(conn *tls.Conn) {
		go discard(conn)
		for c.send(conn, data, 128+128+1) {
		}
	})
}

// plainJSON makes plain calls without waiting for their answers, an operator's among them.
func plainJSON(c *caller) {
	post := func(path, body string) []byte {
		return fmt.Appendf(nil, "POST /tollgate.v1.%s HTTP/1.1\r\nHost: tollgate\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
	}
	revoke := post("Operator/Revoke", fmt.Sprintf(`{"terminal": {"member": %d, "number": %d}}`, c.Victim.Member(), c.Victim.Number()))
	data := bytes.Repeat(append(revoke, post("Clearing/GetAccount", fmt.Sprintf(`{"account": "%d"}`, c.account()))...), 32)
	repeat(c.ctx, c.sized(1, 8)*len(c.Doors), func() (sent int) {
		c.dial(pick(c.Doors), "http/1.1", func(conn *tls.Conn) {
			go discard(conn)
			for c.send(conn, data, 64) {
				sent++
			}
		})
		return sent
	})
}

// handshakes connects with a true certificate, and hangs up.
func handshakes(c *caller) {
	c.atEveryDoor(1, &pb.Hello{Listen: true}, func(conn *tls.Conn) { _, _ = conn.Read(make([]byte, 1)) }) // an attacker does not care
}

// asOutsider attacks each address, once for each member.
func (c *caller) asOutsider(addresses []string, attack func(address string) int) {
	if c.gateway {
		toEach(addresses, func(address string) { c.sent.Add(int64(attack(address))) })
	}
}

func (c *caller) ports() []string { return slices.Concat(c.Doors, c.Peers, c.Monitors) }

func chains(c *caller) {
	c.asOutsider(c.ports(), func(address string) int { return Chain(c.ctx, address, 100, 10) })
}

func silence(c *caller) {
	together(
		func() {
			c.asOutsider(c.ports(), func(address string) int { return Silence(c.ctx, address, c.Files/2/len(c.ports()), "") })
		},
		func() {
			c.asOutsider(c.Monitors, func(address string) int { return Scrape(c.ctx, "http://"+address+"/metrics", 4) })
		})
}

func reflection(c *caller) {
	if c.gateway || c.number == 1 {
		toEach(c.Doors, func(door string) { Reflection(c.ctx, door, c.tls) })
		c.sent.Add(int64(len(c.Doors)))
	}
}

// commits floods one shard with payments that do commit, so no deposit holds them back.
func commits(c *caller) {
	c.flood(func() *pb.Request {
		return c.pay(fresh, transfer(c.Accounts[0][rand.N(8)], c.Accounts[0][8+rand.N(8)]))
	})
}
