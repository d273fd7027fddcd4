// Package rows is how a shard's state is laid out as keys and values, and how
// its changes are gathered between checkpoints.
//
// Live state (accounts, open payments, leases) stays in memory and is only
// copied out. Outcomes, postings and values live on disk alone. Replicas that have
// applied the same entries have exactly the same rows, apart from those that are sealed.
package rows

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// A Table is the first byte of a key.
type Table byte

// The tables.
const (
	Local          Table = '~' // what a replica notes of its own, and no part of the shard
	Recorded       Table = 'R' // answers from a time that a restore lost, until its gap has been passed
	Accounts       Table = 'a'
	Budgets        Table = 'b' // what operators have set
	Claims         Table = 'c' // leases and waiters
	Pools          Table = 'd'
	Evidence       Table = 'e'
	FirstDelegates Table = 'f' // those that an account was opened with, once they have been replaced
	Globals        Table = 'g'
	ActDigests     Table = 'h' // which calls of operators are among the acts
	Inviters       Table = 'i' // for each terminal that has said who may invite it
	Postings       Table = 'j'
	Acts           Table = 'k' // what operators did, for ever, and members' changes of delegates, until they are sealed
	Outboxes       Table = 'l'
	Owners         Table = 'm' // whose each posting is
	Serials        Table = 'n' // for each terminal, the attempts to acquire that come too late
	Open           Table = 'o' // payments that this shard coordinates and has not settled
	Parts          Table = 'p' // what this shard has prepared
	Late           Table = 'q' // payments that settled after the others of their time were sealed
	Revoked        Table = 'r'
	Settled        Table = 's' // outcomes, until they are sealed
	Segments       Table = 't' // what is known of each segment of history
	StoredFor      Table = 'u' // how many pools and values each member keeps, and the version of its undeclared resources
	Values         Table = 'v'
	Archivals      Table = 'w' // where each segment is in the archive
	Periods        Table = 'x' // each member's net positions in each settled period
	Confinements   Table = 'y' // of terminals, and suspensions of members
	Controls       Table = 'z' // for each account whose controls have been set
	Spending       Table = '{' // what a day has taken of an account's limit, or of a terminal's on it
	Expiring       Table = '|' // an account's totals of refunds and references that are paid once, and under account 0 the order in which they are forgotten
	Requirements   Table = '}' // the fees and voters that members' payments must have
)

// Key returns a key of the table made of numbers, which sort as numbers.
func (t Table) Key(numbers ...uint64) []byte { return t.AppendKey(make([]byte, 0, 40), numbers...) }

// AppendKey appends what Key returns.
func (t Table) AppendKey(b []byte, numbers ...uint64) []byte {
	b = append(b, byte(t))
	for _, n := range numbers {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}

// A Disk holds the rows as of a checkpoint. A state machine cannot go on
// without a row, so a Disk that fails to read one panics with a Failure.
type Disk interface {
	// Get returns a row's value, or nil.
	Get(key []byte) []byte
	// Scan visits the rows with a prefix, in order. The slices are only lent.
	Scan(prefix []byte, visit func(key, value []byte))
}

// A HaltingDisk can stop a scan, as the disk under a running shard must.
type HaltingDisk interface {
	RangeDisk
	// ScanWhile is Scan, until visit returns false.
	ScanWhile(prefix []byte, visit func(key, value []byte) bool)
}

// A RangeDisk can read any range of keys.
type RangeDisk interface {
	Disk
	// Range yields the rows of a range, in order. The slices are only lent.
	Range(Range) iter.Seq2[[]byte, []byte]
}

// A Failure is what a read panics with. The replica recovers it and stops.
type Failure struct{ Err error }

// ErrCorrupt means that a row does not decode.
var ErrCorrupt = codec.ErrMalformed

// Reader returns a reader of a row's value, which begins with the version that it was written at.
func Reader(value []byte) *codec.Coder {
	c := codec.Reader(value)
	c.Begin(new(version.Number))
	return c
}

// Encode returns the value of a row that is written at a version.
func Encode(at version.Number, v codec.Value) []byte {
	c := codec.Writer(nil)
	c.Begin(&at)
	v.Fields(c)
	return c.Buffer()
}

// Decode reads a row's value.
func Decode(key, value []byte, v codec.Value) { decode(Reader(value), key, v) }

func decode(c *codec.Coder, key []byte, v codec.Value) {
	if err := c.All(v); err != nil {
		panic(Failure{fmt.Errorf("row %q: %w", key, err)})
	}
}

// A Decoder reads one row after another, without allocating. What it reads is good until the next.
type Decoder struct{ reader *codec.Coder }

// NewDecoder returns one that has the memory for these types.
func NewDecoder(slabs ...codec.Slab) Decoder { return Decoder{codec.ReaderIn(slabs...)} }

// Decode reads a row's value.
func (d Decoder) Decode(key, value []byte, v codec.Value) {
	d.reader.Arena.Reset()
	d.reader.Reset(value)
	d.reader.Begin(new(version.Number))
	decode(d.reader, key, v)
}

// Load visits every row of a table, each decoded into a new T.
func Load[T any, P interface {
	*T
	codec.Value
}](disk Disk, table Table, visit func(*T)) {
	disk.Scan(table.Key(), func(key, value []byte) {
		row := new(T)
		Decode(key, value, P(row))
		if live, ok := any(row).(Live); ok {
			live.DirtyMark().saved = true
		}
		visit(row)
	})
}

// ScanSlices visits the rows with a prefix, each of which is a slice of T. The slice is only lent.
// A start reads millions, and their garbage would make it map half as much memory again.
func ScanSlices[T any, P interface {
	*T
	codec.Value
}](disk Disk, prefix []byte, visit func(key []byte, row []T)) {
	var row []T
	disk.Scan(prefix, func(key, value []byte) {
		row = DecodeSlice[T, P](key, value, row)
		visit(key, row)
	})
}

// DecodeSlice reads a row that is a slice of T, into the memory of another.
func DecodeSlice[T any, P interface {
	*T
	codec.Value
}](key, value []byte, row []T) []T {
	Decode(key, value, fields(func(c *codec.Coder) { row = codec.Refill[T, P](c, row) }))
	return row
}

type fields func(*codec.Coder)

func (f fields) Fields(c *codec.Coder) { f(c) }

// ReadTogether runs reads that share nothing but the disk. They run side by side if the disk can arrange that.
func ReadTogether(disk Disk, reads ...func()) {
	if d, ok := disk.(interface{ ReadTogether(...func()) }); ok {
		d.ReadTogether(reads...)
		return
	}
	for _, read := range reads {
		read()
	}
}

// A Writer takes one checkpoint's changes. It copies what it is given, and the last change to a key counts.
type Writer interface {
	Set(key, value []byte)
	Delete(key []byte)
}

// A Borrower is a Writer that can do without a copy. A row is a key followed by its value, and stays as it is until the next checkpoint.
type Borrower interface {
	Writer
	Borrow(row []byte, keyLength int)
}

// A Range is the keys from one up to, but not including, another.
type Range struct{ From, To []byte }

// Has reports whether a key is in the range.
func (r Range) Has(key []byte) bool {
	return bytes.Compare(r.From, key) <= 0 && bytes.Compare(key, r.To) < 0
}
