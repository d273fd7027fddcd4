package sim

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// The nemesis spoils only a minority of a shard's disks. This file spoils more, all at one moment, in a healthy cluster under load.
// The oracle allows no loss. A shard must go on where the rules for rejoining say so, and may refuse otherwise.

// A fate is what befalls one machine.
type fate string

const (
	spared    fate = "spared"
	rebooted  fate = "rebooted"
	keptDown  fate = "kept down"
	emptied   fate = "emptied"
	sentBack  fate = "sent back" // to an old copy of its disk
	shortened fate = "shortened" // the end of its log turns to zeros
	resumed   fate = "resumed"   // with its memory
)

// A mishap gives every machine a fate.
type mishap struct {
	*load
	fates map[*machine]fate
	// copies are the old disks, and copiedEnds where their logs end.
	copies     map[*server]backup
	copiedEnds map[*server]domain.Position
	trueDisks  map[*server]image
	// incarnations are those that the mishap struck.
	incarnations map[*server]uint64
	// past is a snapshot of the one machine that may be resumed, or nil.
	past      *snapshot
	resumable *server
}

func (l *load) newMishap() *mishap {
	return &mishap{load: l, copies: map[*server]backup{}, copiedEnds: map[*server]domain.Position{},
		trueDisks: map[*server]image{}, incarnations: map[*server]uint64{}}
}

func (l *load) spoilDisks() {
	m := l.newMishap()
	shard := pick(l.world, l.servers...).shard
	laggards, aware := l.divide(l.replicasOf(shard), l.replicas/2)
	laggingWitnesses, awareWitnesses := l.divide(l.witnessesOf(shard), l.replicas/2)
	draw, lag := func() { m.drawAny(shard) }, 0.5
	if l.chance(0.5) {
		draw = func() { m.drawWorst(slices.Concat(laggards, laggingWitnesses), aware, awareWitnesses) }
		lag = 1
	}
	heal := all([]func(){l.mayIsolate(lag, laggards), l.mayIsolate(lag, laggingWitnesses)})
	l.runFor(l.aWhile() / 3)
	for _, s := range l.allDisks() {
		m.copies[s] = s.backUp()
		m.copiedEnds[s] = s.logEnd
	}
	if l.chance(0.3) {
		m.resumable = pick(l.world, slices.Concat(aware, awareWitnesses)...)
		m.past = m.resumable.snapshot()
		if m.past == nil {
			return
		}
	}
	l.runFor(max(l.aWhile(), l.aWhile()/3))

	m.drawFates(draw)
	for _, s := range l.hosts {
		m.befall(s)
	}
	heal()
	m.judge()
	for _, s := range l.hosts {
		if m.fates[s.machine] == keptDown {
			m.fates[s.machine] = rebooted
			s.start()
		}
	}
	for _, refusing := range m.judge() {
		m.bringTrueDisksBack(refusing)
	}
	l.awaitHealth()
	l.resumed = nil
	l.trueAgain = nil
}

// drawFates draws until the fates leave every shard within its promises. If shards share machines there may be no such draw, and then all are spared.
func (m *mishap) drawFates(draw func()) {
	const mostDraws = 1000
	loses := func(t *truth) bool { return !m.losesNothing(t.Self) }
	for draws := 0; m.fates == nil || slices.ContainsFunc(m.oracle.truths, loses); draws++ {
		m.fates = map[*machine]fate{}
		m.deal(m.hosts, spared)
		if draws < mostDraws {
			draw()
		}
		if draws < mostDraws && m.past != nil {
			m.fates[m.resumable.machine] = resumed
		}
	}
}

func (m *mishap) deal(servers []*server, from ...fate) {
	for _, s := range servers {
		m.fates[s.machine] = pick(m.world, from...)
	}
}

// drawAny harms a shard's replicas, and perhaps its witnesses.
func (m *mishap) drawAny(shard domain.ShardID) {
	victims := pick(m.world, m.replicasOf(shard), slices.Concat(m.replicasOf(shard), m.witnessesOf(shard)))
	usual := pick(m.world, spared, spared, rebooted, emptied, sentBack)
	m.deal(victims, usual, usual, spared, rebooted, keptDown, emptied, sentBack, shortened)
}

