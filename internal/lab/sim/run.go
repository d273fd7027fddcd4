package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/history"
)

const (
	faultsFor = 10 * time.Second
	// recoverWithin is how long after the faults every replica must take part again. A disk may stay stalled for 3 s of it.
	recoverWithin = 10 * time.Second
	// clearWithin is how long a cluster that has at most one fault may take to commit a payment.
	clearWithin = 5 * time.Second
	// readyWithin is how far behind its shard a replica may be while it says that it is ready.
	readyWithin = time.Second
	// decideWithin is what termination allows after a vote deadline.
	decideWithin = 5 * time.Second
)

// Forgetting is the first seed, of those below Sealing, that only resumes machines and spoils disks. Such a run is short, and always has witnesses.
const Forgetting = Sealing / 2

// Forking is the first of those seeds whose every scene is a fork and a blackout.
const Forking = Forgetting + Forgetting/4

// Exceeding is the first of those seeds that goes beyond the budget of faults instead. It may have no witnesses.
const Exceeding = Forgetting + Forgetting/2

// Sealing is the first seed whose window is so short that its shards seal their history.
const Sealing = 1_000_000_000_000_000

// Stalling is the first seed, of those below Upgraded, whose spell is always a pause or a stall, and whose waiters ask seldom.
const Stalling = Sealing + Sealing/4

// Upgraded is the first seed, of those below Archiving, whose cluster begins on the first release and is upgraded before the faults.
const Upgraded = Sealing + Sealing/2

// Archiving is the first seed whose shards also have an archive, and drop their segments.
const Archiving = 2 * Sealing

// Sharing is the first seed whose replicas share machines. The ranges above begin again from it.
const Sharing = 4 * Sealing

// Growing is the first seed whose shards split. Their replicas share machines. Two in three seal, and one of those archives.
const Growing = 2 * Sharing

// Interbank is the first of those seeds that also has a screened account, and payments with details.
const Interbank = 9_000_000_000_000_000

// A Result is what came of one seed.
type Result struct {
	// Err is the first breach of a promise, if any.
	Err error
	// Digest covers every packet and when it was sent.
	Digest uint64
	// Counts say what the run exercised.
	Counts map[string]int
	// Logs has each shard's entries, up to any restore.
	Logs [][][]byte
}

// Run simulates the cluster, the load and the faults that a seed stands for. It tells the story to trace, unless that is nil.
func Run(seed uint64, trace io.Writer) Result {
	w := worldOf(seed, trace)
	w.note("%+v", w.shape)
	l := w.play()
	logs := w.oracle.logs()
	if w.failure == nil && !w.onlyForgets && w.chance(0.2) {
		w = cmp.Or(l.restore(), w)
	}
	result := Result{w.failure, w.digest.Sum64(), w.counts, logs}
	w.close()
	return result
}

func worldOf(seed uint64, trace io.Writer) *world {
	rng := rand.New(rand.NewPCG(seed, 0))
	shape := randomShape(rng)
	kind := seed % Sharing
	if seed >= Growing {
		kind = seed % 3 * Sealing
	}
	if kind >= Forgetting && kind < Sealing && seed < Growing {
		shape.onlyForgets = true
		shape.shards = 2
		shape.replicas = [...]int{3, 3, 3, 5}[seed%4]
	}
	shape.forks = seed >= Forking && seed < Exceeding
	if seed >= Exceeding && seed < Sealing {
		shape.exceedsBudget = true
		shape.shards = 1 + rng.IntN(2)
	}
	if kind >= Sealing {
		shape.limits.Window = time.Duration(300+rng.IntN(3000)) * time.Millisecond
		shape.limits.SegmentRows = 1 << rng.IntN(9)
	}
	shape.stalls = seed >= Stalling && seed < Upgraded
	if seed >= Upgraded && seed < Archiving {
		shape.firstRelease = version.Release{Name: "first", Oldest: version.First, Newest: version.First}
	}
	if kind >= Archiving {
		shape.archives = true
		shape.ships = true
		shape.keep = history.Keep{Bytes: int64(rng.IntN(2)) * 20_000, For: time.Hour}
	}
	if seed >= Growing {
		growth := [...]domain.Sharding{{Founded: 1, Count: 2}, {Founded: 1, Count: 3}, {Founded: 1, Count: 4}, {Founded: 2, Count: 3}, {Founded: 2, Count: 4}, {Founded: 3, Count: 5}}[rng.IntN(6)]
		shape.shards = growth.Count
		shape.founding = randomLayout(rng, shape)
		shape.founding.Founded = growth.Founded
		shape.founding.Unborn = growth.Splits()
	} else if seed >= Sharing {
		if shape.replicas < 5 {
			shape.shards = [...]int{1, 2, 2, 3, 3, 4, 4, 6}[rng.IntN(8)]
		}
		shape.founding = randomLayout(rng, shape)
	}
	shape.interbank = seed >= Interbank
	w := newWorld(rng, shape, trace)
	w.twinning.replay = func(prepare func(*world)) {
		twin := worldOf(seed, nil)
		prepare(twin)
		twin.play()
	}
	return w
}

