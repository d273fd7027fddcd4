package terminal

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/domain"
	"github.com/tollgate-clearing/tollgate/internal/identity"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// gatewayPace is the least time between a gateway's batches.
const gatewayPace = 2 * time.Millisecond

// A terminal is one simulated terminal or gateway. While idle it has no timer,
// and no goroutine but its connection's.
type terminal struct {
	host  *Host
	party workload.Party
	id    domain.TerminalID
	tls   *tls.Config

	client atomic.Pointer[client.Client] // nil while it is away
	lie    atomic.Uint32

	mu sync.Mutex
	// orders counts what it has been told, so that a return that was planned under an earlier order is dropped.
	orders int
	latest client.PaymentID // the last that it proposed and saw decided
	second *client.Conn     // to another server, for lying
	said   []*pb.Request    // for replaying; at most replayMemory
}

func newTerminal(h *Host, party workload.Party) *terminal {
	t := &terminal{host: h, party: party, id: h.plan.Size.Terminal(party)}
	t.lie.Store(uint32(h.plan.Lie(party)))
	return t
}

func (t *terminal) behaviour() workload.Lie { return workload.Lie(t.lie.Load()) }

func wireName(id domain.TerminalID) client.Terminal {
	return client.Terminal{Member: uint32(id.Member()), Number: id.Number()}
}

// enrol gets a certificate and connects. Each member's first party declares the member's pools.
func (t *terminal) enrol(ctx context.Context, authority *identity.Authority) error {
	plan, who := t.host.plan, identity.Terminal(t.id)
	if plan.Size.IsGateway(t.party) {
		who = identity.Gateway(t.id)
	}
	credentials, err := authority.Issue(who)
	if err != nil {
		return err
	}
	t.tls = credentials.ClientTLS()
	c, err := client.Dial(ctx, t.config(true))
	if err != nil {
		return err
	}
	t.client.Store(c)
	if t.id.Number() == 1 && plan.Pools.Rate.Peak() > 0 {
		for i := int(t.party); i < plan.Pools.Count && err == nil; i += plan.Size.Members {
			_, err = c.DeclarePool(ctx, t.host.pool(i), uint32(plan.Pools.Slots))
		}
	}
	return err
}

// config records everything that crosses the wire in the history.
func (t *terminal) config(listen bool) client.Config {
	h, self := t.host, wireName(t.id).Proto()
	cfg := client.Config{
		Servers: h.doors, First: h.doors[int(t.party)%len(h.doors)], OnlyThese: true, TLS: t.tls, Listen: listen,
		Observer: client.Observer{
			Sending:  func(a *client.Attempt) { a.Mark = h.history.Sent(self, a.Request) },
			Answered: func(a *client.Attempt) { h.history.Answered(a.Mark, a.Response) },
			Notified: func(outcome *pb.Payment, _ time.Time) { h.history.Notified(self, outcome) },
			Invited: func(invitation *pb.Invitation, received time.Time) {
				h.history.Invited(self, invitation)
				t.invited(invitation, received)
			},
		},
	}
	if h.plan.Size.IsGateway(t.party) {
		cfg.Pace = gatewayPace
	}
	return cfg
}

func (t *terminal) tell(lie workload.Lie) {
	if lie != workload.Honest {
		t.recordChange(Failed)
	}
	t.lie.Store(uint32(lie))
	order := t.newOrder()
	t.host.spawn(func() {
		if t.comeBack(order) && lie == workload.Honest {
			t.recordChange(Succeeded)
		}
	})
}

func (t *terminal) crash() {
	t.recordChange(Failed)
	t.newOrder()
	t.hangUp()
}

func (t *terminal) recordChange(result Result) {
	t.host.records.Add(Record{Kind: Change, Number: uint64(t.party), Due: t.host.now(), Result: result})
}

func (t *terminal) newOrder() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.orders++
	return t.orders
}

// vanish drops the connection, and returns once every vote that it owed is overdue.
func (t *terminal) vanish(lie workload.Lie) {
	t.mu.Lock()
	order := t.orders
	t.mu.Unlock()
	if t.hangUp() {
		t.lied(lie)
		t.host.after(t.host.plan.Voters.Timeout, func() { t.comeBack(order) })
	}
}

// hangUp reports whether the terminal was connected.
func (t *terminal) hangUp() bool {
	t.mu.Lock()
	c, second := t.client.Swap(nil), t.second
	t.second = nil
	t.mu.Unlock()
	if second != nil {
		second.Close()
	}
	if c != nil {
		c.Close()
	}
	return c != nil
}

// comeBack connects if need be. It reports whether the terminal is connected, and has had no later order.
func (t *terminal) comeBack(order int) bool {
	current := func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.orders == order
	}
	if t.client.Load() != nil || !current() {
		return current()
	}
	c, err := client.Dial(t.host.life, t.config(true))
	if err != nil {
		return false
	}
	t.mu.Lock()
	kept := t.orders == order && t.client.CompareAndSwap(nil, c)
	t.mu.Unlock()
	if !kept {
		c.Close()
	}
	return kept
}
