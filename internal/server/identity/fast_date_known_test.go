//go:build knownissue

// Known issue: terminal-with-a-wrong-date-cannot-connect

package identity

import (
	"crypto/x509"
	"testing"
	"time"
)

// The server's certificate is a month old, and the terminal's date is a year fast.
func TestATerminalWhoseDateIsAYearFastTrustsAServer(t *testing.T) {
	authority, err := NewAuthority("c")
	if err != nil {
		t.Fatal(err)
	}
	server, err := authority.Issue(Server(1))
	if err != nil {
		t.Fatal(err)
	}
	leaf, _ := x509.ParseCertificate(server.pair.Certificate[0])
	if _, err := leaf.Verify(x509.VerifyOptions{Roots: authority.trust.pool, CurrentTime: time.Now().AddDate(1, 1, 0)}); err != nil {
		t.Error(err)
	}
}
