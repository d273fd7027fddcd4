package layout

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func TestOnlyAMachineWhoseSuccessorHasCalledIsReplaced(t *testing.T) {
	first := newFile()
	moved := edited(first, func(c *clusterfile.Config) { must(0, c.Move(1, clusterfile.Host{Name: "127.0.0.2"}, 100)) })
	successor, mate := must(Hold(1, moved, Saved{})), must(Hold(2, first, Saved{}))
	compare(&successor, &mate)
	restarted := must(Hold(2, first, must(Decode(mate.Encode()))))
	if !restarted.Replaced(1, 0) || restarted.Replaced(1, 1) || restarted.Replaced(3, 0) {
		t.Errorf("after a restart it refuses the old machine: %v, the new: %v, and another: %v", restarted.Replaced(1, 0), restarted.Replaced(1, 1), restarted.Replaced(3, 0))
	}
	if must(Hold(2, moved, Saved{})).Replaced(1, 0) {
		t.Error("it refuses a server that the first release moved")
	}
}
