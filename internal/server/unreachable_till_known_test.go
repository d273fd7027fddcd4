//go:build knownissue

// Known issue: idle-till-makes-lost-ids

package server_test

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// The new cluster has other ports, so the till cannot reach it yet.
func TestATillThatIsCutOffAcrossARestoreMakesNoIDFromTheGap(t *testing.T) {
	old, r := backedUpCluster(t, nil)
	till := localtest.Dial(t, old, "1.1", client.Config{})
	old.Kill(1)
	localtest.Start(t, localcluster.Options{Replicas: 1, Restore: r})
	if id := till.NewID(client.Transfer(1, 2, 1, "EUR")); domain.IDTime(id.Time).Generation() == 0 {
		t.Errorf("a new sale has the id %v, which will be answered lost once the gap has closed", id)
	}
}
