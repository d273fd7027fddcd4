package node

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

func TestResendsToAStalledReplicaAreBoundedInBytes(t *testing.T) {
	var in inbox
	for range 2 { // taking makes room again
		for range 1000 {
			in.put(peer.Delivery{From: 4, Size: 1 << 20, Letters: []peer.Letter{{Message: &peer.Link{}}}})
		}
		in.put(peer.Delivery{From: 2, Size: 100, Letters: []peer.Letter{{Message: &peer.Raft{}}}})
		taken := in.take()
		if len(taken) != maxInboxBytes>>20+2 {
			t.Fatalf("%d packets were kept", len(taken))
		}
		if loss, answer := taken[len(taken)-2], taken[len(taken)-1]; !loss.Lost || len(loss.Letters) > 0 || len(answer.Letters) != 1 {
			t.Errorf("want the link's loss and then the follower's answer, and got %+v and %+v", loss, answer)
		}
	}
}
