package replica

import (
	"testing"
	"time"
)

func TestAReplicaThatHasNotHeardOfItsWitnessesIsNotElected(t *testing.T) {
	g := newRig(t)
	leader, a, unaware := g.cast()
	leader.witnessing.founder = addedLater
	a.witnessing.founder = addedLater
	leader.propose("entry")
	g.run(time.Second)
	g.expect([]*machine{leader, a, unaware}, "entry")

	if problem := leader.HandOver(unaware.Self); problem != nil {
		t.Fatal(problem)
	}
	for range 100 {
		g.run(20 * time.Millisecond)
		if unaware.leading != 0 {
			t.Fatal("it leads")
		}
	}
}
