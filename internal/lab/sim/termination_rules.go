package sim

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	// lookEvery is how often the rules of termination look at what is wrong with the servers.
	lookEvery = 20 * time.Millisecond
	// A server or a path that is slower than slowestSound is no part of a majority. That is for a write to the log, or a round trip.
	slowestSound = time.Second
)

// terminationRules hold payments to their 5 s while faults last. The time counts from a payment's
// deadline, or from when some quorum became sound and stayed so, whatever befalls the other replicas.
type terminationRules struct {
	*oracle
	open []*payment
	// troubledAt is when two servers were last seen to be of no use together. A server's own troubles are those with itself.
	troubledAt     map[[2]*server]time.Duration
	pathTroubledAt map[[2]domain.MachineID]time.Duration
	// A witness answers whatever its server's replica is doing, so it has fewer troubles.
	witnessTroubledAt map[*server]time.Duration
	blanks            map[witnessOf]blankWitness
	seen              map[*server]*process
}

type witnessOf struct {
	*server
	shard domain.ShardID
}

// A blankWitness is what the rules know of a witness's blank records. journal/bugs/majority-needs-its-witnesses.md says why one may be excused.
type blankWitness struct {
	// seenAt is when it was last blank, and excusedAt when it last counted towards no majority for that.
	seenAt, excusedAt time.Duration
	// The rest is about the present record.
	nonce uint64
	// reachedSince is since when it has been blank, and in reach of a leader.
	reachedSince time.Duration
	// overdue means that its shard has had the time to fill it, so that it is excused no longer.
	overdue bool
}

func (r *terminationRules) start(o *oracle) {
	r.oracle = o
	r.troubledAt = map[[2]*server]time.Duration{}
	r.pathTroubledAt = map[[2]domain.MachineID]time.Duration{}
	r.witnessTroubledAt = map[*server]time.Duration{}
	r.blanks = map[witnessOf]blankWitness{}
	r.seen = map[*server]*process{}
	r.look()
}

func (r *terminationRules) look() {
	w := r.world
	w.after(lookEvery, r.look)
	for _, s := range w.allDisks() {
		if r.seen[s] != s.process || !s.sound() || s.awaitsWhatItForgot() || s.awaitsThePlace() {
			r.troubledAt[[2]*server{s, s}] = w.now
		}
		if r.seen[s] != s.process || !s.works() || w.filesOnTheWay > 0 {
			r.witnessTroubledAt[s] = w.now
		}
		for _, shard := range s.witnessed() {
			r.lookAtRecord(witnessOf{s, shard})
		}
		r.seen[s] = s.process
		for _, other := range except(w.replicasOf(s.shard), s) {
			if s.cannotElect(other) {
				r.troubledAt[[2]*server{s, other}] = w.now
			}
		}
	}
	for ends, p := range w.network.paths {
		if ends[0] != ends[1] && (p.partitions > 0 || w.network.weather != weather{} || p.clearAt-w.now > slowestSound/2+2*w.latency) {
			r.pathTroubledAt[ends] = w.now
		}
	}
	r.open = slices.DeleteFunc(r.open, (*payment).finished)
	for _, p := range r.open {
		r.check(p)
	}
}

// lookAtRecord excuses a blank witness beside a silent one, unless a quorum without it has been sound for long enough to fill its record.
func (r *terminationRules) lookAtRecord(witness witnessOf) {
	w, b := r.world, r.blanks[witness]
	if !witness.blank(witness.shard) {
		r.blanks[witness] = blankWitness{seenAt: b.seenAt, excusedAt: b.excusedAt}
		return
	}
	if nonce := witness.process.core.Witness.Testimony(witness.shard).Nonce; nonce != b.nonce {
		b = blankWitness{excusedAt: b.excusedAt, nonce: nonce, reachedSince: w.now}
	}
	b.seenAt = w.now
	if leader := w.leaderOf(witness.shard); leader != nil {
		b.reachedSince = max(b.reachedSince, r.witnessTroubledAt[witness.server], r.troubled(leader, witness.server), r.troubled(witness.server, leader))
	} else {
		b.reachedSince = w.now
	}
	if !b.overdue && w.now > b.reachedSince+decideWithin {
		b.overdue = w.now > r.quorumSince(witness.shard, blankWitness.lastSeen)+decideWithin
	}
	if !b.overdue && count(w.witnessesOf(witness.shard), (*server).works) < w.replicas {
		b.excusedAt = w.now
	}
	r.blanks[witness] = b
}

func (b blankWitness) lastSeen() time.Duration    { return b.seenAt }
func (b blankWitness) lastExcused() time.Duration { return b.excusedAt }

// troubled returns when one server was last unable to work with another.
func (r *terminationRules) troubled(from, to *server) time.Duration {
	return max(r.troubledAt[[2]*server{from, to}], r.pathTroubledAt[[2]domain.MachineID{from.id, to.id}])
}

// works reports whether a server's process runs, and its disk answers in time.
func (s *server) works() bool {
	return s.process != nil && s.process.core != nil && (s.replica == 0 || s.node() != nil) && !s.process.paused && s.diskError == nil && s.stalledTo <= s.world.now && s.writeTime() <= slowestSound
}

// sound reports whether a server can do its share for a majority.
func (s *server) sound() bool {
	return s.works() && s.status().Role != "opening" && s.status().Role != "rejoining" && !s.forgot && !s.corrupted && s.heavyEntry == nil && s.rowsLag == 0
}

