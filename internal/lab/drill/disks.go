package drill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// oldDisk brings replicas back on old copies of their disks. A shard may refuse, and must never forget.
func oldDisk(r *run) {
	shard := r.startDiskDrill()
	c := r.cluster
	r.loseOneDisk(shard, "an old disk", c.RollBackDisk)
	r.loseTheSecondCopy(shard, "an old disk", c.RollBackDisk)
	r.loseTheSecondCopy(shard, "an old disk, after a reboot", r.rebooted(c.RollBackDisk))
	r.restartOneOfTwo(shard)
	r.rebootWithASiteDown(shard)
	r.finish()
}

// emptyDisk is oldDisk with disks that are empty or corrupt.
func emptyDisk(r *run) {
	shard := r.startDiskDrill()
	c := r.cluster
	r.loseOneDisk(shard, "an empty disk", c.WipeDisk)
	r.loseOneDisk(shard, "a corrupt disk", c.CorruptDisk)
	r.loseTheSecondCopy(shard, "an empty disk", c.WipeDisk)
	r.loseTheSecondCopy(shard, "a new machine", r.rebooted(c.WipeDisk))
	r.loseTwoDisks(shard)
	r.finish()
}

func (r *run) startDiskDrill() domain.ShardID {
	w := r.workload()
	w.Size.Shards = sized(r, 2, w.Size.Shards)
	r.start(w, localcluster.Options{Partitionable: true}, 0)
	r.prober()
	return r.busiest(w)
}

// refusalTime is long enough for several elections, were any possible.
func (r *run) refusalTime() time.Duration { return sized(r, 3*time.Second, 6*time.Second) }

// A diskFault kills a server and does something to its disk.
type diskFault func(domain.MachineID) error

func (r *run) rebooted(fault diskFault) diskFault {
	return func(id domain.MachineID) error { return errors.Join(fault(id), r.cluster.DropSyncMarker(id)) }
}

// copyDisk keeps copies of running servers' disks, all of one moment, for RollBackDisk.
func (r *run) copyDisk(ids ...domain.MachineID) {
	// A freeze takes a moment to reach every thread, so a file may yet vanish under the first try.
	r.cluster.Freeze(ids...)
	for _, id := range ids {
		r.must(localcluster.Poll(r.ctx, func() error { return r.cluster.CopyDisk(id) }))
	}
	r.cluster.Thaw(ids...)
}

// loseOneDisk strikes a leader. It must catch up, and then make a majority with one other replica.
func (r *run) loseOneDisk(shard domain.ShardID, told string, fault diskFault) {
	c := r.cluster
	a, b, _ := r.replicas(shard)
	r.copyDisk(a)
	r.sleep(time.Second)
	r.must(fault(a))
	r.must(c.Restart(a))
	r.inject("server %d is back on %s", a, told)
	r.ready()

	c.Kill(b)
	r.commitOn(shard)
	r.must(c.Restart(b))
	r.ready()
	r.say("it has caught up, and counts towards a majority")
}

// loseTheSecondCopy commits a payment on A and B alone. Then B forgets it, and A
// is cut off. B and C are a majority that has never heard of it, and must refuse.
func (r *run) loseTheSecondCopy(shard domain.ShardID, told string, fault diskFault) {
	cluster := r.cluster
	a, b, c := r.replicas(shard)
	r.copyDisk(b)
	cluster.Isolate(c)
	payment := r.commitOn(shard)

	r.must(fault(b))
	cluster.Isolate(a)
	// What the partition held back would reach C when it heals, unless C's connections end first.
	cluster.Kill(c)
	cluster.Reconnect(c, slices.DeleteFunc(cluster.Servers(), func(id domain.MachineID) bool { return id == a })...)
	r.must(cluster.Restart(b, c))
	r.inject("only servers %d and %d had a payment; %d is cut off, and %d is back on %s", a, b, a, b, told)
	r.expectWaiting(b, shard)
	r.expectRefusal(shard, payment, r.refusalTime())

	cluster.Heal()
	r.ready()
	r.expectCommitted(payment)
}

// restartOneOfTwo shows that a crash of the process is no reason to wait.
func (r *run) restartOneOfTwo(shard domain.ShardID) {
	a, b, _ := r.replicas(shard)
	r.cluster.Kill(a, b)
	r.must(r.cluster.Restart(b))
	r.inject("servers %d and %d were killed, and only %d is back", a, b, b)
	began := time.Now()
	r.commitOn(shard)
	r.figure("resumed_alone_s", time.Since(began).Seconds())
	r.must(r.cluster.Restart(a))
	r.ready()
}

// rebootWithASiteDown shows the price. If a replica and a witness are down and the other replicas reboot, only an operator knows that their disks are true.
func (r *run) rebootWithASiteDown(shard domain.ShardID) {
	cluster := r.cluster
	payment := r.commitOn(shard)
	a, b, c := r.replicas(shard)
	witness := cluster.Topology.Witnesses(shard)[0]
	cluster.Kill(a, b, c, witness)
	r.must(errors.Join(cluster.DropSyncMarker(b), cluster.DropSyncMarker(c), cluster.Restart(b, c)))
	r.inject("server %d and the witness on server %d are down, and servers %d and %d have rebooted", a, witness, b, c)
	r.expectWaiting(b, shard)
	r.expectRefusal(shard, payment, r.refusalTime())

	r.vouch(b, shard)
	began := time.Now()
	r.commitOn(shard)
	r.figure("resumed_when_vouched_s", time.Since(began).Seconds())
	r.expectCommitted(payment)
	r.must(cluster.Restart(a, witness))
	r.ready()
}

// loseTwoDisks wipes a majority. It must not start the shard afresh. It goes on once
// the third replica is back, since the witnesses show that it lacks nothing.
func (r *run) loseTwoDisks(shard domain.ShardID) {
	cluster := r.cluster
	payment := r.commitOn(shard)
	a, b, c := r.replicas(shard)
	cluster.Kill(b, c)
	// A write on B and C alone would be lost with them, and no rule could save it. So let A finish.
	r.must(cluster.Stop(a))
	wipe := r.rebooted(cluster.WipeDisk)
	r.must(errors.Join(wipe(b), wipe(c), cluster.Restart(b, c)))
	r.inject("server %d is down, and %d and %d are back on empty disks", a, b, c)
	r.expectWaiting(b, shard)
	r.expectRefusal(shard, payment, r.refusalTime())

	r.must(cluster.Restart(a))
	r.ready()
	r.expectCommitted(payment)
}

func (r *run) vouch(id domain.MachineID, shard domain.ShardID) {
	r.must(localcluster.Poll(r.ctx, func() error { return r.cluster.Vouch(r.ctx, id, shard) }))
	r.say("an operator vouches for server %d", id)
}

// expectWaiting waits until a server says that it is rejoining, and what it waits for.
func (r *run) expectWaiting(id domain.MachineID, shard domain.ShardID) {
	var state *pb.ServerState
	r.must(localcluster.Poll(r.ctx, func() (err error) {
		state, err = r.cluster.DescribeReplica(r.ctx, id, shard)
		if err == nil && (state.Role == "starting" || state.Role == "rejoining" && len(state.HealthProblems) == 0) {
			return fmt.Errorf("server %d does not say what it waits for", id)
		}
		return err
	}))
	if state.Role != "rejoining" {
		r.violate("server %d is a %s, though it cannot know that it has forgotten nothing", id, state.Role)
	}
	r.say("server %d says: %s", id, strings.Join(state.HealthProblems, "; "))
}
