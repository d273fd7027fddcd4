//go:build knownissue

// Known issue: old-disk-brings-back-old-trust

package server_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

// Server 3's ca.pem goes back with its disk, while the only other server that knows of the revocation is down.
func TestAServerWithAnOldFileRefusesAThiefThoughNobodyCanTellIt(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	folder, err := provision.Open(c.Dir)
	check(t, err)
	revoked, err := folder.Authority.Revoke(1)
	check(t, err)
	check(t, revoked.Trust().Save(c.Bundle(3)))
	awaitThiefRefused(t, c, 3)
	c.Kill(1, 2, 3) // so the thief too has only its old file to show
	check(t, folder.Authority.Trust().Save(c.Bundle(3)))
	check(t, c.Restart(1, 3))
	time.Sleep(10 * time.Second)
	if !refusedAThief(c, 3) {
		t.Error("server 3 takes the thief for a peer")
	}
}
