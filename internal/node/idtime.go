package node

import (
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/birth"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A loggedIDTime is the id clock in an entry, and that entry's date.
type loggedIDTime struct {
	time domain.IDTime
	wall domain.WallTime
}

// recallIDTime takes what the disk remembers.
func (n *Machine) recallIDTime(time domain.IDTime, wall domain.WallTime) {
	n.Mesh.RecallIDTime(time)
	if last := n.recalled.Load(); !n.Mesh.IDTimeIsCurrent() && (last == nil || time > last.time) {
		n.recalled.Store(&loggedIDTime{time, wall})
	}
}

// recallLastIDTime looks at the end of the log, which is applied only once there is a leader.
func (n *Replica) recallLastIDTime() {
	var last shard.Entry
	if data := n.Raft.LastUnapplied(); data != nil && !birth.IsSeed(data) && codec.Decode(data, &last) == nil {
		n.Machine.recallIDTime(last.IDClock, last.Wall)
	}
}

// IDTime returns the time for a door to hand out. Until it has had word from any shard's leader, a machine can only guess, from its
// last entry and its own date. A wrong guess costs the ids that are made meanwhile. No other machine hears it, so it does no other harm.
func (n *Machine) IDTime() domain.IDTime {
	if n.Mesh.IDTimeIsCurrent() {
		return n.Mesh.IDTime()
	}
	heard, last, now := n.Mesh.IDTime(), n.recalled.Load(), n.Clock.Wall()
	guess := max(heard, domain.IDTimeAt(heard.Generation(), now))
	if last != nil && last.wall != 0 {
		guess = max(guess, last.time.Add(min(max(time.Duration(now-last.wall), 0), domain.LongestGap)))
	}
	return guess
}
