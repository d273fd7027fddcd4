package server_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func TestANewClusterWaitsForItsPlaceOnlyInALaterBootThanItsFormat(t *testing.T) {
	t.Parallel()
	for _, rebooted := range []bool{false, true} {
		t.Run(fmt.Sprint("rebooted: ", rebooted), func(t *testing.T) {
			t.Parallel()
			place := t.TempDir()
			formatAndLosePlace := func(c *localcluster.Cluster) (err error) {
				for _, id := range c.Servers() {
					err = errors.Join(err, server.Format(server.Options{Bundle: c.Bundle(id), Log: slog.New(slog.DiscardHandler)}))
					if rebooted {
						err = errors.Join(err, os.WriteFile(filepath.Join(c.DataDir(id), "formatted-in-boot"), []byte("an earlier one"), 0o600))
					}
				}
				return errors.Join(err, os.Remove(place))
			}
			c := localtest.Start(t, localcluster.Options{Backups: clusterfile.Backups{Address: place}, Fill: formatAndLosePlace})
			if rebooted {
				awaitThat(t, "the leader says that it waits", func(ctx context.Context) bool {
					return strings.Contains(fmt.Sprint(c.States(ctx, c.Servers()...)), "waits for the place of the backups")
				})
				check(t, os.Mkdir(place, 0o700))
			}
			localtest.Open(t, c, client.AccountRun{First: 1, Count: 1, Owner: 1, Currency: "EUR"})
		})
	}
}
