package overload

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestDoorsThatAllFareTheSameSendNobodyAway(t *testing.T) {
	for name, scene := range map[string]Scene{
		"the servers behind three doors": {Doors: 3, Faults: []Fault{{Dark, servers(1, 2, 3, 4, 5, 6), Span{3 * second, time.Hour}}}},
		"only the leaders":               {Doors: 3, Faults: []Fault{{Dark, servers(1, 4), Span{3 * second, time.Hour}}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scene.Shards = 2
			scene.Length = 23 * second
			scene.Crowds = network(0, 120, 10, Span{second, 2 * second})
			if n := run(t, scene).Handshakes(Span{3 * second, scene.Length}); n > 0 {
				t.Errorf("idle voters made %d handshakes", n)
			}
		})
	}
}

// wantServedInACut has tills pay and vote on both shards. Some door must reach each.
func wantServedInACut(t *testing.T, scene Scene) {
	cut, paying := Span{2 * second, time.Hour}, Span{second, 8 * second}
	for i := range scene.Faults {
		scene.Faults[i].During = cut
	}
	scene.Shards = 2
	scene.Length = paying.To + 10*second
	scene.Crowds = append(network(0, 12, 40, paying), network(1, 12, 40, paying)...)
	for i := range scene.Crowds {
		scene.Crowds[i].Standby = i%2 == 0
	}
	all := run(t, scene)
	if wait := all.Wait(1, paying); wait > 10*second || all.Failed()+all.Hanging > 0 {
		t.Errorf("with the faults %v, the longest wait was %v, %d payments failed and %d hang", scene.Faults, wait, all.Failed(), all.Hanging)
	}
}

func TestATillIsServedInACutWhileAnyDoorReachesItsShard(t *testing.T) {
	for name, scene := range map[string]Scene{
		"a door loses one group":         {Doors: 1, Faults: []Fault{{Kind: Unrouted, Servers: servers(7, 4, 5, 6)}}},
		"each group keeps some doors":    {Doors: 6, Faults: []Fault{{Kind: CutOff, Servers: servers(4, 5, 6, 8, 9)}}},
		"a balancer has both the groups": {Balanced: true, Faults: []Fault{{Kind: CutOff, Servers: servers(4, 5, 6)}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantServedInACut(t, scene)
		})
	}
}

// Only chance takes a till to the one door that is not cut off.
func TestTillsBehindABalancerSoonFindTheOneDoorThatServes(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			wantServedInACut(t, Scene{Seed: seed, Doors: 3, Balanced: true, Faults: []Fault{{Kind: Isolated, Servers: servers(8, 9)}}})
		})
	}
}

// Any path may be cut, but for those within a group, and one from some door to each group.
func TestATillIsServedWhateverPathsAreCut(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, scene := rand.New(rand.NewPCG(seed, 0)), Scene{Seed: seed, Doors: 3, Balanced: seed%2 == 0}
			spared := map[[2]int]bool{{1 + random.IntN(3), 7 + random.IntN(3)}: true, {4 + random.IntN(3), 7 + random.IntN(3)}: true}
			share := 0.6 + 0.4*random.Float64()
			for a := 1; a <= 9; a++ {
				for b := a + 1; b <= 9; b++ {
					if mates := b <= 6 && (a-1)/3 == (b-1)/3; !mates && !spared[[2]int{a, b}] && random.Float64() < share {
						scene.Faults = append(scene.Faults, Fault{Kind: Unrouted, Servers: servers(domain.MachineID(a), domain.MachineID(b))})
					}
				}
			}
			wantServedInACut(t, scene)
		})
	}
}

func TestTillsFindTheServersBehindDoorsThatAreCutOffTogether(t *testing.T) {
	t.Parallel()
	wantServedInACut(t, Scene{Doors: 2, Faults: []Fault{{Kind: CutOff, Servers: servers(7, 8)}}})
	wantServedInACut(t, Scene{Doors: 3, Faults: []Fault{{Kind: CutOff, Servers: servers(7, 8)}, {Kind: Killed, Servers: servers(9)}}})
}