// awaitsWhatItForgot reports whether a resumed replica lacks entries that no sound replica has, and too few witnesses are left that
// know nothing of them. Its disk is then an old one, and the shard must wait for a true one.
func (s *server) awaitsWhatItForgot() bool {
	w := s.world
	if !w.resumed.hasReplica(s) || s.status().Leader != 0 {
		return false
	}
	objects := func(witness *server) bool {
		floor := witness.duties[s.shard].lastFloor
		return !slices.ContainsFunc(w.replicasOf(s.shard), func(r *server) bool { return r.sound() && !r.logEnd.Behind(floor) })
	}
	mayVote := func(witness *server) bool {
		return witness.works() && !witness.duties[s.shard].forgot && !objects(witness)
	}
	witnesses := w.witnessesOf(s.shard)
	return slices.ContainsFunc(witnesses, objects) && count(witnesses, mayVote) < w.majority()
}

// cannotElect reports whether a leaderless server has not caught up since it rejoined, and another lacks the entry that it waits for too.
// The two are then no majority, unless the other is sound and proven witnesses can show that the entry was never confirmed.
func (s *server) cannotElect(other *server) bool {
	if s.status().Role != "catching up" || s.status().Leader != 0 || s.node() == nil || other.node() == nil {
		return false
	}
	proven := func(witness *server) bool { return witness.proven(s.shard) }
	if other.node().Raft.Sound() && count(s.world.witnessesOf(s.shard), proven) == s.world.replicas {
		return false
	}
	return other.node().Raft.Store.Log.End().Behind(s.node().Raft.RecoveryPoint())
}

// writeTime is how much longer than usual a write to its log takes.
func (s *server) writeTime() time.Duration {
	if s.quickFolders {
		return s.slowness
	}
	return 2 * s.slowness
}

// check wants a decision of the payment's own shard. If it commits, it wants its postings of every shard.
func (r *terminationRules) check(p *payment) {
	w, t := r.world, r.ofAccount(p.id.Anchor)
	allowed := p.terms.VoteTimeout
	if p.authorised {
		allowed = p.terms.CaptureWithin
	}
	due := p.timing.from + allowed
	if w.now <= due+decideWithin {
		return
	}
	sound, lacks := r.quorumSince(t.Self, blankWitness.lastExcused), "undecided"
	if p.outcome.State == domain.Committed {
		sound, lacks = r.soundSince(w.groups(), nil), "not on every shard"
	}
	from := max(due, sound)
	if t.clocks.wrong > 0 { // Clocks that disagree may be unable to tell how long an outage was.
		from = max(due, sound+allowed)
	}
	if w.now > from+decideWithin {
		w.fail("termination", "%v is %s %v after its deadline, and majorities have been sound for %v", p.id, lacks, w.now-due, w.now-sound)
	}
}

// quorumSince is soundSince for what one shard needs: one replica more than a majority, or a majority that reaches most of its witnesses.
// A witness that has been blank counts from the time that countsFrom gives.
func (r *terminationRules) quorumSince(shard domain.ShardID, countsFrom func(blankWitness) time.Duration) time.Duration {
	w := r.world
	if !w.hasWitnesses() {
		return r.soundSince([][]*server{w.replicasOf(shard)}, nil)
	}
	earliest := w.now
	for _, replicas := range subsets(w.replicasOf(shard), w.majority()+1) {
		earliest = min(earliest, r.soundSince(nil, replicas))
	}
	for _, replicas := range subsets(w.replicasOf(shard), w.majority()) {
		var reached []time.Duration
		for _, witness := range w.witnessesOf(shard) {
			since := max(r.witnessTroubledAt[witness], countsFrom(r.blanks[witnessOf{witness, shard}]))
			for _, s := range replicas {
				since = max(since, r.troubled(s, witness), r.troubled(witness, s))
			}
			reached = append(reached, since)
		}
		slices.Sort(reached)
		earliest = min(earliest, max(r.soundSince(nil, replicas), reached[w.majority()-1]))
	}
	return earliest
}

// groups returns each shard's replicas, and its witnesses unless they are another's replicas.
func (w *world) groups() (groups [][]*server) {
	for shard := range domain.ShardID(w.shards) {
		groups = append(groups, w.replicasOf(shard))
		if w.shares() && w.hasWitnesses() {
			groups = append(groups, w.witnessesOf(shard))
		}
	}
	return groups
}

// soundSince returns the earliest time since which a majority of each group, and those already chosen, have been sound and have all reached each other.
func (r *terminationRules) soundSince(groups [][]*server, chosen []*server) time.Duration {
	earliest := r.world.now
	var choose func(groups [][]*server, chosen, added []*server, since time.Duration)
	choose = func(groups [][]*server, chosen, added []*server, since time.Duration) {
		chosen = slices.Concat(chosen, added)
		for _, s := range added {
			for _, other := range chosen {
				since = max(since, r.troubled(s, other), r.troubled(other, s))
			}
		}
		if since >= earliest {
			return
		}
		if len(groups) == 0 {
			earliest = since
			return
		}
		for _, majority := range subsets(groups[0], r.world.majority()) {
			choose(groups[1:], chosen, majority, since)
		}
	}
	// No choice for all the groups is better than the best for one. Without that bound, the search can take minutes.
	var bound time.Duration
	for i := 1; i < len(groups); i++ {
		bound = max(bound, r.soundSince(groups[i:i+1], chosen))
	}
	choose(groups, nil, chosen, bound)
	return earliest
}

func subsets(of []*server, size int) (all [][]*server) {
	if size == 0 {
		return [][]*server{nil}
	}
	for i, first := range of {
		for _, rest := range subsets(of[i+1:], size-1) {
			all = append(all, append(rest, first))
		}
	}
	return all
}
