package overload

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// A Fault befalls some servers for a span.
type Fault struct {
	Kind    FaultKind
	Servers []domain.MachineID
	During  Span
}

// A FaultKind is what goes wrong.
type FaultKind uint8

// The kinds of fault.
const (
	// Killed servers reset their connections and refuse new ones. They start again at the end, and a leader leads an election later.
	Killed FaultKind = iota
	// Dark servers exchange nothing with anyone. To those that are only DarkToTerminals, the other servers talk as usual.
	Dark
	DarkToTerminals
	// Servers that are CutOff talk to terminals and each other, and to no other server. Isolated ones do not talk to each other either.
	CutOff
	Isolated
	// Slow servers take slowBy times as long over everything.
	Slow
	// Starved servers report that their hosts withhold half of their time. They are no slower for that.
	Starved
	// Crowded servers find that other programs keep nine tenths of their processors busy. They too are no slower.
	Crowded
	// The first of the servers that are Unrouted exchanges nothing with the others.
	Unrouted
	// Outdated servers restart with a cluster file that has the last shard's leader on the wrong machine, and keep it.
	Outdated
)

const (
	slowBy   = 20
	election = 500 * time.Millisecond
)

func (f *Fault) hits(id domain.MachineID, at time.Duration) bool {
	return f.During.holds(at) && slices.Contains(f.Servers, id)
}

// parted reports whether a packet between two servers is lost.
func (s *Scene) parted(a, b domain.MachineID, at time.Duration) bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool {
		if f.Kind == CutOff {
			return f.hits(a, at) != f.hits(b, at)
		}
		if f.Kind == Unrouted {
			return f.hits(a, at) && f.hits(b, at) && (a == f.Servers[0] || b == f.Servers[0])
		}
		return (f.Kind == Dark || f.Kind == Isolated) && (f.hits(a, at) || f.hits(b, at))
	})
}

// lightAgain returns when something that is sent between a server and a terminal can leave.
func (s *Scene) lightAgain(id domain.MachineID, at time.Duration) time.Duration {
	for _, f := range s.Faults {
		if (f.Kind == Dark || f.Kind == DarkToTerminals) && f.hits(id, at) {
			at = f.During.To
		}
	}
	return at
}

// plan schedules the faults that change a server.
func (w *world) plan(f Fault) {
	for _, id := range f.Servers {
		switch f.Kind {
		case Killed:
			w.at(f.During.From, func() { w.servers[id-1].kill() })
			w.at(f.During.To, func() { w.boot(id, election) })
		case Outdated:
			w.at(f.During.From, func() { w.restartOutdated(id) })
		case Crowded:
			w.at(f.During.From, func() { w.servers[id-1].machine.Mesh.NoteBusy(90) })
			w.at(f.During.To, func() { w.servers[id-1].machine.Mesh.NoteBusy(0) })
		case Starved:
			w.at(f.During.From, func() { w.servers[id-1].machine.Mesh.SetProcessors(peer.Processors{Withheld: 50}) })
			w.at(f.During.To, func() { w.servers[id-1].machine.Mesh.SetProcessors(peer.Processors{}) })
		case Slow:
			w.at(f.During.From, func() { w.servers[id-1].slow = true })
			w.at(f.During.To, func() { w.servers[id-1].slow = false })
		}
	}
}

func (w *world) restartOutdated(id domain.MachineID) {
	present, old := w.topology, w.layout
	old.Replicas = slices.Clone(old.Replicas)
	slices.Reverse(old.Replicas[len(old.Replicas)-replicas:])
	w.servers[id-1].kill()
	w.topology = must(domain.TopologyOf(old))
	w.boot(id, election)
	w.topology = present
}
