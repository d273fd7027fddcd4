package recording

import (
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// A Reader decodes a history's events for one goroutine. It reuses the memory of the common
// messages, which common.go lists. Any other, or one with anything else in it, goes to the generated code.
type Reader struct {
	history *History
	common
	used []interface{ forget() } // the slabs that hold something
	// unusual is set once the message in hand has turned out not to be a common one.
	unusual bool
	// currency is the last that was read, and nearly always the next.
	currency string
	fetched  byte // so that the compiler keeps Fetch's loads
}

// NewReader returns a reader, which is good until the history is closed.
func (h *History) NewReader() *Reader { return &Reader{history: h} }

// Forget ends the life of every event that has been read.
func (r *Reader) Forget() {
	for _, s := range r.used {
		s.forget()
	}
	r.used = r.used[:0]
}

// slabSize messages of each type are reused. Any more are left to the collector.
const slabSize = 256

type slab[T any] struct{ items []T }

func (s *slab[T]) new(r *Reader) *T {
	if len(s.items) == 0 {
		r.used = append(r.used, s)
	}
	if len(s.items) == cap(s.items) {
		s.items = make([]T, 0, slabSize)
	}
	s.items = s.items[:len(s.items)+1]
	return &s.items[len(s.items)-1]
}

func (s *slab[T]) forget() {
	clear(s.items)
	s.items = s.items[:0]
}

type message[T any] interface {
	*T
	proto.Message
}

func decode[T any, M message[T]](body []byte, into *M) error {
	*into = new(T)
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(body, *into)
}

// decodeCommon is decode, but tries a quicker way first.
func decodeCommon[T any, M message[T]](r *Reader, quickly func(*Reader, []byte) M, body []byte, into *M) error {
	r.unusual = false
	*into = quickly(r, body)
	if r.unusual {
		return decode(body, into)
	}
	return nil
}

// A cursor is what is left of a message.
type cursor struct {
	*Reader
	rest []byte
}

func (c *cursor) more() bool { return len(c.rest) > 0 && !c.unusual }

// tag returns the first byte of a field's tag, which is all of it up to field 15.
func (c *cursor) tag() byte {
	tag := c.rest[0]
	c.rest = c.rest[1:]
	return tag
}

func (c *cursor) number() uint64 {
	v, n := protowire.ConsumeVarint(c.rest)
	if n < 0 {
		c.unusual = true
		return 0
	}
	c.rest = c.rest[n:]
	return v
}

func (c *cursor) flag() bool { return c.number() != 0 }

func (c *cursor) bytes() []byte {
	size := c.number()
	if size > uint64(len(c.rest)) {
		c.unusual = true
		return nil
	}
	b := c.rest[:size:size]
	c.rest = c.rest[size:]
	return b
}

// once is bytes for a message that must be its field's first, since a second would be merged into it.
func (c *cursor) once(first bool) []byte {
	c.unusual = c.unusual || !first
	return c.bytes()
}

// text returns likely, if that is what the field says.
func (c *cursor) text(likely string) string {
	b := c.bytes()
	if string(b) == likely {
		return likely
	}
	c.unusual = c.unusual || !utf8.Valid(b)
	if c.unusual {
		return ""
	}
	return string(b)
}
