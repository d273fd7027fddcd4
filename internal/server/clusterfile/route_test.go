package clusterfile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func downOn(c *Config, dead Machines) Down {
	down := Down{}
	for shard := range domain.ShardID(c.Shards()) {
		down[shard] = PlacingIn(c.Topology(), shard).all().among(dead)
	}
	return down
}

func spread(c *Config, leaving Machines, dead ...domain.MachineID) ([][]Move, error) {
	target, err := c.Spread(leaving, downOn(c, dead), true)
	if err != nil {
		return nil, err
	}
	return c.Route(target, downOn(c, dead))
}

// serves counts a quorum in its own way, so as to check Outlasts too.
func serves(t *domain.Topology, shard domain.ShardID, gone Machines) bool {
	replicas, witnesses := Machines(t.MachinesOf(shard)), Machines(t.Witnesses(shard))
	voters := len(replicas.without(gone))
	if len(witnesses) == 0 || 2*len(witnesses.among(gone)) < len(witnesses) {
		voters++
	}
	return voters >= len(replicas)/2+2
}

func serversAt(c *Config, place string) (ids Machines) {
	for _, s := range c.Holders() {
		if s.Site == place || host(s.Peer) == place {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// In half of the layouts a site is dead, and a new one has as many servers. The route is found again after every round, as after a stop.
func TestEveryRouteIsSafeAtEachStepAndEndsFromAnyOfThem(t *testing.T) {
	finished := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		layout, sites := Layout{Shards: 1 + random.IntN(6), Replicas: 3, Machines: 3 * random.IntN(4), Port: DefaultPort}, 2+random.IntN(2)
		for i := range 3 * (1 + random.IntN(3)) {
			layout.Hosts = append(layout.Hosts, Host{fmt.Sprint("h", i), fmt.Sprint("s", i%sites)})
		}
		c, err := New(layout)
		if err != nil { // it has more hosts than servers
			continue
		}
		var dead, leaving Machines
		if seed%2 == 0 && sites == 3 && c.WeakSpot() == "" {
			dead = serversAt(c, "s0")
			leaving = dead
			addIn(c, slices.Repeat([]int{9}, len(dead))...)
		}
		for range random.IntN(5) {
			addIn(c, random.IntN(sites))
		}
		if dead == nil {
			must(c.Add(c.Server(1).place(), 0, false))
			for _, i := range random.Perm(len(c.Servers))[:random.IntN(4)] {
				leaving = append(leaving, c.Servers[i].ID)
			}
		}
		if weakness := must(c.Grown(2 * c.Shards())).weakerThan(c); weakness != "" {
			t.Errorf("seed %d: after a growth, %s", seed, weakness)
		}
		target, err := c.Spread(leaving, downOn(c, dead), true)
		if err != nil && dead != nil {
			t.Fatalf("seed %d: the dead site is not replaced: %v", seed, err)
		} else if err == nil {
			t.Run(fmt.Sprint(seed), func(t *testing.T) { followRoute(t, c, target, dead) })
			finished++
		}
	}
	if finished < 100 {
		t.Errorf("only %d layouts had a route", finished)
	}
}

func followRoute(t *testing.T, c *Config, target *Target, dead Machines) {
	for range 100 {
		rounds, err := c.Route(target, downOn(c, dead))
		if err != nil {
			t.Fatal(err)
		}
		if len(rounds) == 0 {
			if slices.ContainsFunc(target.Leaving, c.Holds) {
				t.Fatalf("servers %v are not empty", target.Leaving)
			}
			return
		}
		before := c.Topology()
		c = must(c.After(rounds[0]...))
		after := c.Topology()
		for _, m := range rounds[0] {
			if !serves(before, m.Shard, append(Machines{m.From}, dead...)) {
				t.Fatalf("%v, and leaves no quorum", m)
			}
			if m.Witness && (m.From == 0 || slices.Contains(dead, m.From)) && len(dead.among(c.MachinesOf(m.Shard))) > 0 {
				t.Fatalf("%v, and can never begin", m)
			}
			if c.hasFourthParty(PlacingIn(before, m.Shard)) && !c.hasFourthParty(PlacingIn(after, m.Shard)) {
				t.Fatalf("%v, and puts a witness and a replica on one host", m)
			}
			for _, place := range []string{c.Server(m.To).Site, host(c.Server(m.To).Peer)} {
				if there := serversAt(c, place); serves(before, m.Shard, there) && !serves(after, m.Shard, there) {
					t.Fatalf("%v, and lets %s stop it", m, place)
				}
			}
		}
	}
	t.Fatal("the route has no end")
}

func TestOneWeaknessExcusesNoOther(t *testing.T) {
	layout := Layout{Shards: 2, Replicas: 3, Machines: 6, Port: DefaultPort}
	for i, site := range strings.Fields("east west west east west west") {
		layout.Hosts = append(layout.Hosts, Host{fmt.Sprint("h", i+1), site})
	}
	c := must(New(layout))
	must(c.Add(c.Server(1).place(), 0, false))
	if _, err := spread(c, Machines{2}); err == nil || !strings.Contains(err.Error(), "host h1 has 2 of shard 0's 3 servers") {
		t.Errorf("got %v", err)
	}
}

func TestShardsGetWitnessesOnlyIfEveryServerWouldTakeThem(t *testing.T) {
	for _, witnessAll := range []bool{false, true} {
		c := addIn(shared(2, 3), 0, 1, 2)
		after := must(c.After(slices.Concat(must(c.Route(must(c.Spread(nil, nil, witnessAll)), nil))...)...))
		if lack := after.NoFourthParty(); (lack == "") != witnessAll || after.Follows(c) != nil {
			t.Errorf("with witnessAll %v: %q, %v", witnessAll, lack, after.Follows(c))
		}
		saved(t, after)
	}
}
