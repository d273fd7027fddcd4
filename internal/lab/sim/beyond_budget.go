package sim

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node"
)

// exceedTheBudget gives every machine any fate, whatever that destroys. A shard may then stop, or run without
// what it confirmed, so the oracle retires. Only the rule in evidence_rules.go is left, and that nothing panics.
func (l *load) exceedTheBudget() {
	l.awaitHealth()
	m := l.newMishap()
	laggards, _ := l.divide(l.replicasOf(0), l.replicas/2)
	laggingWitnesses, _ := l.divide(l.witnessesOf(0), len(l.witnessesOf(0))/2)
	heal := all([]func(){l.mayIsolate(0.6, laggards), l.mayIsolate(0.4, laggingWitnesses)})
	l.runFor(l.aWhile() / 3)

	m.fates = map[*machine]fate{}
	usual := pick(l.world, spared, rebooted, sentBack, sentBack, resumed, resumed)
	m.deal(l.hosts, usual, usual, usual, usual, spared, rebooted, sentBack, resumed, emptied, keptDown, keptDown)
	for _, s := range l.allDisks() {
		m.copies[s] = s.backUp()
	}
	resuming := slices.DeleteFunc(slices.Clone(l.hosts), func(s *server) bool { return m.fates[s.machine] != resumed })
	pasts := l.snapshots(resuming...)
	l.runFor(max(l.aWhile(), l.aWhile()))
	if l.failure != nil {
		return
	}

	l.unchecked = true
	l.oracle.retired = true
	for _, s := range l.hosts {
		if i := slices.Index(resuming, s); i >= 0 {
			m.resumable = s
			m.past = pasts[i]
			m.keepTrueDisks(s)
		}
		m.befall(s)
	}
	heal()
	m.runOnWithoutTheTruth()
	m.bringAllBack()
}

func (m *mishap) keepTrueDisks(host *server) {
	for _, part := range host.disks() {
		m.trueDisks[part] = part.disk.synced().image()
	}
}

// runOnWithoutTheTruth may have an operator who vouches for every disk, true or not.
func (m *mishap) runOnWithoutTheTruth() {
	vouches := m.chance(0.5)
	for range 1 + m.rand.IntN(6) {
		m.runFor(time.Second)
		for _, s := range m.servers {
			if vouches {
				s.post(func(n *node.Replica) { _ = n.Vouch() }) // it may well be refused
			}
		}
	}
}

// bringAllBack starts those that were kept down, and returns some true disks, in any order.
func (m *mishap) bringAllBack() {
	returning, _ := m.divide(m.hosts, len(m.hosts))
	for _, s := range returning {
		switch {
		case m.fates[s.machine] == keptDown:
		case m.trueDisks[s] != nil && m.chance(0.6):
			m.note("%v gets its true disk back", s)
			pick(m.world, s.kill, s.powerOff)()
			s.swapDisk(m.trueDisks[s])
		default:
			continue
		}
		s.start()
		m.runFor(m.aWhile())
	}
	m.runFor(3 * time.Second)
	if m.evidence.diverged {
		m.counts["beyond the budget: runs that went on without a confirmed entry"]++
	}
}
