package provision

import (
	"net"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func TestARefusedConnectionIsProofOnlyOnThisMachine(t *testing.T) {
	shorttest.Skip(t)
	hidden, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer hidden.Close()
	for door, want := range map[string]bool{"127.0.0.1:0": false, hidden.Addr().String(): true} {
		if got := (roll{absent: {clusterfile.Server{Door: door}}}).mayBeCutOff(); got != want {
			t.Errorf("a door at %s that refuses may be cut off: %v", door, got)
		}
	}
}
