// Package frame carries the Connect stream's messages straight over TLS, with
// no HTTP/2 beneath them. docs/api.md defines the format.
package frame

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
)

const (
	// Protocol is the name by which TLS chooses frames.
	Protocol = "tollgate/1"
	// HeaderSize is one byte for the kind and three for the length.
	HeaderSize = 4
	// MaxSize is the longest message that a header can describe.
	MaxSize = 1<<24 - 1

	// A buffer grows by at least minGrowth, and is reused unless it is over maxPooled.
	minGrowth, maxPooled = 512, 256 << 10
)

// A Kind says what message a frame holds.
type Kind byte

const (
	Batch   Kind = 0 // a ClientBatch or a ServerBatch
	Problem Kind = 1 // from the server: why it ends the stream
)

// Append appends a message's frame to b.
func Append(b []byte, kind Kind, message []byte) []byte {
	if len(message) > MaxSize {
		panic(fmt.Sprintf("a frame of %d bytes", len(message)))
	}
	return append(binary.BigEndian.AppendUint32(b, uint32(kind)<<24|uint32(len(message))), message...)
}

// TooLarge is the error for a frame that is longer than its reader allows.
type TooLarge struct{ Size, Limit int }

func (e TooLarge) Error() string {
	return fmt.Sprintf("a frame of %d bytes: send at most %d", e.Size, e.Limit)
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// A Reader reads frames. It holds no buffer while it waits for one, so the
// source should have its own, as TLS does.
type Reader struct {
	From  io.Reader
	Limit int

	header [HeaderSize]byte
	got    int     // bytes of the header
	buffer *[]byte // the frame that is being read, or was last returned
}

// Next returns the next frame. The message is good until the next call. The
// error is io.EOF only if the source ended between frames. After a timeout the
// next call goes on with the same frame.
func (r *Reader) Next() (Kind, []byte, error) {
	if r.got == 0 && r.buffer != nil {
		if cap(*r.buffer) <= maxPooled {
			buffers.Put(r.buffer)
		}
		r.buffer = nil
	}
	n, err := io.ReadFull(r.From, r.header[r.got:])
	r.got += n
	if err != nil {
		return 0, nil, r.truncated(err)
	}
	size := r.size()
	if size > r.Limit {
		return 0, nil, TooLarge{size, r.Limit}
	}
	if r.buffer == nil {
		r.buffer = buffers.Get().(*[]byte)
		*r.buffer = (*r.buffer)[:0]
	}
	// The buffer grows as bytes come, so a header alone reserves nothing.
	for b := *r.buffer; len(b) < size; b = *r.buffer {
		b = slices.Grow(b, min(size-len(b), max(len(b), minGrowth)))
		*r.buffer = b
		n, err := io.ReadFull(r.From, b[len(b):min(cap(b), size)])
		*r.buffer = b[:len(b)+n]
		if err != nil {
			r.shrink()
			return 0, nil, r.truncated(err)
		}
	}
	r.got = 0
	return Kind(r.header[0]), *r.buffer, nil
}

// shrink gives back a buffer that an earlier frame made long, so that one which waits keeps little more than is Held.
func (r *Reader) shrink() {
	if cap(*r.buffer) > 2*r.size()+minGrowth {
		part := slices.Clone(*r.buffer)
		buffers.Put(r.buffer)
		r.buffer = &part
	}
}

func (r *Reader) size() int { return int(binary.BigEndian.Uint32(r.header[:]) & MaxSize) }

// Held returns how many bytes the Reader has set aside for the present message.
func (r *Reader) Held() int {
	if r.buffer == nil {
		return 0
	}
	return min(cap(*r.buffer), r.size())
}

func (r *Reader) truncated(err error) error {
	if err == io.EOF && r.got > 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}
