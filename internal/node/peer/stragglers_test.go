package peer

import (
	"testing"
	"time"
)

func TestLateDuplicatesDoNotMakeASoundPathLag(t *testing.T) {
	n := newNetwork(t)
	n.send(1)
	old := n.take()
	for range 100 {
		n.arrive(old...)
		n.run(100 * time.Millisecond)
	}
	if !n.meshes[4].WitnessHealth(1).Direct {
		t.Error("the path counts as broken, and so is no relay")
	}
}
