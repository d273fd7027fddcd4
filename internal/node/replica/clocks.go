package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// readingLasts is how long a replica's clock still counts once it has gone silent. It may have been put right, or wrong, since.
const readingLasts = 2 * time.Second

// A reading is what another replica last said of its clocks. A message may be any time on its way,
// but each of a follower's answers one of its leader's. So the leader knows between which two moments it was sent.
type reading struct {
	term   uint64
	wall   domain.WallTime
	uptime time.Duration
	// It was taken between these uptimes of this replica. The first is 0 if it is not known.
	from, by time.Duration
}

// uptime is the monotonic clock, but with the time for which the machine was suspended. It is never 0.
func (r *Replica) uptime() time.Duration {
	if r.Suspended == nil {
		return r.Clock.Now() + 1
	}
	return r.Suspended() + r.Clock.Now() + 1
}

// inItsTerm reports whether a message was sent in the term that it names. A leader sends all
// of those in one life, so what is echoed to it in its term is of its present uptime.
func inItsTerm(m *raftpb.Message) bool {
	return m.GetType() != raftpb.MsgPreVote && m.GetType() != raftpb.MsgPreVoteResp
}

// SinceLastEntry returns how long ago this process last made or received an entry that is not empty, if it has.
func (r *Replica) SinceLastEntry() (_ time.Duration, known bool) {
	return r.uptime() - r.entryAt, r.entryAt != 0
}

func (r *Replica) noteClocks(o *other, envelope *peer.Raft) {
	hasData := func(e *raftpb.Entry) bool { return len(e.Data) > 0 }
	if m := envelope.Message; m.GetType() == raftpb.MsgApp && slices.ContainsFunc(m.Entries, hasData) {
		r.entryAt = r.uptime()
	}
	if m := envelope.Message; inItsTerm(m) && m.GetTerm() >= o.clocks.term {
		now := r.uptime()
		o.clocks = reading{term: m.GetTerm(), wall: envelope.Wall, uptime: envelope.Uptime, from: min(envelope.YourUptime, now), by: now}
	}
}

// withClocks adds this replica's clocks to a message for another.
func (r *Replica) withClocks(o *other, envelope *peer.Raft) *peer.Raft {
	envelope.Uptime = r.uptime()
	envelope.Wall = r.Clock.Wall()
	if envelope.Message.GetTerm() == o.clocks.term {
		envelope.YourUptime = o.clocks.uptime + envelope.Uptime - o.clocks.by
	}
	return envelope
}

// OtherClocks appends the least that each follower's wall clock can show now. It leaves out those that have not answered lately.
func (r *Replica) OtherClocks(clocks []domain.WallTime) []domain.WallTime {
	return r.appendClocks(clocks, func(c *reading) time.Duration { return c.by })
}

// OtherClocksAtMost appends the most that they can show.
func (r *Replica) OtherClocksAtMost(clocks []domain.WallTime) []domain.WallTime {
	return r.appendClocks(clocks, func(c *reading) time.Duration { return c.from })
}

func (r *Replica) appendClocks(clocks []domain.WallTime, takenAt func(*reading) time.Duration) []domain.WallTime {
	now := r.uptime()
	for _, id := range r.Replicas {
		if o := r.others[id]; o != nil && o.clocks.term == r.leading && o.clocks.from != 0 && now-o.clocks.by < readingLasts {
			clocks = append(clocks, o.clocks.wall+domain.WallTime(now-takenAt(&o.clocks)))
		}
	}
	return clocks
}
