package clusterfile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// threeSites has server N on a host of its own, in site N mod 3.
func threeSites(t *testing.T, shards, replicas, machines int) *Config {
	var hosts []Host
	for n := range machines {
		hosts = append(hosts, Host{fmt.Sprint("db", n+1), fmt.Sprint("site", n%3)})
	}
	c, err := New(Layout{Shards: shards, Replicas: replicas, Machines: machines, Hosts: hosts, Port: DefaultPort})
	if err != nil {
		t.Fatal(err)
	}
	c.RepairAfter = 10 * time.Minute
	return c
}

func lossOf(c *Config, shard domain.ShardID, dead ...domain.MachineID) Damage {
	own := PlacingIn(c.Topology(), shard).all().among(dead)
	return Damage{Shard: shard, Out: own, Dead: own, Silent: dead}
}

func TestARepairMovesOnlyADeadServersSeatsAndSharesThemOut(t *testing.T) {
	c := threeSites(t, 12, 3, 9)
	moves := 0
	for shard := range domain.ShardID(c.Shards()) {
		if m, err := c.Repair(lossOf(c, shard, 1)); err == nil {
			c, err = c.After(m)
			if err != nil || m.From != 1 {
				t.Fatalf("%v: %v", m, err)
			}
			moves++
		}
	}
	// Server 4 witnesses server 1's shards, so only server 7 can take their replicas.
	if c.Holds(1) || moves != 8 || len(c.ReplicasOn(7)) != 8 || len(c.Topology().Witnessed(4)) != 8 {
		t.Errorf("after %d moves the replicas are %v, and the witnesses have moved by %v", moves, c.Replicas, c.WitnessMoves)
	}
}

func TestWhyNothingIsRepaired(t *testing.T) {
	nine, six, off := threeSites(t, 3, 3, 9), threeSites(t, 2, 3, 6), threeSites(t, 3, 3, 9)
	off.RepairAfter = 0
	with := func(d Damage, change func(*Damage)) Damage {
		change(&d)
		return d
	}
	one := lossOf(nine, 0, 1)
	for _, test := range []struct {
		*Config
		Damage
		says string
	}{
		{off, one, "needs repair_after"},
		{six, lossOf(six, 0, 1), "add one in its site"},
		{nine, lossOf(nine, 0, 1, 4, 7), "add one in its site"},
		{nine, lossOf(nine, 0, 1, 4, 8, 9), "over a third"},
		{nine, lossOf(nine, 0, 1, 2), "too few"},
		{nine, with(one, func(d *Damage) { d.Out = Machines{1, 4, 5} }), "too few"},
		{nine, with(one, func(d *Damage) { d.Dead = nil }), "none of its servers"},
		{nine, with(one, func(d *Damage) { d.Full = Machines{7} }), "no server with room"},
		{nine, with(one, func(d *Damage) { d.Copying = Machines{7, 7} }), "copying others first"},
		{nine, with(lossOf(nine, 0, 4), func(d *Damage) { d.Out = Machines{4, 2} }), "waits for server 2"},
	} {
		if m, err := test.Repair(test.Damage); err == nil || !strings.Contains(err.Error(), test.says) {
			t.Errorf("for %+v it plans %v, with error %v", test.Damage, m, err)
		}
	}
}

func TestNoRepairTakesAQuorumAwayOrWeakensAShard(t *testing.T) {
	moves := 0
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		replicas := 3 + 2*random.IntN(2)
		first := threeSites(t, 1+random.IntN(6), replicas, replicas*(1+random.IntN(4)))
		c := first
		some := func(oneIn int) Machines {
			return where(c.staying(nil), func(domain.MachineID) bool { return random.IntN(oneIn) == 0 })
		}
		for range 50 {
			shard := domain.ShardID(random.IntN(c.Shards()))
			d := lossOf(c, shard, some(8)...)
			d.Out = append(d.Out, some(15)...)
			d.Full = some(10)
			m, err := c.Repair(d)
			if err != nil {
				continue
			}
			next, err := c.After(m)
			if err != nil {
				t.Fatalf("seed %d: %v: %v", seed, m, err)
			}
			quorum := PlacingIn(next.Topology(), shard).Outlasts(append(d.Out, m.To))
			if weakness := next.weakerThan(first); !slices.Contains(d.Dead, m.From) || slices.Contains(slices.Concat(d.Silent, d.Full), m.To) || !quorum || weakness != "" {
				t.Fatalf("seed %d: for %+v it plans: %v. %s", seed, d, m, weakness)
			}
			c = next
			moves++
		}
	}
	if moves < 300 {
		t.Errorf("only %d moves were planned", moves)
	}
}
