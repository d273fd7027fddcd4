package clusterfile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func move(c *Config, shard domain.ShardID, from, to domain.MachineID) error {
	next, err := c.After(c.MoveOf(shard, from, to))
	if err == nil {
		*c = *next
	}
	return err
}

func addIn(c *Config, sites ...int) *Config {
	for _, site := range sites {
		must(c.Add(Host{fmt.Sprint("new", len(c.Servers)), fmt.Sprint("s", site)}, 0, false))
	}
	return c
}

func TestASpreadMovesNoMoreThanItMust(t *testing.T) {
	for name, test := range map[string]struct {
		config              *Config
		leaving             Machines
		replicas, witnesses int
	}{
		"even":           {config: shared(16, 9)},
		"doubled":        {config: addIn(shared(16, 6), 0, 0, 1, 1, 2, 2), replicas: 24},
		"too few":        {config: addIn(shared(16, 6), 0, 1)},
		"all in a site":  {config: addIn(shared(16, 6), 0, 0, 0)},
		"more than need": {config: addIn(shared(2, 6), 0, 1, 2)},
		"replaced":       {config: addIn(shared(16, 6), 0), leaving: Machines{1}, replicas: 8, witnesses: 8},
	} {
		moves := slices.Concat(must(spread(test.config, test.leaving))...)
		if witnesses := len(where(moves, func(m Move) bool { return m.Witness })); witnesses != test.witnesses || len(moves)-witnesses != test.replicas {
			t.Errorf("%s: the moves are %v", name, moves)
		}
	}
}

func TestASpreadThatWouldWeakenTheClusterIsRefused(t *testing.T) {
	single := must(New(Layout{Shards: 2, Replicas: 1, Port: DefaultPort, Hosts: []Host{{Name: "db"}}}))
	beside := shared(4, 6)
	must(beside.Add(beside.Server(4).place(), 0, false))
	for want, c := range map[string]*Config{
		"only 5 would be left": shared(4, 6), "site s1 has 2 of": addIn(shared(4, 6), 1), "no other replica to copy from": single, "witness on the same host": beside,
	} {
		if _, err := spread(c, Machines{1}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAServerThatIsDownIsEmptiedFirst(t *testing.T) {
	c, moved := shared(6, 9), map[Move]bool{}
	for _, m := range slices.Concat(must(spread(c, Machines{8, 7, 9}, 8))...) {
		kind := Move{Shard: m.Shard, Witness: m.Witness}
		if (m.From == 7 || m.From == 9) && !moved[kind] {
			t.Errorf("%v, while server 8 still has one", m)
		}
		moved[kind] = true
	}
}

// Servers come and go at random, and each spread is cut short at random and begun again.
func TestSpreadsEndEvenAndAreSafeAfterEveryRound(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := shared(1+random.IntN(12), 3*(2+random.IntN(3)))
		for range 4 {
			var leaving Machines
			for site := range 3 {
				addIn(c, slices.Repeat([]int{site}, random.IntN(3))...)
				there := where(c.Holders(), func(s Server) bool { return s.Site == fmt.Sprint("s", site) })
				for _, i := range random.Perm(len(there))[:random.IntN(len(there)-1)] {
					leaving = append(leaving, there[i].ID)
				}
			}
			for tries := 0; ; tries++ {
				rounds, err := spread(c, leaving)
				if err != nil || tries > 30 {
					t.Fatalf("seed %d: after %d tries the plan is %v, with error %v", seed, tries, rounds, err)
				}
				if len(rounds) == 0 {
					break
				}
				for _, round := range rounds[:1+random.IntN(len(rounds))] {
					c = must(c.After(round...))
					shards := map[domain.ShardID]bool{}
					round = where(round, func(m Move) bool { return !m.Witness || !slices.Contains(round, Move{m.Shard, m.To, m.From, false}) }) // a swap is one step
					for _, m := range round {
						shards[m.Shard] = true
					}
					if weak := c.WeakSpot() + c.NoFourthParty(); weak != "" || len(shards) < len(round) {
						t.Fatalf("seed %d: after %v: %s", seed, round, weak)
					}
				}
			}
			for _, id := range leaving {
				if err := c.Remove(id); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
			inSite, most := make([]int, 3), 0
			for _, s := range c.Holders() {
				inSite[s.Site[1]-'0']++
				most = max(most, len(c.ReplicasOn(s.ID)))
			}
			if groups := slices.Min(inSite); most > (c.Shards()+groups-1)/groups {
				t.Fatalf("seed %d: with %d groups, a server has %d of %d shards: %v", seed, groups, most, c.Shards(), c.Replicas)
			}
		}
		saved(t, c)
	}
}
