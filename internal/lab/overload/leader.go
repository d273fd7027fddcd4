package overload

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node"
	"github.com/tollgate-clearing/tollgate/internal/node/leader"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A leaderLoop runs the real leader over a log that takes a fixed time.
type leaderLoop struct {
	*peer.Port
	server  *server
	standIn node.StandIn
	leader  *leader.Leader // nil for a follower, which does nothing
	shard   *shard.Shard
	tally   leader.Tally

	task       *task
	hasMail    bool
	replicated []time.Duration // when each entry in flight will be
	toApply    int             // of those, in this turn
}

// startReplica has a shard's first replica lead it after a while. The shard's state outlives its servers.
func startReplica(s *server, id domain.ReplicaID, election time.Duration) {
	w, shardID := s.world, s.world.topology.ShardOf(id)
	l := &leaderLoop{server: s, shard: w.shards[shardID]}
	l.task = &task{on: s.processor, thread: &s.replica, run: l.turn}
	l.standIn = s.machine.StandIn(id, func() {
		l.hasMail = true
		l.task.wake()
	})
	l.Port = l.standIn.Port()
	if id != w.topology.Replicas(shardID)[0] {
		return
	}
	s.After(election, func() {
		w.term++
		l.leader = leader.New(leader.Config{
			Clock: s, Network: l, Presence: l.standIn.Presence(), Limits: w.scene.Limits, Newest: version.This.Newest, Beat: s.machine.Mesh.Beat, NoteQueueing: s.machine.Mesh.NoteQueueing,
			OtherClocks: func(clocks []domain.WallTime) []domain.WallTime { return clocks },
			Swamped:     l.Swamped, SteadyIDTime: s.machine.Router.SteadyIDTime,
			Tally: &l.tally, Log: discard,
		}, l.shard, w.term)
		l.standIn.Lead(w.term)
		l.task.wake()
	})
}

// idTime is the id clock, which everyone reads alike.
func idTime(now time.Duration) domain.IDTime { return domain.IDTimeAt(0, domain.WallTime(head+now)) }

func (l *leaderLoop) IDTime() domain.IDTime     { return idTime(l.server.now) }
func (l *leaderLoop) RaiseIDTime(domain.IDTime) {}

func (l *leaderLoop) Send(to domain.MachineID, message peer.Message) {
	if reply, ok := message.(*peer.Reply); ok {
		if _, refused := reply.Answer.(*domain.Problem); refused {
			l.server.spend(refusalCost)
		}
	}
	l.Port.Send(to, message)
}

// turn is a replica's loop: it receives, proposes, and then applies all that has been replicated.
// It gives the processor up after each entry, and carries on when it is next run.
func (l *leaderLoop) turn() {
	s := l.server
	switch {
	case l.leader == nil:
		l.standIn.Take()
		return
	case l.toApply == 0:
		l.receive()
		l.propose()
	default:
		l.toApply--
		l.replicated = l.replicated[1:]
		entry := l.leader.Oldest()
		s.spend(entryCost + time.Duration(len(entry.Calls))*applyCost)
		for _, batch := range entry.Batches {
			for _, message := range batch.Messages {
				s.spend(time.Duration(len(message)) * linkByteCost)
			}
		}
		l.leader.Applied(l.shard.Apply(entry))
	}
	l.leader.Tend()
	l.Flush()
	next := s.now + l.leader.Due()
	if len(l.replicated) > 0 {
		next = min(next, l.replicated[0])
	}
	if l.hasMail && l.toApply == 0 {
		next = s.now
	}
	l.task.wakeAt(next)
}

func (l *leaderLoop) receive() {
	l.hasMail = false
	for _, d := range l.standIn.Take() {
		for _, letter := range d.Letters {
			l.server.spend(askCost)
			if letter.From == 0 {
				l.leader.Receive(d.From, letter.Message)
			} else {
				l.leader.ReceiveFromLeader(letter.From, letter.Message)
			}
		}
		if d.Lost {
			l.leader.Lost(d.From)
		}
	}
}

func (l *leaderLoop) propose() {
	now, stalled := l.server.now, l.server.world.scene.Stalled
	for l.leader.Propose() != nil {
		at := now
		if stalled.holds(at) {
			at = stalled.To
		}
		if slow := l.server.world.scene.SlowLog; slow.During.holds(at) {
			at += slow.By
		}
		l.replicated = append(l.replicated, at+replication)
	}
	for l.toApply < len(l.replicated) && l.replicated[l.toApply] <= now {
		l.toApply++
	}
}
