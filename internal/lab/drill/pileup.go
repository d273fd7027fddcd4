package drill

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

const (
	pileGateways = 8
	// deadMember's terminals never connect.
	deadMember = 999
	deadVoters = 1000
	// trafficWindow is how long traffic is measured, before a restart and from its start.
	trafficWindow = 5 * time.Second
)

// A pile is payments that one shard coordinates. Each debits that shard, credits
// two others in turn, and waits for a dead voter. Each is an authorisation, since
// only then are its credits sure to be prepared.
type pile struct {
	shard    domain.ShardID
	size     int
	gateways []*client.Client
	accounts [][][]uint64 // by gateway and shard
}

// A pass is one pile, and the restart under it.
type pass struct {
	open, shardsWithParts, bytesEach, trafficRatio float64
	restart, expiry                                span
}

// pileUp restarts a coordinator under a pile of payments whose voters are dead.
// All must be decided in time, with no surge of traffic between servers.
func pileUp(r *run) {
	w := r.workload()
	r.start(w, localcluster.Options{}, 15*time.Second)
	p := &pile{shard: r.busiest(w), size: sized(r, 5000, 300_000)}
	for member := ownMember + 1; member <= ownMember+pileGateways; member++ {
		config := r.config(identity.Gateway(domain.Terminal(member, 1)))
		config.Pace = time.Millisecond
		p.gateways = append(p.gateways, r.dial(config))
		p.accounts = append(p.accounts, r.open(member, 64))
	}
	passes := []pass{
		r.pass(p, "its leader", func() []domain.MachineID { return []domain.MachineID{r.leader(p.shard)} }),
		r.pass(p, "every replica", func() []domain.MachineID { return r.cluster.Topology.MachinesOf(p.shard) }),
	}

	report := r.finish().Report
	first, second := passes[0], passes[1]
	recovery := func(of pass) float64 { return r.load.clean.recovery(of.restart, 100*time.Millisecond).Seconds() }
	duringExpiry := append(r.load.clean.dueIn(first.expiry), r.load.clean.dueIn(second.expiry)...)
	r.atLeast("peak_open_payments", min(first.open, second.open), float64(p.size))
	r.atLeast("shards_with_parts", min(first.shardsWithParts, second.shardsWithParts), float64(len(r.shards())))
	r.atMost("decide_overrun_max_ms", ms(report.DecideOverrunMax), 5000)
	r.atMost("server_traffic_ratio", max(first.trafficRatio, second.trafficRatio), 2)
	r.atMost("recovery_s", max(recovery(first), recovery(second)), 5)
	r.atMost("bytes_per_open_payment", first.bytesEach, 1000)
	r.figure("p99_before_ms", ms(r.load.clean.dueIn(span{first.restart.from - trafficWindow, first.restart.from - time.Second}).wait(0.99)))
	r.figure("recovery_of_leader_s", recovery(first))
	r.figure("p99_during_expiry_ms", ms(duringExpiry.wait(0.99)))
}

// pass piles up payments that all fall due in the same second, restarts servers
// under them, and waits until they are decided.
func (r *run) pass(p *pile, told string, victims func() []domain.MachineID) (result pass) {
	c, replicas := r.cluster, r.cluster.Topology.MachinesOf(p.shard)
	due := time.Now().Add(sized(r, 13*time.Second, 35*time.Second))
	heapBefore := r.heap(replicas)
	r.pileOn(p, due)
	for _, state := range c.States(r.ctx, replicas...) {
		result.open = max(result.open, float64(state.GetMetrics()["open_payments"]))
	}
	for _, shard := range r.shards() {
		if state, _ := c.Describe(r.ctx, r.leader(shard)); state.GetMetrics()["open_parts"] >= int64(p.size/len(r.shards())) {
			result.shardsWithParts++
		}
	}
	result.bytesEach = (r.heap(replicas) - heapBefore) / float64(p.size)
	r.say("shard %d holds %.0f open payments, due in %.0f s", p.shard, result.open, time.Until(due).Seconds())

	normal := r.traffic(func() []domain.MachineID { return nil })
	result.restart.from = r.now()
	result.trafficRatio = r.traffic(func() []domain.MachineID {
		ids := victims()
		r.must(c.Restart(ids...))
		r.inject("killed and restarted %s", told)
		return ids
	}) / normal
	r.ready()

	r.sleep(time.Until(due))
	result.restart.to = max(r.now(), result.restart.from+2*trafficWindow)
	result.expiry.from = r.now()
	r.must(localcluster.Poll(r.ctx, func() error {
		state, err := c.Describe(r.ctx, r.leader(p.shard))
		if open := state.GetMetrics()["open_payments"]; open > int64(p.size/10) {
			return fmt.Errorf("%d payments are still open", open)
		}
		return err
	}))
	r.say("they are decided, %.1f s after they fell due", time.Since(due).Seconds())
	r.sleep(time.Second)
	result.expiry.to = r.now()
	r.sleep(result.restart.to - r.now())
	return result
}

func (r *run) pileOn(p *pile, due time.Time) {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	var next atomic.Int64
	for worker := range sized(r, 64, 4096) {
		g := worker % len(p.gateways)
		defer r.spawn(func() {
			for {
				n := int(next.Add(1))
				if n > p.size {
					break
				}
				terms := p.terms(p.accounts[g], n)
				terms.VoteTimeout = max(time.Until(due), time.Second)
				_, err := p.gateways[g].Propose(ctx, p.gateways[g].NewID(terms), terms)
				r.must(err)
			}
		})()
	}
}

func (p *pile) terms(accounts [][]uint64, n int) client.Terms {
	leg := func(shard int, amount int64) client.Leg {
		on := accounts[shard%len(accounts)]
		return client.Leg{Account: on[n%len(on)], Amount: amount, Currency: workload.Currency}
	}
	own, others := int(p.shard), len(accounts)-1
	return client.Terms{
		Legs:      []client.Leg{leg(own, -2), leg(own+1+n%others, 1), leg(own+1+(n+1)%others, 1)},
		Voters:    []client.Terminal{{Member: deadMember, Number: uint32(1 + n%deadVoters)}},
		VoteLater: true,
	}
}

// traffic returns the bytes a second between servers, over a window that starts
// with an event. The event returns the servers that it restarted, which count from zero.
func (r *run) traffic(event func() (restarted []domain.MachineID)) float64 {
	sent := func() map[domain.MachineID]int64 {
		sent := map[domain.MachineID]int64{}
		for _, id := range r.cluster.Servers() {
			r.must(localcluster.Poll(r.ctx, func() error {
				state, err := r.cluster.Describe(r.ctx, id)
				sent[id] = state.GetMetrics()["peer_bytes_sent_total"]
				return err
			}))
		}
		return sent
	}
	began, before := time.Now(), sent()
	for _, id := range event() {
		before[id] = 0
	}
	r.sleep(trafficWindow - time.Since(began))
	length, total := time.Since(began), int64(0)
	for id, after := range sent() {
		total += after - before[id]
	}
	return float64(total) / length.Seconds()
}

// heap returns the mean of the servers' live heaps, in bytes.
func (r *run) heap(ids []domain.MachineID) (mean float64) {
	for _, id := range ids {
		bytes, err := r.cluster.LiveHeap(r.ctx, id)
		r.must(err)
		mean += float64(bytes) / float64(len(ids))
	}
	return mean
}
