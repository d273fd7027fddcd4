package drill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// repair destroys two of shard 0's three servers, one after the other. Unless the first's replicas have been rebuilt by then, their shards stop.
func repair(r *run) {
	const after = 5 * time.Second
	w := r.workload()
	w.Size.Shards = sized(r, 6, 15)
	w.SetRate(cmp.Or(r.Rate, sized(r, 200.0, 40_000)))
	w.Standby = true
	r.Machines = 9
	r.start(w, localcluster.Options{RepairAfter: after}, 10*time.Second)
	r.sleep(sized(r, 3*time.Second, 20*time.Second))
	quiet := span{0, r.now()}

	first, second, _ := r.replicas(0)
	var lost []domain.MachineID
	var copies []span
	var slowest time.Duration
	for _, victim := range []domain.MachineID{first, second} {
		held := len(r.cluster.Topology.ReplicasOn(victim))
		r.must(r.cluster.WipeDisk(victim))
		r.inject("server %d is destroyed, with %d replicas", victim, held)
		lost = append(lost, victim)
		due := r.now() + after
		r.awaitWhole(lost)
		copies = append(copies, span{due, r.now()})
		slowest = max(slowest, r.now()-due)
	}
	r.must(r.cluster.Restart(lost...))
	r.awaitWhole(nil)
	for _, id := range lost {
		if n := len(r.cluster.Topology.ReplicasOn(id)); n > 0 {
			r.violate("%d replicas have moved back to server %d", n, id)
		}
	}
	r.finish()

	p99 := func(s span) float64 { return ms(r.load.clean.dueIn(s).wait(0.99)) }
	r.figure("repair_after_s", after.Seconds())
	r.figure("repair_s", slowest.Seconds())
	r.figure("p99_quiet_ms", p99(quiet))
	r.atMost("copy_p99_ratio", max(p99(copies[0]), p99(copies[1]))/p99(quiet), 2)
	r.atMost("clean_failed", float64(r.load.clean.failed()), 0)
}

// awaitWhole follows the cluster's layout until some servers hold nothing, all the others have that layout, and no leader misses anything.
func (r *run) awaitWhole(lost []domain.MachineID) {
	c := r.cluster
	alive := slices.DeleteFunc(c.Servers(), func(id domain.MachineID) bool { return slices.Contains(lost, id) })
	r.must(localcluster.Poll(r.ctx, func() error {
		config, err := r.followLayout(alive[0])
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(lost, config.Holds); i >= 0 {
			return fmt.Errorf("server %d still has a seat:\n%s", lost[i], c.LogTail(alive[0]))
		}
		leaders := 0
		for i, state := range c.States(r.ctx, alive...) {
			if state.GetMetrics()["layout_published"] != int64(config.Published.Edition) || len(state.GetWitnessed()) != len(c.Topology.Witnessed(alive[i])) {
				return fmt.Errorf("server %d has yet to follow edition %d", alive[i], config.Published.Edition)
			}
			for _, replica := range state.GetReplicas() {
				narrow := localcluster.Narrow(state, domain.ShardID(replica.Shard))
				if replica.Role != "leader" && replica.Role != "follower" || narrow.Metrics["replicas_missing"]+narrow.Metrics["witnesses_missing"] > 0 {
					return fmt.Errorf("on server %d, shard %d is %s, %s", alive[i], replica.Shard, replica.Role, replica.Shortage)
				}
				if replica.Role == "leader" {
					leaders++
				}
			}
		}
		if leaders < c.Topology.Shards() {
			return fmt.Errorf("only %d shards have a leader", leaders)
		}
		return nil
	}))
	r.say("every shard is whole")
}

// followLayout gives the run's topology the seats that one server has.
func (r *run) followLayout(id domain.MachineID) (*clusterfile.Config, error) {
	ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
	defer cancel()
	layout, err := r.cluster.Operate(id).GetLayout(ctx, &pb.GetLayoutRequest{})
	if err != nil {
		return nil, err
	}
	config, err := clusterfile.Parse(layout.File)
	if err != nil {
		return nil, err
	}
	return config, r.cluster.Topology.Rearrange(config.Layout())
}
