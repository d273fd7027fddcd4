package node

import (
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/fallback"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// KeepFallbacks comes before the first Work, for a replica on a real disk.
func (n *Replica) KeepFallbacks() {
	n.Port.SayAbreast(false)
	n.fallbacks = fallback.New(fallback.Config{Self: n.ID, Store: n.store, Topology: n.Machine.Topology, Abreast: n.Port.Abreast,
		Copies: n.copiesFallbacks, Network: n.Port, Clock: n.Machine.Clock, Log: n.Log})
}

// copiesFallbacks is false with a place of backups, which has all that they would add. An unborn shard's past is its parent's.
func (n *Replica) copiesFallbacks() bool {
	return n.Backups == nil && !n.Shard.Unborn() && n.Port.Version() >= version.Fourth
}

// noteSnapshot follows each loading of the rows. The first comes before there are any fallbacks.
func (n *Replica) noteSnapshot() {
	if n.fallbacks != nil {
		n.fallbacks.NoteGap()
	}
}

func (n *Replica) lacksFallbacks() bool { return n.fallbacks != nil && n.fallbacks.Lacks() }

// receiveForFallbacks reports whether a message was about them.
func (n *Replica) receiveForFallbacks(from domain.ReplicaID, message peer.Message) bool {
	return n.fallbacks != nil && slices.Contains(n.others, from) && n.fallbacks.Receive(from, message)
}

func (n *Replica) tendFallbacks() {
	if n.fallbacks == nil || !n.Port.IDTimeIsCurrent() || !n.fallbacks.Due(n.Machine.Clock.Now()) {
		return
	}
	applied := n.Raft.Applied().Index
	n.Port.SayAbreast(n.Raft.NeedsNoSnapshot())
	n.fallbacks.Work(n.Port.IDTime(), applied, n.shortOfRoom.Load())
	n.fallbacks.TendCopy(n.Port.Leader(n.ShardID).Replica)
	n.relieveLog(applied)
}

// fallbackShare bounds what the log holds for a fallback, as a share of LogBytes, since a start reads all of it.
const fallbackShare = 4

// relieveLog has the log's entries linked once half of that share is used.
func (n *Replica) relieveLog(applied uint64) {
	log := n.store.Log
	if own, needed := n.fallbacks.Needs(); needed && own < log.Tail(log.End().Index, n.LogBytes/fallbackShare/2) {
		n.fallbacks.LinkEarly(applied)
	}
}

// heldForFallback widens what the log is asked to keep, to what follows the newest fallback's rows.
func (n *Replica) heldForFallback(after uint64, kept bool) (uint64, bool) {
	if n.fallbacks == nil {
		return after, kept
	}
	log := n.store.Log
	own, needed := n.fallbacks.Needs()
	if !needed || own < log.Tail(log.End().Index, n.LogBytes/fallbackShare) || kept && after < own {
		return after, kept
	}
	return own, true
}

func (n *Replica) closeFallbacks() {
	if n.fallbacks != nil {
		n.fallbacks.Close()
	}
}
