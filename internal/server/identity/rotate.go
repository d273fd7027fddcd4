package identity

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// These methods return what an authority becomes. Nothing lasts until Save. journal/authorities.md has the design.

// Rotating reports whether an earlier authority is still trusted.
func (a *Authority) Rotating() bool { return len(a.trust.Authorities) > 1 }

func (a *Authority) nextNumber() int { return NumberOf(a.trust.Newest()) + 1 }

// Successor returns a new authority that signs its own certificate, and that still trusts this one.
func (a *Authority) Successor() (*Authority, error) {
	key, cert, err := selfSigned(a.trust.cluster, a.nextNumber())
	if err != nil {
		return nil, err
	}
	return a.succeededBy(key, cert)
}

func (a Authority) succeededBy(key *ecdsa.PrivateKey, cert *x509.Certificate) (*Authority, error) {
	old := a.key
	a.key = key
	next, err := a.with(append(slices.Clone(a.trust.Authorities), cert), a.trust.Retired, a.trust.Revoked)
	if err != nil {
		return nil, err
	}
	return next, next.trust.sign(old)
}

func (a Authority) with(authorities, retired []*x509.Certificate, revoked []string) (*Authority, error) {
	trust, err := newTrust(authorities, retired, revoked)
	if err != nil {
		return nil, err
	}
	if a.trust != nil {
		trust.Signers = a.trust.Signers
	}
	a.trust = trust
	return &a, errors.Join(trust.sign(a.key), trust.sign(a.earlier))
}

// RequestSuccessor returns a signing request for the next authority, for a company's own authority
// to sign. It keeps the key in the authority's folder, and uses the same one if asked again.
func (a *Authority) RequestSuccessor(dir string) ([]byte, error) {
	key, err := readOrMakeKey(keyPath(dir, a.nextNumber()))
	if err != nil {
		return nil, err
	}
	return signingRequest(key, authoritySubject(a.trust.cluster, a.nextNumber()))
}

// CopyRequest copies the key that RequestSuccessor has kept, if it has, to another folder of this authority.
func (a *Authority) CopyRequest(from, to string) error {
	key, err := readKey(keyPath(from, a.nextNumber()))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := atomicfile.MakeFolder(to); err != nil {
		return err
	}
	return writeKey(keyPath(to, a.nextNumber()), key)
}

// SignedSuccessor is Successor for the certificate that answers RequestSuccessor. Any that follow it in the text are ignored.
func (a *Authority) SignedSuccessor(dir string, text []byte) (*Authority, error) {
	key, err := readKey(keyPath(dir, a.nextNumber()))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errors.New("no certificate has been asked for: begin with `tollgate authority request`")
	} else if err != nil {
		return nil, err
	}
	chain, err := parseCertificates(text)
	if err != nil {
		return nil, err
	}
	name := authoritySubject(a.trust.cluster, a.nextNumber()).CommonName
	switch {
	case len(chain) == 0:
		return nil, errors.New("it holds no certificate in PEM")
	case !key.PublicKey.Equal(chain[0].PublicKey):
		return nil, fmt.Errorf("%q is not for the key of `tollgate authority request`: have your authority sign that request", chain[0].Subject.CommonName)
	case chain[0].Subject.CommonName != name:
		return nil, fmt.Errorf("its common name is %q: have it signed again with the request's, which is %q", chain[0].Subject.CommonName, name)
	case !chain[0].IsCA:
		return nil, errors.New("it may not sign others: have it signed again with basicConstraints CA:TRUE and keyUsage keyCertSign")
	}
	next, err := a.succeededBy(key, chain[0])
	if err != nil {
		return nil, err
	}
	// Its dates, usages and constraints on names are all tried at once.
	if _, err := next.Issue(Server(1)); err != nil {
		return nil, fmt.Errorf("have it signed again, in date and without limits on names or usages: %w", err)
	}
	return next, nil
}

// Retire returns the same authority, trusting none before it.
func (a *Authority) Retire() (*Authority, error) {
	last := len(a.trust.Authorities) - 1
	next, err := a.WithoutEarlierKey().with(a.trust.Authorities[last:], slices.Concat(a.trust.Retired, a.trust.Authorities[:last]), a.trust.Revoked)
	if err == nil {
		a.vouchFor(next, NumberOf(a.trust.Newest()))
	}
	return next, err
}

