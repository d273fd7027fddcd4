package localtest

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// Enrol gives credentials to terminals such as "12.3", and returns the last one's folder.
func Enrol(t testing.TB, c *localcluster.Cluster, names ...string) (folder string) {
	t.Helper()
	return enrol(t, c, identity.Terminal, names)
}

// EnrolGateway is Enrol for a gateway.
func EnrolGateway(t testing.TB, c *localcluster.Cluster, name string) (folder string) {
	t.Helper()
	return enrol(t, c, identity.Gateway, []string{name})
}

func enrol(t testing.TB, c *localcluster.Cluster, as func(domain.TerminalID) identity.Identity, names []string) (folder string) {
	t.Helper()
	terminals, err := provision.ParseTerminals(names)
	check(t, err)
	for _, terminal := range terminals {
		check(t, c.Enrol(as(terminal)))
		folder = c.TerminalDir(terminal)
	}
	return folder
}

// Foreign returns a folder of credentials from another cluster's authority.
func Foreign(t testing.TB) string {
	t.Helper()
	authority, err := identity.NewAuthority("foreign")
	check(t, err)
	credentials, err := authority.Issue(identity.Terminal(domain.Terminal(1, 1)))
	check(t, err)
	folder := filepath.Join(t.TempDir(), "foreign")
	check(t, credentials.Save(folder))
	return folder
}

// Dial enrols a terminal and connects as it, until the test ends.
func Dial(t testing.TB, c *localcluster.Cluster, name string, cfg client.Config) *client.Client {
	t.Helper()
	return dial(t, c, Enrol(t, c, name), cfg)
}

// DialGateway is Dial for a gateway.
func DialGateway(t testing.TB, c *localcluster.Cluster, name string, cfg client.Config) *client.Client {
	t.Helper()
	return dial(t, c, EnrolGateway(t, c, name), cfg)
}

// Operator connects as the cluster's operator, until the test ends.
func Operator(t testing.TB, c *localcluster.Cluster) *client.Client {
	t.Helper()
	return dial(t, c, c.OperatorDir(), client.Config{})
}

// Open opens accounts.
func Open(t testing.TB, c *localcluster.Cluster, runs ...client.AccountRun) {
	t.Helper()
	operator := Operator(t, c)
	defer operator.Close()
	check(t, operator.OpenAccounts(t.Context(), runs...))
}

// Revoke bars a terminal, and waits until every server refuses it.
func Revoke(t testing.TB, c *localcluster.Cluster, name string) {
	t.Helper()
	tls, err := client.LoadCredentials(Enrol(t, c, name))
	check(t, err)
	terminal, err := client.ParseTerminal(name)
	check(t, err)
	check(t, Operator(t, c).Revoke(t.Context(), terminal))
	for _, door := range c.Config.Doors() {
		Eventually(t, func(ctx context.Context) error {
			conn, err := client.Connect(ctx, door, client.Config{TLS: tls})
			if err == nil {
				conn.Close()
			}
			if !errors.Is(err, client.Revoked) {
				return fmt.Errorf("%s has not revoked %s: %v", door, name, err)
			}
			return nil
		})
	}
}

// Eventually fails the test unless try comes to return nil. Its context ends with the test, or once one try has lasted as long as the whole wait may.
func Eventually(t testing.TB, try func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	began, tries := time.Now(), 0
	err := localcluster.Poll(ctx, func() error {
		tries++
		defer time.AfterFunc(localcluster.Patience, cancel).Stop()
		return try(ctx)
	})
	if err != nil {
		t.Fatalf("gave up after %d tries in %v: %v", tries, time.Since(began).Round(time.Second), err)
	}
}

func dial(t testing.TB, c *localcluster.Cluster, credentials string, cfg client.Config) *client.Client {
	t.Helper()
	tls, err := client.LoadCredentials(credentials)
	check(t, err)
	cfg.TLS = tls
	cfg.Servers = c.Config.Doors()
	connected, err := client.Dial(t.Context(), cfg)
	check(t, err)
	t.Cleanup(connected.Close)
	return connected
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// QuickSealing returns limits under which history is sealed within seconds.
func QuickSealing() domain.Limits {
	limits := domain.DefaultLimits()
	limits.Shard.Window = 2 * time.Second
	limits.Shard.SegmentRows = 4
	return limits
}
