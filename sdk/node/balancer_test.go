//go:build integration

package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// The balancer connects from an address of its own, so that operators on this machine are not taken for it.
const proxyAddress = "127.0.0.9"

// A balancer is haproxy, set up as docs/balancer.md says.
type balancer struct {
	*testing.T
	cluster        *localcluster.Cluster
	address, admin string
	reset          string // the command that resets every connection
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func startBalancer(t *testing.T, c *localcluster.Cluster) *balancer {
	port := must(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener)
	defer port.Close()
	dir := t.TempDir()
	b := &balancer{T: t, cluster: c, address: port.Addr().String(), admin: filepath.Join(dir, "admin")}

	config := string(must(os.ReadFile("../../deploy/haproxy.cfg")))
	config = strings.NewReplacer("192.0.2.1:7100", "fd@3", "10.0.1.1", proxyAddress, "maxconn 100000", "maxconn 100\n    stats socket "+b.admin+" level admin").Replace(config)
	config = regexp.MustCompile(`(?m)^ +server .*\n`).ReplaceAllString(config, "")
	var resets []string
	for _, s := range c.Config.Servers {
		_, monitor, _ := net.SplitHostPort(s.Monitor)
		config += fmt.Sprintf("    server %d %s port %s\n", s.ID, s.Door, monitor)
		resets = append(resets, fmt.Sprint("shutdown sessions server doors/", s.ID))
	}
	b.reset = strings.Join(resets, "; ") + "\n"
	file := filepath.Join(dir, "haproxy.cfg")
	if err := os.WriteFile(file, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	haproxy := exec.Command("haproxy", "-db", "-f", file)
	haproxy.ExtraFiles = []*os.File{must(port.File())}
	defer haproxy.ExtraFiles[0].Close()
	haproxy.Stderr = t.Output()
	t.Cleanup(must(localcluster.Spawn(haproxy)).Kill)
	localtest.Eventually(t, func(context.Context) error {
		_, err := b.order("show info\n")
		return err
	})
	return b
}

func (b *balancer) order(command string) ([]byte, error) {
	admin, err := net.Dial("unix", b.admin)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	io.WriteString(admin, command)
	return io.ReadAll(admin)
}

// handshake calls through the balancer from 127.0.0.77, and checks the server's certificate for a name.
func (b *balancer) handshake(credentials, name string) error {
	settings := must(client.LoadCredentials(credentials))
	settings.ServerName = name
	settings.InsecureSkipVerify = name == ""
	if name == "" {
		settings.VerifyConnection = nil
	}
	conn, err := tls.DialWithDialer(&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 77)}, Timeout: 10 * time.Second}, "tcp", b.address, settings)
	if err != nil {
		return err
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0].VerifyHostname(name)
}

func (b *balancer) payInGo(credentials string, onlyThese bool) {
	var dials atomic.Int32
	c := must(client.Dial(b.Context(), client.Config{Servers: []string{b.address}, OnlyThese: onlyThese, Listen: true, TLS: must(client.LoadCredentials(credentials)),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			dials.Add(1)
			if address != b.address {
				b.Errorf("the client dialled %s", address)
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}}))
	defer c.Close()
	const resets = 3
	for range resets {
		terms := client.Transfer(1, 2, 1, "EUR")
		id := c.NewID(terms)
		must(b.order(b.reset))
		began := time.Now()
		if payment, err := c.Pay(b.Context(), id, terms); err != nil || !payment.Committed() {
			b.Fatalf("after a reset: %v, %v", payment, err)
		}
		b.Logf("in Go, a payment after a reset took %v", time.Since(began).Round(time.Millisecond))
	}
	if dials.Load() <= resets {
		b.Errorf("it connected only %d times", dials.Load())
	}
}

func (b *balancer) payInNode(onlyThese bool) {
	described := must(json.Marshal(map[string]any{"dir": b.cluster.Dir, "address": b.address, "admin": b.admin, "reset": b.reset, "onlyThese": onlyThese}))
	b.Setenv("TEST_BALANCER", string(described))
	run(b.T, "node", "--test-reporter=spec", "dist/test/balancer.test.js")
}

func (b *balancer) logged(text string) (times []int) {
	for _, id := range b.cluster.Servers() {
		times = append(times, bytes.Count(must(os.ReadFile(filepath.Join(b.cluster.Bundle(id), "server.log"))), []byte(text)))
	}
	return times
}

// advertise returns once every running server has taken the change up.
func (b *balancer) advertise(flags ...string) {
	const taken = "read the cluster file again"
	before := b.logged(taken)
	run(b.T, b.cluster.Binary, append([]string{"advertise", "--dir", b.cluster.Dir}, flags...)...)
	for _, id := range b.cluster.Servers() {
		syscall.Kill(b.cluster.Pid(id), syscall.SIGHUP) // or it would not say when it had
	}
	localtest.Eventually(b, func(context.Context) error {
		for i, times := range b.logged(taken) {
			if times == before[i] {
				return fmt.Errorf("server %d has not read its file", i+1)
			}
		}
		return nil
	})
}

func TestClientsBehindHAProxy(t *testing.T) {
	build(t)
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	credentials := localtest.Enrol(t, c, "1.1")
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 100})
	b := startBalancer(t, c)
	b.advertise("--proxies", proxyAddress, "--names", "pay.example.com")
	localtest.Eventually(t, func(context.Context) error { return b.handshake(credentials, "pay.example.com") })
	b.payInGo(credentials, true)
	b.payInNode(true)

	b.advertise("--at", b.address)
	b.payInGo(credentials, false)
	b.payInNode(false)
	if account, err := localtest.Operator(t, c).Account(t.Context(), 2); err != nil || account.Balance.Int64() != 112 {
		t.Errorf("after twelve payments: %+v, %v", account, err)
	}

	foreign := localtest.Foreign(t)
	localtest.Eventually(t, func(context.Context) error {
		b.handshake(foreign, "")
		if slices.Max(b.logged("127.0.0.77:")) > 0 {
			return nil
		}
		return errors.New("no log has the address of the stranger, who came through the balancer")
	})
}
