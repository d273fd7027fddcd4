package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// blamed runs the network, and returns every server that the detector called silent.
func (n *network) blamed(l *FailureDetector, d time.Duration) string {
	var all []domain.MachineID
	for end := n.now + d; n.now < end; {
		n.run(25 * time.Millisecond)
		all = append(all, l.Silent()...)
	}
	slices.Sort(all)
	return fmt.Sprint(slices.Compact(all))
}

// isolate parts some servers from the rest, or joins them again.
func (n *network) isolate(blocked bool, site ...domain.MachineID) {
	for _, in := range site {
		for out := range n.meshes {
			if !slices.Contains(site, out) {
				n.blocked[[2]domain.MachineID{in, out}], n.blocked[[2]domain.MachineID{out, in}] = blocked, blocked
			}
		}
	}
}

func TestOnlyTheMajorityBlamesALostSite(t *testing.T) {
	for server, want := range map[domain.MachineID]string{1: "[3 6]", 3: "[]"} {
		n := newNetwork(t)
		l := NewFailureDetector(n.meshes[server])
		n.blamed(l, time.Second)
		// The partition falls between two servers' pings, so they do not fall silent together.
		n.run(200 * time.Millisecond)
		for _, from := range []domain.MachineID{2, 4, 5} {
			n.meshes[from].Send(3, &LinkQuery{})
		}
		n.blamed(l, 25*time.Millisecond)
		n.isolate(true, 3, 6)
		if got := n.blamed(l, silence+25*time.Millisecond); got != want {
			t.Errorf("server %d blamed %s, want %s", server, got, want)
		}
	}
}

func TestAServerThatComesBackBlamesNobody(t *testing.T) {
	for name, absence := range map[string]func(*network, *FailureDetector){
		"cut off": func(n *network, l *FailureDetector) { n.blamed(l, 2*time.Second) },
		"frozen":  func(n *network, _ *FailureDetector) { n.run(2 * time.Second) },
	} {
		n := newNetwork(t)
		l := NewFailureDetector(n.meshes[1])
		n.blamed(l, time.Second)
		n.isolate(true, 1)
		absence(n, l)

		// It hears a majority a little before it hears the last.
		n.isolate(false, 1)
		n.isolate(true, 6)
		n.run(pingEvery)
		early := n.blamed(l, 200*time.Millisecond)
		n.isolate(false, 6)
		if late := n.blamed(l, 2*time.Second); early != "[]" || late != "[]" {
			t.Errorf("%s: it blamed %s and then %s", name, early, late)
		}
	}
}

func TestAMachineThatWasFrozenAsksForNoLeadForAWhile(t *testing.T) {
	n := newNetwork(t)
	absent := func() bool { return n.meshes[2].ReplicaHealth(1).Absent }
	n.run(absentAtFirst + 2*time.Second)
	if absent() {
		t.Fatal("it is absent long after its start")
	}
	n.now += 2 * silence
	n.run(absentAtFirst - time.Second)
	if !absent() {
		t.Error("it is not absent")
	}
}
