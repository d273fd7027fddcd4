package cli

import (
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
)

func TestAServerThatIsDownHidesNoneWithAnOldTrustFile(t *testing.T) {
	keys := clusterKeys{{Server: 1, Down: "revoked"}, {Server: 2, Keys: client.Keys{TrustVersion: 1}}}
	for version, want := range map[int]string{2: "server 2 has version 1", 1: "server 1 is down"} {
		if err := keys.reached(0, version); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("the wait for version %d gave %v, and not %q", version, err, want)
		}
	}
}
