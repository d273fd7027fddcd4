package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// A credentials folder holds these files. An authority's folder holds the first, and a key.
const (
	AuthorityFile   = "ca.pem"
	CertificateFile = "cert.pem"
	KeyFile         = "key.pem"
)

// Credentials prove an identity, and recognise the cluster's servers.
type Credentials struct {
	Identity
	Expires time.Time

	trust     *Trust
	issuedFor lineage
	post      Post
	pair      tls.Certificate
	issuer    int        // the authority's number
	follows   *Authority // nil unless it follows its folder
}

// Load reads a credentials folder, and checks that its files belong together
// and are in date.
func Load(dir string) (*Credentials, error) {
	c, err := load(dir, CertificateFile)
	if err != nil {
		return nil, fmt.Errorf("read credentials in %s: %w", dir, err)
	}
	return c, nil
}

func load(dir, certificateFile string) (*Credentials, error) {
	trust, err := LoadTrust(dir)
	if err != nil {
		return nil, err
	}
	pair, err := loadPair(dir, certificateFile)
	if err != nil {
		return nil, err
	}
	id, err := trust.verify(pair.Leaf, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return nil, fmt.Errorf("%s: %w: have this cluster's authority issue a new one", CertificateFile, err)
	}
	return &Credentials{Identity: id, Expires: pair.Leaf.NotAfter, trust: trust, issuedFor: lineageOf(pair.Leaf), post: PostOf(pair.Leaf), pair: pair, issuer: issuerOf(pair.Leaf)}, nil
}

// loadPair reads the key's file only once, even if the certificate is to come from it too.
func loadPair(dir, certificateFile string) (tls.Certificate, error) {
	key, err := os.ReadFile(filepath.Join(dir, KeyFile))
	certificate := key
	if err == nil && certificateFile != KeyFile {
		certificate, err = os.ReadFile(filepath.Join(dir, certificateFile))
	}
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

// Cluster returns the id of the cluster for which the credentials were issued.
func (c *Credentials) Cluster() string { return c.issuedFor.cluster }

// Issuer returns the number of the authority that issued them.
func (c *Credentials) Issuer() int { return c.issuer }

// Save writes a credentials folder, replacing what it held. If the credentials
// have no secret key, a key that is there stays only if it is theirs.
func (c *Credentials) Save(dir string) error {
	if err := atomicfile.MakeFolder(dir); err != nil {
		return err
	}
	if err := c.trust.Save(dir); err != nil {
		return err
	}
	if err := c.saveKey(filepath.Join(dir, KeyFile)); err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(dir, CertificateFile), EncodeCertificates(c.pair.Certificate...), 0o644)
}

func (c *Credentials) saveKey(path string) error {
	if c.pair.PrivateKey != nil && c.Role == RoleServer {
		return writeKey(path, c.pair.PrivateKey, c.pair.Certificate...) // see Keep
	}
	if c.pair.PrivateKey != nil {
		return writeKey(path, c.pair.PrivateKey)
	}
	if old, err := readKey(path); err == nil && !old.PublicKey.Equal(c.pair.Leaf.PublicKey) {
		return os.Remove(path) // writing the certificate syncs the folder
	}
	return nil
}

// A Holder is who a credentials folder's certificate was issued to.
type Holder struct {
	Identity
	Key    *ecdsa.PublicKey
	Issuer int // the authority's number
	// EnrolledIn is the first generation of the cluster that enrolled it.
	EnrolledIn domain.Generation
}

// HolderOf reads a folder's certificate, which may have expired, but which a trusted authority must have signed.
// Otherwise whoever could put a file there would have it renewed.
func (a *Authority) HolderOf(dir string) (Holder, error) {
	path := filepath.Join(dir, CertificateFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return Holder{}, err
	}
	chain, err := parseCertificates(text)
	if err != nil || len(chain) == 0 {
		return Holder{}, fmt.Errorf("%s holds no certificate: remove it, and issue it again", path)
	}
	id, err := named(chain[0])
	key, ok := chain[0].PublicKey.(*ecdsa.PublicKey)
	trust := a.Trust()
	signed := func(authority *x509.Certificate) bool { return chain[0].CheckSignatureFrom(authority) == nil }
	if err != nil || !ok || !slices.ContainsFunc(trust.Authorities, signed) {
		return Holder{}, fmt.Errorf("%s is not from an authority that the cluster trusts: remove it, and issue it again", path)
	}
	return Holder{id, key, issuerOf(chain[0]), lineageOf(chain[0]).generation}, nil
}

// EncodeCertificates returns certificates in PEM.
func EncodeCertificates(ders ...[]byte) (text []byte) {
	for _, der := range ders {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return text
}

func newKey() (*ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("make a key: %w", err)
	}
	return key, nil
}

func readKey(path string) (*ecdsa.PrivateKey, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(text); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // if it fails, the next check does
		if key, ok := parsed.(*ecdsa.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s holds no ECDSA key in PKCS #8", path)
}

func readOrMakeKey(path string) (*ecdsa.PrivateKey, error) {
	key, err := readKey(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	key, err = newKey()
	if err != nil {
		return nil, err
	}
	return key, writeKey(path, key)
}

func writeKey(path string, key any, certificates ...[]byte) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
	return atomicfile.Write(path, append(text, EncodeCertificates(certificates...)...), 0o600)
}
