package drill

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/lossy"
)

// A farEnd says which of a server's connections a fault affects.
type farEnd int

const (
	toEveryone farEnd = iota
	toTerminals
	toItsFollower
	toAnotherLeader
)

// A flake is a kind of network fault.
type flake struct {
	dark   bool // otherwise it loses some packets
	leader bool // otherwise the victim is a follower
	far    farEnd
	// severity is how long the dark lasts, or how much is lost, from 0 up to 1.
	severity float64
}

// flakes are what every full run has, so that runs differ little in what they ask. A small run has the first four.
var flakes = []flake{
	{dark: true, leader: true, far: toEveryone},
	{dark: true, leader: true, far: toTerminals},
	{dark: true, leader: true, far: toItsFollower},
	{leader: true, far: toEveryone},
	{dark: true, leader: true, far: toEveryone},
	{dark: true, leader: true, far: toAnotherLeader},
	{dark: true, far: toEveryone},
	{dark: true, far: toAnotherLeader},
	{leader: true, far: toItsFollower},
	{leader: true, far: toAnotherLeader},
	{far: toEveryone},
	{far: toTerminals},
}

// dealFlakes shuffles the first n flakes. It spreads the severities of the dark ones evenly, and
// those of the others, so that no seed has only mild faults.
func dealFlakes(n int, random *rand.Rand) []flake {
	dealt := slices.Clone(flakes[:n])
	for _, dark := range []bool{true, false} {
		var alike []*flake
		for i := range dealt {
			if dealt[i].dark == dark {
				alike = append(alike, &dealt[i])
			}
		}
		for i, rank := range random.Perm(len(alike)) {
			alike[i].severity = (float64(rank) + random.Float64()) / float64(len(alike))
		}
	}
	random.Shuffle(n, func(i, j int) { dealt[i], dealt[j] = dealt[j], dealt[i] })
	return dealt
}

// A spell is the time from one fault until the next.
type spell struct {
	span
	told      string
	elections uint64
}

// flaky gives one server or path at a time a bad network, and compares payments with those of a quiet spell.
func flaky(r *run) {
	network, err := lossy.New()
	r.must(err)
	r.cleanups = append(r.cleanups, network.Close)
	r.partEnv = network.Env(lossy.Terminals)
	w := r.workload()
	// At the peak's mix, a machine is about half idle with 625 payments a second for each core.
	w.SetRate(cmp.Or(r.Rate, sized(r, 200, 625*float64(min(runtime.NumCPU(), 32)))))
	r.startCluster(localcluster.Options{
		Shards: w.Size.Shards, Replicas: w.Size.Replicas,
		EnvOf: func(id domain.MachineID) []string { return network.Env(lossy.End(id)) },
	})
	for _, s := range r.cluster.Config.Servers {
		r.must(network.Listens(s.ID, s.Door, s.Peer))
	}
	r.startLoad(w, 10*time.Second)
	r.sleep(sized(r, 0, 3*time.Second))

	// during runs a fault, or none, and waits out the rest of its spell.
	during := func(length time.Duration, fault func() (told string)) spell {
		terms, from := r.terms(), r.now()
		told := fault()
		r.sleep(from + length - r.now())
		return spell{span{from, r.now()}, told, uint64(r.terms() - terms)}
	}
	quiet := during(sized(r, time.Second, 10*time.Second), func() string { return "no fault" })

	random, period := rand.New(rand.NewPCG(r.Seed, 0)), sized(r, 2*time.Second, 10*time.Second)
	var spells []spell
	for _, kind := range dealFlakes(sized(r, 4, len(flakes)), random) {
		spells = append(spells, during(period, func() string { return r.flake(network, kind, period, random) }))
	}
	result := r.finish()
	r.figure("cores", result.ServerCores+result.GeneratorCores)
	r.judgeSpells(quiet, spells)
}