// drawWorst harms just those who know of the last entries.
func (m *mishap) drawWorst(unaware, aware, awareWitnesses []*server) {
	harm := pick(m.world, emptied, sentBack)
	m.deal(unaware, spared, spared, spared, rebooted)
	m.deal(aware[:1], harm)
	m.deal(aware[1:], harm, keptDown)
	m.deal(awareWitnesses, harm, harm, keptDown, keptDown, spared)
}

func (m *mishap) count(servers []*server, fates ...fate) int {
	return count(servers, func(s *server) bool { return slices.Contains(fates, m.fates[s.machine]) })
}

// losesNothing reports whether the design promises that a shard goes on with all that it has confirmed, or refuses.
func (m *mishap) losesNothing(shard domain.ShardID) bool {
	replicas, witnesses := m.replicasOf(shard), m.witnessesOf(shard)
	bad, badWitnesses := m.count(replicas, emptied, sentBack, shortened), m.count(witnesses, emptied, sentBack)
	unheard := m.count(replicas, keptDown)
	if m.count(replicas, emptied) == 0 { // so the others need not wait for the last to answer
		unheard = max(unheard, 1)
	}
	old, oldWitnesses := m.count(replicas, sentBack, shortened), m.count(witnesses, sentBack)
	switch {
	case m.count(slices.Concat(replicas, witnesses), resumed) > 0:
		return old+oldWitnesses == 0 && badWitnesses < m.majority() && bad+m.count(replicas, resumed) <= m.majority()
	case old < m.majority() && old+oldWitnesses < len(replicas) && bad <= m.majority():
		return true // the budget in docs/protocol.md
	case bad == 0, bad < m.majority() && badWitnesses < m.majority():
		return true
	case bad+badWitnesses == m.count(replicas, emptied)+m.count(witnesses, emptied):
		return true // every loss is known
	case badWitnesses > 0:
		return false
	case bad+unheard <= m.majority():
		return true // what no witness was told is on a true disk that answers
	}
	unnoticed := func(s *server) bool {
		return m.fates[s.machine] == shortened || m.fates[s.machine] == sentBack &&
			slices.ContainsFunc(witnesses, func(w *server) bool { return !m.copiedEnds[s].Behind(w.floor(shard)) })
	}
	return !slices.ContainsFunc(replicas, unnoticed)
}

func (m *mishap) befall(s *server) {
	fate, boot := m.fates[s.machine], s.boot
	if fate == spared {
		return
	}
	m.note("MISHAP: %v is %s", s, fate)
	m.counts["mishap: machines "+string(fate)]++
	if fate == resumed {
		m.resumable.resume(m.past)
		return
	}
	for _, part := range s.disks() {
		m.incarnations[part] = part.status().Incarnation
	}
	if fate == rebooted || m.chance(0.7) {
		s.powerOff()
	}
	s.kill()
	if fate == keptDown {
		return
	}
	for _, part := range s.disks() {
		m.spoil(part, fate, s.boot != boot)
	}
	m.soon(pick(m.world, 300*time.Millisecond, 300*time.Millisecond, 2*time.Second), s.start) // some are later than a rejoiner's patience
}

func (m *mishap) spoil(s *server, fate fate, rebooted bool) {
	switch {
	case fate == emptied:
		m.replaceDisk(s, nil)
	case fate == sentBack:
		m.replaceDisk(s, m.copies[s].files)
		if rebooted {
			s.syncMarker = m.copies[s].syncMarker
		}
	case fate == shortened && s.replica != 0:
		files := s.disk.image()
		logs := files.matching("log/*")
		last := used(files[logs[len(logs)-1]])
		clear(last[max(0, len(last)-16-m.rand.IntN(500)):])
		m.replaceDisk(s, files)
	}
}

func (m *mishap) replaceDisk(s *server, files image) {
	m.trueDisks[s] = s.disk.image()
	s.spoilDisk(files)
}

// mustGoOn is the rule for rejoining, and then the quorum. It counts every bad disk as one that is known to be lost.
func (m *mishap) mustGoOn(shard domain.ShardID) bool {
	replicas, witnesses, majority := m.replicasOf(shard), m.witnessesOf(shard), m.majority()
	if m.count(slices.Concat(replicas, witnesses), resumed) > 0 { // it may be found out, or not
		return false
	}
	up, heard := len(replicas)-m.count(replicas, keptDown), len(witnesses)-m.count(witnesses, keptDown)
	taking := m.count(replicas, spared)
	if !m.hidesAQuorum(shard) && m.aSurvivorReachesTheFloors(shard) {
		taking = up
	}
	voting := m.count(witnesses, spared, rebooted, shortened)
	if heard == len(witnesses) {
		voting = heard
	}
	return taking > majority || taking == majority && voting >= majority
}

