package overload

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestADoorWhoseFileLacksAShardTellsEachNewListenerThatItIsCutOff(t *testing.T) {
	w := (&Scene{Doors: 1, Limits: domain.DefaultLimits()}).begin()
	door := w.servers[3]
	door.machine.Mesh.NoteGrowth(peer.Growth{Shards: 2})
	w.runUntil(10 * second)

	welcome := new(pb.ServerBatch)
	stream, _ := door.door.Attach(identity.Terminal(domain.Terminal(1, 1)), func(batch []byte) { must(0, proto.Unmarshal(batch, welcome)) }, func() {})
	must(stream.Take(must(proto.Marshal(&pb.ClientBatch{Hello: &pb.Hello{Listen: true}})), 0))
	if !welcome.Reach.GetCutOff() {
		t.Errorf("it was told {%v}", welcome)
	}
}

// Doors say that they would take terminals only once they have run for 10 s.
func TestTillsLeaveADoorThatMissedAMoveAndNotOneWhoseShardIsDown(t *testing.T) {
	t.Parallel()
	paying := Span{14 * second, 20 * second}
	crowds := network(1, 12, 40, paying)
	for i := range crowds {
		crowds[i].Standby = false
	}
	all := run(t, Scene{Shards: 2, Doors: 2, Length: paying.To + 5*second, Crowds: crowds, Faults: []Fault{{Outdated, servers(8), Span{From: -head / 2}}}})
	wantTermination(t, all)

	down := Span{14 * second, 30 * second}
	all = run(t, Scene{Shards: 2, Doors: 3, Length: down.To, Crowds: crowds, Faults: []Fault{{Killed, servers(4), down}}})
	if n := all.Handshakes(down); n > 0 {
		t.Errorf("with no leader to find, tills made %d handshakes", n)
	}
}
