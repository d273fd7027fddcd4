package identity

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
)

// A warrant is a statement that the authority has signed, for one cluster. It shows that a call
// comes from the cluster's folder, which no operator's certificate does.
// It is the length of the signature in one byte, the signature, and the statement.

// warrantDigest is of a text that no certificate begins with.
func warrantDigest(cluster string, statement []byte) []byte {
	digest := sha256.Sum256(fmt.Appendf(nil, "Tollgate warrant for %s\n%s", cluster, statement))
	return digest[:]
}

// Warrant signs a statement for the cluster that the authority issues for.
func (a *Authority) Warrant(statement []byte) ([]byte, error) {
	a = a.current()
	return a.warrantBy(a.key, statement)
}

// Warrants is Warrant by each key that the authority has, since during a rotation a server may trust only the earlier.
func (a *Authority) Warrants(statement []byte) ([][]byte, error) {
	a = a.current()
	newest, err := a.warrantBy(a.key, statement)
	if err != nil || a.earlier == nil {
		return [][]byte{newest}, err
	}
	earlier, err := a.warrantBy(a.earlier, statement)
	return [][]byte{newest, earlier}, err
}

func (a *Authority) warrantBy(key *ecdsa.PrivateKey, statement []byte) ([]byte, error) {
	signature, err := ecdsa.SignASN1(rand.Reader, key, warrantDigest(a.issuedFor.cluster, statement))
	if err != nil {
		return nil, fmt.Errorf("sign a warrant: %w", err)
	}
	return slices.Concat([]byte{byte(len(signature))}, signature, statement), nil
}

// Warranted returns a warrant's statement, if an authority that is trusted signed it for this cluster.
func (k *Keeper) Warranted(warrant []byte) (statement []byte, ok bool) {
	if len(warrant) == 0 || int(warrant[0]) >= len(warrant) {
		return nil, false
	}
	end := 1 + int(warrant[0])
	signature, statement := warrant[1:end], warrant[end:]
	digest := warrantDigest(k.Cluster(), statement)
	for _, authority := range k.Trust().Authorities {
		if key, isECDSA := authority.PublicKey.(*ecdsa.PublicKey); isECDSA && ecdsa.VerifyASN1(key, digest, signature) {
			return statement, true
		}
	}
	return nil, false
}
