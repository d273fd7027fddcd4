package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"testing"
	"time"
)

// below makes an authority whose own certificate is signed by parent, or by itself if that is nil.
// Unlike a real one it may have further authorities below it.
func below(parent *Authority, name string) *Authority {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := newTemplate(authoritySubject(name, 1), 2*time.Hour)
	template.IsCA = true
	template.KeyUsage = x509.KeyUsageCertSign
	signer, signerKey := template, key
	if parent != nil {
		signer, signerKey = parent.trust.Newest(), parent.key
	}
	der := must(x509.CreateCertificate(rand.Reader, template, signer, key.Public(), signerKey))
	return &Authority{Validity: time.Hour, trust: must(ParseTrust(EncodeCertificates(der))), key: key}
}

// If even a good chain is not followed, then nothing is computed with the keys of a bad one.
func TestOnlyTheFirstCertificateIsLookedAt(t *testing.T) {
	root := below(nil, "root")
	honest := must(root.Issue(Server(1))).Keeper()
	for issuer, admitted := range map[*Authority]bool{root: true, below(root, "middle"): false} {
		other := must(issuer.Issue(Server(2)))
		other.pair.Certificate = append(other.pair.Certificate, issuer.trust.Newest().Raw)
		other.trust = root.trust
		_, calling := handshake(honest.PeerTLS(), other.ClientTLS())
		_, answering := handshake(other.Keeper().PeerTLS(), honest.DialTLS(2))
		if (calling == nil) != admitted || (answering == nil) != admitted {
			t.Errorf("issued by %s: calling got %v, and answering %v", issuer.trust.Newest().Subject, calling, answering)
		}
	}
}

func TestATerminalCannotAnswerForAServer(t *testing.T) {
	ca := must(NewAuthority("c1"))
	listen := must(ca.Issue(Operator(1))).Keeper().PeerTLS()
	if _, err := handshake(listen, must(ca.Issue(Server(1))).Keeper().DialTLS(2)); err == nil {
		t.Error("the handshake succeeded")
	}
}
