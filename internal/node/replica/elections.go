package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// The replica, not the library, decides when to campaign. So a replica that is
// catching up can stay out, rivals take turns instead of splitting the vote, and
// a simulation needs no global randomness. None of these times affects safety.
const (
	tick           = 50 * time.Millisecond
	heartbeatEvery = 2 * tick
	// electionTimeout is how long a follower stands by a silent leader, and how often
	// a leader checks that a majority still answers.
	electionTimeout = 8 * tick
	turn            = 3 * tick
	// A leader that lasts less than briefTerm makes followers wait another electionTimeout for the next, up to maxBriefTerms.
	// Otherwise: the machines are short of processor time; each new leader stands still while it takes in the backlog; so it is replaced.
	briefTerm, maxBriefTerms = 3 * time.Second, 4
)

type elections struct {
	tickAt        time.Duration
	campaignAt    time.Duration
	lastLeader    domain.ServerID
	lastTerm      uint64 // in which lastLeader was followed
	termBegan     time.Duration
	briefTerms    int  // in a row
	triedAt       int  // its lateness, at the last campaign against it
	rivalIsBehind bool // so it cannot win, and there is no turn to wait for
	attempts      int  // real elections since there was a leader
	draining      bool
}

func (r *Replica) startElections() {
	// Shards take different replicas first, which spreads leaders over sites.
	n := len(r.Replicas)
	r.elections.lastLeader = r.Replicas[(int(r.Store.Label.Shard)+n-1)%n]
	r.elections.tickAt = r.Clock.Now()
	r.postponeCampaign()
	if n == 1 {
		r.elections.campaignAt = 0
	}
}

// place is how many turns this replica leaves to others before it campaigns. Those that are much fitter go first, and the last leader last.
func (r *Replica) place() (place int) {
	e, n := &r.elections, len(r.Replicas)
	rotation := func(id domain.ServerID) int { return (r.rank(id) - r.rank(e.lastLeader) + n - 1) % n }
	if e.draining {
		return n + rotation(r.Self) // after all the others have had their turns
	}
	if r.Self == e.lastLeader {
		return n - 1
	}
	own := r.Network.Fitness(r.Self)
	for _, id := range r.Replicas {
		theirs := r.Network.Fitness(id)
		if id != e.lastLeader && (theirs.Fitter(own) || rotation(id) < rotation(r.Self) && !own.Fitter(theirs)) {
			place++
		}
	}
	return place
}

// replaceDarkLeader campaigns as soon as the leader's server stops acknowledging packets, which a busy follower
// notices in about 100 ms. The election timeout is left for an idle shard, and a leader that is stuck in a sync.
func (r *Replica) replaceDarkLeader() {
	e := &r.elections
	lateness := r.Network.Lateness(e.lastLeader)
	if lateness == 0 {
		e.triedAt, e.rivalIsBehind = 0, false
		return
	}
	status := r.raft.BasicStatus()
	following := e.lastTerm != 0 && status.GetTerm() == e.lastTerm && status.RaftState != raft.StateLeader
	itsTurn := lateness >= peer.Dark+r.place() || e.rivalIsBehind && !e.draining
	if following && itsTurn && lateness > e.triedAt && r.caughtUp() {
		e.triedAt = lateness
		_ = r.raft.Campaign() // it needs a majority's consent to raise the term, so a wrong guess disturbs nobody
	}
}

// doubtLeader lets this replica vote before its election timeout has passed, if its leader is late.
func (r *Replica) doubtLeader(request *raftpb.Message) {
	e, end := &r.elections, r.Store.Log.End()
	if r.Network.Lateness(e.lastLeader) == 0 || r.raft.BasicStatus().GetTerm() != e.lastTerm {
		return
	}
	_ = r.raft.ForgetLeader()
	e.rivalIsBehind = request.GetLogTerm() <= end.Term && request.GetIndex() < end.Index
}

func (r *Replica) postponeCampaign() {
	e := &r.elections
	wait := electionTimeout + tick + time.Duration(r.place())*turn + time.Duration(r.Rand.Int64N(int64(tick)))
	if r.Clock.Now()-e.termBegan < briefTerm {
		wait += time.Duration(e.briefTerms) * electionTimeout
	}
	if e.attempts > 1 { // the votes are split, or disks are too slow for them to come in time
		wait += time.Duration(r.Rand.Int64N(int64(min(e.attempts, 8)) * int64(electionTimeout)))
	}
	e.campaignAt = r.Clock.Now() + wait
}

// noteTerm takes a term that has a leader.
func (r *Replica) noteTerm(term uint64) {
	e, now := &r.elections, r.Clock.Now()
	if term == e.lastTerm {
		return
	}
	e.briefTerms = min(e.briefTerms+1, maxBriefTerms)
	if e.lastTerm == 0 || now-e.termBegan >= briefTerm {
		e.briefTerms = 0
	}
	e.lastTerm, e.termBegan = term, now
}

func (r *Replica) noteForElections(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if r.raft.BasicStatus().Lead == m.GetFrom() {
			r.elections.lastLeader = domain.ServerID(m.GetFrom())
			r.noteTerm(r.raft.BasicStatus().GetTerm())
			r.elections.attempts = 0
			r.postponeCampaign()
		}
	case raftpb.MsgTimeoutNow:
		r.elections.termBegan = -briefTerm
		r.postponeCampaign()
	case raftpb.MsgVote:
		if len(m.GetContext()) > 0 { // it is a handover, which says nothing about how long leaders last
			r.elections.termBegan = -briefTerm
			r.postponeCampaign()
		}
	}
}

func (r *Replica) tickElections(now time.Duration) {
	e, status := &r.elections, r.raft.BasicStatus()
	missed := (now - e.tickAt) / tick
	e.tickAt += (missed + 1) * tick
	if status.RaftState == raft.StateLeader {
		// One tick however many were missed: followers must have time to answer.
		r.raft.Tick()
		e.lastLeader = r.Self
		r.noteTerm(status.GetTerm())
		e.attempts = 0
		r.postponeCampaign()
		return
	}
	for range min(missed+1, electionTimeout/tick) {
		// This is the one way to let the election timeout pass without campaigning.
		r.raft.TickQuiesced()
	}
	switch {
	case now < e.campaignAt:
	case !r.caughtUp():
		_ = r.raft.ForgetLeader() // as campaigning would, so that it says what it waits for, and asks the others again
	default:
		if status.RaftState == raft.StateCandidate {
			e.attempts++
		}
		_ = r.raft.Campaign() // if Raft declines, the next timeout tries again
		r.postponeCampaign()
	}
}

func (r *Replica) answers(id domain.ServerID) bool {
	return r.others[id] != nil && r.Clock.Now()-r.others[id].heardAt < electionTimeout
}
