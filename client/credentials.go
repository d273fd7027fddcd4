package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// ServerName is the name in every server's certificate, whatever its address.
const ServerName = "tollgate"

// renewalCheck is how often a Client looks whether its credentials have changed.
const renewalCheck = 2 * time.Second

// LoadCredentials reads a folder made by `tollgate enrol`: ca.pem, cert.pem and key.pem.
//
// A Client that is given the result, or a clone, keeps reading the folder. When the files are
// replaced it moves to a connection that uses the new ones, and no call fails for that.
// To have it keep to the files as they are now, set ClientSessionCache to nil or to a cache of your own.
// Either way it also refuses the servers that a door proves to be revoked, for as long as the process runs.
func LoadCredentials(folder string) (*tls.Config, error) {
	first, err := readEdition(folder, nil)
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	f := &credentialsFolder{path: folder, first: first, newest: first}
	return &tls.Config{
		Certificates:       first.certificates,
		RootCAs:            first.roots,
		ServerName:         ServerName,
		MinVersion:         tls.VersionTLS13,
		VerifyConnection:   f.refuseRevoked,
		ClientSessionCache: f,
		// TLS does not ask a client this. It lets a keyring find the revocations, even if the cache has been replaced.
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return &tls.Config{ClientSessionCache: f}, nil },
	}, nil
}

// An edition is what a credentials folder held at one time.
type edition struct {
	files        [3]string // ca.pem, cert.pem and key.pem
	certificates []tls.Certificate
	roots        *x509.CertPool
	// own is what ca.pem says, and learnt what a door has added, with that proof.
	own, learnt trust
	proof       *pb.Withdrawals
}

// readEdition returns last itself if the files have not changed.
func readEdition(folder string, last *edition) (*edition, error) {
	e := &edition{roots: x509.NewCertPool()}
	for i, name := range []string{"ca.pem", "cert.pem", "key.pem"} {
		text, err := os.ReadFile(filepath.Join(folder, name))
		if err != nil {
			return nil, err
		}
		e.files[i] = string(text)
	}
	if last != nil && e.files == last.files {
		return last, nil
	}
	pair, err := tls.X509KeyPair([]byte(e.files[1]), []byte(e.files[2]))
	if err != nil {
		return nil, err
	}
	e.certificates = []tls.Certificate{pair}
	if !e.roots.AppendCertsFromPEM([]byte(e.files[0])) {
		return nil, fmt.Errorf("%s holds no certificate", filepath.Join(folder, "ca.pem"))
	}
	e.own, err = parseTrust([]byte(e.files[0]))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(folder, "ca.pem"), err)
	}
	if last != nil {
		e = e.told(last.proof)
	}
	return e, nil
}

// A credentialsFolder travels in a tls.Config as its session cache, a field that
// can hold a value of ours and change nothing. As a cache it keeps nothing.
type credentialsFolder struct {
	path  string
	first *edition

	mu     sync.Mutex
	newest *edition
}

func (*credentialsFolder) Get(string) (*tls.ClientSessionState, bool) { return nil, false }
func (*credentialsFolder) Put(string, *tls.ClientSessionState)        {}

// read keeps to the last good files while a copy has replaced only some, or part of one.
func (f *credentialsFolder) read() *edition {
	f.mu.Lock()
	defer f.mu.Unlock()
	if e, err := readEdition(f.path, f.newest); err == nil {
		f.newest = e
	}
	return f.newest
}

// A keyring makes the settings for each of one client's connections.
type keyring struct {
	given  *tls.Config
	folder *credentialsFolder // nil if the settings follow none

	// Every server honours the newest session ticket, which spares both ends most of a handshake.
	// A ticket stands for the certificate that earned it, so it goes when the files change.
	mu      sync.Mutex
	ticket  *clientcore.Ticket
	edition *edition
}

func newKeyring(settings *tls.Config) *keyring {
	if settings == nil {
		return nil
	}
	folder, _ := settings.ClientSessionCache.(*credentialsFolder)
	return &keyring{given: shunReplaced(settings), folder: folder, ticket: new(clientcore.Ticket)}
}

// current returns nil if there is no folder.
func (k *keyring) current() *edition {
	if k == nil || k.folder == nil {
		return nil
	}
	return k.folder.read()
}

// settings returns a copy, for one connection.
func (k *keyring) settings() *tls.Config {
	settings := k.given.Clone()
	k.mu.Lock()
	defer k.mu.Unlock()
	if now := k.current(); now != k.edition {
		k.edition = now
		k.ticket = new(clientcore.Ticket)
	}
	if k.folder != nil && k.edition.files != k.folder.first.files { // until then, what the caller changed stands
		settings.Certificates = k.edition.certificates
		settings.RootCAs = k.edition.roots
	}
	if k.folder != nil || settings.ClientSessionCache == nil {
		settings.ClientSessionCache = k.ticket
	}
	settings.ClientSessionCache = clientcore.SafeTickets{ClientSessionCache: settings.ClientSessionCache, Withdrawals: folderBehind(k.given).withdrawals(k.edition)}
	return settings
}

// GRPCCredentials is credentials.NewTLS for a channel of your own to a server. If the
// settings are from LoadCredentials, each new connection uses the files as they are then.
func GRPCCredentials(settings *tls.Config) credentials.TransportCredentials {
	if settings == nil {
		return credentials.NewTLS(nil)
	}
	return newKeyring(settings).forGRPC()
}

func (k *keyring) forGRPC() credentials.TransportCredentials {
	return renewing{credentials.NewTLS(k.given), k}
}

type renewing struct {
	credentials.TransportCredentials
	keyring *keyring
}

func (r renewing) Clone() credentials.TransportCredentials { return r }

func (r renewing) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	settings := r.keyring.settings()
	// net/http adds its protocols to settings that it shares. A door of version 3 would then take this caller for one of JSON.
	settings.NextProtos = []string{"h2"}
	return credentials.NewTLS(settings).ClientHandshake(ctx, authority, raw)
}

// followRenewals leaves each stream that was opened with earlier files, as if its server
// had asked that: it answers what it has taken, and new calls go to a new one.
func (c *Client) followRenewals() {
	for {
		select {
		case <-time.After(renewalCheck):
		case <-c.ctx.Done():
			return
		}
		newest := c.cfg.keyring.current()
		c.step(func(now clientcore.Time) {
			for _, s := range []*clientcore.Stream{c.core.Second(), c.core.First()} {
				if s != nil && connOf(s).edition != newest {
					c.core.Leave(now, s)
				}
			}
		})
	}
}
