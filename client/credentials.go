package client

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
)

// ServerName is the name in every server's certificate, whatever its address.
const ServerName = "tollgate"

// LoadCredentials reads a folder made by `tollgate enrol`: ca.pem, cert.pem and key.pem.
func LoadCredentials(folder string) (*tls.Config, error) {
	cert, err := tls.LoadX509KeyPair(filepath.Join(folder, "cert.pem"), filepath.Join(folder, "key.pem"))
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	authority, err := os.ReadFile(filepath.Join(folder, "ca.pem"))
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("load credentials: %s holds no certificate", filepath.Join(folder, "ca.pem"))
	}
	return &tls.Config{
		Certificates: []tls.Certificate{cert},
		RootCAs:      roots,
		ServerName:   ServerName,
		MinVersion:   tls.VersionTLS13,
	}, nil
}

// keepTicket returns settings that keep the newest session ticket, unless the caller has a cache of
// its own. Every server honours it, which spares both ends most of a handshake.
func keepTicket(settings *tls.Config) *tls.Config {
	if settings == nil || settings.ClientSessionCache != nil {
		return settings
	}
	keeping := settings.Clone()
	keeping.ClientSessionCache = new(clientcore.Ticket)
	return keeping
}
