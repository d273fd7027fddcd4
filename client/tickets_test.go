package client_test

import (
	"bytes"
	"crypto/tls"
	"path/filepath"
	"testing"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/test/bufconn"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// resumesAt connects to a door, and takes its ticket.
func resumesAt(t *testing.T, door interface{ DoorTLS() *tls.Config }, caller credentials.TransportCredentials) bool {
	listener := bufconn.Listen(1 << 16)
	go func() {
		settings := door.DoorTLS()
		settings.NextProtos = []string{"h2"}
		tls.Server(must(listener.Accept()), settings).Write([]byte{0})
	}()
	conn, info, err := caller.ClientHandshake(t.Context(), client.ServerName, must(listener.Dial()))
	if err != nil {
		t.Fatal(err)
	}
	must(conn.Read([]byte{0}))
	return info.(credentials.TLSInfo).State.DidResume
}

func TestNoTicketIsUsedWhoseKeyARevokedServerMayHave(t *testing.T) {
	before := must(identity.NewAuthority("ours"))
	rotating := must(before.Successor())
	doorOf := func(a *identity.Authority) *identity.Tickets {
		return must(a.Issue(identity.Server(2))).Keeper().OpenTickets(filepath.Join(t.TempDir(), "keys"), func() bool { return false })
	}
	for withdrawal, after := range map[string]*identity.Authority{"revoked": must(rotating.Revoke(1)), "retired": must(rotating.Retire())} {
		folder := t.TempDir()
		if err := must(after.Issue(identity.Terminal(domain.Terminal(1, 1)))).Save(folder); err != nil {
			t.Fatal(err)
		}
		for cache, change := range map[string]func(*tls.Config){
			"as loaded": func(*tls.Config) {},
			"no cache":  func(c *tls.Config) { c.ClientSessionCache = nil },
			"its own":   func(c *tls.Config) { c.ClientSessionCache = tls.NewLRUClientSessionCache(1) },
		} {
			settings := must(client.LoadCredentials(folder))
			change(settings)
			caller, behind, informed := client.GRPCCredentials(settings), doorOf(rotating), doorOf(after)
			for range 2 { // the first gives it a ticket
				if resumesAt(t, behind, caller) {
					t.Errorf("%s, %s: it used a ticket from a server that had not heard", withdrawal, cache)
				}
			}
			if resumesAt(t, informed, caller) || !resumesAt(t, informed, caller) {
				t.Errorf("%s, %s: it did not use a ticket from a server that had heard", withdrawal, cache)
			}
		}
	}
}

// A relabeller has an honest door's ticket keys, and says that its tickets are from after a withdrawal.
type relabeller struct{ stolen *identity.Tickets }

func (r relabeller) DoorTLS() *tls.Config {
	settings, lie := r.stolen.DoorTLS(), clientcore.TicketLabel(1)
	wrap, unwrap := settings.WrapSession, settings.UnwrapSession
	settings.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		return append(lie, must(wrap(state, session))...), nil
	}
	settings.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		return unwrap(bytes.TrimPrefix(ticket, lie), state)
	}
	return settings
}

func TestAThiefCannotKeepASessionByRelabellingItsTicket(t *testing.T) {
	authority, folder := must(identity.NewAuthority("ours")), t.TempDir()
	if err := must(authority.Issue(identity.Terminal(domain.Terminal(1, 1)))).Save(folder); err != nil {
		t.Fatal(err)
	}
	settings := must(client.LoadCredentials(folder))
	settings.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	caller := client.GRPCCredentials(settings)
	honest := must(authority.Issue(identity.Server(2))).Keeper().OpenTickets(filepath.Join(t.TempDir(), "keys"), func() bool { return false })
	if resumesAt(t, honest, caller) || !resumesAt(t, relabeller{honest}, caller) {
		t.Fatal("the thief did not resume the honest door's session")
	}
	if err := must(authority.Revoke(1)).Trust().Save(folder); err != nil {
		t.Fatal(err)
	}
	if resumesAt(t, relabeller{honest}, caller) {
		t.Error("the thief resumed it again after its revocation")
	}
}
