package peer

import (
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// FuzzPacket checks that a mesh refuses, relays or delivers any bytes, and that it delivers only whole messages.
func FuzzPacket(f *testing.F) {
	for _, message := range Messages.Members() {
		switch m := message.(type) {
		case *Ask:
			m.Call.Request = &call.Pay{}
		case *HistoryAsk:
			m.Call.Request = &call.Feed{}
		case *Reply:
			m.Answer = &domain.Payment{}
		}
		c := codec.Writer(nil)
		header := Header{Version: version.This.Newest, Newest: version.This.Newest, From: 1, To: 4, Boot: 2, Number: 1}
		header.Fields(c)
		(&Letter{From: 1, To: 4, Message: message}).Fields(c)
		f.Add(c.Buffer())
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		n := newNetwork(t)
		var delivered []Letter
		err := n.meshes[4].Receive(1, packet, func(d Delivery) { delivered = slices.Concat(delivered, d.Letters) })
		if err != nil && len(delivered) > 0 {
			t.Errorf("%d messages were delivered from a packet that was refused: %v", len(delivered), err)
		}
		for _, letter := range delivered {
			letter.Fields(codec.Writer(nil)) // panics if a part is missing
		}
	})
}

func TestAPacketsDetoursAreCountedAndBounded(t *testing.T) {
	n := newNetwork(t)
	n.blocked[[2]domain.MachineID{2, 4}] = true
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
