package identity

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdsa"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	"github.com/tollgate-clearing/tollgate/internal/server/atomicfile"
)

const (
	// A key encrypts new tickets until it is newKeyAfter old, and decrypts until it is keyLife old.
	// TLS allows a ticket no longer.
	newKeyAfter = 24 * time.Hour
	keyLife     = 7 * 24 * time.Hour
	// keySkew is how far ahead the clock of a key's maker may be.
	keySkew = time.Hour
	// maxKeys bounds what a false ticket costs, since each key is tried. The oldest go first.
	maxKeys = 16
)

// noTicket is given where TLS insists on a ticket. No key decrypts it.
var noTicket = []byte{0}

// Tickets are the keys of a cluster's TLS session tickets. With a ticket from any door, a terminal
// connects to any other for a third of the processor time, even after every server has restarted.
//
// Whoever has a key can pose as any terminal at a door. So keys are random, are derived from
// nothing that lasts, expire, and never speak for an operator. journal/handshakes.md has the design.
//
// Invariant: a key is used, kept and passed on only under the Trust.withdrawals that it was made under.
// Otherwise: A revokes a server and makes a key, B has not heard yet and takes it, and the thief gets it from B.
type Tickets struct {
	keeper *Keeper
	path   string
	off    func() bool

	mu   sync.Mutex // is held while the file is written, so handshakes do not take it
	ring atomic.Pointer[ring]
}

// A ring does not change.
type ring struct {
	withdrawals int64
	keys        []ticketKey // newest first; there is at least one
	crypt       tls.Config  // has their secrets
}

type ticketKey struct {
	Made        int64 // in Unix seconds
	Withdrawals int64
	Secret      [32]byte
}

func (k ticketKey) age() time.Duration { return time.Since(time.Unix(k.Made, 0)) }
func (k ticketKey) useless() bool      { return k.age() >= keyLife || k.age() < -keySkew }

// OpenTickets returns the keys in a file. If it cannot be read, it starts with a new key, and the
// other servers have the rest. While off returns true, no ticket is given or honoured.
func (k *Keeper) OpenTickets(path string, off func() bool) *Tickets {
	t := &Tickets{keeper: k, path: path, off: off}
	keys, _ := t.read()
	t.ring.Store(newRing(keys, k.Trust()))
	return t
}

// newRing keeps the keys that are of use, and adds one if none is fit for new tickets.
func newRing(keys []ticketKey, trust *Trust) *ring {
	withdrawals := int64(trust.withdrawals())
	keys = slices.DeleteFunc(slices.Clone(keys), func(k ticketKey) bool { return k.useless() || k.Withdrawals != withdrawals })
	if !slices.ContainsFunc(keys, func(k ticketKey) bool { return k.age() < newKeyAfter }) {
		key := ticketKey{Made: time.Now().Unix(), Withdrawals: withdrawals}
		rand.Read(key.Secret[:])
		keys = append(keys, key)
	}
	slices.SortFunc(keys, func(a, b ticketKey) int {
		return cmp.Or(cmp.Compare(b.Made, a.Made), bytes.Compare(a.Secret[:], b.Secret[:]))
	})
	keys = slices.Compact(keys)
	r := &ring{withdrawals: withdrawals, keys: keys[:min(len(keys), maxKeys)]}
	var secrets [][32]byte
	for _, key := range r.keys {
		secrets = append(secrets, key.Secret)
	}
	r.crypt.SetSessionTicketKeys(secrets)
	return r
}

// Trust returns whom the server trusts now.
func (t *Tickets) Trust() *Trust { return t.keeper.Trust() }

// Rotate drops the keys that have expired, makes one if that is due, and writes the file.
// Call it many times a day, and then Swap with every other server.
func (t *Tickets) Rotate() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ring.Store(newRing(t.ring.Load().keys, t.Trust()))
	return t.write()
}

// Swap gives all the keys to another server of the cluster, which is calling Swap too, and takes all of its.
// Its certificate is checked again at each step, since it may have been withdrawn after the handshake.
func (t *Tickets) Swap(server io.ReadWriter, its *x509.Certificate) error {
	ours := t.ring.Load()
	if err := t.Trust().CheckStanding(its); err != nil {
		return err
	}
	var theirs [maxKeys]ticketKey
	if _, err := server.Write(ours.encode()); err != nil {
		return err
	}
	if err := binary.Read(server, binary.BigEndian, &theirs); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	before, trust := t.ring.Load(), t.Trust()
	if err := trust.CheckStanding(its); err != nil {
		return err
	}
	after := newRing(slices.Concat(before.keys, theirs[:]), trust)
	if slices.Equal(before.keys, after.keys) {
		return nil
	}
	t.ring.Store(after)
	return t.write()
}

// encode fills the spare places with keys that expired long ago.
func (r *ring) encode() []byte {
	var keys [maxKeys]ticketKey
	copy(keys[:], r.keys)
	encoded, _ := binary.Append(nil, binary.BigEndian, &keys) // fails only for a type of no fixed size
	return encoded
}

func (t *Tickets) write() error {
	lock, err := t.fileCipher()
	if err != nil {
		return err
	}
	return atomicfile.Write(t.path, lock.Seal(nil, nil, t.ring.Load().encode(), nil), 0o600)
}

func (t *Tickets) read() ([]ticketKey, error) {
	sealed, readErr := os.ReadFile(t.path)
	lock, err := t.fileCipher()
	if err := errors.Join(readErr, err); err != nil {
		return nil, err
	}
	encoded, err := lock.Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, err
	}
	keys := make([]ticketKey, maxKeys)
	_, err = binary.Decode(encoded, binary.BigEndian, keys)
	return keys, err
}

// fileCipher depends on the server's own key, so that a copy of its data folder is no way in.
func (t *Tickets) fileCipher() (cipher.AEAD, error) {
	own, ok := t.keeper.Current().pair.PrivateKey.(*ecdsa.PrivateKey)
	if !ok {
		return nil, errors.New("the server's key is not ECDSA")
	}
	secret, err := own.Bytes()
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Key(sha256.New, secret, nil, "tollgate ticket keys", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// DoorTLS is Keeper.DoorTLS with tickets for terminals and gateways. The settings are for one handshake,
// and keep to one ring, so that a ticket under a withdrawn key cannot earn one under a new key.
//
// A ticket holds the certificate that was verified when the first ticket was earned. So crypto/tls
// still refuses one that has expired, and the door still learns whom to look up among the revoked.
func (t *Tickets) DoorTLS() *tls.Config {
	config := t.keeper.DoorTLS()
	config.SessionTicketsDisabled = false
	ring := t.ring.Load()
	off := t.off() || ring.withdrawals != int64(t.Trust().withdrawals()) // until Rotate
	label := clientcore.TicketLabel(int(ring.withdrawals))
	config.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		if off || checkResumer(state) != nil {
			return noTicket, nil
		}
		ticket, err := ring.crypt.EncryptTicket(state, session)
		return slices.Concat(label, ticket), err
	}
	config.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		if off {
			return nil, nil
		}
		return ring.crypt.DecryptTicket(bytes.TrimPrefix(ticket, label), state)
	}
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.DidResume {
			return checkResumer(state)
		}
		return verify(state)
	}
	return config
}

func checkResumer(state tls.ConnectionState) error {
	id, err := named(state.PeerCertificates[0])
	if err == nil && id.Role != RoleTerminal && id.Role != RoleGateway {
		return &Refusal{ForgedTicket, fmt.Errorf("a ticket names %s, who is never given one: a ticket key has been stolen", id)}
	}
	return err
}
