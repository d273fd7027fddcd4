package load

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/loadclient"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A terminal is one simulated terminal or gateway. It has no goroutine.
type terminal struct {
	host  *Host
	party workload.Party
	id    domain.TerminalID
	tls   *tls.Config

	line   atomic.Pointer[loadclient.Line] // nil while it is away
	lie    atomic.Uint32
	latest atomic.Pointer[loadclient.Request] // the last payment that it proposed and saw decided

	mu sync.Mutex
	// orders counts what it has been told, so that a return that was planned under an earlier order is dropped.
	orders int
	second *loadclient.Line     // to another server, for lying
	said   []loadclient.Request // for replaying; at most replayMemory
	// thinkingSince has when it was shown each preview whose invitation has yet to come.
	thinkingSince map[[16]byte]time.Duration
}

func newTerminal(h *Host, party workload.Party) *terminal {
	t := &terminal{host: h, party: party, id: h.plan.Size.Terminal(party)}
	t.lie.Store(uint32(h.plan.Lie(party)))
	return t
}

func (t *terminal) behaviour() workload.Lie { return workload.Lie(t.lie.Load()) }

// enrol gets a certificate and connects. Each member's first party declares the member's pools.
func (t *terminal) enrol(ctx context.Context, authority *identity.Authority) error {
	h, who := t.host, identity.Terminal(t.id)
	if h.plan.Size.IsGateway(t.party) {
		who = identity.Gateway(t.id)
	}
	credentials, err := authority.Issue(who)
	if err != nil {
		return err
	}
	t.tls = credentials.ClientTLS()
	l, err := loadclient.Dial(ctx, t.config())
	if err != nil {
		return err
	}
	t.line.Store(l)
	l.AwaitStandby(ctx)
	if t.id.Number() > 1 || h.plan.Pools.Rate.Peak() == 0 {
		return nil
	}
	defer context.AfterFunc(ctx, l.Close)()
	for i := int(t.party); i < h.plan.Pools.Count; i += h.plan.Size.Members {
		declare := &pb.DeclarePoolRequest{Resource: h.pool(i), Slots: uint32(h.plan.Pools.Slots)}
		inspected := l.Do(loadclient.Encode(&pb.Request{Body: &pb.Request_Inspect{Inspect: &pb.InspectRequest{Resource: declare.Resource}}}))
		declare.Replaces = inspected.GetResource().GetVersion()
		if response := l.Do(loadclient.Encode(&pb.Request{Body: &pb.Request_DeclarePool{DeclarePool: declare}})); response.GetResource() == nil {
			return fmt.Errorf("declare pool %s: got %v", declare.Resource.Name, response)
		}
	}
	return nil
}

func (t *terminal) config() loadclient.Config {
	h := t.host
	config := loadclient.Config{
		Self: recording.Terminal(t.id), TLS: t.tls, Doors: h.doors, First: t.firstDoor(),
		Invited: t.invited, History: h.history, Agenda: h.agenda, GRPC: h.plan.GRPC, KeepAlive: h.plan.KeepAlive, Standby: h.plan.Standby,
		Crowded: len(h.terminals) > loadclient.Crowd, Impolite: h.plan.IsImpolite(t.party),
	}
	if h.plan.Size.IsGateway(t.party) {
		config.Pace = h.plan.GatewayPace
	}
	if h.plan.Previews {
		config.Previewed = t.previewed
	}
	return config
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

func (t *terminal) lastOrder() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.orders
}

// vanish drops the connection. The terminal returns once every vote that it owed is overdue.
func (t *terminal) vanish(lie workload.Lie) {
	if h, order := t.host, t.lastOrder(); t.hangUp() {
		t.lied(lie)
		h.agenda.After(h.plan.Voters.Timeout, func() { h.spawn(func() { t.comeBack(order) }) })
	}
}

// hangUp reports whether the terminal was connected.
func (t *terminal) hangUp() bool {
	t.mu.Lock()
	l := t.line.Swap(nil)
	second := t.second
	t.second = nil
	t.mu.Unlock()
	if second != nil {
		second.Close()
	}
	if l != nil {
		l.Close()
	}
	return l != nil
}

// comeBack connects if need be. It reports whether the terminal is connected, and has had no later order.
func (t *terminal) comeBack(order int) bool {
	if current := t.lastOrder() == order; !current || t.line.Load() != nil {
		return current
	}
	l, err := loadclient.Dial(t.host.life, t.config())
	t.mu.Lock()
	kept := err == nil && t.host.life.Err() == nil && t.orders == order && t.line.CompareAndSwap(nil, l)
	t.mu.Unlock()
	if !kept {
		l.Close()
	}
	return kept
}

// firstDoor deals each part's terminals round all the doors. Dealing by party alone
// would put a whole door's terminals on one machine, and so on one path of the network.
func (t *terminal) firstDoor() int {
	party, parts := int(t.party), t.host.part.Count
	if t.host.plan.Size.IsGateway(t.party) { // there are too few for that to come out even
		return party % len(t.host.doors)
	}
	return (party/parts + party%parts) % len(t.host.doors)
}
