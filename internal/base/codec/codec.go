// Package codec is the compact binary form of log entries, rows and packets.
//
// A type lists its fields once, in a Fields method that serves for writing and
// for reading, so the two cannot drift apart. Terminals never speak this form.
package codec

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// ErrMalformed means that bytes are not the encoding of what was asked for.
var ErrMalformed = errors.New("malformed encoding")

// A Value can be written and read.
type Value interface {
	Fields(*Coder)
}

// A Coder writes values or reads them. The zero Coder writes.
type Coder struct {
	// Version is that of the format. A Fields method skips any field that was added in a later one.
	Version version.Number
	// Arena, if set, has the memory for some of what is read.
	Arena *Arena

	buf     []byte // what has been written, or all that there is to read
	read    int    // how much of it has been read
	reading bool
	failed  bool // once set, every read yields zero
}

// Writer returns a Coder that appends to b.
func Writer(b []byte) *Coder { return &Coder{buf: b} }

// Reader returns a Coder that reads b. Byte slices that it reads point into b.
func Reader(b []byte) *Coder { return &Coder{buf: b, reading: true} }

// Append appends v's encoding to b.
func Append(b []byte, v Value) []byte {
	c := Writer(b)
	v.Fields(c)
	return c.buf
}

// Decode reads all of b into v.
func Decode(b []byte, v Value) error { return Reader(b).All(v) }

// All reads all that is left into v.
func (c *Coder) All(v Value) error {
	v.Fields(c)
	if c.failed || c.left() != 0 {
		return ErrMalformed
	}
	return nil
}

// Begin starts something that is kept or sent by itself: a row, a log entry, a packet or a
// link's message. It codes the version, which then applies to all that follows.
func (c *Coder) Begin(v *version.Number) {
	if c.reading { // not by Uint, with which callers in other packages would put both arguments on the heap
		*v = version.Number(c.readUint())
	} else {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
	}
	c.Version = *v
}

// Buffer returns what has been written, or what is left to read.
func (c *Coder) Buffer() []byte { return c.buf[c.read:] }

func (c *Coder) left() int { return len(c.buf) - c.read }

// Reset makes the Coder go on with b.
func (c *Coder) Reset(b []byte) {
	c.buf = b
	c.read = 0
	c.failed = false
}

// Reading reports whether the Coder reads.
func (c *Coder) Reading() bool { return c.reading }

// Err reports whether any read has failed.
func (c *Coder) Err() error {
	if c.failed {
		return ErrMalformed
	}
	return nil
}

// Fail marks what is being read as malformed.
func (c *Coder) Fail() {
	c.Reset(nil)
	c.failed = true
}

func (c *Coder) readUint() uint64 {
	b := c.Buffer()
	if len(b) > 0 && b[0] < 0x80 { // most numbers take one byte
		c.read++
		return uint64(b[0])
	}
	v, n := binary.Uvarint(b)
	if n <= 0 {
		c.Fail()
		return 0
	}
	c.read += n
	return v
}

// length codes a count of things that each take at least a byte, so a corrupt
// count cannot make a reader allocate much more than its input.
func (c *Coder) length(n int) int {
	u := uint64(n)
	Uint(c, &u)
	if c.reading && u > uint64(c.left()) {
		c.Fail()
		return 0
	}
	return int(u)
}

type unsigned interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Uint codes an unsigned integer in as few bytes as it needs.
func Uint[T unsigned](c *Coder, v *T) {
	switch {
	case c.reading:
		*v = T(c.readUint())
	case uint64(*v) < 0x80:
		c.buf = append(c.buf, byte(*v))
	default:
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
	}
}

// Int codes a signed integer in as few bytes as it needs.
func Int[T ~int | ~int64](c *Coder, v *T) {
	switch {
	case c.reading:
		u := c.readUint()
		*v = T(int64(u>>1) ^ -int64(u&1))
	case *v == 0:
		c.buf = append(c.buf, 0)
	default:
		c.buf = binary.AppendVarint(c.buf, int64(*v))
	}
}

// Bool codes a boolean.
func (c *Coder) Bool(v *bool) {
	switch {
	case c.reading:
		*v = c.readUint() != 0
	case *v:
		c.buf = append(c.buf, 1)
	default:
		c.buf = append(c.buf, 0)
	}
}

// Fixed codes bytes whose length both sides know.
func (c *Coder) Fixed(v []byte) {
	switch {
	case !c.reading:
		c.buf = append(c.buf, v...)
	case c.left() < len(v):
		c.Fail()
	default:
		c.read += copy(v, c.Buffer())
	}
}

// Bytes codes a byte slice. Reading does not copy.
func (c *Coder) Bytes(v *[]byte) {
	n := c.length(len(*v))
	if c.reading {
		*v = c.Buffer()[:n:n]
		c.read += n
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// String codes a string.
func (c *Coder) String(v *string) {
	if !c.reading && *v == "" { // as most are
		c.buf = append(c.buf, 0)
		return
	}
	n := c.length(len(*v))
	if c.reading {
		*v = string(c.Buffer()[:n])
		c.read += n
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// Each codes a slice, with the given function for its elements.
func Each[T any](c *Coder, v *[]T, element func(*Coder, *T)) {
	size(c, v)
	for i := range *v {
		element(c, &(*v)[i])
	}
}

// size codes a slice's length. Reading makes the slice.
func size[T any](c *Coder, v *[]T) {
	switch n := c.length(len(*v)); {
	case !c.reading:
	case n == 0:
		*v = nil
	default:
		*v = makeIn[T](c.Arena, n)
	}
}

// Uints codes a slice of unsigned integers.
func Uints[T unsigned](c *Coder, v *[]T) { Each(c, v, Uint[T]) }

type pointerTo[T any] interface {
	*T
	Value
}

// Slice codes a slice of values.
func Slice[T any, P pointerTo[T]](c *Coder, v *[]T) {
	if !c.reading && len(*v) == 0 { // as most are
		c.buf = append(c.buf, 0)
		return
	}
	size(c, v)
	for i := range *v {
		P(&(*v)[i]).Fields(c)
	}
}

// Refill reads what Slice wrote, into the memory of v if that has room.
func Refill[T any, P pointerTo[T]](c *Coder, v []T) []T {
	n := c.length(0)
	v = slices.Grow(v[:0], n)[:n]
	clear(v)
	for i := range v {
		P(&v[i]).Fields(c)
	}
	return v
}

// Optional codes a pointer that may be nil.
func Optional[T any, P pointerTo[T]](c *Coder, v **T) {
	present := *v != nil
	c.Bool(&present)
	if c.reading {
		*v = nil
		if present {
			*v = new(T)
		}
	}
	if present {
		P(*v).Fields(c)
	}
}
