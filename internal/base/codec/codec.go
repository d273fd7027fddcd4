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

// Writer returns a Coder that appends to b. All of b's spare room is the Coder's to change.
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

// length codes a count of things that each take at least a byte, so a corrupt
// count cannot make a reader allocate much more than its input.
func (c *Coder) length(n int) int {
	if !c.reading {
		if !c.writeSmall(uint64(n)) {
			c.writeLong(uint64(n))
		}
		return n
	}
	u := c.readUint()
	if u > uint64(c.left()) {
		c.Fail()
		return 0
	}
	return int(u)
}

// staysEmpty is a short cut for a list or string that is empty, as most are. It codes nothing unless it reports true.
func (c *Coder) staysEmpty() bool {
	if !c.reading {
		return c.writeSmall(0)
	}
	if c.read < len(c.buf) && c.buf[c.read] == 0 {
		c.read++
		return true
	}
	return false
}

type unsigned interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Uint codes an unsigned integer in as few bytes as it needs.
func Uint[T unsigned](c *Coder, v *T) {
	switch {
	case !c.reading:
		if !c.writeSmall(uint64(*v)) {
			c.writeLong(uint64(*v))
		}
	case c.smallIsNext():
		*v = T(c.readByte())
	default:
		*v = T(c.readLong())
	}
}

// Halves codes the high and then the low 32 bits of a number, each as Uint does.
func (c *Coder) Halves(v *uint64) {
	if n := len(c.buf); !c.reading && *v&^0x7f_0000007f == 0 && n+2 <= cap(c.buf) {
		c.buf = c.buf[:n+2]
		c.buf[n], c.buf[n+1] = byte(*v>>32), byte(*v)
		return
	}
	if b := c.Buffer(); c.reading && len(b) > 1 && b[0]|b[1] < 0x80 {
		*v = uint64(b[0])<<32 | uint64(b[1])
		c.read += 2
		return
	}
	high, low := uint32(*v>>32), uint32(*v)
	Uint(c, &high)
	Uint(c, &low)
	if c.reading {
		*v = uint64(high)<<32 | uint64(low)
	}
}

// Int codes a signed integer in as few bytes as it needs.
func Int[T ~int | ~int64](c *Coder, v *T) {
	switch {
	case !c.reading:
		if u := zigzag(int64(*v)); !c.writeSmall(u) {
			c.writeLong(u)
		}
	case c.smallIsNext():
		*v = T(unzigzag(uint64(c.readByte())))
	default:
		*v = T(unzigzag(c.readLong()))
	}
}

// Since codes a number as its difference from another, which both sides know by then.
func Since[T ~int64 | ~uint64](c *Coder, v *T, base T) {
	if !c.reading {
		if u := zigzag(int64(*v - base)); !c.writeSmall(u) {
			c.writeLong(u)
		}
		return
	}
	*v = base + T(unzigzag(c.readUint()))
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

// Three and Sixteen are Fixed for the commonest lengths. They copy without a call.
func (c *Coder) Three(v *[3]byte) {
	if room := c.next(len(v)); len(room) != len(v) {
		c.Fixed(v[:])
	} else if c.reading {
		*v = [3]byte(room)
	} else {
		*(*[3]byte)(room) = *v
	}
}

// Sixteen is like Three.
func (c *Coder) Sixteen(v *[16]byte) {
	if room := c.next(len(v)); len(room) != len(v) {
		c.Fixed(v[:])
	} else if c.reading {
		*v = [16]byte(room)
	} else {
		*(*[16]byte)(room) = *v
	}
}

// next passes the next n bytes, and returns them to be read or filled in. It returns nil if the buffer is too short.
func (c *Coder) next(n int) []byte {
	if c.reading && c.read+n <= len(c.buf) {
		c.read += n
		return c.buf[c.read-n : c.read]
	}
	if end := len(c.buf); !c.reading && end+n <= cap(c.buf) {
		c.buf = c.buf[:end+n]
		return c.buf[end:]
	}
	return nil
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

// WriteBytes writes what Bytes would, for bytes of a known length that a function appends. That saves a copy.
func (c *Coder) WriteBytes(length int, appendTo func([]byte) []byte) {
	c.length(length)
	c.buf = appendTo(c.buf)
}

// String codes a string.
func (c *Coder) String(v *string) {
	if *v == "" && c.staysEmpty() {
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
	if *v == nil && c.staysEmpty() {
		return
	}
	size(c, v)
	for i := range *v {
		P(&(*v)[i]).Fields(c)
	}
}

// Resize codes a slice's length, as Slice does. Reading leaves so many zero values, in the slice's own memory if that has room.
func Resize[T any](c *Coder, v *[]T) {
	if n := c.length(len(*v)); c.reading {
		*v = slices.Grow((*v)[:0], n)[:n]
		clear(*v)
	}
}

// Refill reads what Slice wrote, into the memory of v if that has room.
func Refill[T any, P pointerTo[T]](c *Coder, v []T) []T {
	Resize(c, &v)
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
