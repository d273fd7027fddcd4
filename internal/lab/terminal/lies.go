package terminal

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Liars ignore errors and most answers. The history has them, and the checker judges them.

const (
	replayMemory = 16
	// A stalled terminal wakes within stallSpread of the deadline, so that some votes win the race and some lose.
	stallSpread = 100 * time.Millisecond
)

// lied counts a lie that has been delivered.
func (t *terminal) lied(lie workload.Lie) {
	t.host.records.Add(Record{Kind: Lied, Number: uint64(lie)})
}

func (t *terminal) stallUntil(deadline time.Time) {
	t.host.sleep(time.Until(deadline) - stallSpread + rand.N(2*stallSpread))
	t.lied(workload.Stall)
}

// proposeFalsely returns the outcome of the planned terms, if the liar learns it.
func (t *terminal) proposeFalsely(c *client.Client, lie workload.Lie, id client.PaymentID, terms client.Terms) (client.Payment, error) {
	ctx := t.host.life
	request := func(terms client.Terms) *pb.Request {
		return &pb.Request{Body: &pb.Request_Pay{Pay: &pb.PayRequest{Id: id.Proto(), Terms: terms.Proto(), Wait: true}}}
	}
	switch lie {
	case workload.Vanish:
		terms.VoteLater = true
		payment, err := c.Propose(ctx, id, terms)
		t.vanish(lie)
		return payment, err
	case workload.Stall:
		if len(terms.Fences) > 0 {
			break // it has stalled already, past its lease
		}
		terms.VoteLater = true
		if payment, err := c.Propose(ctx, id, terms); err != nil {
			return payment, err
		}
		t.stallUntil(time.Now().Add(terms.VoteTimeout))
		return c.Capture(ctx, id)
	case workload.Replay:
		defer t.replay(request(terms))
	case workload.Contradict:
		other := terms
		other.Legs = slices.Clone(terms.Legs)
		other.Legs[0].Amount--
		other.Legs[len(other.Legs)-1].Amount++
		t.sendElsewhere(lie, request(other))
	case workload.Forge:
		terms.Fences = []client.Fence{{Resource: client.Resource{Account: id.Anchor}, Token: inventToken()}}
		defer t.lied(lie)
	}
	return c.Pay(ctx, id, terms)
}

func (t *terminal) voteFalsely(c *client.Client, lie workload.Lie, vote *pb.VoteRequest, deadline time.Time) {
	switch lie {
	case workload.Vanish:
		t.vanish(lie)
		return
	case workload.Stall:
		t.stallUntil(deadline)
	case workload.Replay:
		defer t.replay(voteRequest(vote))
	case workload.Contradict:
		vote.Yes = rand.N(2) == 0
		t.sendElsewhere(lie, voteRequest(&pb.VoteRequest{Id: vote.Id, Digest: vote.Digest, Yes: !vote.Yes, Wait: true}))
	}
	c.Do(t.host.life, voteRequest(vote))
}

// replay remembers a request, and sends one of those that it remembers to another server.
func (t *terminal) replay(request *pb.Request) {
	t.mu.Lock()
	t.said = append(t.said[max(0, len(t.said)+1-replayMemory):], request)
	old := t.said[rand.N(len(t.said))]
	t.mu.Unlock()
	t.sendElsewhere(workload.Replay, old)
}

// sendElsewhere sends a request, without waiting, to a server other than the terminal's own.
func (t *terminal) sendElsewhere(lie workload.Lie, request *pb.Request) {
	if conn := t.secondConn(); conn != nil && conn.Send(request) == nil {
		t.lied(lie)
	}
}

func (t *terminal) secondConn() *client.Conn {
	t.mu.Lock()
	conn, c := t.second, t.client.Load()
	t.mu.Unlock()
	if c == nil || conn != nil && conn.Err() == nil {
		return conn
	}
	doors := t.host.doors
	if own := c.Servers()[c.Server()-1]; len(doors) > 1 {
		doors = slices.DeleteFunc(slices.Clone(doors), func(door string) bool { return door == own })
	}
	ctx, cancel := context.WithTimeout(t.host.life, time.Second)
	defer cancel()
	fresh, err := client.Connect(ctx, doors[rand.N(len(doors))], t.config(false))
	if err != nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.second == conn {
		t.second = fresh
	} else {
		fresh.Close() // another lie got there first
	}
	return t.second
}

// stallPastLease sleeps until the lease has ended, and then writes, renews and
// releases as if it had not. It returns when the lease ended.
func (t *terminal) stallPastLease(c *client.Client, lease *client.Lease, use func(client.Fence)) time.Duration {
	h := t.host
	h.sleep(h.plan.Leases.TTL + rand.N(stallSpread))
	t.lied(workload.Stall)
	use(lease.Fence())
	c.Do(h.life, &pb.Request{Body: &pb.Request_Renew{Renew: &pb.RenewRequest{
		Resource: lease.Resource.Proto(), Token: lease.Token, TtlMs: uint32(h.plan.Leases.TTL.Milliseconds())}}})
	lease.Release(h.life)
	return h.now()
}

// dieWaiting vanishes as soon as it is in the queue, or holds the lease if there was none.
func (t *terminal) dieWaiting(c *client.Client, resource client.Resource) {
	terms := t.host.plan.Leases
	c.Do(t.host.life, &pb.Request{Body: &pb.Request_Acquire{Acquire: &pb.AcquireRequest{Resource: resource.Proto(),
		Ticket: rand.Uint64() | 1, TtlMs: uint32(terms.TTL.Milliseconds()), WaitLimitMs: uint32(terms.WaitLimit.Milliseconds())}}})
	t.vanish(workload.DieWaiting)
}

// borrowToken writes and releases with another holder's token, or an invented one if there is no holder.
func (t *terminal) borrowToken(c *client.Client, pool client.Resource) {
	state, err := c.Inspect(t.host.life, pool)
	if err != nil {
		return
	}
	fence := client.Fence{Resource: pool, Token: inventToken()}
	if len(state.Holders) > 0 {
		fence.Token = state.Holders[rand.N(len(state.Holders))].Token
	}
	t.write(c, fence)
	c.Do(t.host.life, &pb.Request{Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Resource: pool.Proto(), Token: fence.Token}}})
	t.lied(workload.Forge)
}

// inventToken returns a token of any size, from one that was issued long ago to one that never will be.
func inventToken() uint64 { return 1 + rand.Uint64()>>(1+rand.N(63)) }
