package localcluster_test

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openAccount(t *testing.T, c *localcluster.Cluster) {
	request := &pb.OpenAccountsRequest{Runs: []*pb.AccountRun{{First: 7, Count: 1, Owner: 1, Currency: "EUR"}}}
	ok(t, localcluster.Poll(t.Context(), func() error {
		_, err := c.Operate(1).OpenAccounts(t.Context(), request)
		return err
	}))
}

func TestALastingClusterRestartsWithItsData(t *testing.T) {
	options := localcluster.Options{Dir: t.TempDir()}
	first := localtest.Start(t, options)
	openAccount(t, first)
	ok(t, first.Close())

	again := localtest.Start(t, options)
	ok(t, localcluster.Poll(t.Context(), func() error {
		_, err := again.Clearing()[0].GetAccount(t.Context(), &pb.GetAccountRequest{Account: 7})
		return err
	}))
}

func TestCloseLeavesNothingBehind(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Replicas: 1})
	pid := c.Pid(1)
	c.Freeze(1)
	ok(t, c.Close())
	if process, _ := os.FindProcess(pid); process.Kill() == nil {
		t.Error("the server outlived its cluster")
	}
	if _, err := os.Stat(c.Dir); err == nil {
		t.Error("the folder outlived its cluster")
	}
}

func TestARunningServerTakesUpItsRenewedCertificate(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Replicas: 1})
	c.Authority.Validity = time.Hour
	ok(t, c.Renew())
	config := c.Operator.ClientTLS()
	config.NextProtos = []string{"h2"}
	ok(t, localcluster.Poll(t.Context(), func() error {
		conn, err := tls.Dial("tcp", c.Config.Server(1).Door, config)
		if err != nil {
			return err
		}
		defer conn.Close()
		if time.Until(conn.ConnectionState().PeerCertificates[0].NotAfter) > time.Hour {
			return errors.New("the door still shows its first certificate")
		}
		return nil
	}))
}

func TestALostServerIsReplacedAtANewAddress(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{})
	openAccount(t, c)

	// An idle cluster lends its ports, which it keeps reserved.
	spare := localtest.Start(t, localcluster.Options{Replicas: 1})
	spare.Kill(1)
	host, door, _ := net.SplitHostPort(spare.Config.Server(1).Door)
	port, _ := strconv.Atoi(door)

	ok(t, errors.Join(c.WipeDisk(3), c.DropSyncMarker(3), c.Move(3, clusterfile.Host{Name: host}, port), c.Restart(3)))
	moved, err := client.OpenServer(c.Config.Server(3).Door, client.Config{TLS: c.Operator.ClientTLS()})
	ok(t, err)
	defer moved.Close()
	ok(t, localcluster.Poll(t.Context(), func() error {
		state, err := moved.Describe(t.Context())
		if err == nil && state.Metrics["accounts"] != 1 {
			return errors.New("the moved server has not caught up")
		}
		return err
	}))
}
