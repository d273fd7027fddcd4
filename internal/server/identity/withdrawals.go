package identity

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"slices"
)

// A server's AuthorityFile may be old: nobody copied the new one, or its disk was put back. So servers show each
// other theirs. The authority signs it, since otherwise the thief of one server's key could revoke all the others.

const (
	// trustLabel begins what is signed. The key's other signatures are of what begins with the byte 0x30.
	trustLabel = "Tollgate trust 1\x00"
	// maxShown bounds the text that another server shows. It has room for thousands of revocations.
	maxShown = 1 << 20
	// maxSignatures bounds what it costs to check that text.
	maxSignatures = 4
)

// signedPart leaves out what servers do not need.
func (t *Trust) signedPart() *Trust {
	return &Trust{Authorities: t.Authorities, Retired: t.Retired, Revoked: t.Revoked}
}

func (t *Trust) digest() []byte {
	digest := sha256.Sum256(append([]byte(trustLabel), t.signedPart().text()...))
	return digest[:]
}

// Withdrawals counts the revoked servers and the retired authorities.
func (t *Trust) Withdrawals() uint32 { return uint32(t.withdrawals()) }

// Proof returns a text that lists those, and the authorities' signatures of it. Every caller gets the same bytes.
func (t *Trust) Proof() (text []byte, signatures [][]byte) {
	signed := cmp.Or(t.from, t)
	return signed.signedText(), signed.signatures
}

// sign adds a signature, if there is a key and anything to withdraw.
func (t *Trust) sign(key *ecdsa.PrivateKey) error {
	if key == nil || t.withdrawals() == 0 {
		return nil
	}
	signature, err := ecdsa.SignASN1(rand.Reader, key, t.digest())
	t.signatures = append(t.signatures, signature)
	return err
}

// withdrawsFrom reports whether t is what became of old, with more withdrawals, by the word of old's own newest authority.
// So what a thief of that authority signs stops counting once a rotation begins.
func (t *Trust) withdrawsFrom(old *Trust) bool {
	key, ok := old.Newest().PublicKey.(*ecdsa.PublicKey)
	if !ok || t.withdrawals() <= old.withdrawals() || len(t.signatures) > maxSignatures {
		return false
	}
	digest := t.digest()
	return t.follows(old) && slices.ContainsFunc(t.Authorities, old.Newest().Equal) &&
		slices.ContainsFunc(t.signatures, func(signature []byte) bool { return ecdsa.VerifyASN1(key, digest, signature) })
}

// within returns t without the authorities that old lacks, so that it can only shut callers out.
func (t *Trust) within(old *Trust) (*Trust, error) {
	unknown := func(authority *x509.Certificate) bool { return !slices.ContainsFunc(old.Authorities, authority.Equal) }
	return newTrust(slices.DeleteFunc(slices.Clone(t.Authorities), unknown), t.Retired, t.Revoked)
}

// signed returns the newest trust that the server has, as its authority signed it.
func (k *Keeper) signed() *Trust {
	k.Current()
	k.mu.Lock()
	defer k.mu.Unlock()
	return cmp.Or(k.learnt, k.current.trust)
}

// SwapTrust shows whom this server trusts to another, which is calling SwapTrust too, and takes up any withdrawals that it lacks.
func (k *Keeper) SwapTrust(server io.ReadWriter) error {
	trust := k.signed()
	shown := trust.signedPart()
	shown.signatures = trust.signatures
	text := shown.text()
	if _, err := server.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(text))), text...)); err != nil {
		return err
	}
	var size uint32
	if err := binary.Read(server, binary.BigEndian, &size); err != nil {
		return err
	}
	if size > maxShown {
		return fmt.Errorf("its %s has %d bytes", AuthorityFile, size)
	}
	text = make([]byte, size)
	if _, err := io.ReadFull(server, text); err != nil {
		return err
	}
	theirs, err := ParseTrust(text)
	if err == nil {
		k.learn(theirs)
	}
	return err
}

func (k *Keeper) learn(theirs *Trust) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.overlay(theirs) {
		k.noteInMemory()
		slog.Warn("another server has a newer ca.pem, whose withdrawals now hold here: copy it to this bundle", "trust_version", theirs.Version())
	}
}

// overlay takes up a trust's further withdrawals, if it has any that count.
func (k *Keeper) overlay(theirs *Trust) bool {
	ours := k.inUse().trust
	if !theirs.withdrawsFrom(ours) {
		return false
	}
	trust, err := theirs.within(ours)
	if err != nil {
		return false
	}
	trust.from = theirs
	informed := *k.current
	informed.trust = trust
	k.informed = &informed
	k.learnt = theirs
	return true
}

func (k *Keeper) inUse() *Credentials {
	if k.informed != nil {
		return k.informed
	}
	return k.current
}

// OnDisk returns the trust in the server's own file, without what it has learnt from others.
func (k *Keeper) OnDisk() *Trust {
	k.Current()
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.current.trust
}
