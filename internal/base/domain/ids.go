// Package domain holds the words that every part of a server shares:
// identities, terms, amounts, times, codes and limits.
package domain

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"time"
)

type (
	// A ServerID numbers a server, from 1. It is also its replica's Raft id.
	ServerID uint16
	// A ShardID numbers a shard, from 0.
	ShardID uint16
	// A MemberID numbers a merchant, bank or partner, from 1. Operators are member 0.
	MemberID uint32
	// An AccountID numbers an account, from 1.
	AccountID uint64
	// A Token is a fencing token. Each shard issues them in increasing order.
	Token uint64
	// A Ticket names one acquisition among its terminal's.
	Ticket uint64
	// A Serial numbers one terminal's attempts to acquire, roughly in the order of sending.
	Serial uint64
	// A Revision counts the changes to a setting. A change names the revision that
	// it replaces, so one that arrives late cannot undo a later one.
	Revision uint32
)

// A TerminalID is a member and a number within it, so that knowing who spoke
// is enough to know for whom. Zero is nobody.
type TerminalID uint64

// Terminal returns a member's terminal with the given number.
func Terminal(member MemberID, number uint32) TerminalID {
	return TerminalID(member)<<32 | TerminalID(number)
}

// Member returns the member that the terminal acts for.
func (t TerminalID) Member() MemberID { return MemberID(t >> 32) }

// Number returns the terminal's number within its member.
func (t TerminalID) Number() uint32 { return uint32(t) }

// Operator reports whether this is one of the network's operators.
func (t TerminalID) Operator() bool { return t != 0 && t.Member() == 0 }

func (t TerminalID) String() string { return fmt.Sprintf("%d.%d", t.Member(), t.Number()) }

// A PaymentID names a payment and, through its anchor, the one shard that may
// decide it. Naming two coordinators therefore makes two payments.
type PaymentID struct {
	Proposer TerminalID
	Anchor   AccountID
	Key      [16]byte
}

// AppendKey appends the id in an order that keeps time-ordered keys together on disk.
func (id PaymentID) AppendKey(b []byte) []byte {
	b = append(b, id.Key[:]...)
	b = binary.BigEndian.AppendUint64(b, uint64(id.Proposer))
	return binary.BigEndian.AppendUint64(b, uint64(id.Anchor))
}

// Compare orders ids as AppendKey does.
func (id PaymentID) Compare(other PaymentID) int {
	return cmp.Or(bytes.Compare(id.Key[:], other.Key[:]),
		cmp.Compare(id.Proposer, other.Proposer), cmp.Compare(id.Anchor, other.Anchor))
}

func (id PaymentID) String() string { return fmt.Sprintf("%s:%d:%x", id.Proposer, id.Anchor, id.Key) }

// A Resource is an account, or else a member's named lock or pool.
type Resource struct {
	Account AccountID
	Owner   MemberID
	Name    string
}

// AppendKey appends bytes that no other resource has.
func (r Resource) AppendKey(b []byte) []byte {
	if r.Account != 0 {
		return binary.BigEndian.AppendUint64(append(b, 'a'), uint64(r.Account))
	}
	return append(binary.BigEndian.AppendUint32(append(b, 'n'), uint32(r.Owner)), r.Name...)
}

func (r Resource) String() string {
	if r.Account != 0 {
		return fmt.Sprintf("account:%d", r.Account)
	}
	return fmt.Sprintf("%d/%s", r.Owner, r.Name)
}

// LeaseTime is a shard's own clock, in nanoseconds. It advances by its leader's
// monotonic clock and stands still between leaders: it can run slow, never fast.
type LeaseTime int64

// Add returns the lease time d later.
func (t LeaseTime) Add(d time.Duration) LeaseTime { return t + LeaseTime(d) }

// Sub returns the lease time from u to t.
func (t LeaseTime) Sub(u LeaseTime) time.Duration { return time.Duration(t - u) }

// WallTime is a wall clock's reading, in nanoseconds since 1970. It may jump, so
// nothing relies on it for safety.
type WallTime int64

// A Stamp is the time that a leader writes in a log entry. State machines know no other.
type Stamp struct {
	Lease LeaseTime
	Wall  WallTime
}

// A Clock is a server's sense of time, or a simulator's.
type Clock interface {
	// Now is monotonic, and counts from when the process started.
	Now() time.Duration
	Wall() WallTime
}

// A Position is a place in a Raft log.
type Position struct{ Term, Index uint64 }

// Behind reports whether a log that ends at p is less up to date than one that ends at q.
func (p Position) Behind(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}
