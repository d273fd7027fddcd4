package server_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// firstTicket keeps the ticket that it is given first.
type firstTicket struct {
	session atomic.Pointer[tls.ClientSessionState]
}

func (f *firstTicket) Put(_ string, s *tls.ClientSessionState) { f.session.CompareAndSwap(nil, s) }

func (f *firstTicket) Get(string) (*tls.ClientSessionState, bool) {
	s := f.session.Load()
	return s, s != nil
}

func TestOneTicketOpensEveryDoorAfterABlackoutButNotToTheRevoked(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 3})
	settings, resumed := withFirstTicket(t, c)
	resumeEverywhere := func(want error) {
		t.Helper()
		for _, door := range c.Config.Doors() {
			localtest.Eventually(t, func(ctx context.Context) error {
				conn, err := client.Connect(ctx, door, client.Config{TLS: settings})
				if err == nil {
					conn.Close()
				}
				if !errors.Is(err, want) || !resumed.Load() {
					return fmt.Errorf("%s answered %v; resumed: %v", door, err, resumed.Load())
				}
				return nil
			})
		}
	}
	resumeEverywhere(nil)

	c.Kill(c.Servers()...)
	check(t, c.WipeDisk(1)) // it must get the keys from the others
	check(t, c.Restart(c.Servers()...))
	check(t, c.WaitReady(t.Context()))
	resumeEverywhere(nil)

	localtest.Revoke(t, c, "1.1")
	resumeEverywhere(client.Revoked)
}

func TestAClientKeepsItsTicketThroughABrokenHandshake(t *testing.T) {
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	var breaking atomic.Bool
	broken := make(chan struct{})
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil && breaking.Load() {
			breaking.Store(false)
			conn.Close()
			close(broken)
		}
		return conn, err
	}
	localtest.Dial(t, c, "1.1", client.Config{Listen: true, Dial: dial})
	localtest.Eventually(t, func(context.Context) error {
		_, err := os.Stat(filepath.Join(c.Bundle(1), "data", "ticket-keys"))
		return err
	})
	breaking.Store(true)
	check(t, c.Restart(1))
	<-broken
	localtest.Eventually(t, func(ctx context.Context) error {
		if c.States(ctx, 1)[0].GetMetrics()["handshakes_resumed_total"] == 0 {
			return errors.New("the listener has not resumed")
		}
		return nil
	})
}

// withFirstTicket returns the settings of a terminal that keeps its first ticket, and whether its last handshake was resumed.
func withFirstTicket(t *testing.T, c *localcluster.Cluster) (*tls.Config, *atomic.Bool) {
	settings, err := client.LoadCredentials(localtest.Enrol(t, c, "1.1"))
	check(t, err)
	settings.ClientSessionCache = new(firstTicket)
	var resumed atomic.Bool
	settings.VerifyConnection = func(state tls.ConnectionState) error {
		resumed.Store(state.DidResume)
		return nil
	}
	return settings, &resumed
}
