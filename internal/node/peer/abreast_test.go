package peer

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestAReplicaWithNoLeaderIsNotAbreast(t *testing.T) {
	n := newNetwork(t)
	n.replicas[1].Lead(1)
	n.run(time.Second)
	if !n.meshes[4].Abreast(2) {
		t.Error("it is not abreast, though it has a leader")
	}
	n.isolate(true, 1)
	n.run(10 * time.Second)
	if n.meshes[4].Abreast(2) {
		t.Error("it is abreast of a dead leader")
	}
}

func TestAReplicaIsAbreastOnlyWhileItSaysSo(t *testing.T) {
	n := newNetwork(t)
	n.meshes[2].Raise(version.Third)
	n.replicas[1].Lead(1)
	n.replicas[2].SayAbreast(true)
	for _, want := range []bool{true, false} {
		n.run(abreastFor * 9 / 10)
		if n.meshes[4].Abreast(2) != want {
			t.Errorf("whether it is abreast should be %v", want)
		}
	}
}
