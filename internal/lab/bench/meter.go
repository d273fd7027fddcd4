package bench

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A meter reads every server's own figures once a second.
type meter struct {
	gauges  []*gauge
	cancel  context.CancelFunc
	reading sync.WaitGroup
	leaders sync.Map // the machine that last said that it led each shard
}

// A gauge follows one server.
type gauge struct {
	server pb.OperatorClient
	last   map[string]int64 // the latest reading
	lastAt int              // its second

	used     map[int]usage // in each second
	rss      map[int]int64 // bytes at the start of each second
	messages int64
}

// usage is what servers spent in some time.
type usage struct {
	cpuUS, packets, syncs float64
}

func usageIn(metrics map[string]int64) usage {
	return usage{
		cpuUS:   float64(metrics["cpu_us_total"]),
		packets: float64(metrics["peer_packets_sent_total"]),
		syncs:   float64(metrics["log_syncs_total"] + metrics["witness_syncs_total"]),
	}
}

// plus adds a multiple of another usage.
func (u usage) plus(times float64, other usage) usage {
	return usage{u.cpuUS + times*other.cpuUS, u.packets + times*other.packets, u.syncs + times*other.syncs}
}

// startMeter takes a first reading now, and then one at each whole second from origin.
func startMeter(ctx context.Context, conns []*grpc.ClientConn, origin time.Time) *meter {
	m := new(meter)
	ctx, m.cancel = context.WithCancel(ctx)
	for _, conn := range conns {
		g := &gauge{server: pb.NewOperatorClient(conn), used: map[int]usage{}, rss: map[int]int64{}}
		m.gauges = append(m.gauges, g)
		m.reading.Go(func() {
			for second := int(time.Since(origin)/time.Second) - 1; ctx.Err() == nil; {
				m.read(g, second)
				second = max(second+1, int(time.Since(origin)/time.Second))
				select {
				case <-time.After(time.Until(origin.Add(time.Duration(second) * time.Second))):
				case <-ctx.Done():
					m.read(g, second)
				}
			}
		})
	}
	return m
}

// stop takes a last reading. The gauges may be looked at afterwards.
func (m *meter) stop() {
	m.cancel()
	m.reading.Wait()
}

// read leaves a gap if the server does not answer, since drills kill servers.
func (m *meter) read(g *gauge, second int) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	state, err := g.server.Describe(ctx, &pb.DescribeRequest{})
	if err != nil {
		return
	}
	g.note(second, state.Metrics)
	for _, r := range state.Replicas {
		if r.Role == "leader" {
			m.leaders.Store(domain.ShardID(r.Shard), domain.MachineID(state.Server))
		}
	}
}

// leader returns zero if none has been seen.
func (m *meter) leader(shard domain.ShardID) domain.MachineID {
	seen, _ := m.leaders.Load(shard)
	leader, _ := seen.(domain.MachineID)
	return leader
}

func (g *gauge) note(second int, now map[string]int64) {
	if g.last != nil {
		if now["cpu_us_total"] < g.last["cpu_us_total"] {
			g.last = nil // it restarted, and counts from zero again
		}
		g.messages += now["protocol_messages_total"] - g.last["protocol_messages_total"]
		spent := usageIn(now).plus(-1, usageIn(g.last))
		for s := g.lastAt; s < second; s++ {
			g.used[s] = g.used[s].plus(1/float64(second-g.lastAt), spent)
		}
	}
	g.rss[second] = now["rss_bytes"]
	g.last = now
	g.lastAt = second
}
