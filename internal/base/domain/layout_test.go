package domain

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// twoTrios has shards 0 and 2 on machines 1 to 3, shard 1 on 4 to 6, and the doors 7 and 9.
func twoTrios() Layout {
	l := Layout{Machines: []MachineID{1, 2, 3, 4, 5, 6, 7, 9}, Witnesses: [][]MachineID{{4, 5, 6}, {1, 2, 3}, {4, 5, 6}}}
	for shard := range ShardID(3) {
		for i := range MachineID(3) {
			l.Replicas = append(l.Replicas, Place{shard, MachineID(shard%2)*3 + i + 1})
		}
	}
	return l
}

func TestAMachineHoldsManyReplicasOrNone(t *testing.T) {
	topology, err := TopologyOf(twoTrios())
	if err != nil {
		t.Fatal(err)
	}
	got := fmt.Sprintln(topology.ReplicasOn(2), topology.ReplicasOn(7), topology.MachineOf(8), topology.ReplicaOn(2, 2), topology.ReplicaOn(2, 1),
		topology.Mates(2), topology.Witnessed(5), topology.Holders(), topology.HasMachine(8), topology.LastMachine())
	if want := "[2 8] [] 2 8 0 [1 2 3] [0 2] [1 2 3 4 5 6] false 9\n"; got != want {
		t.Errorf("got  %swant %s", got, want)
	}
}

func TestDoorsDoNotCountTowardsBeingCutOff(t *testing.T) {
	topology, _ := TopologyOf(twoTrios())
	for want, reached := range map[bool][]MachineID{true: {1, 2, 3, 7, 9}, false: {1, 2, 3, 4}} {
		if got := topology.CutOff(func(id MachineID) bool { return slices.Contains(reached, id) }); got != want {
			t.Errorf("one that reaches %v is cut off: %v", reached, got)
		}
	}
}

func TestAMoveDuringTheCountOfThoseInReachIsLeftForTheNextCount(t *testing.T) {
	topology, _ := TopologyOf(twoTrios())
	moved := twoTrios()
	moved.Replicas[5].Machine = 7 // the only replica on 6
	var asked []MachineID
	cutOff := topology.CutOff(func(id MachineID) bool {
		asked = append(asked, id)
		if err := topology.Rearrange(moved); err != nil {
			t.Fatal(err)
		}
		return id >= 3
	})
	if want := []MachineID{1, 2, 3, 4, 5, 6}; cutOff || !slices.Equal(asked, want) {
		t.Errorf("it asked about %v, not %v, and is cut off: %v", asked, want, cutOff)
	}
}

func TestARearrangementThatIsRefusedChangesNothing(t *testing.T) {
	for want, change := range map[string]func(*Layout){
		"two replicas of shard 0":      func(l *Layout) { l.Replicas[0].Machine = 2 },
		"both a replica and a witness": func(l *Layout) { l.Replicas[0].Machine = 4 },
		"not listed":                   func(l *Layout) { l.Replicas[0].Machine = 8 },
		"listed once":                  func(l *Layout) { l.Machines = append(l.Machines, 7) },
		"witnesses shard 0 twice":      func(l *Layout) { l.WitnessMoves = []WitnessMove{{0, 4, 5}} },
		"no witness of shard 0":        func(l *Layout) { l.WitnessMoves = []WitnessMove{{0, 7, 9}} },
		"only by moves":                func(l *Layout) { l.Witnesses[0][0] = 7 },
		"cannot be added":              func(l *Layout) { l.Replicas = append(l.Replicas, Place{0, 7}) },
	} {
		topology, _ := TopologyOf(twoTrios())
		layout := twoTrios()
		change(&layout)
		if err := topology.Rearrange(layout); err == nil || !strings.Contains(err.Error(), want) || topology.Edition() != 0 {
			t.Errorf("want %q, and got %v", want, err)
		}
	}
}

func TestAMovedWitnessKeepsItsRank(t *testing.T) {
	topology, _ := TopologyOf(twoTrios())
	layout := twoTrios()
	layout.WitnessMoves = []WitnessMove{{0, 5, 7}, {2, 4, 9}, {0, 7, 5}}
	if err := topology.Rearrange(layout); err != nil {
		t.Fatal(err)
	}
	got := fmt.Sprintln(topology.Witnesses(2), topology.FoundingWitnesses(2), topology.Duties(5), topology.Duties(7))
	if want := "[9 5 6] [4 5 6] [{0 2} {2 0}] []\n"; got != want {
		t.Errorf("got  %swant %s", got, want)
	}
}