// flake injects one fault and heals it.
func (r *run) flake(network *lossy.Network, kind flake, period time.Duration, random *rand.Rand) (told string) {
	shards := random.Perm(r.cluster.Topology.Shards())
	shard, otherShard := domain.ShardID(shards[0]), domain.ShardID(shards[1])
	leader, second, third := r.replicas(shard)
	follower := []domain.MachineID{second, third}[random.IntN(2)]

	fault := lossy.Fault{Server: follower}
	told = fmt.Sprintf("server %d, a follower of shard %d,", follower, shard)
	if kind.leader {
		fault.Server = leader
		told = fmt.Sprintf("server %d, the leader of shard %d,", leader, shard)
	}

	var length time.Duration
	if kind.dark {
		fault.Loss = 1
		length = time.Duration(200+1300*kind.severity) * time.Millisecond
		told += fmt.Sprintf(" is dark for %v", length)
	} else {
		percent := 1 + int(10*kind.severity)
		fault.Loss = float64(percent) / 100
		length = period * time.Duration(20+random.IntN(31)) / 100
		told += fmt.Sprintf(" loses %d%% for %v", percent, length)
	}

	switch kind.far {
	case toEveryone:
		fault.Other = lossy.Everyone
		told += " on every path"
	case toTerminals:
		fault.Other = lossy.Terminals
		told += " on its path to the terminals"
	case toItsFollower:
		fault.Other = lossy.End(follower)
		told += fmt.Sprintf(" on its path to its follower %d", follower)
	case toAnotherLeader:
		fault.Other = lossy.End(r.leader(otherShard))
		told += fmt.Sprintf(" on its path to %d, the leader of shard %d", fault.Other, otherShard)
	}

	r.say("%s", told)
	began := time.Now()
	network.Begin(fault)
	r.sleep(length)
	lost := network.Heal()
	if kind.far == toEveryone || kind.far == toTerminals {
		r.load.outages.outOfReach(fault.Server, time.Since(began))
	}
	if lost > 0 {
		r.count(1)
	}
	return fmt.Sprintf("%s (%d packets)", told, lost)
}

func (r *run) judgeSpells(quiet spell, spells []spell) {
	const slow = 100 * time.Millisecond
	r.say("elections  p99 ms  worst ms  over %v  failed", slow)
	tell := func(s spell) (p99 time.Duration) {
		all := r.load.clean.endedIn(s.span)
		committed := all.committedIn(s.span)
		late := committed.where(func(p payment) bool { return p.wait > slow })
		p99 = all.wait(0.99)
		r.say("%9d %7.0f %9.0f %11d %7d  %s", s.elections, ms(p99), ms(committed.wait(1)), len(late), all.failed(), s.told)
		return p99
	}
	quietP99 := tell(quiet)
	var p99s []time.Duration
	var elections uint64
	for _, s := range spells {
		p99s = append(p99s, tell(s))
		elections += s.elections
	}

	faulty := r.load.clean.where(func(p payment) bool { return p.ended() >= quiet.to })
	p99 := faulty.wait(0.99)
	r.atMost("clean_failed", float64(r.load.clean.failed()), 0)
	r.figure("elections", float64(elections))
	r.figure("quiet_p99_ms", ms(quietP99))
	r.figure("p50_ms", ms(faulty.wait(0.5)))
	r.figure("p99_ms", ms(p99))
	r.figure("worst_10s_p99_ms", ms(slices.Max(p99s)))
	judge := sized(r, func(key string, value, _ float64) { r.figure(key, value) }, r.atMost)
	judge("p999_ms", ms(faulty.wait(0.999)), 400)
	judge("p99_ratio", ms(p99)/max(ms(quietP99), 1), 1.5)
}

// ended is when a payment committed, or else when it was due.
func (p payment) ended() time.Duration {
	if p.committed {
		return p.done
	}
	return p.due
}

func (t timeline) endedIn(s span) timeline {
	return t.where(func(p payment) bool { return s.holds(p.ended()) })
}