// hidesAQuorum tries every number of replicas and witnesses that the budget lets a rejoiner suspect.
func (m *mishap) hidesAQuorum(shard domain.ShardID) bool {
	replicas, witnesses, majority := m.replicasOf(shard), m.witnessesOf(shard), m.majority()
	left, leftWitnesses := m.count(replicas, spared, rebooted), m.count(witnesses, spared, rebooted, shortened)
	mostOld := len(replicas) - 1
	if left == len(replicas) && m.count(witnesses, keptDown) == 0 {
		mostOld = majority - 1
	}
	for r := range left + 1 {
		for w := range leftWitnesses + 1 {
			unproven := r <= m.count(replicas, rebooted) && w <= m.count(witnesses, rebooted, shortened)
			suspected := r+w <= 1 || unproven && r+w <= mostOld
			if suspected && left-r < majority && leftWitnesses-w < majority {
				return true
			}
			down := m.count(replicas, keptDown)
			onlyOneIsDead := down == 1 && m.count(witnesses, keptDown) == 0
			mayAllBeOld := r <= m.count(replicas, rebooted) && (r < majority || !onlyOneIsDead)
			waitsForACopy := r == 0 || down > 0 && (r == 1 || mayAllBeOld)
			if waitsForACopy && left-r < majority-1 {
				return true
			}
		}
	}
	return false
}

func (m *mishap) aSurvivorReachesTheFloors(shard domain.ShardID) bool {
	return slices.ContainsFunc(m.replicasOf(shard), func(s *server) bool {
		above := func(w *server) bool { return m.fates[w.machine] != keptDown && s.logEnd.Behind(w.floor(shard)) }
		return m.count(only(s), spared, rebooted) == 1 && !slices.ContainsFunc(m.witnessesOf(shard), above)
	})
}

// judge wants a payment from each shard that must go on, and returns those that commit none.
func (m *mishap) judge() (refusing []domain.ShardID) {
	committed, stop := m.keepPaying(func(shard int) int { return shard })
	defer stop()
	owes := func(t *truth) bool { return !committed[t.Self] && m.mustGoOn(t.Self) }
	if !m.poll(recoverWithin, func() bool { return !slices.ContainsFunc(m.oracle.truths, owes) }) {
		m.failToGoOn(m.oracle.truths[slices.IndexFunc(m.oracle.truths, owes)].Self)
	}
	m.poll(3*time.Second, func() bool { return !slices.Contains(committed, false) }) // time enough for the others to go wrong
	for shard := range domain.ShardID(m.shards) {
		outcome := "went on"
		if !committed[shard] && m.leaderOf(shard) == nil {
			outcome = "refused"
			refusing = append(refusing, shard)
		}
		if m.count(m.replicasOf(shard), emptied, sentBack, shortened) >= m.majority() {
			m.counts["mishap: shards with mostly bad disks that "+outcome]++
		}
	}
	return refusing
}

func (m *mishap) failToGoOn(shard domain.ShardID) {
	var fates []fate
	for _, s := range slices.Concat(m.replicasOf(shard), m.witnessesOf(shard)) {
		m.note("%v: %+v", s, s.status())
		fates = append(fates, m.fates[s.machine])
	}
	m.fail("progress", "shard %d does not go on, with replicas %q and witnesses %q", shard, fates[:m.replicas], fates[m.replicas:])
}

func (m *mishap) bringTrueDisksBack(shard domain.ShardID) {
	for _, s := range m.replicasOf(shard) {
		files := m.trueDisks[s]
		if files == nil {
			continue
		}
		m.trueAgain = append(m.trueAgain, s)
		if m.carriedOn(s) {
			m.note("%v keeps its disk, which lacked nothing", s)
			continue
		}
		m.note("%v gets its true disk back", s)
		pick(m.world, s.kill, s.powerOff)()
		s.spoilDisk(files)
		s.start()
	}
}

// carriedOn reports whether a spoilt disk had every sync of the true one, so that its replica did not rejoin.
// It has then made promises of its own, and the disk that was taken out is an old copy.
func (m *mishap) carriedOn(s *server) bool {
	status := s.status()
	return status.Incarnation == m.incarnations[s] && slices.Contains([]string{"candidate", "follower", "leader"}, status.Role)
}
