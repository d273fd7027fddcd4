package identity

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A bundle is a server whose files can be replaced.
type bundle struct {
	*Keeper
	t *testing.T
}

func bundleOf(t *testing.T, ca *Authority, id Identity) bundle {
	dir := t.TempDir()
	ok(t, must(ca.Issue(id)).Save(dir))
	return bundle{must(Keep(dir)), t}
}

func (b bundle) install(files interface{ Save(string) error }) {
	ok(b.t, files.Save(b.dir))
	b.checked = time.Time{}
	b.Current()
}

func (b bundle) tickets() *Tickets {
	return b.OpenTickets(filepath.Join(b.t.TempDir(), "keys"), func() bool { return false })
}

// careless returns settings that trust any server, so that only the server can refuse.
func careless(c *Credentials) *tls.Config {
	config := c.ClientTLS()
	config.InsecureSkipVerify = true
	config.VerifyConnection = nil
	return config
}

func refusedAs(t *testing.T, who string, listen, dial *tls.Config, want Reason) {
	t.Helper()
	if _, err := handshake(listen, dial); err == nil || ReasonOf(err) != want {
		t.Errorf("%s got %v, and should be refused as %s", who, err, want)
	}
}

func TestBothAuthoritiesPassUntilTheOldIsRetired(t *testing.T) {
	first := must(NewAuthority("c1"))
	second := must(first.Successor())
	server, old, renewed := bundleOf(t, first, Server(1)), must(first.Issue(till)), must(second.Issue(till))
	refusedAs(t, "a new certificate, too early", server.DoorTLS(), renewed.ClientTLS(), Foreign)

	server.install(second.Trust())
	must(handshake(server.DoorTLS(), old.ClientTLS()))
	must(handshake(server.DoorTLS(), renewed.ClientTLS()))
	server.install(must(second.Issue(Server(1))))
	must(handshake(server.DoorTLS(), renewed.ClientTLS()))

	server.install(must(second.Retire()).Trust())
	must(handshake(server.DoorTLS(), renewed.ClientTLS()))
	refusedAs(t, "an old certificate", server.DoorTLS(), careless(old), Retired)
	if kept := server.Trust().Retired; len(kept) != 1 || !kept[0].Equal(first.Trust().Newest()) {
		t.Errorf("ca.pem keeps %d retired authorities, and should keep the first", len(kept))
	}

	server.install(second.Trust())
	refusedAs(t, "an old certificate, after a stale ca.pem was copied", server.DoorTLS(), careless(old), Retired)
	if server.Refused() == nil {
		t.Error("the stale ca.pem is not reported")
	}
}

func TestOnlyTheNewestKeyIsKept(t *testing.T) {
	dir := t.TempDir()
	first := must(NewAuthority("c1"))
	ok(t, first.Save(dir))
	ok(t, must(first.Successor()).Save(dir))
	if keys := must(filepath.Glob(filepath.Join(dir, "*key*"))); len(keys) != 1 || must(must(LoadAuthority(dir)).Issue(till)).Issuer() != 2 {
		t.Errorf("the folder holds %q", keys)
	}
}

func TestARevokedServerIsRefusedEverywhereAndItsSuccessorIsNot(t *testing.T) {
	ca := must(NewAuthority("c1"))
	honest := bundleOf(t, ca, Server(1))
	for range 2 {
		before, thief := ca, must(ca.Issue(Server(2)))
		ca = must(ca.Revoke(2))
		honest.install(ca.Trust())
		honest.install(before.Trust()) // a stale copy
		refusedAs(t, "a thief who calls", honest.PeerTLS(), thief.ClientTLS(), Revoked)
		refusedAs(t, "a thief who answers", thief.Keeper().PeerTLS(), honest.DialTLS(2), Revoked)
		refusedAs(t, "a thief's door", thief.Keeper().DoorTLS(), must(ca.Issue(till)).ClientTLS(), Revoked)
		must(handshake(honest.PeerTLS(), must(ca.Issue(Server(2))).ClientTLS()))
	}
}

