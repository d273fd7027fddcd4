package identity

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// These begin lines of AuthorityFile. They are outside its PEM blocks, so that no TLS library takes
// a retired authority for a trusted one. The clients read all but the last.
const (
	retiredLine   = "# retired authority: "
	revokedLine   = "# revoked server: "
	signerLine    = "# retired signer: "
	signatureLine = "# signed: "
)

// authorityName begins the common name of each authority. Its cluster and its number follow.
const authorityName = "Tollgate authority "

// A Trust is the contents of AuthorityFile: everything public about a cluster's keys, past and present.
// Servers and terminals all have the same file. A Trust does not change.
type Trust struct {
	// Authorities are those whose certificates pass, oldest first. There are two during a rotation.
	//
	// Invariant: each key was made by this package, and has signed nothing but this cluster's certificates and this file.
	// So a company's own authority is never here, only the one that it signed for us.
	Authorities []*x509.Certificate
	// Retired authorities admit nobody. They are kept to check what was signed in their time.
	Retired []*x509.Certificate
	// Revoked are the URIs of servers' certificates that no longer pass.
	Revoked []string
	// Signers are the SHA-256 fingerprints of the servers' certificates that the retired authorities issued in their time.
	Signers []string

	// signatures are made if there are withdrawals: by the newest authority, and by the one before while its key is kept.
	signatures [][]byte
	from       *Trust // the signed one whose withdrawals this has, if it was learnt from another server
	cluster    string // for which the authorities were made
	pool       *x509.CertPool
	signedText func() []byte
}

func newTrust(authorities, retired []*x509.Certificate, revoked []string) (*Trust, error) {
	if len(authorities) == 0 {
		return nil, errors.New("it holds no certificate: copy it again")
	}
	t := &Trust{Authorities: authorities, Retired: retired, Revoked: revoked, pool: x509.NewCertPool()}
	t.signedText = sync.OnceValue(func() []byte { return t.signedPart().text() })
	t.cluster, _ = parseAuthorityName(authorities[0].Subject.CommonName)
	last := 0
	for _, authority := range authorities {
		cluster, number := parseAuthorityName(authority.Subject.CommonName)
		if cluster != t.cluster || number <= last {
			return nil, fmt.Errorf("%q is not one of the cluster's authorities, or is out of order: use the file as tollgate wrote it", authority.Subject.CommonName)
		}
		last = number
		t.pool.AddCert(authority)
	}
	return t, nil
}

// parseAuthorityName returns the number 0 for a name that is not an authority's of ours.
func parseAuthorityName(name string) (cluster string, number int) {
	rest, ours := strings.CutPrefix(name, authorityName)
	cluster, digits, _ := strings.Cut(rest, " ")
	n, err := strconv.ParseUint(digits, 10, 16)
	if !ours || err != nil {
		return "", 0
	}
	return cluster, int(n)
}

// NumberOf returns an authority's number. A cluster's first is 1.
func NumberOf(authority *x509.Certificate) int {
	_, number := parseAuthorityName(authority.Subject.CommonName)
	return number
}

func issuerOf(cert *x509.Certificate) int {
	_, number := parseAuthorityName(cert.Issuer.CommonName)
	return number
}

// LoadTrust reads the AuthorityFile in a folder.
func LoadTrust(dir string) (*Trust, error) {
	text, err := os.ReadFile(filepath.Join(dir, AuthorityFile))
	if err != nil {
		return nil, fmt.Errorf("%w: name a folder that `tollgate init` or `tollgate enrol` made", err)
	}
	t, err := ParseTrust(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", AuthorityFile, err)
	}
	return t, nil
}

// ParseTrust reads the text of an AuthorityFile.
func ParseTrust(text []byte) (*Trust, error) {
	var retired []*x509.Certificate
	var revoked, signers []string
	var signatures [][]byte
	for line := range strings.Lines(string(text)) {
		line = strings.TrimSpace(line)
		if uri, ok := strings.CutPrefix(line, revokedLine); ok {
			revoked = append(revoked, uri)
		} else if fingerprint, ok := strings.CutPrefix(line, signerLine); ok {
			signers = append(signers, fingerprint)
		} else if encoded, ok := strings.CutPrefix(line, signatureLine); ok {
			signature, _ := base64.StdEncoding.DecodeString(encoded) // a bad one convinces no other server
			signatures = append(signatures, signature)
		} else if encoded, ok := strings.CutPrefix(line, retiredLine); ok {
			der, decodeErr := base64.StdEncoding.DecodeString(encoded)
			authority, parseErr := x509.ParseCertificate(der)
			if err := errors.Join(decodeErr, parseErr); err != nil {
				return nil, fmt.Errorf("a retired authority: %w", err)
			}
			retired = append(retired, authority)
		}
	}
	authorities, err := parseCertificates(text)
	if err != nil {
		return nil, err
	}
	t, err := newTrust(authorities, retired, revoked)
	if err == nil {
		t.Signers = signers
		t.signatures = signatures
	}
	return t, err
}

