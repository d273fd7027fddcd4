package server_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// startWithFiles starts one server with a limit on open files, of which one terminal may ask for all.
func startWithFiles(t *testing.T, files int) (*localcluster.Cluster, error) {
	limits := domain.DefaultLimits()
	limits.Terminal.Connections = 2 * files
	return localcluster.Start(t.Context(), localcluster.Options{Binary: localtest.BinaryWithFiles(t, files), Replicas: 1, Limits: &limits})
}

func TestTerminalsLeaveFilesForStorageAndOperators(t *testing.T) {
	const files = 512
	c, err := startWithFiles(t, files)
	check(t, err)
	defer c.Close()
	payer := localtest.Dial(t, c, "1.1", client.Config{})
	idler, err := client.LoadCredentials(localtest.Enrol(t, c, "2.1"))
	check(t, err)
	for range files {
		if conn, err := client.Connect(t.Context(), c.Config.Server(1).Door, client.Config{TLS: idler}); err == nil {
			defer conn.Close()
		}
		if open, _ := os.ReadDir(filepath.Join("/proc", fmt.Sprint(c.Pid(1)), "fd")); len(open) > files/2 {
			t.Fatalf("%d of %d files are open", len(open), files)
		}
	}

	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 100})
	terms := client.Transfer(1, 2, 1, "EUR")
	if p, err := payer.Pay(t.Context(), payer.NewID(terms), terms); err != nil || !p.Committed() {
		t.Errorf("the payment is %v, with error %v", p.State, err)
	}
	localtest.Eventually(t, func(ctx context.Context) error {
		if c.Sum(ctx, "connections_turned_away_total") == 0 {
			return fmt.Errorf("none of %d connections was turned away", files)
		}
		return nil
	})
	check(t, c.Crashes())
}

func TestAServerWithTooFewFilesSaysSo(t *testing.T) {
	c, err := startWithFiles(t, 256)
	if err == nil {
		c.Close()
	}
	if !strings.Contains(fmt.Sprint(err), "ulimit -n") {
		t.Errorf("it started with error %v", err)
	}
}