func TestNoTicketOutlivesAWithdrawal(t *testing.T) {
	first := must(NewAuthority("c1"))
	second := must(first.Successor())
	for name, withdrawn := range map[string]*Authority{"revoked": must(second.Revoke(3)), "retired": must(second.Retire())} {
		one, two := bundleOf(t, second, Server(1)), bundleOf(t, second, Server(2))
		door, slow, thief := one.tickets(), two.tickets(), ticketsOf(t, first, 3)
		thief.keeper.current.trust = second.trust
		forged := ticketKeeper(second, till)
		forge := func() {
			forged.ClientSessionCache.Put(ServerName, nil)
			ok(t, call(thief.DoorTLS(), forged).err)
		}
		swap(t, door, thief)
		forge()
		early, before := door.DoorTLS(), door.Trust()
		expect(t, name+", at first", door, forged, "resumed")

		one.install(withdrawn.Trust())
		forge()
		expect(t, name+", at once", door, forged, "full")
		ok(t, door.Rotate())
		forge()
		expect(t, name+", with new keys", door, forged, "full")
		expect(t, name+", with a ticket from then", door, forged, "resumed")

		forge()
		late := call(early, forged)
		if !late.state.DidResume || door.Trust().Honours(before.PassOf(late.state)) {
			t.Errorf("%s: a connection that was resumed just before may stay", name)
		}
		expect(t, name+", with the ticket that that connection earned", door, forged, "full")

		swap(t, door, slow)
		swap(t, slow, thief)
		if slices.Contains(slow.ring.Load().keys, door.ring.Load().keys[0]) {
			t.Errorf("%s: a server that still trusts the thief has the new key", name)
		}
		var told strings.Builder
		silent := struct {
			io.Reader
			io.Writer
		}{strings.NewReader(""), &told}
		if err := door.Swap(silent, leafOf(thief.keeper.Current())); err == nil || told.Len() > 0 {
			t.Errorf("%s: a thief who connected in time was told the keys", name)
		}
	}
}

// A company has an authority that signs whatever it is asked to.
type company struct {
	key  *ecdsa.PrivateKey
	cert *x509.Certificate
}

func authorityTemplate(subject pkix.Name) *x509.Certificate {
	template := newTemplate(subject, 48*time.Hour)
	template.IsCA = true
	template.KeyUsage = x509.KeyUsageCertSign
	return template
}

func newCompany() company {
	c := company{must(newKey()), authorityTemplate(pkix.Name{CommonName: "Acme"})}
	c.cert = c.sign(c.cert, c.key.Public())
	return c
}

func (c company) sign(template *x509.Certificate, key any) *x509.Certificate {
	return must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, template, c.cert, key, c.key))))
}

func (c company) answer(text []byte, change func(*x509.Certificate)) []byte {
	block, _ := pem.Decode(text)
	request := must(x509.ParseCertificateRequest(block.Bytes))
	template := authorityTemplate(request.Subject)
	change(template)
	return EncodeCertificates(c.sign(template, request.PublicKey).Raw, c.cert.Raw)
}

func TestNothingElseThatACompanySignsPasses(t *testing.T) {
	dir, acme, first := t.TempDir(), newCompany(), must(NewAuthority("c1"))
	ca := must(must(first.SignedSuccessor(dir, acme.answer(must(first.RequestSuccessor(dir)), func(*x509.Certificate) {}))).Retire())
	server, operator := bundleOf(t, ca, Server(1)), must(ca.Issue(Operator(1)))
	must(handshake(server.DoorTLS(), operator.ClientTLS()))
	if operator.Expires.After(ca.Trust().Newest().NotAfter) {
		t.Error("a certificate outlasts its authority")
	}

	companys := operator.ClientTLS()
	companys.RootCAs = x509.NewCertPool()
	companys.RootCAs.AddCert(acme.cert)
	must(handshake(server.DoorTLS(), companys))

	// Each of these is a good operator's certificate in all but its signer.
	namesake := company{key: must(newKey())}
	namesake.cert = acme.sign(authorityTemplate(ca.Trust().Newest().Subject), namesake.key.Public())
	for name, signer := range map[string]company{"the company": acme, "another authority of the company's, with our name": namesake} {
		forged := *operator
		template := *leafOf(operator)
		forged.pair.Certificate = [][]byte{signer.sign(&template, template.PublicKey).Raw, signer.cert.Raw, acme.cert.Raw}
		refusedAs(t, "a certificate from "+name, server.DoorTLS(), forged.ClientTLS(), Foreign)
	}
	if _, err := ParseTrust(EncodeCertificates(ca.Trust().Newest().Raw, acme.cert.Raw)); err == nil {
		t.Error("a ca.pem with the company's own authority was taken")
	}
}

