package peer

import (
	"testing"
	"time"
)

func TestAShardsDisksStallOnceNoMajorityCanWrite(t *testing.T) {
	n := newNetwork(t)
	for i, step := range []struct {
		do      func()
		stalled bool
	}{{n.replicas[2].WriteBegan, false}, {n.replicas[3].WriteBegan, true}, {n.replicas[2].WriteEnded, false}} {
		step.do()
		n.run(3 * time.Second)
		if door := n.meshes[5]; door.DisksStall(0) != step.stalled || door.DisksStall(1) {
			t.Errorf("after step %d, that shard's stall: %v, and the other's: %v", i, door.DisksStall(0), door.DisksStall(1))
		}
	}
}
