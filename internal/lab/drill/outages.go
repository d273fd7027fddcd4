package drill

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/check"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
)

const lookInterval = 20 * time.Millisecond

// outages are when the promises about time did not bind. They are learnt by
// looking at the cluster, so that no script has to declare what it does to it.
type outages struct {
	mu         sync.Mutex
	lookedAt   recording.Time
	silent     map[uint32][]check.Span
	noMajority []check.Span
	// joined has, for each replica, the last of its server's processes in which it was seen to take part in its shard.
	joined map[domain.ReplicaID]int
}

func wallClock() recording.Time { return recording.Time(time.Now().UnixNano()) }

// watchOutages watches the cluster until the function that it returns is called.
func (r *run) watchOutages() (o *outages, stop func()) {
	c := r.cluster
	o = &outages{lookedAt: wallClock(), silent: map[uint32][]check.Span{}, joined: map[domain.ReplicaID]int{}}
	for id := range domain.ReplicaID(c.Topology.ReplicaCount()) {
		o.joined[id+1] = c.Pid(c.Topology.MachineOf(id + 1))
	}
	stopLooking := r.repeat(lookInterval, func() { o.look(c.Topology, c) })
	stopAsking := r.repeat(5*lookInterval, func() {
		ids := c.Topology.Holders()
		r.each(len(ids), len(ids), func(i int) { o.ask(r.ctx, c, ids[i]) })
	})
	return o, func() { stopLooking(); stopAsking() }
}

// ask finds out which of a server's replicas take part. One that is still opening its disk, may not trust it, or is filling it, is no part
// of a majority. A replica that shares its server can stop and begin again in the same process.
func (o *outages) ask(ctx context.Context, c *localcluster.Cluster, id domain.MachineID) {
	pid, replicas := c.Pid(id), c.Topology.ReplicasOn(id)
	if pid == 0 || len(replicas) == 1 && o.hasJoined(replicas[0], pid) {
		return
	}
	state, err := c.Describe(ctx, id)
	if err != nil {
		return
	}
	for _, replica := range replicas {
		switch localcluster.Narrow(state, c.Topology.ShardOf(replica)).Role {
		case "stopped", "starting", "rejoining":
			o.join(replica, 0)
		case "leader", "follower", "candidate":
			o.join(replica, pid)
		}
	}
}

func (o *outages) hasJoined(id domain.ReplicaID, pid int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.joined[id] == pid
}

func (o *outages) join(id domain.ReplicaID, pid int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.joined[id] = pid
}

// watched is what look needs of a cluster.
type watched interface {
	Awake(domain.MachineID) bool
	Pid(domain.MachineID) int
	Linked(a, b domain.MachineID) bool
}

// look notes what is wrong now. That may have been so since the last look, and may be until the next.
func (o *outages) look(topology *domain.Topology, c watched) {
	now := wallClock()
	silent, majorities := map[domain.MachineID]bool{}, true
	for _, id := range topology.Machines() {
		silent[id] = !c.Awake(id)
	}
	for shard := range domain.ShardID(topology.Shards()) {
		replicas := topology.MachinesOf(shard)
		var sound []domain.MachineID
		for _, id := range replicas {
			if !silent[id] && o.hasJoined(topology.ReplicaOn(id, shard), c.Pid(id)) {
				sound = append(sound, id)
			}
		}
		couldLead := func(id domain.MachineID) bool {
			followers := slices.DeleteFunc(slices.Clone(sound), func(other domain.MachineID) bool { return !c.Linked(id, other) })
			return len(followers) > len(replicas)/2
		}
		majorities = majorities && slices.ContainsFunc(sound, couldLead)
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	for id, isSilent := range silent {
		o.silent[uint32(id)] = extend(o.silent[uint32(id)], isSilent, o.lookedAt)
	}
	o.noMajority = extend(o.noMajority, !majorities, o.lookedAt)
	o.lookedAt = now
}

// extend begins a span if something has gone wrong, or ends the last if it has come right.
func extend(spans []check.Span, wrong bool, since recording.Time) []check.Span {
	open := len(spans) > 0 && spans[len(spans)-1].To == recording.Never
	switch {
	case wrong && !open:
		return append(spans, check.Span{From: since, To: recording.Never})
	case !wrong && open:
		spans[len(spans)-1].To = wallClock()
	}
	return spans
}

// outOfReach excuses a door that runs, and whose terminals could not reach it for a while until now.
func (o *outages) outOfReach(id domain.MachineID, length time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := wallClock()
	// TCP backs off while it is cut, so it may take as long again to recover.
	span := check.Span{From: now.Add(-length), To: now.Add(length + time.Second)}
	o.silent[uint32(id)] = slices.Insert(o.silent[uint32(id)], 0, span) // the last may be open
}

// faults returns what has been seen so far.
func (o *outages) faults() *check.Faults {
	o.mu.Lock()
	defer o.mu.Unlock()
	f := &check.Faults{Silent: maps.Clone(o.silent), NoMajority: slices.Clone(o.noMajority)}
	for id, spans := range f.Silent {
		f.Silent[id] = slices.Clone(spans)
	}
	return f
}
