package drill

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// chaos deals every fault at random, under the reference mix with more liars and leases.
func chaos(r *run) {
	w := r.workload()
	w.Size.Shards = sized(r, 4, w.Size.Shards)
	w.Liars.Terminals = 0.1
	w.Liars.Lies = append(w.Liars.Lies, workload.DieHolding, workload.DieWaiting, workload.Forge)
	w.Leases.Payments = 0.1
	w.Pools.Write = 0.5
	w.Pools.Count = sized(r, 4, 40)
	w.Pools.Slots = 2
	w.Pools.Rate = workload.Steady(sized(r, 20.0, 400))
	r.start(w, localcluster.Options{Partitionable: true}, 0)

	r.strikeFor(sized(r, 20*time.Second, 75*time.Second), sized(r, 2, 4))
	report := r.finish().Report
	r.figure("leases", float64(report.Leases))
	r.figure("stale_writes_sent", float64(report.StaleWritesSent))
	r.figure("decide_overrun_max_ms", ms(report.DecideOverrunMax))
}

// strikeFor runs several lanes of faults at once, each over its own groups of machines and its own doors.
// A lane lets a group recover before striking again, so that no shard loses two disks together.
func (r *run) strikeFor(length time.Duration, lanes int) {
	groups, doors := r.groups(), r.cluster.Doors()
	lanes = min(lanes, len(groups))
	end, earlier := r.now()+length, r.lanes
	r.lanes += lanes
	r.crowd(lanes, func(lane int) {
		random := rand.New(rand.NewPCG(r.Seed, uint64(earlier+lane)))
		own := slices.DeleteFunc(slices.Clone(doors), func(id domain.MachineID) bool { return int(id)%lanes != lane })
		for r.now() < end {
			r.strike(groups[lane+lanes*random.IntN(len(groups)/lanes)], own, random)
			r.sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
		}
	})()
}

// strike deals one fault to the machine of a shard's leader or a follower, half the time a second to another
// of its machines, and half the time one to a door. It undoes them, and waits for the group's shards to recover.
func (r *run) strike(group []domain.ShardID, doors []domain.MachineID, random *rand.Rand) {
	shard := group[0]
	if len(group) > 1 {
		shard = group[random.IntN(len(group))]
	}
	a, b, c := r.replicas(shard)
	if random.IntN(2) == 0 {
		a, b = b, a
	}
	pause := func() { r.sleep(time.Duration(random.Int64N(int64(1500 * time.Millisecond)))) }
	passing := r.passingFaults(random)
	all := append(append(r.diskFaults(pause), r.shardFaults(a, b, c)...), passing...)

	type dealt struct {
		fault
		to domain.MachineID
	}
	hand := []dealt{{all[random.IntN(len(all))], a}, {passing[random.IntN(len(passing))], b}}[:1+random.IntN(2)]
	if len(doors) > 0 && random.IntN(2) == 0 {
		hand = append(hand, dealt{passing[random.IntN(len(passing))], doors[random.IntN(len(doors))]})
	}
	for _, d := range hand {
		r.must(d.deal(d.to))
		r.inject("shard %d, server %d: %s", shard, d.to, d.told)
		pause()
	}
	random.Shuffle(len(hand), func(i, j int) { hand[i], hand[j] = hand[j], hand[i] })
	for _, d := range hand {
		r.must(d.undo(d.to))
		pause()
	}
	if err := r.cluster.WaitShard(r.ctx, group...); err != nil {
		r.must(fmt.Errorf("shards %v did not recover: %w", group, err))
	}
}

type fault struct {
	told       string
	deal, undo func(domain.MachineID) error
}

func always(do func(...domain.MachineID)) func(domain.MachineID) error {
	return func(id domain.MachineID) error { do(id); return nil }
}

func (r *run) restart(id domain.MachineID) error { return r.cluster.Restart(id) }

// passingFaults cost time, and destroy nothing.
func (r *run) passingFaults(random *rand.Rand) []fault {
	c := r.cluster
	var some []domain.MachineID
	for _, id := range c.Servers() {
		if random.IntN(3) == 0 {
			some = append(some, id)
		}
	}
	partition := func(told string, partition func(id, other domain.MachineID), others []domain.MachineID) fault {
		return fault{told, func(id domain.MachineID) error {
			for _, other := range others {
				partition(id, other)
			}
			return nil
		}, func(id domain.MachineID) error { c.Reconnect(id, others...); return nil }}
	}
	both := func(id, other domain.MachineID) { c.Partition(id, other) }
	return []fault{
		{"killed", always(c.Kill), r.restart},
		{"stopped", func(id domain.MachineID) error { return c.Stop(id) }, r.restart},
		{"frozen", always(c.Freeze), always(c.Thaw)},
		partition("cut off", both, c.Servers()),
		partition("cut off from a third of the servers", both, some),
		partition("mute", func(id, other domain.MachineID) { c.PartitionOneWay(id, other) }, c.Servers()),
		partition("deaf", func(id, other domain.MachineID) { c.PartitionOneWay(other, id) }, c.Servers()),
	}
}

func (r *run) diskFaults(pause func()) []fault {
	c := r.cluster
	rollBack := func(id domain.MachineID) error {
		r.copyDisk(id)
		pause()
		return c.RollBackDisk(id)
	}
	return []fault{
		{"rebooted", c.DropSyncMarker, r.restart},
		{"disk rolled back", rollBack, r.restart},
		{"disk rolled back, and rebooted", r.rebooted(rollBack), r.restart},
		{"disk wiped", c.WipeDisk, r.restart},
		{"disk corrupted", c.CorruptDisk, r.restart},
	}
}

func (r *run) shardFaults(replicas ...domain.MachineID) []fault {
	c := r.cluster
	restart := func(domain.MachineID) error { return c.Restart(replicas...) }
	drain := func(undo bool) func(domain.MachineID) error {
		return func(id domain.MachineID) error {
			return localcluster.Poll(r.ctx, func() error { return c.Drain(r.ctx, id, !undo) })
		}
	}
	return []fault{
		{"drained", drain(false), drain(true)},
		{"killed with its whole shard", func(domain.MachineID) error { c.Kill(replicas...); return nil }, restart},
		{"rebooted with its whole shard", func(domain.MachineID) (err error) {
			c.Kill(replicas...)
			for _, id := range replicas {
				err = errors.Join(err, c.DropSyncMarker(id))
			}
			return err
		}, restart},
	}
}
