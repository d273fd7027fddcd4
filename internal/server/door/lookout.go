package door

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/router"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// A shard is said to be missing once the router has not reached it for missingAfter. That is
	// longer than most elections, and comes before the first call for it runs out of time.
	missingAfter = 450 * time.Millisecond
	// toldEachTick is how many idle listeners hear of a change in one tick. Telling all at once would hold up the other shards' payments.
	toldEachTick = 64
	// sendAwayGrace is ample for a door to answer all that it has taken.
	sendAwayGrace = 3 * time.Second
	// A door that stays cut off sends its listeners away this often, since more may have come.
	// It is long enough for the servers to find each other after a blackout.
	sendListenersAwayEvery = 5 * time.Second
)

// A Lookout tells a door's terminals what its machine knows of the others: which have
// fallen silent, which shards are out of reach, and where to go instead. It is not safe for concurrent use.
type Lookout struct {
	door     *Door
	mesh     *peer.Mesh
	router   *router.Router
	detector *peer.FailureDetector
	usher    *usher

	unreachedAt map[domain.ShardID]time.Duration
	untold      []*session // listeners that may not know the door's reach
	isolated    bool
	sendAwayAt  time.Duration
}

// NewLookout returns one whose Tick must follow each of the router's.
func (d *Door) NewLookout(mesh *peer.Mesh, router *router.Router) *Lookout {
	return &Lookout{door: d, mesh: mesh, router: router, detector: peer.NewFailureDetector(mesh), usher: d.newUsher(mesh), sendAwayAt: d.now() + sendListenersAwayEvery}
}

// Tick does not block.
func (l *Lookout) Tick() {
	d, now := l.door, l.door.now()
	asked := false
	d.Unheard(func(terminal domain.TerminalID, standby domain.MachineID) {
		l.mesh.Send(standby, &peer.Check{Terminal: terminal})
		asked = true
	})
	if asked {
		l.mesh.Flush()
	}
	for _, silent := range l.detector.Silent() {
		d.TakeOver(silent)
	}
	l.findTroubled()
	reach, blame := l.findReach(now)
	l.tellReach(reach)
	d.recall()
	l.sendAway(blame, now)
	l.usher.tick(now)
}

// findTroubled is quick to suspect a shard, since a wrong guess only widens some windows for a moment.
func (l *Lookout) findTroubled() {
	var troubled []domain.ShardID
	for shard := range domain.ShardID(l.door.Topology.Shards()) {
		leader := l.mesh.Leader(shard).Replica
		if leader == 0 || !l.mesh.ReplicaAlive(leader) || l.mesh.ReplicaHealth(leader).Lateness >= peer.Dark || l.mesh.DisksStall(shard) {
			troubled = append(troubled, shard)
		}
	}
	l.door.lookForRush(len(troubled) == l.door.Topology.Shards())
	if len(troubled) == 0 || len(troubled) == l.door.Topology.Shards() { // then no call would gain, and more would pile up
		l.door.troubled.Store(nil)
	} else {
		l.door.troubled.Store(new(troubled))
	}
}

// tellReach has every batch carry the reach. An idle listener would not know what it misses, so it is sent one, if it can do better elsewhere.
func (l *Lookout) tellReach(reach *pb.Reach) {
	d := l.door
	if before := d.reach.Load().whole(); !proto.Equal(reach, before) {
		d.setReach(reach)
		if pointsElsewhere(reach) || pointsElsewhere(before) {
			listeners := func(gateways bool) []*session {
				return d.sessions(func(s *session) bool { return s.listens.Load() && s.conn.gateway() == gateways })
			}
			l.untold = append(listeners(true), listeners(false)...)
		}
	}
	n := 0
	for n < min(len(l.untold), toldEachTick) && l.untold[n].tellReach(d.now()) {
		n++
	}
	clear(l.untold[:n])
	l.untold = l.untold[n:]
}

func pointsElsewhere(reach *pb.Reach) bool { return reach.GetCutOff() || len(reach.GetInstead()) > 0 }

// sendAway acts on a door that has lost every leader at once, if it may be to blame. Its terminals may come back if the others are no better, and are then told again only now and then.
func (l *Lookout) sendAway(blame bool, now time.Duration) {
	d, isolated := l.door, blame && l.router.Isolated()
	if isolated && !l.isolated {
		d.Log.Warn("no leader is within reach; sending terminals elsewhere")
		d.SendAway(sendAwayGrace, l.router.Isolated)
	}
	l.isolated = isolated
	if !blame || !l.router.CutOff() {
		l.sendAwayAt = now + sendListenersAwayEvery
	} else if now > l.sendAwayAt {
		l.sendAwayAt = now + sendListenersAwayEvery
		d.SendListenersAway()
	}
}

// sessions returns those that are wanted, in the order of their callers.
func (d *Door) sessions(wanted func(*session) bool) (sessions []*session) {
	callers := d.allCallers()
	slices.SortFunc(callers, func(a, b *caller) int { return cmp.Compare(a.id, b.id) })
	for _, c := range callers {
		sessions = append(sessions, slices.DeleteFunc(c.allSessions(), func(s *session) bool { return !wanted(s) })...)
	}
	return sessions
}

func byCaller(a, b *session) int { return cmp.Compare(a.conn.caller().id, b.conn.caller().id) }

// SendListenersAway is SayLeave for those that only wait to be told something: listeners and standbys.
func (d *Door) SendListenersAway() {
	for _, s := range d.sessions(func(s *session) bool { return s.paired.Load() || s.listens.Load() }) {
		s.out.post(func(m *mail) { m.leave = true })
	}
}

// SendAway is SayLeave for a door that is cut off. A terminal with two streams has swapped them already, and will want
// this one as its standby if the fault is brief. So it is told only if the door is still cut off after a grace.
func (d *Door) SendAway(grace time.Duration, stillCutOff func() bool) {
	var single, paired []*session
	for _, s := range d.sessions(func(*session) bool { return true }) {
		if s.paired.Load() {
			paired = append(paired, s)
		} else {
			single = append(single, s)
		}
	}
	d.sendAway(grace, single)
	d.after(grace, func() {
		if stillCutOff() {
			d.sendAway(grace, paired)
		}
	})
}

// sendAway closes the streams that it told after a grace, since their terminals may never hear.
// Otherwise the door would come back reporting thousands of terminals that have long since gone.
func (d *Door) sendAway(grace time.Duration, told []*session) {
	for _, s := range told {
		s.out.post(func(m *mail) { m.leave = true })
	}
	d.after(grace, func() {
		for _, s := range told {
			if slices.Contains(s.conn.caller().allSessions(), s) {
				s.conn.drop()
			}
		}
	})
}
