package identity

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"time"
)

// receiptLabel begins what is signed for a receipt. The clients have it too.
//
// Invariant: a server's key signs only receipts and TLS 1.3 handshakes. What TLS signs begins with 64 spaces, and
// a certificate or a request for one with the byte 0x30. So no signature of one kind can pass for another.
const receiptLabel = "Tollgate receipt 1\x00"

// SignReceipt signs a statement with the server's key, and returns the certificate of that key.
// The statement's dates must be given, since no client accepts one that is outside the certificate's.
func (k *Keeper) SignReceipt(statement []byte, signed, decided time.Time) (signature, certificate []byte, _ error) {
	pair := &k.Current().pair
	leaf, err := x509.ParseCertificate(pair.Certificate[0])
	if err != nil {
		return nil, nil, err
	}
	if signed.Before(leaf.NotBefore) || signed.After(leaf.NotAfter) || decided.After(leaf.NotAfter) {
		return nil, nil, fmt.Errorf("its certificate, which ends on %s, does not cover the receipt's dates", leaf.NotAfter.Format(time.DateOnly))
	}
	digest := sha256.Sum256(append([]byte(receiptLabel), statement...))
	signature, err = pair.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	return signature, leaf.Raw, err
}

// SignReceipt is the keeper's.
func (t *Tickets) SignReceipt(statement []byte, signed, decided time.Time) (signature, certificate []byte, _ error) {
	return t.keeper.SignReceipt(statement, signed, decided)
}
