package overload

import (
	"log/slog"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/leader"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/presence"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

const term = 1

// A leaderLoop runs the real leader over a log that takes a fixed time. It is the leader's clock and network.
type leaderLoop struct {
	*processor
	leader *leader.Leader
	shard  *shard.Shard
	tally  leader.Tally

	task       *task
	inbox      mailbox[fromDoor]
	outbox     [servers][]peer.Message
	replicated []time.Duration // when each entry in flight will be
	toApply    int             // of those, in this turn
	stalled    Span            // in which the log takes nothing
}

type fromDoor struct {
	door    domain.MachineID
	message peer.Message
}

func newLeaderLoop(p *processor, limits domain.Limits, stalled Span) *leaderLoop {
	l := &leaderLoop{processor: p, stalled: stalled}
	l.shard = shard.Load(0, domain.NewTopology(make([]domain.ShardID, servers)), rows.Memory{})
	l.leader = leader.New(leader.Config{
		Clock: l, Network: l, Presence: new(presence.Table), Limits: limits, Newest: version.This.Newest, Pace: time.Millisecond,
		OtherClocks: func(clocks []domain.WallTime) []domain.WallTime { return clocks },
		Tally:       &l.tally, Log: slog.New(slog.DiscardHandler),
	}, l.shard, term)
	l.task = &task{on: p, thread: &p.replica, run: l.turn}
	l.inbox.reader = l.task
	return l
}

// idTime is the id clock, which everyone reads alike.
func idTime(now time.Duration) domain.IDTime { return domain.IDTimeAt(0, domain.WallTime(now)) }

func (l *leaderLoop) Now() time.Duration                         { return l.now }
func (l *leaderLoop) Wall() domain.WallTime                      { return domain.WallTime(l.now) }
func (l *leaderLoop) Leader(domain.ShardID) peer.Leader          { return peer.Leader{Replica: 1, Term: term} }
func (*leaderLoop) SendToReplica(domain.ReplicaID, peer.Message) {}
func (*leaderLoop) ReplicaAlive(domain.ReplicaID) bool           { return true }
func (*leaderLoop) ShortOfRoom(domain.ShardID) bool              { return false }
func (l *leaderLoop) Alive(domain.MachineID) bool                { return true }
func (l *leaderLoop) IDTime() domain.IDTime                      { return idTime(l.now) }
func (l *leaderLoop) RaiseIDTime(domain.IDTime)                  {}
func (l *leaderLoop) Version() version.Number                    { return version.This.Newest }
func (l *leaderLoop) Lacking(version.Number) []domain.MachineID  { return nil }

func (l *leaderLoop) Send(to domain.MachineID, message peer.Message) {
	if reply, ok := message.(*peer.Reply); ok {
		if _, refused := reply.Answer.(*domain.Problem); refused {
			l.spend(refusalCost)
		}
	}
	l.outbox[to-1] = append(l.outbox[to-1], copyOf(message))
}

// copyOf keeps a message as the mesh would, since the leader uses its memory again.
func copyOf(message peer.Message) peer.Message {
	written := codec.Writer(nil)
	written.Version = version.This.Newest
	peer.Messages.Fields(written, &message)
	read := codec.Reader(written.Buffer())
	read.Version = written.Version
	peer.Messages.Fields(read, &message)
	return message
}

// turn is a node's loop: it receives, proposes, and then applies all that has been replicated.
// It gives the processor up after each entry, and carries on when it is next run.
func (l *leaderLoop) turn() {
	if l.toApply == 0 {
		l.receiveAndPropose()
	} else {
		l.toApply--
		l.replicated = l.replicated[1:]
		entry := l.leader.Oldest()
		l.spend(entryCost + time.Duration(len(entry.Calls))*applyCost)
		l.leader.Applied(l.shard.Apply(entry))
	}
	l.leader.Tend()
	for i, messages := range l.outbox {
		if len(messages) > 0 {
			l.world.doors[i].inbox.post(l.processor, messages)
			l.outbox[i] = nil
		}
	}
	next := l.now + l.leader.Due()
	if len(l.replicated) > 0 {
		next = min(next, l.replicated[0])
	}
	if len(l.inbox.arrived) > 0 && l.toApply == 0 {
		next = l.now
	}
	l.task.wakeAt(next)
}

func (l *leaderLoop) receiveAndPropose() {
	for _, m := range l.inbox.take() {
		l.spend(askCost)
		if news, ok := m.message.(*peer.Presence); ok {
			l.leader.Presence.Note(m.door, news)
		}
		l.leader.Receive(m.door, m.message)
	}
	for l.leader.Propose() != nil {
		at := l.now
		if l.stalled.holds(at) {
			at = l.stalled.To
		}
		l.replicated = append(l.replicated, at+replication)
	}
	for l.toApply < len(l.replicated) && l.replicated[l.toApply] <= l.now {
		l.toApply++
	}
}
