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
	// A MachineID numbers a process, from 1: one certificate, door and mesh. Clients call it a server.
	MachineID uint16
	// A ReplicaID numbers a replica in the whole cluster, from 1. It is its Raft id, and labels its data folder.
	ReplicaID uint16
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

// Next returns the revision after r. It wraps round to 1, since 0 means that there has been no change.
func (r Revision) Next() Revision { return max(r+1, 1) }

// A TerminalID is a member and a number within it, so that knowing who spoke
// is enough to know for whom. Zero is nobody.
type TerminalID uint64

// Terminal returns a member's terminal with the given number.
func Terminal(member MemberID, number uint32) TerminalID {
	return TerminalID(member)<<32 | TerminalID(number)
}

// Party returns the member as a signer or voter, whose vote any of its gateways may cast. It is its terminal number 0.
func (m MemberID) Party() TerminalID { return Terminal(m, 0) }

// WholeMember reports whether this is a member's Party, and not one of its terminals.
func (t TerminalID) WholeMember() bool { return t != 0 && t.Number() == 0 }

// Member returns the member that the terminal acts for.
func (t TerminalID) Member() MemberID { return MemberID(t >> 32) }

// Number returns the terminal's number within its member.
func (t TerminalID) Number() uint32 { return uint32(t) }

// Operator reports whether this is one of the network's operators.
func (t TerminalID) Operator() bool { return t != 0 && t.Member() == 0 }

func (t TerminalID) String() string { return fmt.Sprintf("%d.%d", t.Member(), t.Number()) }

// InWords names a party in a message for people.
func (t TerminalID) InWords() string {
	if t.WholeMember() {
		return fmt.Sprintf("member %d", t.Member())
	}
	return "terminal " + t.String()
}

// An IDTime is a reading of the cluster's id clock, which doors hand out and payments' ids carry. It
// is what lets a shard forget. The clock counts milliseconds and never falls. It is usually the time
// since 1970, but a wall clock that jumps ahead takes it along for good, so it is not a date. Its top
// 16 bits are the cluster's generation, so that ids from before a restore are below all later ones.
type IDTime uint64

const generationShift = 48

// Add returns the time d later.
func (t IDTime) Add(d time.Duration) IDTime { return t + IDTime(d.Milliseconds()) }

// Generation returns the generation of the cluster that handed the time out.
func (t IDTime) Generation() Generation { return Generation(t >> generationShift) }

// Millis returns the time without its generation.
func (t IDTime) Millis() int64 { return int64(t % (1 << generationShift)) }

// IDTimeAt returns the time that stands for a wall time in a generation.
func IDTimeAt(g Generation, wall WallTime) IDTime {
	return IDTime(g)<<generationShift | IDTime(max(wall, 0)/WallTime(time.Millisecond))
}

// A PaymentID names a payment and, through its anchor, the one shard that may
// decide it. Naming two coordinators therefore makes two payments.
//
// An id belongs to a member, and any of its terminals may use it. So compare ids with Same, unless
// both are a coordinator's: it keeps the one that came first, and every message and posting has that.
type PaymentID struct {
	Time IDTime
	// Maker is the terminal that made the id. Its number is a label, which nothing checks. Terms.Proposer says who proposed.
	Maker  TerminalID
	Anchor AccountID
	Key    [16]byte
}

// Member returns the member that the id belongs to.
func (id PaymentID) Member() MemberID { return id.Maker.Member() }

// Unlabelled returns the id without its maker's number, for use as a map's key.
func (id PaymentID) Unlabelled() PaymentID {
	id.Maker = Terminal(id.Member(), 0)
	return id
}

// Same reports whether two ids name one payment.
func (id PaymentID) Same(other PaymentID) bool {
	return id.Key == other.Key && id.Time == other.Time && id.Anchor == other.Anchor && id.Member() == other.Member()
}

// AppendKey appends bytes that only ids of the same payment have, and that sort by time.
func (id PaymentID) AppendKey(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, uint64(id.Time))
	b = append(b, id.Key[:]...)
	b = binary.BigEndian.AppendUint64(b, uint64(id.Anchor))
	return binary.BigEndian.AppendUint32(b, uint32(id.Member()))
}

// PaymentIDOfKey undoes AppendKey. The id is unlabelled.
func PaymentIDOfKey(key []byte) PaymentID {
	return PaymentID{Time: IDTime(binary.BigEndian.Uint64(key)), Key: [16]byte(key[8:24]),
		Anchor: AccountID(binary.BigEndian.Uint64(key[24:])), Maker: Terminal(MemberID(binary.BigEndian.Uint32(key[32:])), 0)}
}

// Compare orders ids as AppendKey does.
func (id PaymentID) Compare(other PaymentID) int {
	return cmp.Or(cmp.Compare(id.Time, other.Time), bytes.Compare(id.Key[:], other.Key[:]),
		cmp.Compare(id.Anchor, other.Anchor), cmp.Compare(id.Member(), other.Member()))
}

func (id PaymentID) String() string {
	return fmt.Sprintf("%s:%d:%d:%x", id.Maker, id.Anchor, id.Time, id.Key)
}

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

// ResourceOfKey undoes AppendKey.
func ResourceOfKey(key []byte) Resource {
	if key[0] == 'a' {
		return Resource{Account: AccountID(binary.BigEndian.Uint64(key[1:]))}
	}
	return Resource{Owner: MemberID(binary.BigEndian.Uint32(key[1:])), Name: string(key[5:])}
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

// LongestGap is the most that counts of one time without a leader, so that no clock can overflow.
const LongestGap = 366 * 24 * time.Hour

// A Clock is a server's sense of time, or a simulator's.
type Clock interface {
	// Now is monotonic, and counts from when the process started.
	Now() time.Duration
	Wall() WallTime
}

// A Position is a place in a Raft log.
type Position struct{ Term, Index uint64 }

// A SummedPosition is a Position with the log's running checksum there.
//
// Invariant (durability): two logs that have the same SummedPosition are equal up to it, whatever
// has been restored from a copy. Entries that the first release wrote have the sum 0.
type SummedPosition struct {
	Position
	Sum uint64
}

// Behind reports whether a log that ends at p is less up to date than one that ends at q.
func (p Position) Behind(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}
