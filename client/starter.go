package client

import (
	"runtime"
	"sync"
)

// startedAtOnce is how many invitations are begun for each thread, before whatever else can run has a turn.
const startedAtOnce = 32

// A starter gives each invitation a goroutine, in order, and no faster than the processors take them. The cluster bounds how many wait.
//
// Otherwise: a gateway is short of processor time; Go runs new goroutines ahead of the thousands that wait; some votes
// stay quick, so the cluster cannot tell that the gateway is behind; the rest time out. journal/voters-that-are-behind.md has the runs.
type starter struct {
	mu      sync.Mutex
	waiting []func()
	running bool
}

func (s *starter) start(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = append(s.waiting, f)
	if !s.running {
		s.running = true
		go s.run()
	}
}

func (s *starter) run() {
	for s.startSome() {
		runtime.Gosched()
	}
}

func (s *starter) startSome() (started bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	some := s.waiting[:min(len(s.waiting), startedAtOnce*runtime.GOMAXPROCS(0))]
	for _, f := range some {
		go f()
	}
	clear(some)
	s.waiting = s.waiting[len(some):]
	s.running = len(some) > 0
	return s.running
}