func TestAnUnfitAnswerFromACompanyIsRefused(t *testing.T) {
	dir, acme, first := t.TempDir(), newCompany(), must(NewAuthority("c1"))
	if _, err := first.SignedSuccessor(dir, nil); err == nil || !strings.Contains(err.Error(), "asked for") {
		t.Errorf("with no request: %v", err)
	}
	request := must(first.RequestSuccessor(dir))
	for want, answer := range map[string][]byte{
		"no certificate":      nil,
		"not a certificate":   request,
		"not for the key":     EncodeCertificates(acme.cert.Raw),
		"common name":         acme.answer(request, func(c *x509.Certificate) { c.Subject.CommonName = "payments" }),
		"CA:TRUE":             acme.answer(request, func(c *x509.Certificate) { c.IsCA = false }),
		"expired":             acme.answer(request, func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Hour) }),
		"not permitted":       acme.answer(request, func(c *x509.Certificate) { c.PermittedDNSDomains = []string{"acme.example"} }),
		"incompatible key us": acme.answer(request, func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} }),
	} {
		if _, err := first.SignedSuccessor(dir, answer); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, which should say %q", err, want)
		}
	}
}

func TestARequestChoosesOnlyItsKey(t *testing.T) {
	encode := func(der []byte) []byte {
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: der})
	}
	greedy := &x509.CertificateRequest{
		Subject: pkix.Name{CommonName: "operator 0.1", SerialNumber: "9"}, DNSNames: []string{ServerName}, URIs: []*url.URL{Operator(1).uri("c1")},
		ExtraExtensions: []pkix.Extension{{Id: []int{2, 5, 29, 19}, Value: []byte{0x30, 3, 1, 1, 0xff}}}, // CA:TRUE
	}
	ca, key := must(NewAuthority("c1")), must(newKey())
	der := must(x509.CreateCertificateRequest(rand.Reader, greedy, key))
	got, want := must(ca.Certify(till, must(RequestedKey(encode(der))))).pair.Leaf, leafOf(must(ca.Issue(till)))
	sameExtension := func(a, b pkix.Extension) bool { return a.Id.Equal(b.Id) && slices.Equal(a.Value, b.Value) }
	if !key.PublicKey.Equal(got.PublicKey) || !slices.Equal(got.RawSubject, want.RawSubject) || !slices.EqualFunc(got.Extensions, want.Extensions, sameExtension) {
		t.Errorf("the certificate is for %s %v", got.Subject, got.URIs)
	}

	der[len(der)-1] ^= 1
	costly := must(x509.CreateCertificateRequest(rand.Reader, greedy, must(ecdsa.GenerateKey(elliptic.P521(), rand.Reader))))
	for name, text := range map[string][]byte{"empty": nil, "not signed": encode(der), "P-521": encode(costly), "a certificate": EncodeCertificates(got.Raw)} {
		if _, err := RequestedKey(text); err == nil {
			t.Errorf("a request that is %s was taken", name)
		}
	}
}

func TestAskingAgainKeepsTheKey(t *testing.T) {
	dir := t.TempDir()
	if !must(RequestedKey(must(Request(dir)))).Equal(must(RequestedKey(must(Request(dir))))) {
		t.Error("the key changed")
	}
	ok(t, must(must(NewAuthority("c1")).Certify(till, &must(newKey()).PublicKey)).Save(dir))
	if _, err := os.Stat(filepath.Join(dir, KeyFile)); !errors.Is(err, os.ErrNotExist) {
		t.Error("a key stayed beside another key's certificate")
	}
}

