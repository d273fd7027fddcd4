package identity

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// A credentials folder holds the first three files. An authority's folder holds
// the first and the last.
const (
	AuthorityFile    = "ca.pem"
	CertificateFile  = "cert.pem"
	KeyFile          = "key.pem"
	AuthorityKeyFile = "ca-key.pem"
)

// Credentials prove an identity, and recognise the cluster's servers.
type Credentials struct {
	Identity
	Expires time.Time

	trust     *trust
	issuedFor lineage
	pair      tls.Certificate
}

// trust is an authority's public half. All that it issues share one.
type trust struct {
	cluster string
	root    *x509.Certificate
	pool    *x509.CertPool
}

func newTrust(der []byte) (*trust, error) {
	root, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	cluster, err := clusterOf(root)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	pool.AddCert(root)
	return &trust{cluster: cluster, root: root, pool: pool}, nil
}

// Load reads a credentials folder, and checks that its files belong together
// and are in date.
func Load(dir string) (*Credentials, error) {
	c, err := load(dir)
	if err != nil {
		return nil, fmt.Errorf("read credentials in %s: %w", dir, err)
	}
	return c, nil
}

func load(dir string) (*Credentials, error) {
	text, err := os.ReadFile(filepath.Join(dir, AuthorityFile))
	if err != nil {
		return nil, fmt.Errorf("%w: name a folder that `tollgate init` or `tollgate enrol` made", err)
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no certificate: copy it again", AuthorityFile)
	}
	trust, err := newTrust(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", AuthorityFile, err)
	}
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, CertificateFile), filepath.Join(dir, KeyFile))
	if err != nil {
		return nil, err
	}
	options := x509.VerifyOptions{Roots: trust.pool, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := pair.Leaf.Verify(options); err != nil {
		return nil, fmt.Errorf("%s: %w: have this cluster's authority issue a new one", CertificateFile, err)
	}
	id, err := named(pair.Leaf)
	if err != nil {
		return nil, err
	}
	return &Credentials{Identity: id, Expires: pair.Leaf.NotAfter, trust: trust, issuedFor: lineageOf(pair.Leaf), pair: pair}, nil
}

// Cluster returns the id of the cluster for which the credentials were issued.
func (c *Credentials) Cluster() string { return c.issuedFor.cluster }

// Save writes a credentials folder, replacing what it held.
func (c *Credentials) Save(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := writeCertificate(filepath.Join(dir, AuthorityFile), c.trust.root.Raw); err != nil {
		return err
	}
	if err := writeKey(filepath.Join(dir, KeyFile), c.pair.PrivateKey); err != nil {
		return err
	}
	return writeCertificate(filepath.Join(dir, CertificateFile), c.pair.Certificate[0])
}

func writeCertificate(path string, der []byte) error {
	return atomicfile.Write(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o644)
}

func writeKey(path string, key any) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return atomicfile.Write(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600)
}
