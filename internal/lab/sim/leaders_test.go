package sim

import (
	"syscall"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/node"
)

func TestADegradedLeaderHandsOver(t *testing.T) {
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

func TestALeaderWithCPUStealHandsOverOnlyToOneWithLess(t *testing.T) {
	s := newStory(t, calm(1, 3))
	first, followers := s.cast(0)
	steal := func(who *server, percent uint8) { who.post(func(n *node.Node) { n.Replica.NoteCPUSteal(percent) }) }
	leads := func(who *server) func() bool { return func() bool { return s.leaderOf(0) == who } }

	steal(first, 50)
	steal(followers[0], 30)
	followers[1].post(func(n *node.Node) { n.Replica.SetDraining(true) })
	s.throughout(20*time.Second, "with no better transferee, the first leads", leads(first))

	followers[0].slowness = 100 * time.Millisecond
	s.expect("committed", s.clear(first))
	s.throughout(time.Second, "the first leads", leads(first))
	steal(followers[0], 10)
	s.throughout(2*time.Second, "the only transferee's disk is slow, so the first leads", leads(first))

	followers[0].slowness = 0
	s.expect("committed", s.clear(first))
	if transferee := s.awaitSuccessor(time.Second, first); transferee != followers[0] {
		t.Fatalf("%v took over", transferee)
	}
	steal(followers[0], 90)
	steal(first, 0)
	s.throughout(10*time.Second, "a new leader stays a while", leads(followers[0]))
	s.expect("committed", s.clear(s.awaitSuccessor(6*time.Second, followers[0])))
}
