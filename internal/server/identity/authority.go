package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	// DefaultValidity is how long a certificate lasts unless the issuer says otherwise.
	DefaultValidity   = 365 * 24 * time.Hour
	authorityValidity = 20 * DefaultValidity

	// Certificates start in the past, for holders whose clocks run behind.
	backdating = 24 * time.Hour
)

// An Authority issues the certificates of one cluster, and of those that replace it. No server needs it.
//
// Every key is ECDSA P-256, because browsers do not accept Ed25519.
type Authority struct {
	// Validity is how long the certificates that it issues last.
	Validity time.Duration

	trust     *trust
	issuedFor lineage
	key       *ecdsa.PrivateKey
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority(cluster string) (*Authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("make the authority's key: %w", err)
	}
	template := newTemplate("Tollgate authority "+cluster, &url.URL{Scheme: scheme, Host: cluster}, authorityValidity)
	template.IsCA, template.MaxPathLenZero = true, true
	template.KeyUsage = x509.KeyUsageCertSign
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("make the authority's certificate: %w", err)
	}
	trust, err := newTrust(der)
	if err != nil {
		return nil, err
	}
	return &Authority{Validity: DefaultValidity, trust: trust, issuedFor: lineage{cluster: trust.cluster}, key: key}, nil
}

// LoadAuthority reads the folder that Save wrote.
func LoadAuthority(dir string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, AuthorityFile), filepath.Join(dir, AuthorityKeyFile))
	if err != nil {
		return nil, fmt.Errorf("read the authority that `tollgate init` made: %w", err)
	}
	key, ok := pair.PrivateKey.(*ecdsa.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("%s: the authority's key is not ECDSA", dir)
	}
	trust, err := newTrust(pair.Certificate[0])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return &Authority{Validity: DefaultValidity, trust: trust, issuedFor: lineage{cluster: trust.cluster}, key: key}, nil
}

// Save writes the authority's certificate and its secret key.
func (a *Authority) Save(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := writeKey(filepath.Join(dir, AuthorityKeyFile), a.key); err != nil {
		return err
	}
	return writeCertificate(filepath.Join(dir, AuthorityFile), a.trust.root.Raw)
}

// Cluster returns the id of the cluster for which the authority was made.
func (a *Authority) Cluster() string { return a.trust.cluster }

// For returns the same authority, issuing for a cluster whose first generation is given.
func (a Authority) For(cluster string, first domain.Generation) *Authority {
	a.issuedFor = lineage{cluster, first}
	return &a
}

// Issue makes a key and a certificate, in memory. A server's is also good for
// the given hosts and for localhost, so that curl and browsers accept it.
func (a *Authority) Issue(id Identity, hosts ...string) (*Credentials, error) {
	if err := id.check(); err != nil {
		return nil, err
	}
	template := newTemplate(id.String(), id.uri(a.issuedFor.cluster), a.Validity)
	if a.issuedFor.generation > 0 {
		template.Subject.SerialNumber = fmt.Sprint(a.issuedFor.generation)
	}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if id.Role == RoleServer {
		// Only servers get this usage and these names, so nobody else can pose as one.
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		addHosts(template, append([]string{ServerName, "localhost", "127.0.0.1", "::1"}, hosts...))
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("make a key for %s: %w", id, err)
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.trust.root, key.Public(), a.key)
	if err != nil {
		return nil, fmt.Errorf("issue a certificate for %s: %w", id, err)
	}
	return &Credentials{
		Identity:  id,
		Expires:   template.NotAfter,
		trust:     a.trust,
		issuedFor: a.issuedFor,
		pair:      tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key},
	}, nil
}

func newTemplate(name string, uri *url.URL, validity time.Duration) *x509.Certificate {
	now := time.Now().Truncate(time.Second)
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		URIs:                  []*url.URL{uri},
		NotBefore:             now.Add(-backdating),
		NotAfter:              now.Add(validity),
		BasicConstraintsValid: true,
	}
}

func addHosts(template *x509.Certificate, hosts []string) {
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
}