func TestEachFailureHasItsReason(t *testing.T) {
	ca := must(NewAuthority("c1"))
	server, terminal := must(ca.Issue(Server(1))).Keeper(), must(ca.Issue(till))
	anonymous := terminal.ClientTLS()
	anonymous.GetClientCertificate = nil
	refusedAs(t, "a caller with no certificate", server.DoorTLS(), anonymous, NoCertificate)
	refusedAs(t, "a terminal at the peer port", server.PeerTLS(), terminal.ClientTLS(), WrongPort)
	reader := must(ca.Issue(Identity{Role: RoleReader, Terminal: Operator(2).Terminal}))
	refusedAs(t, "a reader who wants a profile", server.MonitorTLS(), reader.ClientTLS(), WrongPort)
	terminal.pair.PrivateKey = must(newKey())
	refusedAs(t, "a copied certificate", server.DoorTLS(), terminal.ClientTLS(), WrongKey)
	ca.Validity = -time.Hour
	refusedAs(t, "an expired certificate", server.DoorTLS(), must(ca.Issue(till)).ClientTLS(), Expired)
}

func leafOf(c *Credentials) *x509.Certificate {
	return must(x509.ParseCertificate(c.pair.Certificate[0]))
}

func TestOnlyTheAuthoritysWithdrawalsAreLearnt(t *testing.T) {
	ca := must(NewAuthority("c1"))
	server, thief := bundleOf(t, ca, Server(1)), must(ca.Issue(Server(2)))
	shown := func(trust *Trust) bool {
		text := trust.text()
		ok(t, server.SwapTrust(struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(append(binary.BigEndian.AppendUint32(nil, uint32(len(text))), text...)), io.Discard}))
		return server.Trust().withdrawals() > 0
	}
	revoked := must(ca.Revoke(2))
	altered := *revoked.trust
	altered.Revoked = []string{ca.uriOf(Server(3)).String()}
	if shown(&altered) || shown(must(must(ca.Successor()).Revoke(3)).trust) || shown(must(must(NewAuthority("c1")).Revoke(3)).trust) {
		t.Fatal("it took up what its authority had not signed")
	}
	shown(revoked.trust)
	shown(ca.trust)
	server.install(must(ca.Issue(Server(1)))) // with the old file again
	refusedAs(t, "the thief", server.PeerTLS(), thief.ClientTLS(), Revoked)

	server.install(must(ca.Successor()).trust)
	if server.Refused() != nil || server.Trust().withdrawals() != 0 {
		t.Error("what a stolen authority may have signed outlasts its rotation")
	}
}

func TestWithdrawalsAreLearntAndPassedOnAcrossARotationButNoAuthorityIs(t *testing.T) {
	ca := must(NewAuthority("c1"))
	for when, after := range map[string]*Authority{
		"before": must(must(ca.Revoke(2)).Successor()),
		"during": must(must(ca.Successor()).WithKeyOf(ca).Revoke(2)),
	} {
		first, second := bundleOf(t, ca, Server(1)), bundleOf(t, ca, Server(3))
		first.learn(must(ParseTrust(after.trust.text())))
		second.learn(first.signed())
		if trust := second.Trust(); len(trust.Revoked) != 1 || len(trust.Authorities) != 1 {
			t.Errorf("of a revocation %s it, a server learnt %q, and has %d authorities", when, trust.Revoked, len(trust.Authorities))
		}
	}
}

// A renewal replaces two files, and so does the copy that takes it to the server. Either may be first.
func TestAServerStartsInTheMiddleOfARenewal(t *testing.T) {
	ca := must(NewAuthority("cluster"))
	for _, order := range [][2]string{{KeyFile, CertificateFile}, {CertificateFile, KeyFile}} {
		dir, source := t.TempDir(), t.TempDir()
		renewed := must(ca.Issue(Server(1)))
		ok(t, must(ca.Issue(Server(1))).Save(dir))
		ok(t, renewed.Save(source))
		arrive := func(name string) { ok(t, os.Rename(filepath.Join(source, name), filepath.Join(dir, name))) }

		arrive(order[0])
		keeper, err := Keep(dir)
		if err != nil {
			t.Fatalf("with only the new %s: %v", order[0], err)
		}
		if _, err := handshake(keeper.DoorTLS(), must(ca.Issue(Operator(1))).ClientTLS()); err != nil {
			t.Errorf("with only the new %s, it cannot be called: %v", order[0], err)
		}
		if keeper.Refused() == nil {
			t.Errorf("with only the new %s, it reports no problem", order[0])
		}

		arrive(order[1])
		keeper.reload()
		if keeper.Refused() != nil || !leafOf(keeper.Current()).Equal(leafOf(renewed)) {
			t.Errorf("once %s has come too, it has not taken up the renewal: %v", order[1], keeper.Refused())
		}
	}
}
