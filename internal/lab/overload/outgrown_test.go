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
