package drill

import (
	"errors"
	"os"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// lostDisks harms most of a shard's replicas at once, and no operator helps. The shard must go on if a
// survivor reaches its witnesses' floor. Otherwise it must refuse until the true disks are back.
func lostDisks(r *run) {
	d := &diskLosses{run: r, shard: r.startDiskDrill()}
	lost, old := r.rebooted(r.cluster.WipeDisk), r.rebooted(r.cluster.RollBackDisk)
	d.leaveASurvivorThatHasAll("both come back empty", lost, lost)
	d.leaveASurvivorThatIsBehind("both come back empty", lost, lost)
	d.leaveASurvivorThatHasAll("one comes back old and the other empty", old, lost)
	d.leaveASurvivorThatIsBehind("one comes back old and the other empty", old, lost)
	d.rebootWhileAnotherIsDown()
	d.sendAllBack(old)
	r.figure("went_on", float64(d.wentOn))
	r.figure("refused", float64(d.refused))
	r.figure("went_on_max_s", d.slowest.Seconds())
	r.finish()
}

// diskLosses counts what one shard did after each.
type diskLosses struct {
	*run
	shard           domain.ShardID
	wentOn, refused int
	slowest         time.Duration // to go on
}

// leaveASurvivorThatHasAll makes every commit need one follower, and then spoils the other two disks.
func (d *diskLosses) leaveASurvivorThatHasAll(told string, ofLeader, ofFollower diskFault) {
	c := d.cluster
	leader, follower, survivor := d.replicas(d.shard)
	d.copyDisk(leader)
	c.Kill(follower)
	payment := d.commitForASecond()
	d.must(errors.Join(ofLeader(leader), ofFollower(follower), c.Restart(leader, follower)))
	d.inject("server %d has every payment; of servers %d and %d, %s", survivor, leader, follower, told)
	d.expectToGoOn(payment)
	d.ready()
}

// leaveASurvivorThatIsBehind commits payments without one follower, and then spoils the two disks that have them.
func (d *diskLosses) leaveASurvivorThatIsBehind(told string, ofLeader, ofFollower diskFault) {
	c := d.cluster
	leader, follower, survivor := d.replicas(d.shard)
	c.Kill(survivor)
	d.copyDisk(leader) // only now, so that the survivor has no proof that the copy is old
	payment := d.commitForASecond()
	bringBack := d.takeDisksOut(leader, follower)
	d.must(errors.Join(ofLeader(leader), ofFollower(follower), c.Restart(leader, follower, survivor)))
	d.inject("server %d lacks a second of payments; of servers %d and %d, %s", survivor, leader, follower, told)
	d.expectToRefuse(payment, follower, bringBack)
}

func (d *diskLosses) rebootWhileAnotherIsDown() {
	c := d.cluster
	payment := d.commitForASecond()
	leader, follower, _ := d.replicas(d.shard)
	c.Kill(leader, follower)
	d.must(errors.Join(c.DropSyncMarker(follower), c.Restart(follower)))
	d.inject("server %d is down, and server %d has rebooted", leader, follower)
	d.expectToGoOn(payment)
	d.must(c.Restart(leader))
	d.ready()
}

// sendAllBack copies every disk at one moment, so that no replica has any proof against another.
func (d *diskLosses) sendAllBack(old diskFault) {
	c, all := d.cluster, d.cluster.Topology.MachinesOf(d.shard)
	d.copyDisk(all...)
	payment := d.commitForASecond()
	bringBack := d.takeDisksOut(all...)
	for _, id := range all {
		d.must(old(id))
	}
	d.must(c.Restart(all...))
	d.inject("servers %v have all gone back by a second", all)
	d.expectToRefuse(payment, all[0], bringBack)
}

// commitForASecond lets the load commit on the shard for that long, and returns a payment from the end of it.
func (d *diskLosses) commitForASecond() client.PaymentID {
	d.commitOn(d.shard)
	d.sleep(time.Second)
	return d.commitOn(d.shard)
}

// takeDisksOut kills servers and keeps their data folders. bringBack starts them on those again.
func (d *diskLosses) takeDisksOut(ids ...domain.MachineID) (bringBack func()) {
	c := d.cluster
	shelf := func(id domain.MachineID) string { return c.DataDir(id) + ".true" }
	c.Kill(ids...)
	for _, id := range ids {
		d.must(os.Rename(c.DataDir(id), shelf(id)))
	}
	return func() {
		c.Kill(ids...)
		for _, id := range ids {
			d.must(errors.Join(os.RemoveAll(c.DataDir(id)), os.Rename(shelf(id), c.DataDir(id))))
		}
		d.must(c.Restart(ids...))
		d.say("servers %v have their true disks back", ids)
	}
}

func (d *diskLosses) expectToGoOn(earlier client.PaymentID) {
	began := time.Now()
	d.commitOn(d.shard)
	d.slowest = max(d.slowest, time.Since(began))
	d.expectCommitted(earlier)
	d.wentOn++
	d.say("shard %d went on", d.shard)
}

// expectToRefuse also wants one of the spoilt servers to say why, and the shard to go on after bringBack.
func (d *diskLosses) expectToRefuse(earlier client.PaymentID, spoilt domain.MachineID, bringBack func()) {
	before := d.violations()
	d.expectWaiting(spoilt, d.shard)
	d.expectRefusal(d.shard, earlier, d.refusalTime())
	d.expectWaiting(spoilt, d.shard)
	if d.violations() == before {
		d.refused++
		d.say("shard %d refused", d.shard)
	}
	bringBack()
	d.ready()
	d.expectCommitted(earlier)
}

func (r *run) violations() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.result.Violations
}
