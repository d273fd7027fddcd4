package peer

import (
	"testing"
	"time"
)

const tickTime = 25 * time.Millisecond

// seemsUnfit reports whether machine 2 finds itself much fitter than machine 1.
func (n *network) seemsUnfit() bool {
	view := n.meshes[2]
	return view.ReplicaHealth(2).Fitness.Fitter(view.ReplicaHealth(1).Fitness)
}

func TestAMachineIsNotUnfitForBeingSlowedByItsOwnWork(t *testing.T) {
	for doing, c := range map[string]struct {
		Exertion
		unfit bool
	}{
		"little":    {Exertion{Reading: tickTime / 10, Computing: tickTime / 10}, true},
		"reading":   {Exertion{Reading: tickTime * 9 / 10, Computing: tickTime / 4}, false},
		"computing": {Exertion{Reading: tickTime / 10, Computing: tickTime * 9 / 10}, false},
	} {
		n, unfit := newNetwork(t), false
		c.Elapsed = tickTime
		for tick := range 400 {
			busy := tick < 320 // and it must not leave once the burst is over
			if busy {
				n.meshes[1].NoteExertion(c.Exertion)
				for to := range n.meshes {
					n.meshes[1].Send(to, &LinkQuery{})
				}
			}
			n.isolate(busy && tick%16 >= 8 && tick < 300, 1)
			n.run(tickTime)
			unfit = unfit || n.seemsUnfit()
		}
		if unfit != c.unfit {
			t.Errorf("a machine that is late while doing %s is found unfit: %v", doing, unfit)
		}
	}
}

func TestAMachineThatKeepsStallingIsUnfit(t *testing.T) {
	const ms = time.Millisecond
	for when, c := range map[string]struct {
		late, computing time.Duration
		stalls          int
		unfit           bool
	}{
		"it is frozen for half of the time": {50 * ms, 2 * ms, 40, true},
		"it is as late, and busy":           {50 * ms, 40 * ms, 40, false},
		"it pauses once, for long":          {5 * time.Second, 0, 1, false},
		"its timers jitter":                 {5 * ms, 0, 40, false},
	} {
		n := newNetwork(t)
		n.run(time.Minute) // until no machine is untried
		for range c.stalls {
			n.meshes[1].NoteExertion(Exertion{Elapsed: tickTime})
			n.meshes[1].NoteExertion(Exertion{Elapsed: tickTime + c.late, Late: c.late, Computing: c.computing})
			n.run(4 * tickTime)
		}
		n.run(pingEvery + tickTime)
		if n.seemsUnfit() != c.unfit {
			t.Errorf("when %s, a machine has %+v", when, n.meshes[2].ReplicaHealth(1).Fitness)
		}
	}
}