// Revoke returns the same authority, refusing every certificate that a server has been given so far.
// Those that it issues to the server afterwards have another URI.
func (a *Authority) Revoke(server domain.MachineID) (*Authority, error) {
	return a.with(a.trust.Authorities, a.trust.Retired, append(slices.Clone(a.trust.Revoked), a.uriOf(Server(server)).String()))
}

// Replacement returns the first authority of a new cluster. It trusts none of this one's, and keeps them as retired.
func (a *Authority) Replacement(cluster string) (*Authority, error) {
	next, err := NewAuthority(cluster)
	if err != nil {
		return nil, err
	}
	next, err = next.with(next.trust.Authorities, slices.Concat(a.trust.Retired, a.trust.Authorities), a.trust.Revoked)
	if err == nil {
		a.vouchFor(next, a.nextNumber())
	}
	return next, err
}

func authoritySubject(cluster string, number int) pkix.Name {
	return pkix.Name{CommonName: fmt.Sprintf("%s%s %d", authorityName, cluster, number)}
}

func selfSigned(cluster string, number int) (*ecdsa.PrivateKey, *x509.Certificate, error) {
	key, err := newKey()
	if err != nil {
		return nil, nil, err
	}
	template := newTemplate(authoritySubject(cluster, number), 20*365*24*time.Hour)
	template.IsCA, template.MaxPathLenZero = true, true
	template.KeyUsage = x509.KeyUsageCertSign
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, nil, fmt.Errorf("make the authority's certificate: %w", err)
	}
	cert, err := x509.ParseCertificate(der)
	return key, cert, err
}

func keyPath(dir string, number int) string {
	return filepath.Join(dir, fmt.Sprintf("ca-key-%d.pem", number))
}

// LoadAuthority reads the folder that Save wrote.
func LoadAuthority(dir string) (*Authority, error) {
	trust, err := LoadTrust(dir)
	if err != nil {
		return nil, fmt.Errorf("read the authority in %s: %w", dir, err)
	}
	key, err := readKey(keyPath(dir, NumberOf(trust.Newest())))
	if err != nil {
		return nil, fmt.Errorf("read the authority that `tollgate init` made: %w", err)
	}
	if !key.PublicKey.Equal(trust.Newest().PublicKey) {
		return nil, fmt.Errorf("%s: the authority's key does not match its certificate: restore the folder from your copy", dir)
	}
	signers := newSigners()
	if _, err := signers.read(dir); err != nil {
		return nil, fmt.Errorf("read the authority in %s: %w", dir, err)
	}
	a := &Authority{Validity: DefaultValidity, trust: trust, issuedFor: lineage{cluster: trust.cluster}, key: key, signers: signers}
	if a.Rotating() {
		a.earlier, err = readKey(keyPath(dir, NumberOf(trust.Authorities[0])))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("read the earlier authority in %s: %w", dir, err)
		}
	}
	return a, nil
}

// Save writes the authority's secret key and its Trust, and destroys the earlier keys that it no longer needs.
// Each key has a file of its own, so after a crash the folder holds the old authority or the new.
func (a *Authority) Save(dir string) error {
	if err := atomicfile.MakeFolder(dir); err != nil {
		return err
	}
	newest := NumberOf(a.trust.Newest())
	if err := writeKey(keyPath(dir, newest), a.key); err != nil {
		return err
	}
	kept := 0
	if a.earlier != nil {
		kept = NumberOf(a.trust.Authorities[0])
		if err := writeKey(keyPath(dir, kept), a.earlier); err != nil {
			return err
		}
	}
	if err := a.NoteSigners(dir); err != nil {
		return err
	}
	if err := a.trust.Save(dir); err != nil {
		return err
	}
	for number := 1; number < newest; number++ {
		if number == kept {
			continue
		}
		if err := atomicfile.Destroy(keyPath(dir, number)); err != nil {
			return err
		}
	}
	return atomicfile.SyncFolder(dir)
}