func randomShape(rng *rand.Rand) shape {
	choose := func(from ...int) int { return from[rng.IntN(len(from))] }
	s := shape{shards: choose(1, 2, 2, 3, 3), replicas: choose(1, 3, 3, 3, 3, 5), keepEntries: uint64(choose(8, 30, 200)),
		pace:     time.Duration(choose(0, 1, 2, 5)) * time.Millisecond,
		latency:  time.Duration(choose(100, 1000, 8000)) * time.Microsecond,
		syncTime: time.Duration(choose(100, 1000, 4000)) * time.Microsecond, limits: domain.DefaultLimits().Shard}
	s.saveTime = time.Duration(choose(1, 20, 80)) * time.Millisecond
	s.flushTime = time.Duration(choose(10, 200, 1000)) * time.Millisecond
	s.enoughPending = choose(1, 1, 8, 1<<14)
	s.limits.MaxVoteTimeout = maxVoteTimeout
	s.limits.MaxLease = maxLease
	s.limits.MaxHold = maxLease
	if choose(0, 0, 0, 1) == 1 {
		s.limits.OpenPayments = 16
		s.limits.Authorisations = 8
		s.limits.InvitationsPerVoter = 4
		s.limits.WaitersPerResource = 4
	}
	return s
}

// begin formats and starts every server.
func (w *world) begin() *load {
	for _, s := range w.servers {
		s.format()
	}
	w.startAll()
	return newLoad(w)
}

func (w *world) startAll() {
	for _, s := range w.hosts {
		s.start()
	}
}

func (w *world) play() (l *load) {
	defer w.survive()
	l = w.begin()
	if w.firstRelease.Newest == version.First {
		l.payAndUpgrade()
	}
	l.arrange(&call.DeclarePool{OnResource: l.awaitedLock(), Slots: 1, MaxHold: domain.NoMaxHold})
	w.oracle.termination.start(w.oracle)
	l.startScheme()
	l.lying = pick(w, 0, 0.1, 0.4)
	l.start(pick(w, 20*time.Millisecond, 50*time.Millisecond, 150*time.Millisecond))
	l.startGuards()
	l.startControls(pick(w, 20*time.Millisecond, 200*time.Millisecond, time.Second))
	l.startBanks()
	if w.interbank {
		l.startInterbank()
	}
	l.startSettling()
	if w.chance(0.3) {
		l.revokeSoon()
	}
	if w.exceedsBudget {
		l.exceedTheBudget()
		return l
	}
	if w.onlyForgets {
		w.watchGrants()
		l.forget(3)
		l.awaitPayments()
		return l
	}
	if w.grows() {
		w.runFor(w.between(0, 3*time.Second))
		l.startGrowing()
	} else if w.hasWitnesses() {
		l.forget(w.rand.IntN(3))
	}
	if w.failure != nil { // as in a twin that has given up its machine
		return l
	}

	n := newNemesis(w, w.allFaults())
	n.start(pick(w, 150*time.Millisecond, 400*time.Millisecond, time.Second))
	w.holding.chance = pick(w, 0, 0, 0.02, 0.2)
	if w.archives {
		w.troubleArchive(w.now + faultsFor)
		w.decayArchive(w.now + pick(w, 0, faultsFor, 2*faultsFor))
	}
	w.runFor(faultsFor)
	n.stop()
	w.holding.chance = 0
	w.awaitRecovery()
	if w.shares() {
		w.mendDisks()
	}
	if w.grows() {
		l.awaitGrowth()
	}

	// Faults that come and go can hide a cluster that works only once all are gone.
	n.leaveDrained()
	if w.replicas > 1 {
		f, s := pick(w, lasting...), n.soleVictim(n.victim())
		w.note("LASTING FAULT: %s at %v", f.name, s)
		undo := f.do(n, s)
		w.runFor(w.between(0, 2*time.Second))
		w.runUntil(recoverWithin, func() bool { return !w.needsAStalledDisk(s) })
		l.probe(fmt.Sprintf("the one fault is %s at %v", f.name, s))
		undo()
		w.awaitRecovery()
	}
	if w.stalls {
		l.spell(n, standstills)
	} else if w.replicas > 1 && w.chance(0.25) {
		l.quiet = w.chance(0.5)
		l.crawl()
		l.quiet = false
	} else if w.chance(0.6) {
		l.spell(n, spells)
	}
	if len(w.holding.held) > 0 {
		l.stopped = true
		w.deliverHeld(pick(w, 0, 0, 0, 0, 0, 0, 0, 3*time.Minute))
	}
	l.finish()
	return l
}

// needsAStalledDisk reports whether some shard has no quorum without a server's machine and the disks that an earlier fault has stalled.
func (w *world) needsAStalledDisk(faulty *server) bool {
	sound := func(s *server) bool { return s.host != faulty.host && s.stalledTo <= w.now }
	for shard := range domain.ShardID(w.shards) {
		if !w.isQuorum(count(w.replicasOf(shard), sound), count(w.witnessesOf(shard), sound)) {
			return true
		}
	}
	return false
}

// forget plays scenes in which a healthy cluster forgets more than the nemesis ever makes it.
func (l *load) forget(scenes int) {
	if scenes > 0 {
		l.awaitHealth()
	}
	for range scenes {
		switch {
		case l.failure != nil:
		case l.forks:
			l.forkAndLosePower()
		default:
			pick(l.world, l.resumeAMachine, l.spoilDisks)()
		}
	}
}
