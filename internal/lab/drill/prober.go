package drill

import (
	"context"
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A prober is a terminal of the script's own, with two accounts on every shard.
type prober struct {
	*client.Client
	config   client.Config
	accounts [][]uint64
}

// prober returns the run's prober. Its first use needs every shard to be working.
func (r *run) prober() *prober {
	if r.probe == nil {
		config := r.config(identity.Gateway(domain.Terminal(ownMember, 1)))
		r.probe = &prober{Client: r.dial(config), config: config, accounts: r.open(ownMember, 2)}
	}
	return r.probe
}

// transfer returns the terms of a payment from one shard to another, or within one.
func (p *prober) transfer(from, to domain.ShardID) client.Terms {
	return client.Transfer(p.accounts[from][0], p.accounts[to][1], 1, workload.Currency)
}

// commitOn commits a payment within a shard, however many tries that takes.
func (r *run) commitOn(shard domain.ShardID) (id client.PaymentID) {
	p := r.prober()
	r.must(localcluster.Poll(r.ctx, func() error {
		ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
		defer cancel()
		terms := p.transfer(shard, shard)
		id = p.NewID(terms)
		outcome, err := p.Pay(ctx, id, terms)
		if !outcome.Committed() {
			return fmt.Errorf("shard %d commits nothing: the last try was %v (%v), with error %v", shard, outcome.State, outcome.Reason, err)
		}
		return nil
	}))
	return id
}

// ask sends each request once to one server, as the prober. An answer is nil if it had no result.
func (r *run) ask(server domain.MachineID, requests ...*pb.Request) []*pb.Response {
	ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
	defer cancel()
	answers := make([]*pb.Response, len(requests))
	conn, err := client.Connect(ctx, r.cluster.Config.Server(server).Door, r.prober().config)
	if err != nil {
		return answers
	}
	defer conn.Close()
	for i, request := range requests {
		defer r.spawn(func() { answers[i], _ = conn.Do(ctx, request) })()
	}
	return answers
}

// expectRefusal keeps asking a shard that has no true majority, through its own
// doors and another shard's. It must give no result, except that an earlier
// payment has committed, which is true for ever.
func (r *run) expectRefusal(shard domain.ShardID, earlier client.PaymentID, length time.Duration) {
	p, other := r.prober(), (shard+1)%domain.ShardID(len(r.shards()))
	doors := append([]domain.MachineID{r.cluster.Topology.MachinesOf(other)[0]}, r.cluster.Topology.MachinesOf(shard)...)
	if only := r.cluster.Doors(); len(only) > 0 {
		doors = append(doors, only[0])
	}
	ask := func(door domain.MachineID) {
		within, inward := p.transfer(shard, shard), p.transfer(other, shard)
		answers := r.ask(door, statusRequest(earlier), accountRequest(p.accounts[shard][0]),
			payRequest(p.NewID(within), within), payRequest(p.NewID(inward), inward))
		if a := answers[0]; a != nil && a.GetPayment().GetState() != pb.State_STATE_COMMITTED {
			r.violate("server %d forgot that %s committed: %v", door, earlier, a)
		}
		if answers[1] != nil {
			r.violate("server %d read an account of shard %d without a majority: %v", door, shard, answers[1])
		}
		for _, a := range answers[2:] {
			if a.GetPayment().GetState() == pb.State_STATE_COMMITTED {
				r.violate("server %d committed on shard %d without a majority: %v", door, shard, a)
			}
		}
	}
	var stops []func()
	for _, door := range doors {
		stops = append(stops, r.repeat(200*time.Millisecond, func() { ask(door) }))
	}
	r.sleep(length)
	for _, stop := range stops {
		defer r.spawn(stop)()
	}
}

func (r *run) expectCommitted(id client.PaymentID) {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	if payment, err := r.prober().Status(ctx, id); !payment.Committed() {
		r.violate("%s had committed, and is now %v, with error %v", id, payment.State, err)
	}
}
