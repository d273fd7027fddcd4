package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/presence"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// A datedShard has three replicas whose clocks agree, though its leader may not have heard the others.
type datedShard struct {
	rig
	network deafNetwork
	state   *shard.Shard
	unheard bool
}

func newDatedShard() *datedShard {
	d := &datedShard{state: shard.Load(0, domain.NewTopology([]domain.ShardID{0, 0, 0}), rows.Memory{})}
	d.network.rig = &d.rig
	d.elect()
	d.log()
	return d
}

func (d *datedShard) elect() {
	others := func(clocks []domain.WallTime) []domain.WallTime {
		if d.unheard {
			return clocks
		}
		return append(clocks, d.Wall(), d.Wall())
	}
	d.Leader = New(Config{Presence: new(presence.Table), Newest: version.This.Newest, Clock: &d.rig, OtherClocks: others,
		Network: &d.network, Limits: domain.DefaultLimits(), Tally: new(Tally)}, d.state, 1)
}

// wait lets time pass that other servers count.
func (d *datedShard) wait(passed time.Duration) {
	d.time += passed
	d.network.time = d.network.time.Add(passed)
}

// log applies an entry, and returns how far its id clock is ahead of the true time.
func (d *datedShard) log() time.Duration {
	d.wait(time.Second)
	d.urgent = true
	d.pass(0)
	return time.Duration(d.state.IDClock.Millis())*time.Millisecond - d.time
}

func TestAStampThatLagsTakesTheIDClockNoFurther(t *testing.T) {
	for _, deposed := range []bool{false, true} {
		d := newDatedShard()
		d.wait(time.Minute)
		d.unheard = true
		d.elect()
		d.log()
		d.unheard = false
		if deposed {
			d.elect()
		}
		if lead := d.log(); lead != 0 {
			t.Errorf("the id clock is %v ahead (with a second election: %t)", lead, deposed)
		}
	}
}

func TestTheIDClockKeepsItsLeadThroughABlackoutThatIsInDoubt(t *testing.T) {
	d := newDatedShard()
	d.network.time = d.network.time.Add(time.Hour)
	d.log()
	d.time += time.Minute
	d.unheard = true
	d.elect()
	d.log()
	d.unheard = false
	if lead := d.log(); lead != time.Hour {
		t.Errorf("the id clock was an hour ahead, and is now %v", lead)
	}
}

func TestLeadersWhoseClocksNearlyAgreeDoNotPushTheIDClockAhead(t *testing.T) {
	d := newDatedShard()
	for i := range 20 {
		d.jump = -time.Duration(i%2) * 200 * time.Millisecond
		d.elect()
		if lead := d.log(); lead != 0 {
			t.Fatalf("after %d elections the id clock is %v ahead", i+1, lead)
		}
	}
}

func TestARestoredShardDatesItsIDClockBeforeItsActivation(t *testing.T) {
	d, disk := newDatedShard(), rows.Memory{}
	d.wait(time.Hour)
	d.state.Checkpoint(disk)
	shard.RestoreHistory(disk, disk, shard.Restoration{First: 1})
	d.state = shard.Load(0, d.state.Topology, disk)
	d.network.time = d.state.IDClock
	d.state.Now.Wall = d.Wall()
	d.elect()
	if lead := d.log(); lead != 0 || d.state.IDClock.Generation() != 1 {
		t.Errorf("the id clock is %v ahead, in generation %d", lead, d.state.IDClock.Generation())
	}
}
