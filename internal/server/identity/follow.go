package identity

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
)

// A follower reads an authority's folder again whenever that has changed.
type follower struct {
	dir string

	mu     sync.Mutex
	text   []byte // of AuthorityFile
	newest *Authority
}

// Following returns the same authority, but one that follows the folder in which it is saved.
// The ClientTLS of what it issues then lasts through a rotation, by renewing itself.
// It is for programs that hold the authority and play terminals, as the lab does.
func (a Authority) Following(dir string) *Authority {
	first := a
	a.follower = &follower{dir: dir, newest: &first}
	return &a
}

// current returns a, with the keys that its folder has now.
func (a Authority) current() *Authority {
	f := a.follower
	if f == nil {
		return &a
	}
	text, err := os.ReadFile(filepath.Join(f.dir, AuthorityFile))
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil && !bytes.Equal(text, f.text) {
		if newest, err := LoadAuthority(f.dir); err == nil {
			f.text = text
			f.newest = newest
		}
	}
	a.trust = f.newest.trust
	a.key = f.newest.key
	return &a
}

// follow makes settings renew c from the authority that issued it.
func (c *Credentials) follow(config *tls.Config) {
	var held atomic.Pointer[Credentials]
	held.Store(c)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if now := c.follows.current(); held.Load().issuer != NumberOf(now.trust.Newest()) {
			renewed, err := now.Issue(c.Identity)
			if err != nil {
				return nil, err
			}
			held.Store(renewed)
		}
		return &held.Load().pair, nil
	}
	config.InsecureSkipVerify = true // in favour of Trust.verify
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.DidResume {
			return nil
		}
		_, err := c.follows.current().trust.verify(state.PeerCertificates[0], x509.ExtKeyUsageServerAuth)
		return err
	}
}
