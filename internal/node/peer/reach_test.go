package peer

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestAPacketsDetoursAreCountedAndBounded(t *testing.T) {
	n := newNetwork(t)
	n.blocked[[2]domain.ServerID{2, 4}] = true
	n.run(3 * silence)
	h := Header{Version: version.This.Newest, Newest: version.This.Newest, From: 1, To: 4, Boot: 2, Number: 1}
	for range 3 {
		if next := n.meshes[2].onward(&h, n.meshes[2].clock.Now()); next == 4 {
			t.Fatalf("after %d detours it goes by the broken path", h.Detours)
		}
		n.take()
		if err := n.meshes[2].Receive(3, codec.Append(nil, &h), func(Delivery) {}); err != nil {
			t.Fatal(err)
		}
		n.meshes[2].Flush()
		if err := codec.Decode(n.take()[0].packet, &h); err != nil {
			t.Fatal(err)
		}
	}
	if next := n.meshes[2].onward(&h, n.meshes[2].clock.Now()); next != 4 {
		t.Errorf("after %d detours it goes on to server %d", h.Detours, next)
	}
}
