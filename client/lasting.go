package client

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
)

// LastingGRPCCredentials is GRPCCredentials for a channel that stays open. It also closes each connection within
// two seconds of a change to the files, which fails the calls that are under way. The channel then connects again.
func LastingGRPCCredentials(settings *tls.Config) credentials.TransportCredentials {
	return lasting{GRPCCredentials(settings), newKeyring(settings)}
}

type lasting renewing

func (l lasting) Clone() credentials.TransportCredentials { return l }

func (l lasting) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if used := l.keyring.current(); used != nil {
		watched := &watchedConn{Conn: raw}
		raw = watched
		go func() {
			for !watched.closed.Load() && l.keyring.current() == used {
				time.Sleep(renewalCheck)
			}
			_ = watched.Close() // it may be closed already
		}()
	}
	return l.TransportCredentials.ClientHandshake(ctx, authority, raw)
}

type watchedConn struct {
	net.Conn
	closed atomic.Bool
}

func (c *watchedConn) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}
