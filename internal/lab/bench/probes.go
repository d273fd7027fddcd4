package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/floor"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// Probes must add little to the load, since each has syncs of its own.
const paymentsPerProbe, maxProbesPerSecond = 20, 50

// A prober times the floor: it sends bare probes along the routes of the workload's payments.
type prober struct {
	network *floor.Network
	local   *floor.Local // nil if the stations are on other machines

	mu     sync.Mutex
	probes []breakdown
	lost   int
}

func (l *Load) newProber() (*prober, error) {
	p, topology := new(prober), l.target.Config.Topology()
	addresses, err := floor.Addresses(l.target.Config, l.options.FloorPort)
	if err != nil {
		return nil, err
	}
	if l.options.FloorPort == 0 {
		p.local, err = floor.OpenLocal(topology.Machines(), l.options.Cluster)
		if err != nil {
			return nil, err
		}
		addresses = p.local.Addresses
	}
	p.network = floor.NewNetwork(addresses)
	if p.local != nil { // where connecting takes no time, and all pairs may be too many files for one process
		return p, nil
	}
	if err := p.network.Connect(topology.Holders()); err != nil {
		p.network.Close()
		return nil, fmt.Errorf("%w: run tollgate floor beside every server", err)
	}
	return p, nil
}

func (p *prober) close() error {
	p.network.Close()
	if p.local == nil {
		return nil
	}
	return p.local.Close()
}

// probe sends probes through the timed part of the run. Like the load, it does not slow down when they do.
func (l *Load) probe(ctx context.Context) {
	p, topology := l.prober, l.target.Config.Topology()
	rate := min(l.plan.Payments.Rate.Peak()/paymentsPerProbe, maxProbesPerSecond)
	var open sync.WaitGroup
	defer open.Wait()
	due := time.Duration(0)
	for n := uint64(0); due < l.plan.Duration; n++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(l.origin.Add(due))):
		}
		open.Go(func() {
			pay := l.plan.Payment(n)
			times, err := p.network.Probe(l.route(&pay, topology))
			p.mu.Lock()
			defer p.mu.Unlock()
			if err != nil {
				p.lost++
			} else {
				p.probes = append(p.probes, breakdownOfProbe(times))
			}
		})
		due += time.Duration(rand.ExpFloat64() / rate * float64(time.Second))
	}
}

// route goes through any doors, to the leaders that the meter last saw.
func (l *Load) route(pay *workload.Payment, topology *domain.Topology) floor.Route {
	doors := l.target.Config.Serving(false)
	where := func(shard domain.ShardID) floor.Shard {
		return floor.Shard{Leader: l.meter.leader(shard), Replicas: topology.MachinesOf(shard)}
	}
	seen := []domain.ShardID{topology.ShardOfAccount(pay.Anchor())}
	route := floor.Route{Door: doors[rand.N(len(doors))].ID, Coordinator: where(seen[0]), Leased: pay.Leased}
	if len(pay.Voters()) > 0 {
		route.VotersDoor = doors[rand.N(len(doors))].ID
	}
	for _, leg := range pay.Legs() { // debits come first
		shard := topology.ShardOfAccount(leg.Account)
		if slices.Contains(seen, shard) {
			continue
		}
		seen = append(seen, shard)
		route.Others = append(route.Others, where(shard))
		if leg.Amount < 0 {
			route.Debited = append(route.Debited, where(shard))
		}
	}
	return route
}
