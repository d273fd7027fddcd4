package drill

import (
	"fmt"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
)

// drained leaves a shard with no replica that wants to lead. One must lead all the
// same, and decide in time the payments whose voters have vanished.
func drained(r *run) {
	w := r.workload()
	w.Liars.Terminals = 0.2
	r.start(w, localcluster.Options{}, 2*time.Second)
	shard := r.busiest(w)
	r.commitOn(shard)
	r.sleep(w.Voters.Timeout / 2)

	var spans []span
	endure := func(drain []domain.MachineID, kill ...domain.MachineID) {
		from := r.now()
		r.setDrained(true, drain...)
		r.cluster.Kill(kill...)
		r.inject("shard %d: servers %v are drained, and %v killed", shard, drain, kill)
		r.sleep(w.Voters.Timeout)
		r.commitOn(shard)
		spans = append(spans, span{from, r.now()})
		r.must(r.cluster.Restart(kill...))
		r.setDrained(false, drain...)
		r.ready()
	}
	leader, second, third := r.replicas(shard)
	endure([]domain.MachineID{second, third}, leader)
	leader, second, third = r.replicas(shard)
	endure([]domain.MachineID{second, third, leader})
	leader, second, third = r.replicas(shard)
	endure([]domain.MachineID{second, third, leader}, leader)
	leader, second, third = r.replicas(shard)
	r.cluster.Kill(third)
	endure([]domain.MachineID{second, leader}, third)
	r.comeBackBehind(shard, sized(r, 2*time.Second, 20*time.Second))

	report := r.finish().Report
	var worst time.Duration
	for _, s := range spans {
		worst = max(worst, r.load.clean.involving(shard).outage(s))
	}
	r.atMost("outage_max_ms", ms(worst), 2000)
	r.promised("decide_overrun_max_ms", ms(report.DecideOverrunMax), 5000)
}

// setDrained drains each server in turn, or undoes that.
func (r *run) setDrained(drain bool, ids ...domain.MachineID) {
	for _, id := range ids {
		server, err := client.OpenServer(r.cluster.Config.Server(id).Door, client.Config{TLS: r.cluster.Operator.ClientTLS()})
		r.must(err)
		err = localcluster.Poll(r.ctx, func() error { return server.Drain(r.ctx, drain) })
		server.Close()
		r.must(err)
	}
}

// comeBackBehind keeps a follower down for a while, and sees how far behind it is when it first says that it is ready.
func (r *run) comeBackBehind(shard domain.ShardID, absence time.Duration) {
	leader, follower, _ := r.replicas(shard)
	leadersIndex := func() uint64 { return r.stateOf(leader, shard).GetAppliedIndex() }
	r.cluster.Kill(follower)
	r.inject("shard %d: server %d is down for %v", shard, follower, absence)
	r.sleep(absence)
	missed := leadersIndex()
	r.must(r.cluster.Restart(follower))

	var wanted, applied uint64
	r.must(localcluster.Poll(r.ctx, func() error {
		wanted = leadersIndex()
		state := r.stateOf(follower, shard)
		applied = state.GetAppliedIndex()
		if role := state.GetRole(); role != "follower" && role != "leader" {
			return fmt.Errorf("server %d is not ready: %v", follower, state)
		}
		return nil
	}))
	if applied < missed {
		r.violate("server %d was ready at entry %d, though its leader had applied %d before it started", follower, applied, missed)
	}
	r.figure("behind_when_ready", float64(wanted-min(wanted, applied)))
}
