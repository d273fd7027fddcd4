//go:build knownissue

// Known issue: revoked-listens-at-a-lagging-door

package server_test

import (
	"errors"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestADoorThatIsCutOffDoesNotWelcomeARevokedTerminal(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Replicas: 3, Partitionable: true})
	credentials, err := client.LoadCredentials(localtest.Enrol(t, c, "1.1"))
	check(t, err)
	c.Isolate(1)
	check(t, localtest.Operator(t, c).Revoke(t.Context(), client.Terminal{Member: 1, Number: 1}))
	thief, err := client.Dial(t.Context(), client.Config{Servers: []string{c.Config.Server(1).Door}, OnlyThese: true, TLS: credentials})
	if err == nil {
		thief.Close()
	}
	if !errors.Is(err, client.Revoked) {
		t.Errorf("the revoked terminal got error %v", err)
	}
}
