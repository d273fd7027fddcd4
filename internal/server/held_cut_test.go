//go:build heavy

package server_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/cut"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A replica keeps a cut that nobody reads for ten minutes, or for five seconds if another reader has released it.
func TestReplicasThatAreNotBeingReadKeepACutThatIsOpen(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	taken, err := cut.Take(t.Context(), c.Config.Doors(), c.Operator.ClientTLS())
	check(t, err)
	defer taken.Close()
	for _, id := range c.Servers() {
		_, err := taken.Replica(id, 0).ReadCut(t.Context(), &pb.ReadCutRequest{Cut: taken.Number})
		check(t, err)
		_, err = taken.Replica(id, 0).ReleaseCut(t.Context(), &pb.ReleaseCutRequest{Cut: taken.Number})
		check(t, err)
	}
	time.Sleep(7 * time.Second)
	c.Kill(1)
	_, err = taken.BackUp(t.Context(), t.TempDir())
	check(t, err)
}
