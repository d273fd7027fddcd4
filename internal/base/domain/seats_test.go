package domain

import "testing"

func TestEachMoveSupersedesAllEarlierSeats(t *testing.T) {
	l := Layout{Machines: []MachineID{1, 2, 3, 4, 5, 6, 7}, Replicas: []Place{{0, 1}, {0, 2}, {0, 3}}, ReplicaMoves: map[ReplicaID]uint32{}}
	moveWitness := func(from, to MachineID) { l.WitnessMoves = append(l.WitnessMoves, WitnessMove{0, from, to}) }
	moveReplica := func(to MachineID) {
		l.Replicas[0].Machine = to
		l.ReplicaMoves[1]++
	}
	history := []Seats{{}}
	for _, step := range []func(){
		func() {},
		func() { moveWitness(0, 4); moveWitness(0, 5); moveWitness(0, 6) },
		func() { moveWitness(4, 7) },
		func() { moveWitness(7, 4) },
		func() { moveReplica(7) },
		func() { moveReplica(1) },
	} {
		step()
		topology, err := TopologyOf(l)
		if err != nil {
			t.Fatal(err)
		}
		now := topology.Seats(0)
		for _, was := range history {
			if !now.Supersedes(was) || was.Follows(now) || now.Supersedes(now) {
				t.Errorf("%v are not ordered after %v", now, was)
			}
		}
		history = append(history, now)
	}
}
