// Package protofield reads and writes the fields of protobuf messages directly, for the few messages that every payment
// needs. Their fields are numbered under 16. The generated code handles all the rest. journal/protobuf.md has the reasons.
package protofield

import (
	"encoding/binary"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
)

// A Reader reads a message whose fields come in order. Fields that are out of order or
// unknown are left over, which makes the message unusual. The generated code must then read it.
type Reader struct {
	data    []byte
	unusual bool
}

// Read returns a Reader of a message.
func Read(message []byte) Reader { return Reader{data: message} }

// Finished reports whether the message was usual, and all of it has been read.
func (r *Reader) Finished() bool { return !r.unusual && len(r.data) == 0 }

// Require makes the message unusual unless ok.
func (r *Reader) Require(ok bool) { r.unusual = r.unusual || !ok }

func (r *Reader) next(field byte, kind protowire.Type) bool {
	return len(r.data) > 0 && r.data[0] == field<<3|byte(kind)
}

// Has reports whether this field comes next, as bytes or a message.
func (r *Reader) Has(field byte) bool { return r.next(field, protowire.BytesType) }

// skip passes a tag and a value of the given size, which is negative if the value is broken.
func (r *Reader) skip(size int) {
	if size < 0 {
		r.data = nil
		r.unusual = true
		return
	}
	r.data = r.data[1+size:]
}

// Uint reads a number, or returns zero if the field does not come next.
func (r *Reader) Uint(field byte) uint64 {
	if !r.next(field, protowire.VarintType) {
		return 0
	}
	if len(r.data) > 1 && r.data[1] < 0x80 { // most take one byte
		value := r.data[1]
		r.data = r.data[2:]
		return uint64(value)
	}
	value, size := protowire.ConsumeVarint(r.data[1:])
	r.skip(size)
	return value
}

// Flag reads a bool.
func (r *Reader) Flag(field byte) bool { return r.Uint(field) != 0 }

// Bytes returns a part of the message, or nil if the field does not come next.
func (r *Reader) Bytes(field byte) []byte {
	if !r.Has(field) {
		return nil
	}
	if len(r.data) > 1 && r.data[1] < 0x80 && 2+int(r.data[1]) <= len(r.data) { // most are short
		value := r.data[2 : 2+int(r.data[1])]
		r.data = r.data[2+len(value):]
		return value
	}
	value, size := protowire.ConsumeBytes(r.data[1:])
	r.skip(size)
	return value
}

// Text reads a string. One that is not UTF-8 is unusual.
func (r *Reader) Text(field byte) string {
	if !r.Has(field) {
		return ""
	}
	value := r.Bytes(field)
	r.Require(utf8.Valid(value))
	return string(value)
}

// Exactly fills into. A field of any other length is unusual.
func (r *Reader) Exactly(field byte, into []byte) {
	value := r.Bytes(field)
	r.Require(len(value) == len(into))
	copy(into, value)
}

// Enter begins an inner message, which Leave ends.
func (r *Reader) Enter(field byte) Reader { return Reader{data: r.Bytes(field)} }

// Leave makes the message unusual if the inner one is.
func (r *Reader) Leave(inner *Reader) { r.Require(inner.Finished()) }

// Cut splits off a message's first field, whatever its number. If that holds bytes or a message, it returns its number and
// its value. Otherwise the number is 0. The size is that of the whole field, or negative if that is broken.
func Cut(message []byte) (field protowire.Number, value []byte, size int) {
	field, kind, tag := protowire.ConsumeTag(message)
	if tag < 0 || kind != protowire.BytesType {
		_, _, size = protowire.ConsumeField(message)
		return 0, nil, size
	}
	value, size = protowire.ConsumeBytes(message[tag:])
	if size < 0 {
		return 0, nil, size
	}
	return field, value, tag + size
}

// A Writer appends fields to Data. It leaves out those that are zero or empty.
type Writer struct{ Data []byte }

// Uint writes a number.
func (w *Writer) Uint(field byte, value uint64) {
	if value != 0 {
		w.Data = binary.AppendUvarint(append(w.Data, field<<3|byte(protowire.VarintType)), value)
	}
}

// Flag writes a bool.
func (w *Writer) Flag(field byte, set bool) {
	if set {
		w.Data = append(w.Data, field<<3|byte(protowire.VarintType), 1)
	}
}

// Bytes writes bytes.
func (w *Writer) Bytes(field byte, value []byte) { write(w, field, value) }

// Text writes a string, which must be UTF-8.
func (w *Writer) Text(field byte, value string) { write(w, field, value) }

func write[B string | []byte](w *Writer, field byte, value B) {
	if len(value) > 0 {
		w.Data = append(binary.AppendUvarint(append(w.Data, field<<3|byte(protowire.BytesType)), uint64(len(value))), value...)
	}
}

// Begin starts an inner message. It leaves one byte for the length, which End fills in and widens if it must.
func (w *Writer) Begin(field byte) (start int) {
	w.Data = append(w.Data, field<<3|byte(protowire.BytesType), 0)
	return len(w.Data)
}

// End ends an inner message.
func (w *Writer) End(start int) {
	if length := len(w.Data) - start; length < 0x80 {
		w.Data[start-1] = byte(length)
	} else {
		var wide [binary.MaxVarintLen64]byte
		w.Data = slices.Replace(w.Data, start-1, start, binary.AppendUvarint(wide[:0], uint64(length))...)
	}
}
