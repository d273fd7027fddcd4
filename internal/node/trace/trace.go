// Package trace says where payments' waits go. A leader times the stages of each payment that it
// coordinates, and a door times the way to the leader and back. Each uses only its own clock,
// so no figure depends on two clocks agreeing. Nothing here affects a payment.
package trace

import (
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Stage is one part of a payment's wait.
type Stage int

// A payment's stages, in order. Those from Queue to Answer add up to its time at its leader.
const (
	Door Stage = iota
	Queue
	Log
	Apply
	Voters
	VoteQueue
	VoteLog
	Prepare
	Deliver
	Answer
	// These two are not further stages. The first is within Prepare and Deliver, and the second is a sum.
	OtherShard
	Leader
	stages
)

// Stages names and explains each Stage.
var Stages = [stages]struct{ Name, Meaning string }{
	Door:       {"door", "from the door to the leader and back, with any election"},
	Queue:      {"queue", "the proposal waits for an entry"},
	Log:        {"log", "until a majority has that entry on disk"},
	Apply:      {"apply", "the entry is applied, and invitations are made"},
	Voters:     {"voters", "until the last vote arrives: thinking, and the way there and back"},
	VoteQueue:  {"vote_queue", "that vote waits for an entry"},
	VoteLog:    {"vote_log", "until that entry is replicated and applied"},
	Prepare:    {"prepare", "until every debit is held: on another shard, or after a wait for a lease"},
	Deliver:    {"deliver", "other shards log the decision, and the last acknowledgement arrives"},
	Answer:     {"answer", "that acknowledgement waits to be read"},
	OtherShard: {"other_shard", "within prepare and deliver: a link's message is queued, logged and applied"},
	Leader:     {"leader", "queue to answer, without voters"},
}

// A Payment is what one server saw of a payment.
type Payment struct {
	ID domain.PaymentID
	// Stages are zero where the payment had none, or this server did not see it.
	Stages [stages]time.Duration
	// Ended is on this server's clock.
	Ended time.Duration
	// Voter is the last to have voted, if any.
	Voter domain.TerminalID
	// Shards are those that the longer of Prepare and Deliver waited for. At a door, it is the coordinator.
	Shards []domain.ShardID
}

// Wait is the time that the cluster, and no voter, is to blame for.
func (p *Payment) Wait() time.Duration { return p.Stages[Door] + p.Stages[Leader] }

// A Recorder keeps one server's histograms and slowest payments. Its zero value is ready, and it is safe for concurrent use.
type Recorder struct {
	mu               sync.Mutex
	histograms       [stages]histogram
	byWait, byVoters ranking
	samples          []Sample
}

// Observe counts one passage through a stage.
func (r *Recorder) Observe(s Stage, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.histograms[s].observe(took)
}

// Record counts a payment's stages, and keeps it if it is among the slowest. Only then is shards called.
func (r *Recorder) Record(p *Payment, shards func() []domain.ShardID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for s, took := range &p.Stages {
		r.histograms[s].observe(took)
	}
	r.sample(p)
	r.byWait.offer(p, p.Wait(), shards)
	r.byVoters.offer(p, p.Stages[Voters], shards)
}

// Slowest returns the payments that have lately had the longest Wait, and those with the slowest voters.
func (r *Recorder) Slowest(now time.Duration) (slowest []Payment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byWait.age(now)
	r.byVoters.age(now)
	for _, k := range slices.Concat(r.byWait.this, r.byWait.last, r.byVoters.this, r.byVoters.last) {
		listed := slices.ContainsFunc(slowest, func(p Payment) bool { return p.ID == k.ID && p.Stages == k.Stages })
		if !listed {
			slowest = append(slowest, k.Payment)
		}
	}
	return slowest
}

const (
	period        = 30 * time.Second
	keptPerPeriod = 5
)

// A ranking has the slowest payments of this period and of the last, slowest first.
type ranking struct {
	number     int64 // of this period
	this, last []ranked
}

type ranked struct {
	Payment
	took time.Duration
}

func (r *ranking) age(now time.Duration) {
	number := int64(now / period)
	if number <= r.number {
		return
	}
	r.last = nil
	if number == r.number+1 {
		r.last = r.this
	}
	r.this = nil
	r.number = number
}

func (r *ranking) offer(p *Payment, took time.Duration, shards func() []domain.ShardID) {
	r.age(p.Ended)
	place := len(r.this)
	for place > 0 && r.this[place-1].took < took {
		place--
	}
	if took == 0 || place == keptPerPeriod {
		return
	}
	kept := ranked{*p, took}
	kept.Shards = shards()
	r.this = slices.Insert(r.this, place, kept)
	r.this = r.this[:min(len(r.this), keptPerPeriod)]
}
