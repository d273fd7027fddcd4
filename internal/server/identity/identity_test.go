package identity

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// handshake returns whom the listener saw, or why either end gave up.
func handshake(listen, dial *tls.Config) (Identity, error) {
	listener := bufconn.Listen(1 << 14)
	defer listener.Close()
	dialled := make(chan error)
	go func() {
		dialled <- tls.Client(must(listener.Dial()), dial).Handshake()
	}()
	server := tls.Server(must(listener.Accept()), listen)
	if err := errors.Join(server.Handshake(), <-dialled); err != nil {
		return Identity{}, err
	}
	return Of(server.ConnectionState())
}

func TestEachPortAdmitsOnlyItsRoles(t *testing.T) {
	ca := must(NewAuthority("c1"))
	server := must(ca.Issue(Server(1))).Keeper()
	for _, test := range []struct {
		id                  Identity
		door, peer, monitor bool
	}{
		{id: Terminal(domain.Terminal(12, 3)), door: true},
		{id: Gateway(domain.Terminal(1<<32-1, 1<<32-1)), door: true},
		{id: Operator(1), door: true, monitor: true},
		{id: Server(2), peer: true},
	} {
		dial := must(ca.Issue(test.id)).ClientTLS()
		for listen, admitted := range map[*tls.Config]bool{
			server.DoorTLS(): test.door, server.PeerTLS(): test.peer, server.MonitorTLS(): test.monitor,
		} {
			if got, err := handshake(listen, dial); (err == nil) != admitted || admitted && got != test.id {
				t.Errorf("%s was seen as %v with error %v; should be admitted: %v", test.id, got, err, admitted)
			}
		}
	}
}

func TestImpostorsAreRefused(t *testing.T) {
	ca, other := must(NewAuthority("c1")), must(NewAuthority("c1"))
	server := must(ca.Issue(Server(1))).Keeper()
	terminal := must(ca.Issue(Terminal(domain.Terminal(1, 1))))
	foreign := must(other.Issue(terminal.Identity))
	foreign.trust = ca.trust
	anonymous := terminal.ClientTLS()
	anonymous.GetClientCertificate = nil
	wrongPeer := must(ca.Issue(Server(2))).Keeper().DialTLS(3)
	ca.Validity = -time.Hour
	expired := must(ca.Issue(terminal.Identity))

	for name, ends := range map[string][2]*tls.Config{
		"foreign certificate":      {server.DoorTLS(), foreign.ClientTLS()},
		"no certificate":           {server.DoorTLS(), anonymous},
		"expired certificate":      {server.DoorTLS(), expired.ClientTLS()},
		"terminal posing as door":  {terminal.Keeper().DoorTLS(), terminal.ClientTLS()},
		"another server answering": {server.PeerTLS(), wrongPeer},
	} {
		if _, err := handshake(ends[0], ends[1]); err == nil {
			t.Errorf("%s: the handshake succeeded", name)
		}
	}
}

func TestRolesAndNumbersMustAgree(t *testing.T) {
	for _, path := range []string{
		"/terminal/0/1", "/terminal/1/0", "/gateway/0/1", "/operator/1/1", "/operator/0/0",
		"/server/0/0", "/server/1/1", "/server/0/65537", "/king/1/1", "/terminal/1", "/terminal/1/x",
	} {
		if id, err := parsePath(path); err == nil {
			t.Errorf("%s was taken for %s", path, id)
		}
	}
}

func TestRenewalNeedsNoRestart(t *testing.T) {
	dir, authorityDir := t.TempDir(), t.TempDir()
	if err := must(NewAuthority("c1")).Save(authorityDir); err != nil {
		t.Fatal(err)
	}
	ca := must(LoadAuthority(authorityDir))
	install := func(id Identity, validity time.Duration) *Credentials {
		ca.Validity = validity
		c := must(ca.Issue(id))
		if err := errors.Join(c.Save(dir), os.Chtimes(filepath.Join(dir, KeyFile), c.Expires, c.Expires)); err != nil {
			t.Fatal(err)
		}
		return c
	}
	first := install(Server(1), time.Hour)
	keeper := must(Keep(dir))
	door := keeper.DoorTLS()
	served := func() (expires time.Time) {
		keeper.checked = time.Time{}
		dial := must(ca.Issue(Operator(1))).ClientTLS()
		dial.VerifyConnection = func(state tls.ConnectionState) error {
			expires = state.PeerCertificates[0].NotAfter
			return nil
		}
		must(handshake(door, dial))
		return expires
	}

	install(Server(2), 2*time.Hour)
	if !served().Equal(first.Expires) {
		t.Error("another server's certificate was taken up")
	}
	if renewed := install(Server(1), 3*time.Hour); !served().Equal(renewed.Expires) {
		t.Error("the renewed certificate was not taken up")
	}
}

func TestLoadRefusesAMixedFolder(t *testing.T) {
	dir := t.TempDir()
	c := must(must(NewAuthority("c1")).Issue(Operator(1)))
	c.trust = must(NewAuthority("c2")).trust
	if err := c.Save(dir); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), "issue a new one") {
		t.Errorf("got %v", err)
	}
}

func BenchmarkIssue(b *testing.B) {
	ca := must(NewAuthority("c1"))
	for b.Loop() {
		must(ca.Issue(Terminal(domain.Terminal(1, 1))))
	}
}

func TestClustersWithOneAuthorityAreToldApart(t *testing.T) {
	before := must(NewAuthority("c1"))
	after := before.For("c2", 1)
	server := func(ca *Authority, id domain.MachineID) *Keeper {
		dir := t.TempDir()
		if err := must(ca.Issue(Server(id))).Save(dir); err != nil {
			t.Fatal(err)
		}
		return must(Keep(dir))
	}
	terminal := func(ca *Authority) *tls.Config { return must(ca.Issue(Terminal(domain.Terminal(1, 1)))).ClientTLS() }
	for name, test := range map[string]struct {
		listen, dial *tls.Config
		admitted     bool
	}{
		"an old terminal at a new door": {server(after, 1).DoorTLS(), terminal(before), true},
		"a new terminal at an old door": {server(before, 1).DoorTLS(), terminal(after), false},
		"two new servers":               {server(after, 1).PeerTLS(), server(after, 2).DialTLS(1), true},
		"an old server calls a new":     {server(after, 1).PeerTLS(), must(before.Issue(Server(2))).ClientTLS(), false},
		"a new server calls an old":     {server(before, 1).PeerTLS(), server(after, 2).DialTLS(1), false},
	} {
		if _, err := handshake(test.listen, test.dial); (err == nil) != test.admitted {
			t.Errorf("%s: got error %v", name, err)
		}
	}
}

// A terminal whose date is fast sees what it would see of a thief with an expired key, so it must refuse both.
func TestAServerIsTrustedFromAYearBeforeItsCertificateUntilItsEnd(t *testing.T) {
	authority, err := NewAuthority("c")
	if err != nil {
		t.Fatal(err)
	}
	server, err := authority.Issue(Server(1))
	if err != nil {
		t.Fatal(err)
	}
	leaf, _ := x509.ParseCertificate(server.pair.Certificate[0])
	for date, trusted := range map[time.Time]bool{
		time.Now().AddDate(-1, 0, 0):   true,
		leaf.NotAfter:                  true,
		leaf.NotAfter.Add(time.Second): false,
	} {
		if _, err := leaf.Verify(x509.VerifyOptions{Roots: authority.trust.pool, CurrentTime: date}); (err == nil) != trusted {
			t.Errorf("at %v the error is %v, want trust to be %v", date, err, trusted)
		}
	}
}
