package sim

import (
	"syscall"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node"
)

func TestADegradedLeaderHandsOver(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		harm   func(*story, *server)
		within time.Duration
	}{
		"deaf":          {func(s *story, l *server) { s.network.partitionOneWay(s.servers, only(l)) }, 1500 * time.Millisecond},
		"dumb":          {func(s *story, l *server) { s.network.partitionOneWay(only(l), s.servers) }, 1500 * time.Millisecond},
		"frozen":        {func(s *story, l *server) { l.process.pause(false) }, 1500 * time.Millisecond},
		"stalled disk":  {func(s *story, l *server) { l.stalledTo = time.Hour }, 1500 * time.Millisecond},
		"full disk":     {func(s *story, l *server) { l.diskError = syscall.ENOSPC }, 1500 * time.Millisecond},
		"crawling disk": {func(s *story, l *server) { l.slowness = 300 * time.Millisecond }, 2 * time.Second},
		"slow disk":     {func(s *story, l *server) { l.slowness = 100 * time.Millisecond }, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, calm(1, 3))
			degraded, followers := s.cast(0)
			s.repeat(10*time.Millisecond, func() { s.alice.send(followers[0], s.transfer(s.alice, s.account(0, 0), s.account(0, 1)), ignore) })
			test.harm(s, degraded)
			successor := s.awaitSuccessor(test.within, degraded)
			s.throughout(3*time.Second, "the successor leads", func() bool { return s.leaderOf(0) == successor })
			s.expect("committed", s.clear(successor))
		})
	}
}

// keepBusy sends a shard a payment every 3 ms, through a door.
func (s *story) keepBusy(door *server) {
	s.repeat(3*time.Millisecond, func() { s.alice.send(door, s.transfer(s.alice, s.account(0, 0), s.account(0, 1)), ignore) })
	s.runFor(time.Second)
}

func TestABusyShardReplacesADarkLeaderAsSoonAsItsNetworkAllows(t *testing.T) {
	t.Parallel()
	for oneWay, within := range map[time.Duration]time.Duration{0: 200 * time.Millisecond, 20 * time.Millisecond: 500 * time.Millisecond} {
		s := newStory(t, calm(1, 3))
		first, followers := s.cast(0)
		s.keepBusy(followers[0])
		for _, to := range s.servers {
			s.delayPathsTo(to, oneWay)
		}
		s.throughout(5*time.Second, "the first leads", func() bool { return s.leaderOf(0) == first })
		s.network.isolate(first)
		s.awaitSuccessor(within, first)
	}
}

func (s *story) delayPathsTo(to *server, delay time.Duration) {
	for _, from := range s.servers {
		s.network.path(from, to).delay = delay
	}
}

func TestADarkPathOrFollowerDeposesNobody(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	first, followers := s.cast(0)
	s.keepBusy(followers[0])
	leads := func() bool { return s.leaderOf(0) == first }
	for _, others := range [][]*server{only(first), s.servers} {
		heal := s.network.partition(only(followers[1]), except(others, followers[1]))
		s.throughout(1500*time.Millisecond, "the first leads", leads)
		heal()
		s.throughout(time.Second, "the first leads", leads)
	}
}

func TestAPaymentGoesRoundAPathThatHasJustGoneDark(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(2, 3))
	s.expect("committed", s.clear(s.leaderOf(0)))
	s.network.partition(only(s.leaderOf(0)), only(s.leaderOf(1)))
	began := s.now
	s.expect("committed", s.clear(s.leaderOf(0)))
	if took := s.now - began; took > 150*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}

func TestALateLeaderHandsOverButNotToOneThatWasLatelyDark(t *testing.T) {
	t.Parallel()
	for lately := range 2 {
		s := newStory(t, calm(2, 3))
		first, followers := s.cast(0)
		s.keepBusy(s.leaderOf(1))
		s.darken(followers[lately], 1500*time.Millisecond)
		s.runFor(2 * time.Second)

		s.delayPathsTo(first, 30*time.Millisecond)
		successor := s.awaitSuccessor(10*time.Second, first)
		if successor == followers[lately] {
			t.Fatalf("%v took over, though it was dark just before", successor)
		}
		s.delayPathsTo(first, 0)
		s.throughout(10*time.Second, "the successor leads", func() bool { return s.leaderOf(0) == successor })
	}
}

