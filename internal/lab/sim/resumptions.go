package sim

import (
	"slices"
	"time"
)

// resumeAMachine sends one machine of a healthy cluster back in time with its memory, while other servers fail
// in ways that lose nothing. The cluster must lose nothing either, and recover with no operator.
func (l *load) resumeAMachine() {
	n := newNemesis(l.world, outages)
	s := n.victim()
	if leader := l.leaderOf(s.shard); leader != nil && l.chance(0.5) {
		s = leader
	}
	// Some replicas and witnesses miss what the machine will forget. Afterwards it may reach only those.
	unaware, aware := l.divide(except(l.replicasOf(s.shard), s), l.replicas/2)
	unawareWitnesses, awareWitnesses := l.divide(l.witnessesOf(s.shard), l.replicas/2)
	hideFromSome := func() func() { return all([]func(){l.mayIsolate(0.7, unaware), l.mayIsolate(0.3, unawareWitnesses)}) }

	if l.chance(0.15) {
		n.undo = append(n.undo, l.slowDown(l.replicasOf(s.shard)))
	}
	heal := hideFromSome()
	l.runFor(l.aWhile())
	past := s.snapshot()
	if past == nil {
		return
	}
	if l.chance(0.5) {
		heal()
		heal = hideFromSome()
	}
	if l.chance(0.4) {
		n.start(pick(l.world, 300*time.Millisecond, time.Second))
	}
	l.runFor(l.aWhile())
	heal()

	if l.chance(0.3) {
		heal = l.mayIsolate(1, slices.Concat(only(s), unaware, unawareWitnesses))
	} else {
		heal = all([]func(){l.mayIsolate(0.6, aware), l.mayIsolate(0.3, awareWitnesses[1:])})
	}
	s.resume(past)
	l.runFor(max(l.aWhile(), l.aWhile()))
	heal()
	n.stop()
	l.awaitHealth()
	l.resumed = nil
}

// forkAndLosePower has a leader give some followers entries, and then be resumed and give the rest others. The witnesses hear of one side at most.
// The blackout comes before anyone finds out, and takes with it what the followers knew to be committed.
func (l *load) forkAndLosePower() {
	shard := pick(l.world, l.servers...).shard
	leader := l.leaderOf(shard)
	past := leader.snapshot()
	if past == nil {
		return
	}
	first, second := l.divide(except(l.replicasOf(shard), leader), l.replicas/2)
	witnessed := l.rand.IntN(3)
	writeSide := func(absent []*server, isWitnessed bool, payments int) {
		if !isWitnessed {
			absent = slices.Concat(absent, l.witnessesOf(shard))
		}
		defer l.network.isolate(absent...)()
		for range payments {
			l.prober.send(leader, l.transfer(l.prober, l.account(int(shard), accountsPerShard), l.account(int(shard), accountsPerShard+1)), ignore)
			l.runFor(4*l.latency + 3*l.syncTime + l.pace)
		}
	}
	writeSide(second, witnessed == 0, pick(l.world, 1, 1, 4))
	leader.resume(past)
	writeSide(first, witnessed == 1, pick(l.world, 1, 4, 8))
	for _, s := range l.replicasOf(shard) {
		s.powerOff()
		l.soon(300*time.Millisecond, s.start)
	}
	l.awaitHealth()
	l.resumed = nil
}

// slowDown makes a shard so slow that its leader answers reads without logging an entry for them.
func (w *world) slowDown(replicas []*server) (undo func()) {
	slow := func(by time.Duration) {
		for _, s := range replicas {
			s.slowness = by
			s.quickFolders = by > 0
		}
	}
	slow(320 * time.Millisecond)
	w.runFor(time.Second)
	return func() { slow(0) }
}

func (w *world) aWhile() time.Duration {
	return w.between(0, pick(w, 30*time.Millisecond, 300*time.Millisecond, 3*time.Second))
}

// divide chooses some servers at random, and returns those and the rest.
func (w *world) divide(servers []*server, chosen int) (_, rest []*server) {
	servers = slices.Clone(servers)
	w.rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return servers[:chosen], servers[chosen:]
}

func (w *world) mayIsolate(chance float64, servers []*server) (heal func()) {
	if !w.chance(chance) {
		return func() {}
	}
	w.note("%v are cut off", servers)
	return all([]func(){w.network.isolate(servers...), func() { w.note("%v are back", servers) }})
}
