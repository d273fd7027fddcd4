package replica

import (
	"slices"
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
	// a leader checks that a quorum still answers. While the majority is slow, it is longer: see neededTimeout.
	electionTimeout = 8 * tick
	maxTimeout      = 15 * time.Second
	// The timeout rises at once, and falls by this share at each tick. If it fell at once, all rivals would be due together.
	timeoutFall = 20
	// doubtfulSync is how long a last sync must have taken for a replica with no leader to time another, as long after it.
	doubtfulSync = 1200 * time.Millisecond
	// maxApplyWait is the longest that followers wait for a leader that is applying entries, which a successor would have to apply too.
	maxApplyWait = 2 * time.Second
	// libraryTicks is the library's own timeout, which is reached only by runOutTimeout.
	libraryTicks = int(maxTimeout/tick) + 1
	turn         = 3 * tick
	// A leader that lasts less than briefTerm makes followers wait another electionTimeout for the next, up to maxBriefTerms.
	// Otherwise: the machines are short of processor time; each new leader stands still while it takes in the backlog; so it is replaced.
	briefTerm, maxBriefTerms = 3 * time.Second, 4
)

type elections struct {
	tickAt        time.Duration
	timeout       time.Duration // as of the last tick
	majorityRound time.Duration // likewise
	campaignAt    time.Duration // unless the majority is slow
	place         int           // in the turns, when campaignAt was set
	ledAt         time.Duration // when it last heard from its leader
	unchecked     time.Duration // the ticks since it last checked, as leader, that a majority answers
	lastSync      time.Duration // how long it took
	syncedAt      time.Duration
	lastLeader    domain.ReplicaID
	lastTerm      uint64 // in which lastLeader was followed
	retriedIn     uint64 // the last term that deposed it, and in which it campaigned at once
	termBegan     time.Duration
	briefTerms    int  // in a row
	triedAt       int  // its lateness, at the last campaign against it
	rivalIsBehind bool // so it cannot win, and there is no turn to wait for
	attempts      int  // real elections since there was a leader
	draining      bool
	yieldedAt     time.Duration // see yieldTo
	distantFor    time.Duration // the ticks in a row at which leaderIsDistant
}

func (r *Replica) startElections() {
	n := len(r.Replicas)
	r.elections.lastLeader = r.leadOrder(0)[n-1]
	r.elections.tickAt = r.Clock.Now()
	r.elections.timeout = electionTimeout
	r.elections.yieldedAt = -time.Hour
	r.postponeCampaign()
	if n == 1 {
		r.elections.campaignAt = 0
	}
}

// neededTimeout returns the election timeout that the quickest quorum of the living can keep. An answer
// may wait for a round of the asker's work and two of the other's. One slow replica of three changes nothing, so a slow leader is still replaced soon.
// Otherwise: most syncs take longer than the timeout; every leader and candidate gives up before its answers come; nothing is ever decided.
func (r *Replica) neededTimeout() time.Duration {
	return timeoutFor(r.quorumSlowness())
}

func timeoutFor(slowness time.Duration) time.Duration {
	return min(max(3*slowness+heartbeatEvery, electionTimeout), maxTimeout)
}

// runOutTimeout makes the library's election timeout pass. This is the one way to do that without campaigning.
func (r *Replica) runOutTimeout() {
	for range libraryTicks {
		r.raft.TickQuiesced()
	}
}

// place is how many turns this replica leaves to others before it campaigns. Those that are much fitter go first, and the last leader last.
func (r *Replica) place() int {
	e, n := &r.elections, len(r.Replicas)
	rotation := func(id domain.ReplicaID) int { return (r.rank(id) - r.rank(e.lastLeader) + n - 1) % n }
	if e.draining {
		return n + rotation(r.Self) // after all the others have had their turns
	}
	return slices.Index(r.leadOrder(e.lastLeader), r.Self)
}

// replaceDarkLeader campaigns as soon as the leader's server stops acknowledging packets, which a busy follower
// notices in about 100 ms. The election timeout is left for an idle shard, and a leader that is stuck in a sync.
func (r *Replica) replaceDarkLeader() {
	e := &r.elections
	lateness := r.leadersLateness()
	if lateness == 0 {
		e.triedAt, e.rivalIsBehind = 0, false
		return
	}
	status := r.raft.BasicStatus()
	following := e.lastTerm != 0 && status.GetTerm() == e.lastTerm && status.RaftState != raft.StateLeader
	itsTurn := lateness >= peer.Dark+r.place() || e.rivalIsBehind && !e.draining
	if following && itsTurn && lateness > e.triedAt && r.caughtUp() && r.majorityIsPrompt() && !r.yielding() {
		e.triedAt = lateness
		_ = r.raft.Campaign() // it needs a majority's consent to raise the term, so a wrong guess disturbs nobody
	}
}