func TestAnElectionPassesOverOneThatWasLatelyDark(t *testing.T) {
	t.Parallel()
	for lately := range 2 {
		s := newStory(t, calm(2, 3))
		first, followers := s.cast(0)
		s.keepBusy(followers[lately])
		s.darken(followers[lately], 1500*time.Millisecond)
		s.runFor(2 * time.Second)
		s.network.isolate(first)
		if successor := s.awaitSuccessor(time.Second, first); successor == followers[lately] {
			t.Fatalf("%v took over, though it was dark just before", successor)
		}
	}
}

func (s *story) darken(who *server, d time.Duration) {
	heal := s.network.isolate(who)
	s.runFor(d)
	heal()
}

func TestTheOnlyReplicaThatCanWinDoesNotWaitForItsTurn(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	first, followers := s.cast(0)
	s.keepBusy(first)
	s.darken(followers[0], 1500*time.Millisecond) // so its turn is the last
	s.runFor(2 * time.Second)
	s.network.partitionOneWay(only(first), only(followers[1]))
	s.runFor(15 * time.Millisecond)
	s.network.isolate(first)
	s.awaitSuccessor(170*time.Millisecond, first)
}

func TestElectionsEndThoughEachNewLeaderStandsStillForASecond(t *testing.T) {
	t.Parallel()
	for what, stall := range map[string]func(*server){
		"disk": func(leader *server) { leader.stalledTo = leader.world.now + time.Second },
		"replica": func(leader *server) {
			p := leader.process
			leader.post(func(*node.Replica) {
				p.inDisk = true // so that no message cuts it short
				p.sleep(time.Second)
			})
		},
	} {
		s := newStory(t, calm(1, 3))
		s.keepBusy(s.servers[0])
		var last *server
		leaders := 0
		s.repeat(time.Millisecond, func() {
			if leader := s.leaderOf(0); leader != nil && leader != last {
				last = leader
				stall(leader)
				leaders++
			}
		})
		s.runFor(15 * time.Second)
		if leaders < 2 || leaders > 6 {
			t.Errorf("when each one's %s stalls, there were %d leaders", what, leaders)
		}
	}
}

// Closing a period passes over every account in one entry. A successor would have to apply it too, so an election gains nothing.
func TestAHeavyEntryDeposesNobodyUnlessItsLeaderIsStuckInIt(t *testing.T) {
	t.Parallel()
	for _, stuck := range []bool{false, true} {
		s := newStory(t, calm(1, 3))
		first, followers := s.cast(0)
		s.keepBusy(followers[0])
		heavy, term := s.oracle.truths[0].last()+10, first.status().Term
		for _, server := range s.servers {
			server.heavyEntry = func(index uint64) time.Duration {
				switch {
				case index != heavy:
					return 0
				case stuck && server == first:
					return time.Minute
				}
				return 600 * time.Millisecond
			}
		}
		if stuck {
			s.awaitSuccessor(4*time.Second, first)
			continue
		}
		s.runFor(4 * time.Second)
		if leader := s.leaderOf(0); leader != first || leader.status().Term != term {
			t.Errorf("%v led in term %d, and now %v does", first, term, leader)
		}
		s.expect("committed", s.clear(first))
	}
}

// Stalled disks let entries gather, which are then replicated together. They take the leader longer than followers wait for one.
func TestALeaderIsHeardBetweenHeavyEntries(t *testing.T) {
	t.Parallel()
	s := newStory(t, calm(1, 3))
	leader, followers := s.cast(0)
	s.keepBusy(followers[0])
	first, term := leader.status().LastIndex+1, leader.status().Term
	for _, server := range s.servers {
		server.stalledTo = s.now + 200*time.Millisecond
	}
	leader.heavyEntry = func(index uint64) time.Duration {
		if index < first || index >= first+15 {
			return 0
		}
		return 250 * time.Millisecond
	}
	s.throughout(5*time.Second, "nobody is elected", func() bool { return followers[0].status().Term == term })
}
