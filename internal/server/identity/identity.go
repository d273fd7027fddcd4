// Package identity says who is at the other end of a connection. It holds the
// cluster's own certificate authority, and the TLS settings of every port.
package identity

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"net/url"
	"strconv"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Role says what a certificate's holder may do.
type Role string

// A gateway is a terminal with higher limits. RoleOperator has every power that an operator can have.
const (
	RoleServer   Role = "server"
	RoleOperator Role = "operator"
	RoleGateway  Role = "gateway"
	RoleTerminal Role = "terminal"
)

// These operators have only some powers, which operator.Roles lists.
const (
	RoleReader   Role = "operator-read"
	RoleServers  Role = "operator-servers"
	RoleAccounts Role = "operator-accounts"
)

// Limited reports whether the role is that of an operator with only some powers.
func (r Role) Limited() bool { return r == RoleReader || r == RoleServers || r == RoleAccounts }

// An Identity is what a certificate names, in its one URI:
//
//	tollgate://CLUSTER/ROLE/MEMBER/NUMBER
//
// That of a server which has been revoked and issued anew ends in ?edition=N.
type Identity struct {
	Role     Role
	Terminal domain.TerminalID // zero for a server
	Server   domain.MachineID  // zero for everyone else
}

// Server returns a server's identity.
func Server(id domain.MachineID) Identity { return Identity{Role: RoleServer, Server: id} }

// Operator returns the identity of the operator with the given number, from 1.
func Operator(number uint32) Identity {
	return Identity{Role: RoleOperator, Terminal: domain.Terminal(0, number)}
}

// Gateway returns a gateway's identity.
func Gateway(id domain.TerminalID) Identity { return Identity{Role: RoleGateway, Terminal: id} }

// Terminal returns an ordinary terminal's identity.
func Terminal(id domain.TerminalID) Identity { return Identity{Role: RoleTerminal, Terminal: id} }

func (id Identity) String() string {
	if id.Role == RoleServer {
		return fmt.Sprintf("server %d", id.Server)
	}
	return fmt.Sprintf("%s %s", id.Role, id.Terminal)
}

// Of returns who is at the other end of a connection that was made with one of
// this package's TLS settings.
func Of(state tls.ConnectionState) (Identity, error) {
	if !state.HandshakeComplete || len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("the connection has no verified certificate")
	}
	return named(state.PeerCertificates[0])
}

// OnlyServer returns a client's settings that refuse every server but one.
func OnlyServer(settings *tls.Config, id domain.MachineID) *tls.Config {
	only := settings.Clone()
	only.VerifyConnection = func(state tls.ConnectionState) error {
		who, err := named(state.PeerCertificates[0])
		switch {
		case err != nil:
			return err
		case who != Server(id):
			return fmt.Errorf("server %d has that address: give every server the same cluster file", who.Server)
		case settings.VerifyConnection != nil:
			return settings.VerifyConnection(state)
		}
		return nil
	}
	return only
}

// EnrolledIn returns the first generation of the cluster that enrolled the caller on a connection that Of has accepted.
func EnrolledIn(state tls.ConnectionState) domain.Generation {
	return lineageOf(state.PeerCertificates[0]).generation
}

// check keeps roles and numbers in step, so that member 0 always means an operator.
func (id Identity) check() error {
	switch id.Role {
	case RoleServer:
		if id.Server == 0 || id.Terminal != 0 {
			return errors.New("servers are numbered from 1")
		}
	case RoleOperator, RoleReader, RoleServers, RoleAccounts:
		if !id.Terminal.Operator() || id.Server != 0 {
			return errors.New("operators belong to member 0 and are numbered from 1")
		}
	case RoleGateway, RoleTerminal:
		if id.Terminal.Member() == 0 || id.Terminal.Number() == 0 || id.Server != 0 {
			return fmt.Errorf("a %s's member and number both start at 1", id.Role)
		}
	default:
		return fmt.Errorf("unknown role %q: use terminal, gateway, operator or server", id.Role)
	}
	return nil
}

const scheme = "tollgate"

func (id Identity) uri(cluster string) *url.URL {
	number := id.Terminal.Number()
	if id.Role == RoleServer {
		number = uint32(id.Server)
	}
	return &url.URL{Scheme: scheme, Host: cluster, Path: fmt.Sprintf("/%s/%d/%d", id.Role, id.Terminal.Member(), number)}
}

// A lineage tells apart the clusters that share an authority, because one replaced another. A certificate
// has the first generation of the cluster that it was issued for as its subject's serial number, unless that is 0.
type lineage struct {
	cluster    string
	generation domain.Generation
}

// lineageOf takes a certificate that named has accepted.
func lineageOf(cert *x509.Certificate) lineage {
	generation, _ := strconv.ParseUint(cert.Subject.SerialNumber, 10, 32)
	return lineage{cert.URIs[0].Host, domain.Generation(generation)}
}

func named(cert *x509.Certificate) (Identity, error) {
	if len(cert.URIs) != 1 || cert.URIs[0].Scheme != scheme {
		return Identity{}, fmt.Errorf("certificate %q is not Tollgate's: get one from `tollgate enrol`", cert.Subject.CommonName)
	}
	id, err := parsePath(cert.URIs[0].Path)
	if err != nil {
		return Identity{}, fmt.Errorf("certificate for %s: %w", cert.URIs[0], err)
	}
	return id, nil
}

func parsePath(path string) (Identity, error) {
	parts := strings.Split(strings.TrimPrefix(path, "/"), "/")
	if len(parts) != 3 {
		return Identity{}, errors.New("it names no role, member and number")
	}
	member, memberErr := strconv.ParseUint(parts[1], 10, 32)
	number, numberErr := strconv.ParseUint(parts[2], 10, 32)
	if err := errors.Join(memberErr, numberErr); err != nil {
		return Identity{}, err
	}
	id := Identity{Role: Role(parts[0]), Terminal: domain.Terminal(domain.MemberID(member), uint32(number))}
	if id.Role == RoleServer && member == 0 && number <= math.MaxUint16 {
		id = Server(domain.MachineID(number))
	}
	return id, id.check()
}
