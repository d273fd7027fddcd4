package identity

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// ServerName is in every server's certificate, so that a client can check a
// server at any address.
const ServerName = "tollgate"

// baseTLS leaves out the post-quantum exchange, which costs every handshake. journal/handshakes.md
// has the figures. Only Tickets.DoorTLS gives session tickets.
func baseTLS() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		CurvePreferences:       []tls.CurveID{tls.X25519, tls.CurveP256},
		SessionTicketsDisabled: true,
	}
}

// ClientTLS returns the settings for calling any door of the cluster.
func (c *Credentials) ClientTLS() *tls.Config {
	config := baseTLS()
	config.SessionTicketsDisabled = false // but it keeps none without a ClientSessionCache
	config.ServerName = ServerName
	config.RootCAs = c.trust.pool
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.pair, nil }
	config.VerifyConnection = func(state tls.ConnectionState) error { return c.trust.CheckStanding(state.PeerCertificates[0]) }
	if c.follows != nil {
		c.follow(config)
	}
	return config
}

// DoorTLS returns the settings of the door, which admits everyone but servers.
func (k *Keeper) DoorTLS() *tls.Config {
	return k.listenTLS("the door", RoleTerminal, RoleGateway, RoleOperator, RoleReader, RoleServers, RoleAccounts)
}

// PeerTLS returns the settings of the peer port, which admits only servers.
func (k *Keeper) PeerTLS() *tls.Config { return k.listenTLS("the peer port", RoleServer) }

// MonitorTLS returns the settings of a port that admits only operators who run servers.
func (k *Keeper) MonitorTLS() *tls.Config {
	return k.listenTLS("the monitor port", RoleOperator, RoleServers)
}

// DialTLS returns the settings for calling one server's peer port. The
// handshake fails if another server answers at its address.
func (k *Keeper) DialTLS(peer domain.MachineID) *tls.Config {
	config := k.Current().ClientTLS()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &k.Current().pair, nil
	}
	config.InsecureSkipVerify = true // in favour of Trust.verify
	config.VerifyConnection = func(state tls.ConnectionState) error {
		id, err := k.Current().verify(state, x509.ExtKeyUsageServerAuth)
		if err == nil && id != Server(peer) {
			return fmt.Errorf("%s answered in place of server %d: check the addresses in the cluster file", id, peer)
		}
		return err
	}
	return config
}

// listenTLS names the authorities that are trusted now. So a port whose callers heed that needs new settings for each connection.
func (k *Keeper) listenTLS(port string, admitted ...Role) *tls.Config {
	config := baseTLS()
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &k.Current().pair, nil }
	config.ClientAuth = tls.RequireAnyClientCert // which Trust.verify checks
	config.ClientCAs = k.Trust().pool            // tells a caller which certificate to offer
	config.VerifyConnection = func(state tls.ConnectionState) error {
		id, err := k.Current().verify(state, x509.ExtKeyUsageClientAuth)
		if err == nil && !slices.Contains(admitted, id.Role) {
			return &Refusal{WrongPort, fmt.Errorf("%s does not admit %s", port, id)}
		}
		return err
	}
	return config
}

// verify is Trust.verify for a server, which must also tell its cluster from others with the same authority.
// It takes terminals that were enrolled in the clusters before its own, and nobody of those after.
func (c *Credentials) verify(state tls.ConnectionState, usage x509.ExtKeyUsage) (Identity, error) {
	id, err := c.trust.verify(state.PeerCertificates[0], usage) // TLS has refused a handshake without one
	if err != nil {
		return Identity{}, err
	}
	switch theirs := lineageOf(state.PeerCertificates[0]); {
	case theirs.generation > c.issuedFor.generation:
		return Identity{}, &Refusal{Foreign, fmt.Errorf("%s is of cluster %s, which has replaced this one: stop this server for good", id, theirs.cluster)}
	case id.Role == RoleServer && theirs != c.issuedFor:
		return Identity{}, &Refusal{Foreign, fmt.Errorf("%s is of cluster %s, which this one has replaced: stop it for good", id, theirs.cluster)}
	}
	return id, nil
}
