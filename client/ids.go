package client

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A Terminal is a member and a number within it, written "12.3". Operators are
// member 0. Where a terminal may be left out, the zero value means the caller.
type Terminal struct{ Member, Number uint32 }

func (t Terminal) String() string { return fmt.Sprintf("%d.%d", t.Member, t.Number) }

// ParseTerminal reads what String writes.
func ParseTerminal(s string) (Terminal, error) {
	member, number, _ := strings.Cut(s, ".")
	m, errM := strconv.ParseUint(member, 10, 32)
	n, errN := strconv.ParseUint(number, 10, 32)
	if errM != nil || errN != nil || n == 0 {
		return Terminal{}, refusal(Malformed, "%q is not a terminal: write MEMBER.NUMBER, as in 12.3", s)
	}
	return Terminal{uint32(m), uint32(n)}, nil
}

// Member returns a whole member as a signer or voter, for which any of its gateways may vote. It is written "12.0".
func Member(member uint32) Terminal { return Terminal{Member: member} }

// ParseParty reads a signer or voter: a terminal, or a whole member as "12" or "12.0".
func ParseParty(s string) (Terminal, error) {
	if member, err := strconv.ParseUint(strings.TrimSuffix(s, ".0"), 10, 32); err == nil && member != 0 {
		return Member(uint32(member)), nil
	}
	if t, err := ParseTerminal(s); err == nil {
		return t, nil
	}
	return Terminal{}, refusal(Malformed, "%q is not a terminal or a member: write MEMBER.NUMBER, as in 12.3, or MEMBER alone", s)
}

func (t Terminal) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

func (t *Terminal) UnmarshalText(text []byte) (err error) {
	*t, err = ParseParty(string(text))
	return err
}

// A Key tells a member's payments apart.
type Key [16]byte

// NewKey returns a UUIDv7. Any key works, but servers store time-ordered ones faster.
func NewKey() Key {
	var k Key
	rand.Read(k[:])
	return k.dated(time.Now())
}

// dated makes a UUIDv7 of random bytes.
func (k Key) dated(now time.Time) Key {
	binary.BigEndian.PutUint64(k[:], uint64(now.UnixMilli())<<16|uint64(binary.BigEndian.Uint16(k[6:])))
	k[6] = k[6]&0x0f | 0x70
	k[8] = k[8]&0x3f | 0x80
	return k
}

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// ParseKey reads 32 hexadecimal digits, with or without a UUID's dashes.
func ParseKey(s string) (Key, error) {
	b, err := hex.DecodeString(strings.ReplaceAll(s, "-", ""))
	if err != nil || len(b) != len(Key{}) {
		return Key{}, refusal(Malformed, "%q is not a key: write 32 hexadecimal digits or a UUID", s)
	}
	return Key(b), nil
}

// A PaymentID names a payment for ever. Store all of it before paying, and use the same
// one on every retry: a new id is a new payment. A key alone prevents no duplicate, since
// the same key with another time is another id. It is written "12.3:ANCHOR:TIME:KEY".
//
// An id belongs to a member. Any of its terminals may send it, and it is one payment.
type PaymentID struct {
	// Proposer made the id. Its Number is only a label: see Same. [Terms.Proposer] says which terminal proposed.
	Proposer Terminal
	// Anchor is the account whose shard coordinates.
	Anchor uint64
	// Time is from [Client.Time], and never from a clock of your own. An id must first
	// be sent within the cluster's window of it, or the payment is aborted as Expired.
	Time uint64
	Key  Key
}

func (id PaymentID) String() string {
	return fmt.Sprintf("%s:%d:%d:%s", id.Proposer, id.Anchor, id.Time, id.Key)
}

// Same reports whether two ids name one payment: whether they are equal, but for the
// proposer's number. The cluster keeps the one that came first, and answers with that.
func (id PaymentID) Same(other PaymentID) bool {
	id.Proposer.Number = other.Proposer.Number
	return id == other
}

// ParsePaymentID reads what String writes.
func ParsePaymentID(s string) (PaymentID, error) {
	if parts := strings.Split(s, ":"); len(parts) == 4 {
		proposer, errP := ParseTerminal(parts[0])
		anchor, errA := strconv.ParseUint(parts[1], 10, 64)
		made, errT := strconv.ParseUint(parts[2], 10, 64)
		key, errK := ParseKey(parts[3])
		if parts[0] == (Terminal{}).String() && anchor != 0 { // it is the caller's, and not the zero id
			errP = nil
		}
		if errP == nil && errA == nil && errT == nil && errK == nil {
			return PaymentID{proposer, anchor, made, key}, nil
		}
	}
	return PaymentID{}, refusal(Malformed, "%q is not a payment's id: write PROPOSER:ANCHOR:TIME:KEY, as in 12.3:7:1799150400000:%s", s, Key{})
}

func (id PaymentID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

func (id *PaymentID) UnmarshalText(text []byte) (err error) {
	*id, err = ParsePaymentID(string(text))
	return err
}

// A Resource is an account, or else a member's named lock or pool. It is written
// "account:7", "12/name", or just "name" for one of the caller's member's. That is
// written "0/name" if the name alone would read as one of the others.
type Resource struct {
	Account uint64
	Owner   uint32
	Name    string
}

func (r Resource) String() string {
	switch {
	case r.Account != 0:
		return fmt.Sprintf("account:%d", r.Account)
	case r.Owner == 0 && plainName(r.Name):
		return r.Name
	}
	return fmt.Sprintf("%d/%s", r.Owner, r.Name)
}

// plainName reports whether a name cannot be taken for an account, or for another member's.
func plainName(name string) bool {
	r, err := ParseResource(name)
	return err == nil && r == Resource{Name: name}
}

// ParseResource reads what String writes.
func ParseResource(s string) (Resource, error) {
	if number, ok := strings.CutPrefix(s, "account:"); ok {
		account, err := strconv.ParseUint(number, 10, 64)
		if err != nil || account == 0 {
			return Resource{}, refusal(Malformed, "%q is not an account: write account:NUMBER", s)
		}
		return Resource{Account: account}, nil
	}
	if member, name, ok := strings.Cut(s, "/"); ok {
		if owner, err := strconv.ParseUint(member, 10, 32); err == nil {
			return Resource{Owner: uint32(owner), Name: name}, nil
		}
	}
	return Resource{Name: s}, nil
}

func (r Resource) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

func (r *Resource) UnmarshalText(text []byte) (err error) {
	*r, err = ParseResource(string(text))
	return err
}
