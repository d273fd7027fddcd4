package server_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// Clients go by this, so as not to return to a server that is cut off.
func TestAWelcomeNamesOnlyLeadersWithinReach(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	settings, err := client.LoadCredentials(localtest.Enrol(t, c, "1.1"))
	check(t, err)
	leader, err := c.Leader(t.Context(), 0)
	check(t, err)
	follower := leader%3 + 1
	awaitLeaders := func(want int) {
		localtest.Eventually(t, func(ctx context.Context) error {
			conn, err := client.Connect(ctx, c.Config.Server(follower).Door, client.Config{TLS: settings})
			if err != nil {
				return err
			}
			defer conn.Close()
			if got := conn.Welcome().Leaders; len(got) != want {
				return fmt.Errorf("the leaders are %v", got)
			}
			return nil
		})
	}
	awaitLeaders(1)
	c.Kill(slices.DeleteFunc(slices.Clone(c.Servers()), func(id domain.MachineID) bool { return id == follower })...)
	awaitLeaders(0)
}