func parseCertificates(text []byte) (all []*x509.Certificate, _ error) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("its %s is not a certificate: %w", block.Type, err)
		}
		all = append(all, cert)
	}
	return all, nil
}

// Save writes the AuthorityFile in a folder. The certificates come last, so a file that is cut short has lost no revocation.
func (t *Trust) Save(dir string) error {
	return atomicfile.Write(filepath.Join(dir, AuthorityFile), t.text(), 0o644)
}

func (t *Trust) text() []byte {
	var text bytes.Buffer
	for _, uri := range t.Revoked {
		fmt.Fprintln(&text, revokedLine+uri)
	}
	for _, authority := range t.Retired {
		fmt.Fprintln(&text, retiredLine+base64.StdEncoding.EncodeToString(authority.Raw))
	}
	for _, fingerprint := range t.Signers {
		fmt.Fprintln(&text, signerLine+fingerprint)
	}
	for _, signature := range t.signatures {
		fmt.Fprintln(&text, signatureLine+base64.StdEncoding.EncodeToString(signature))
	}
	for _, authority := range t.Authorities {
		text.Write(EncodeCertificates(authority.Raw))
	}
	return text.Bytes()
}

// Newest returns the authority that issues.
func (t *Trust) Newest() *x509.Certificate { return t.Authorities[len(t.Authorities)-1] }

// Version rises with every rotation, retirement and revocation, and is 1 at first.
func (t *Trust) Version() int { return NumberOf(t.Newest()) + t.withdrawals() }

// withdrawals counts the times that someone who could be a server has been shut out. They may still know the keys of session tickets.
func (t *Trust) withdrawals() int { return len(t.Retired) + len(t.Revoked) }

// follows reports whether t is old, or what became of it. Otherwise a stale copy of the file could undo a revocation.
func (t *Trust) follows(old *Trust) bool {
	kept := func(authority *x509.Certificate) bool {
		return slices.ContainsFunc(t.Authorities, authority.Equal) || slices.ContainsFunc(t.Retired, authority.Equal)
	}
	return t.cluster == old.cluster && all(old.Authorities, kept) &&
		all(old.Retired, func(authority *x509.Certificate) bool { return slices.ContainsFunc(t.Retired, authority.Equal) }) &&
		all(old.Revoked, func(uri string) bool { return slices.Contains(t.Revoked, uri) })
}

func all[T any](items []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !holds(item) })
}

// verify returns whom a certificate names, if one of the authorities itself signed it.
//
// It takes the place of the check in crypto/tls, which looks for a path through whatever
// further certificates were sent, and computes with up to 100 keys of the sender's choice.
// Here an outsider costs at most one signature check, with an authority's key. Further certificates
// are ignored and not refused, because curl and Node send the authority's along.
func (t *Trust) verify(leaf *x509.Certificate, usage x509.ExtKeyUsage) (Identity, error) {
	id, err := named(leaf)
	if err != nil {
		return Identity{}, &Refusal{Foreign, err}
	}
	if err := t.CheckStanding(leaf); err != nil {
		return Identity{}, err
	}
	_, err = leaf.Verify(x509.VerifyOptions{Roots: t.pool, KeyUsages: []x509.ExtKeyUsage{usage}})
	if err == nil {
		return id, nil
	}
	reason := Foreign
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		reason = Expired
	}
	return Identity{}, &Refusal{reason, fmt.Errorf("a certificate for %s: %w", id, err)}
}

// CheckStanding refuses a certificate that has been revoked, or whose authority has been retired.
// It checks no signature, and so is cheap enough to ask of an open connection again and again.
func (t *Trust) CheckStanding(leaf *x509.Certificate) error {
	id, err := named(leaf)
	switch {
	case err != nil:
		return &Refusal{Foreign, err}
	case slices.Contains(t.Revoked, leaf.URIs[0].String()):
		return &Refusal{Revoked, fmt.Errorf("this certificate of %s has been revoked", id)}
	case slices.ContainsFunc(t.Retired, func(authority *x509.Certificate) bool { return bytes.Equal(authority.RawSubject, leaf.RawIssuer) }):
		return &Refusal{Retired, fmt.Errorf("%s has a certificate from authority %d, which has been retired", id, issuerOf(leaf))}
	}
	return nil
}

// A Pass is what a door remembers of a handshake, to tell later whether it still holds.
type Pass struct {
	authority   uint16
	resumed     bool
	withdrawals uint32
}

// PassOf takes a handshake that began no earlier than t was current.
func (t *Trust) PassOf(state tls.ConnectionState) Pass {
	return Pass{uint16(issuerOf(state.PeerCertificates[0])), state.DidResume, uint32(t.withdrawals())}
}

// Honours reports whether a connection may stay. One that came with a ticket must go
// after any withdrawal, since whoever was shut out may have forged the ticket.
func (t *Trust) Honours(p Pass) bool {
	return int(p.authority) >= NumberOf(t.Authorities[0]) && (!p.resumed || int(p.withdrawals) == t.withdrawals())
}

// Behind reports whether a connection's certificate is from an earlier authority than the newest.
func (t *Trust) Behind(p Pass) bool { return int(p.authority) < NumberOf(t.Newest()) }
