package identity

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"net/url"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const (
	// DefaultValidity is how long a certificate lasts unless the issuer says otherwise.
	DefaultValidity = 365 * 24 * time.Hour

	// Certificates start in the past, since a terminal checks a server's by its own date, which may be a year slow.
	backdating = 367 * 24 * time.Hour
)

// An Authority issues the certificates of one cluster, and of those that replace it. No server needs it.
//
// Every key is ECDSA P-256, because browsers do not accept Ed25519.
type Authority struct {
	// Validity is how long the certificates that it issues last, unless its own ends sooner.
	Validity time.Duration

	trust     *Trust
	issuedFor lineage
	post      Post
	key       *ecdsa.PrivateKey // of trust.Newest
	signers   *signers
	follower  *follower // nil but after Following

	// earlier is the key of the oldest authority that is trusted, from the start of a rotation until the servers are renewed.
	// Terminals may trust no other until then, and a server that is moved or restored meanwhile needs a certificate.
	earlier       *ecdsa.PrivateKey
	issuesEarlier bool
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority(cluster string) (*Authority, error) {
	key, cert, err := selfSigned(cluster, 1)
	if err != nil {
		return nil, err
	}
	return Authority{Validity: DefaultValidity, issuedFor: lineage{cluster: cluster}, key: key, signers: newSigners()}.with([]*x509.Certificate{cert}, nil, nil)
}

// Cluster returns the id of the cluster for which the authority was made.
func (a *Authority) Cluster() string { return a.trust.cluster }

// Trust returns what the holders of its certificates should trust.
func (a *Authority) Trust() *Trust { return a.current().trust }

// For returns the same authority, issuing for a cluster whose first generation is given.
func (a Authority) For(cluster string, first domain.Generation) *Authority {
	a.issuedFor = lineage{cluster, first}
	return &a
}

// TrustedByAll returns the same authority, issuing with the earlier one's key for as long as it has that.
func (a Authority) TrustedByAll() *Authority {
	a.issuesEarlier = a.earlier != nil && time.Now().Before(a.trust.Authorities[0].NotAfter)
	return &a
}

// WithKeyOf returns the same authority, keeping the key of the one that it has just succeeded.
func (a Authority) WithKeyOf(earlier *Authority) *Authority {
	a.earlier = earlier.key
	return &a
}

// WithoutEarlierKey returns the same authority, for when every server has a certificate from the newest.
func (a Authority) WithoutEarlierKey() *Authority {
	a.earlier = nil
	return &a
}

// Issue makes a key and a certificate, in memory. A server's is also good for
// the given hosts and for localhost, so that curl and browsers accept it.
func (a *Authority) Issue(id Identity, hosts ...string) (*Credentials, error) {
	key, err := newKey()
	if err != nil {
		return nil, err
	}
	c, err := a.Certify(id, &key.PublicKey, hosts...)
	if err != nil {
		return nil, err
	}
	// It keeps no parsed certificate, since one process of the lab holds many thousands.
	c.pair = tls.Certificate{Certificate: c.pair.Certificate, PrivateKey: key}
	return c, nil
}

// Certify is Issue for a key whose secret half is elsewhere. What it returns is good only for Save.
func (a *Authority) Certify(id Identity, key *ecdsa.PublicKey, hosts ...string) (*Credentials, error) {
	if err := id.check(); err != nil {
		return nil, err
	}
	post := a.post
	a = a.current()
	own, ownKey := a.trust.Newest(), a.key
	if a.issuesEarlier {
		own, ownKey = a.trust.Authorities[0], a.earlier
	}
	template := newTemplate(pkix.Name{CommonName: id.String(), OrganizationalUnit: post.units()}, min(a.Validity, time.Until(own.NotAfter)))
	template.URIs = []*url.URL{a.uriOf(id)}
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
	der, err := x509.CreateCertificate(rand.Reader, template, own, key, ownKey)
	if err != nil {
		return nil, fmt.Errorf("issue a certificate for %s: %w", id, err)
	}
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	if id.Role == RoleServer {
		a.signers.add(NumberOf(own), der)
	}
	c := &Credentials{Identity: id, Expires: leaf.NotAfter, trust: a.trust, issuedFor: a.issuedFor, issuer: NumberOf(own), post: post,
		pair: tls.Certificate{Certificate: [][]byte{der}, Leaf: leaf}}
	if a.follower != nil {
		c.follows = a
	}
	if bytes.Equal(own.RawIssuer, own.RawSubject) {
		return c, nil
	}
	// A company has signed the authority. Its tools need the link between the two, and it may have set limits.
	c.pair.Certificate = append(c.pair.Certificate, own.Raw)
	for _, usage := range template.ExtKeyUsage {
		if _, err := a.trust.verify(leaf, usage); err != nil {
			return nil, fmt.Errorf("the authority's own certificate does not allow %w", err)
		}
	}
	return c, nil
}

// uriOf returns the first URI for an identity that has not been revoked.
func (a *Authority) uriOf(id Identity) *url.URL {
	uri := id.uri(a.issuedFor.cluster)
	for edition := 2; slices.Contains(a.trust.Revoked, uri.String()); edition++ {
		uri.RawQuery = fmt.Sprint("edition=", edition)
	}
	return uri
}

func newTemplate(subject pkix.Name, validity time.Duration) *x509.Certificate {
	now := time.Now().Truncate(time.Second)
	return &x509.Certificate{
		Subject:               subject,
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
