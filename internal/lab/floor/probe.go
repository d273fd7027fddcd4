package floor

import (
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Shard is where its replicas are. The leader is among them.
type Shard struct {
	Leader   domain.MachineID
	Replicas []domain.MachineID
}

// entry is done when a majority has synced.
func (s Shard) entry() Errand {
	e := Errand{At: s.Leader, Sync: true, Enough: len(s.Replicas)/2 + 1}
	for _, id := range s.Replicas {
		if id != s.Leader {
			e.Further = append(e.Further, Errand{At: id, Sync: true})
		}
	}
	return e
}

// tell is done when each of the others has logged a message.
func (s Shard) tell(others []Shard) Errand {
	e := Errand{At: s.Leader}
	for _, other := range others {
		e.Further = append(e.Further, other.entry())
	}
	return e
}

// A Route is where one payment goes.
type Route struct {
	// Door is the proposer's, and VotersDoor the last voter's, or zero if nobody votes.
	Door, VotersDoor domain.MachineID
	Coordinator      Shard
	// Others are the payment's other shards, and Debited those of them that must prepare.
	Others, Debited []Shard
	// Leased is set if the proposer first takes a lease from the coordinator.
	Leased bool
}

// Times are the parts of a probe's wait. All but the first are named as in package trace.
type Times struct{ Terminal, Door, Log, Voters, VoteLog, Prepare, Deliver time.Duration }

// Probe makes a payment's trips and syncs. This machine stands for both the proposer and the voter, so the
// proposal and the invitation are one call, and the vote and the outcome are another.
func (n *Network) Probe(r Route) (t Times, err error) {
	entry := r.Coordinator.entry()
	// visit returns what the call took between here and the door, and what it took beyond.
	visit := func(door domain.MachineID, errands ...Errand) (time.Duration, Visited) {
		began, times := time.Now(), Visited{Errands: make([]time.Duration, len(errands))}
		if err == nil {
			err = n.call(door, "Station.Visit", Visit{r.Coordinator.Leader, errands}, &times)
		}
		return time.Since(began) - times.total(), times
	}
	if r.Leased {
		outside, lease := visit(r.Door, entry)
		t.Terminal = outside + lease.total()
	}
	if r.VotersDoor == 0 {
		decide := Errand{At: r.Coordinator.Leader}
		if len(r.Debited) > 0 {
			decide = entry
		}
		outside, all := visit(r.Door, entry, r.Coordinator.tell(r.Debited), decide, r.Coordinator.tell(r.Others))
		return Times{Terminal: t.Terminal + outside, Door: all.Door, Log: all.Errands[0], Prepare: all.Errands[1] + all.Errands[2], Deliver: all.Errands[3]}, err
	}
	// Other shards prepare while the voter thinks.
	outside, proposal := visit(r.Door, entry)
	toVoter, vote := visit(r.VotersDoor, entry, r.Coordinator.tell(r.Others))
	return Times{Terminal: t.Terminal + outside, Door: proposal.Door, Log: proposal.Errands[0],
		Voters: toVoter + vote.Door, VoteLog: vote.Errands[0], Deliver: vote.Errands[1]}, err
}

// Connect has every station connect to the given ones, so that no probe has to.
func (n *Network) Connect(to []domain.MachineID) error {
	var group errgroup.Group
	for id := range n.lines {
		e := Errand{At: id}
		for _, other := range to {
			e.Further = append(e.Further, Errand{At: other})
		}
		group.Go(func() error {
			if err := n.call(id, "Station.Run", e, new(time.Duration)); err != nil {
				return fmt.Errorf("the station beside server %d: %w", id, err)
			}
			return nil
		})
	}
	return group.Wait()
}
