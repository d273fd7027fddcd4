package overload

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

var cutSeeds = flag.Uint64("cuts", 144, "how many seeds of random cuts to try")

// randomCuts cuts any paths between the servers of two shards and their doors, each at its own time. It spares those
// within a shard, and one from some door to each shard. Without a balancer, terminals may have no path to the other doors.
func randomCuts(seed uint64) Scene {
	random := rand.New(rand.NewPCG(seed, 0))
	scene := Scene{Seed: seed, Shards: 2, Doors: []int{0, 2, 3, 4}[seed%4], Balanced: seed%3 > 0, Unadvertised: seed%3 == 2, HealthChecks: true}
	cut := func(kind FaultKind, from time.Duration, ids ...int) {
		f := Fault{Kind: kind, During: Span{from, time.Hour}}
		for _, id := range ids {
			f.Servers = append(f.Servers, domain.MachineID(id))
		}
		scene.Faults = append(scene.Faults, f)
	}
	const holders = 2 * replicas
	spared, needed := map[[2]int]bool{}, map[int]bool{}
	for first := 1; first <= holders && scene.Doors > 0; first += replicas {
		door := holders + 1 + random.IntN(scene.Doors)
		spared[[2]int{first + random.IntN(replicas), door}] = true
		needed[door] = true
	}
	share := 0.4 + 0.6*random.Float64()
	for a := 1; a <= holders+scene.Doors; a++ {
		for b := a + 1; b <= holders+scene.Doors; b++ {
			mates := b <= holders && (a-1)/replicas == (b-1)/replicas
			if !mates && !spared[[2]int{a, b}] && random.Float64() < share {
				cut(Unrouted, 2*second+time.Duration(random.IntN(2000))*ms, a, b)
			}
		}
		if behindDoors := a <= holders && scene.Doors > 0; behindDoors || a > holders && !needed[a] && !scene.Balanced && random.IntN(2) == 0 {
			cut(DarkToTerminals, 0, a)
		}
	}
	return scene
}

// Every payment needs the vote of a till that makes no call of its own.
func TestInRandomCutsTillsPayAndIdleVotersVoteWithinTenSeconds(t *testing.T) {
	for seed := range *cutSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			scene, paying := randomCuts(seed), Span{second, 12 * second}
			scene.Length = paying.To + 10*second
			scene.Crowds = append(network(0, 12, 40, paying), network(1, 12, 40, paying)...)
			for i := range scene.Crowds {
				scene.Crowds[i].Standby = i%2 == 0
				scene.Crowds[i].IdleVoters = true
			}
			all := run(t, scene)
			if wait := all.Wait(1, paying); wait > 10*second || all.Failed()+all.Hanging > 0 {
				t.Errorf("the longest wait was %v, %d payments failed and %d hang, with the faults %v", wait, all.Failed(), all.Hanging, scene.Faults)
			}
		})
	}
}
