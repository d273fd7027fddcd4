package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/node/quorum"
	"github.com/tollgate-clearing/tollgate/internal/node/rejoin"
)

// Once a log has forked, one side must go. This file compares what others stand for with this log, and drops a side. See rejoin.Stand.

// ballot says what the gate must know of a vote.
func (r *Replica) ballot(vote *peer.Raft) quorum.Ballot {
	b := quorum.Ballot{Denies: vote.Intact, Disowned: vote.Stand.Disowned}
	if len(r.Witnesses) > 0 { // without them, both sides may be committed
		b.Committed = vote.At
	}
	log := r.Store.Log
	if vote.End.Term >= log.End().Term && r.forksAt(vote.End) { // the voter took the longer log of a term for one that has all of its own
		b.Lacked = append(b.Lacked, vote.End)
		b.Denies = false
	}
	for _, side := range vote.Stand.Sides {
		if side.Term >= log.End().Term && !log.Has(side) {
			b.Lacked = append(b.Lacked, side)
		}
	}
	return b
}

func (r *Replica) ownBallot() quorum.Ballot {
	return r.ballot(&peer.Raft{At: r.summedCommitted(), Stand: r.memory.Stand, Intact: r.intact()})
}

// intact reports whether this replica has forgotten nothing of its log's last term, if that has forked. Only that term's leader can have been resumed.
func (r *Replica) intact() bool { return !r.memory.Lost && r.memory.Led < r.Store.Log.End().Term }

// provesResumption reports whether a message names an entry that this replica made and has forgotten.
func (r *Replica) provesResumption(envelope *peer.Raft, term uint64) bool {
	forgotten := func(p domain.SummedPosition) bool {
		return r.ledTerm == term && p.Term == term && !r.Store.Log.Has(p) || r.madeFork(p)
	}
	return forgotten(envelope.End) || slices.ContainsFunc(envelope.Stand.Sides, forgotten)
}

// isOverruled reports whether a trial shows that another replica has committed an entry, where this log's tail has another.
func (r *Replica) isOverruled(envelope *peer.Raft) bool {
	kind, committed := envelope.Message.GetType(), envelope.At
	if kind != raftpb.MsgPreVote && kind != raftpb.MsgPreVoteResp || len(r.Witnesses) == 0 {
		return false
	}
	own, found := r.Store.Log.At(committed.Index)
	return found && own.Position == committed.Position && own.Sum != committed.Sum && own.Term == r.Store.Log.End().Term && own.Index > r.committed().Index
}

// giveUpSide drops a side of a fork that is known never to have been confirmed.
func (r *Replica) giveUpSide(term uint64) {
	r.drain()
	r.memory.BeatenIn = term
	r.disown()
	r.startOver()
}

// disown notes the entries that are about to be dropped, so that other logs need not have them.
func (r *Replica) disown() {
	log := r.Store.Log
	kept := r.summedCommitted()
	if kept.Index == log.End().Index || len(r.Witnesses) == 0 || r.Network.Version() < version.Fourth {
		return
	}
	tail := rejoin.Disowned{Kept: kept, Term: log.End().Term}
	for index := kept.Index + 1; index <= log.End().Index; index++ {
		p, _ := log.At(index)
		tail.Sums = append(tail.Sums, p.Sum)
	}
	r.memory.Disowned = tail
}

// hasJustRetired reports whether this process has stopped leading, and has yet to save how much it confirmed.
func (r *Replica) hasJustRetired() bool {
	return r.ledTerm > r.memory.Retired && r.raft != nil && r.Network.Version() >= version.Fourth &&
		r.raft.BasicStatus().RaftState != raft.StateLeader && r.commitIndex() <= r.committed().Index
}

// startOver rejoins as a replica that has lost entries. It drops those that it does not know to be committed, which may be
// one side of a fork. Otherwise: its log is the longest, so a rejoiner votes for no other; and it can win no election.
//
// Only a term's leader confirms its entries. So it knows that it confirmed none of those, unless it died while it led.
func (r *Replica) startOver() {
	r.drain()
	if cmp.Or(r.ledTerm, r.memory.Retired) == r.Store.Log.End().Term {
		r.disown()
	}
	r.ledTerm = 0
	r.memory.Led = 0
	r.memory.Retired = 0
	r.memory.Lost = true
	r.beginRejoining(r.incarnation().Number + 1)
	r.keepTail(r.committed().Index + 1)
	r.Store.Log.Truncate(r.committed())
	r.awaitWrites()
}
