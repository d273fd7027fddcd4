package drill

import (
	"cmp"
	"path/filepath"
	"slices"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/bench"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// startCluster starts the run's cluster.
func (r *run) startCluster(options localcluster.Options) {
	r.must(nil)
	options.Binary = cmp.Or(options.Binary, r.Binary)
	options.Spread = r.Spread
	options.Apart = r.Apart
	if r.Window != 0 {
		options.Limits = bench.Sealing(options.Limits, r.Window, r.workload())
	}
	if r.Dir != "" {
		options.Dir = filepath.Join(r.Dir, "cluster")
	}
	var err error
	r.cluster, err = localcluster.Start(r.ctx, options)
	r.must(err)
	r.cleanups = append(r.cleanups, r.cluster.Close)
	r.figure("servers", float64(len(r.cluster.Servers())))
	r.say("%d shards on %d servers are up", r.cluster.Topology.Shards(), len(r.cluster.Servers()))
}

// ready waits until every shard has a leader, and every awake server has caught up.
func (r *run) ready() { r.must(r.cluster.WaitReady(r.ctx)) }

func (r *run) shards() []domain.ShardID {
	shards := make([]domain.ShardID, r.cluster.Topology.Shards())
	for i := range shards {
		shards[i] = domain.ShardID(i)
	}
	return shards
}

// leader waits until a shard has a leader.
func (r *run) leader(shard domain.ShardID) domain.MachineID {
	leader, err := r.cluster.Leader(r.ctx, shard)
	r.must(err)
	return leader
}

// stateOf describes a server's replica of a shard, or returns nil if the server does not answer.
func (r *run) stateOf(id domain.MachineID, shard domain.ShardID) *pb.ServerState {
	return localcluster.Narrow(r.cluster.States(r.ctx, id)[0], shard)
}

// replicas returns the three servers of a shard, the leader first.
func (r *run) replicas(shard domain.ShardID) (leader, second, third domain.MachineID) {
	leader = r.leader(shard)
	var followers []domain.MachineID
	for _, id := range r.cluster.Topology.MachinesOf(shard) {
		if id != leader {
			followers = append(followers, id)
		}
	}
	return leader, followers[0], followers[1]
}

// groups returns the shards that share each group of machines. If every replica has its own, each shard is alone.
func (r *run) groups() (groups [][]domain.ShardID) {
	places := map[domain.MachineID]int{}
	for _, shard := range r.shards() {
		first := slices.Min(r.cluster.Topology.MachinesOf(shard))
		if _, known := places[first]; !known {
			places[first] = len(groups)
			groups = append(groups, nil)
		}
		groups[places[first]] = append(groups[places[first]], shard)
	}
	return groups
}

// busiest returns the shard that the most of a workload's legs are on.
func (r *run) busiest(w *workload.Workload) (busiest domain.ShardID) {
	plan, legs := workload.NewPlan(w), map[domain.ShardID]int{}
	for n := range uint64(10_000) {
		payment := plan.Payment(n)
		for _, leg := range payment.Legs() {
			shard := r.cluster.Topology.ShardOfAccount(leg.Account)
			legs[shard]++
			if legs[shard] > legs[busiest] {
				busiest = shard
			}
		}
	}
	return busiest
}

// killLeader kills a shard's leader, and starts it again once it has a successor.
func (r *run) killLeader(shard domain.ShardID) {
	leader := r.leader(shard)
	r.cluster.Kill(leader)
	r.inject("server %d, which leads shard %d, is killed", leader, shard)
	r.leader(shard) // waits for the successor
	r.must(r.cluster.Restart(leader))
}

func (r *run) shardOf(resource client.Resource) domain.ShardID {
	return r.cluster.Topology.ShardOfResource(domain.Resource{
		Account: domain.AccountID(resource.Account), Owner: domain.MemberID(resource.Owner), Name: resource.Name,
	})
}
