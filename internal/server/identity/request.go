package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

// Request returns a signing request for the key in a credentials folder. It makes the key if there is none.
func Request(dir string) ([]byte, error) {
	if err := atomicfile.MakeFolder(dir); err != nil {
		return nil, err
	}
	key, err := readOrMakeKey(filepath.Join(dir, KeyFile))
	if err != nil {
		return nil, err
	}
	return signingRequest(key, pkix.Name{CommonName: "Tollgate terminal"})
}

func signingRequest(key *ecdsa.PrivateKey, subject pkix.Name) ([]byte, error) {
	der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: subject}, key)
	if err != nil {
		return nil, fmt.Errorf("make a signing request: %w", err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: der}), nil
}

// RequestedKey returns the key in a signing request, which has proved that it holds the secret half.
// It returns nothing else, so the names and powers that a request asks for cannot reach a certificate.
func RequestedKey(text []byte) (*ecdsa.PublicKey, error) {
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, errors.New("it holds no signing request in PEM: make one with `tollgate request`")
	}
	request, err := x509.ParseCertificateRequest(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("its %.40q is not a signing request: make one with `tollgate request`", block.Type)
	}
	// Another kind of key could make each of its handshakes cost a door many times as much.
	key, ok := request.PublicKey.(*ecdsa.PublicKey)
	if !ok || key.Curve != elliptic.P256() {
		return nil, errors.New("its key is not ECDSA P-256: make one that is")
	}
	if err := request.CheckSignature(); err != nil {
		return nil, fmt.Errorf("it is not signed by its own key, so ask for it again: %w", err)
	}
	return key, nil
}
