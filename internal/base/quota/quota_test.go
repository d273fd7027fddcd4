package quota

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/tollgate-clearing/tollgate/internal/base/randtest"
)

func init() { randtest.SeedRapid() }

func TestTallyStaysWithinItsCapacity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tally Tally[int]
		var held [4]int
		capacity, keys := rapid.IntRange(1, 12).Draw(t, "capacity"), rapid.IntRange(0, len(held)-1)
		t.Repeat(map[string]func(*rapid.T){
			"take": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				if tally.Admits(key, capacity) {
					tally.Add(key, 1)
					held[key]++
				} else if held[key] == 0 && tally.Total() < capacity {
					t.Fatalf("a newcomer was refused while there was room: %v", held)
				}
			},
			"give back": func(t *rapid.T) {
				if key := keys.Draw(t, "key"); held[key] > 0 {
					tally.Add(key, -1)
					held[key]--
				}
			},
			"": func(t *rapid.T) {
				total := 0
				for key, n := range held {
					if kept := tally.by.Find(key) != nil; tally.Of(key) != n || kept != (n > 0) || n > (capacity+1)/2 {
						t.Fatalf("%+v, for %v of %d", tally, held, capacity)
					}
					total += n
				}
				if tally.Total() != total || total > capacity {
					t.Fatalf("%+v, for %v of %d", tally, held, capacity)
				}
			},
		})
	})
}

func TestHoardersLeaveRoom(t *testing.T) {
	const capacity = 1200
	for hoarders := 1; hoarders <= 5; hoarders++ {
		var tally Tally[int]
		for turn := range capacity * hoarders {
			if key := turn % hoarders; tally.Admits(key, capacity) {
				tally.Add(key, 1)
			}
		}
		if share := capacity / (hoarders + 1); tally.Of(0) != share || capacity-tally.Total() != share {
			t.Errorf("%d hoarders took %v", hoarders, tally.by)
		}
	}
}

func TestHoardersThatComeInTurnEachGetAPart(t *testing.T) {
	const capacity, hoarders = 32_768, 100
	var tally Tally[int]
	for key := range hoarders {
		for tally.Admits(key, capacity) {
			tally.Add(key, 1)
		}
		if part := capacity / 4 / (key + 1); tally.Of(key) < part {
			t.Fatalf("hoarder %d got %d, and its part is %d", key, tally.Of(key), part)
		}
	}
	if tally.Total() > 2*capacity {
		t.Errorf("%d hoarders took %d of %d", hoarders, tally.Total(), capacity)
	}
}