// doubtLeader lets this replica vote before its election timeout has passed, if its leader is late, or is the one that asks.
func (r *Replica) doubtLeader(request *raftpb.Message) {
	e, end := &r.elections, r.Store.Log.End()
	if r.raft.BasicStatus().GetTerm() != e.lastTerm {
		return
	}
	if domain.ReplicaID(request.GetFrom()) == e.lastLeader && request.GetTerm() > e.lastTerm {
		_ = r.raft.ForgetLeader()
	}
	if r.leadersLateness() == 0 {
		return
	}
	_ = r.raft.ForgetLeader()
	e.rivalIsBehind = request.GetLogTerm() <= end.Term && request.GetIndex() < end.Index
}

func (r *Replica) postponeCampaign() {
	e := &r.elections
	e.place = r.place()
	wait := electionTimeout + tick + time.Duration(e.place)*turn + time.Duration(r.Rand.Int64N(int64(tick)))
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
	e.distantFor = 0
}

func (r *Replica) noteForElections(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if r.raft.BasicStatus().Lead == m.GetFrom() {
			r.elections.lastLeader = domain.ReplicaID(m.GetFrom())
			r.noteTerm(r.raft.BasicStatus().GetTerm())
			r.elections.attempts = 0
			r.elections.ledAt = r.Clock.Now()
			r.postponeCampaign()
		}
	case raftpb.MsgAppResp:
		r.noteSuccessorsProgress(domain.ReplicaID(m.GetFrom()))
	case raftpb.MsgPreVote:
		r.yieldTo(m)
	case raftpb.MsgPreVoteResp:
		if r.raft.BasicStatus().RaftState == raft.StateCandidate { // the votes get a whole timeout, however long the trial took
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
	e.tickAt = now + r.Network.UntilRound(tick)
	e.timeout = max(r.neededTimeout(), e.timeout-e.timeout/timeoutFall)
	e.majorityRound = r.quickestMajority(r.round)
	e.distantFor += tick
	if !r.leaderIsDistant(status) {
		e.distantFor = 0
	}
	if status.RaftState == raft.StateLeader {
		// One tick however many were missed: followers must have time to answer.
		e.unchecked += tick
		if e.unchecked >= e.timeout {
			e.unchecked = 0
			r.checkQuorum()
		}
		r.raft.Tick()
		e.lastLeader = r.Self
		r.noteTerm(status.GetTerm())
		e.attempts = 0
		r.postponeCampaign()
		return
	}
	e.unchecked = 0
	r.campaignIfDeposedForNothing(status)
	if e.lastSync >= doubtfulSync && now-max(e.syncedAt, e.ledAt) >= doubtfulSync {
		r.remember() // Otherwise: a disk stalls once; with no leader, nobody syncs again; so all wait as if it were still slow.
	}
	timeout := e.timeout
	if applying := r.health(e.lastLeader).Applying; applying >= heartbeatEvery && status.Lead != raft.None {
		timeout = max(timeout, min(electionTimeout+2*applying, maxApplyWait))
	}
	longerTurn := (timeout - electionTimeout) / 3 // by about one answer
	if r.leaderIsGone(status) {
		timeout = electionTimeout
	}
	if now-e.ledAt >= timeout {
		r.runOutTimeout()
	}
	switch {
	case now < e.campaignAt+timeout-electionTimeout+time.Duration(e.place)*longerTurn:
	case r.yielding():
	case !r.caughtUp():
		_ = r.raft.ForgetLeader() // as campaigning would, so that it says what it waits for, and asks the others again
	case r.ownDiskTurnedSlow(): // so the next tick allows the leader longer
	default:
		if status.RaftState == raft.StateCandidate {
			e.attempts++
		}
		_ = r.raft.Campaign() // if Raft declines, the next timeout tries again
		r.postponeCampaign()
	}
}

func (r *Replica) answers(id domain.ReplicaID) bool {
	return r.others[id] != nil && r.Clock.Now()-r.others[id].heardAt < r.elections.timeout
}
