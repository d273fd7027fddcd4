package codec

import (
	"encoding/binary"
	"math/bits"
)

// AppendUint appends what Uint writes.
func AppendUint(b []byte, v uint64) []byte { return binary.AppendUvarint(b, v) }

// AppendInt appends what Int writes.
func AppendInt(b []byte, v int64) []byte { return binary.AppendUvarint(b, zigzag(v)) }

// AppendTime is AppendInt for a number that is usually long.
func AppendTime(b []byte, t int64) []byte {
	v := zigzag(t)
	if bits.Len64(v) <= 56 || bits.Len64(v) == 64 {
		return AppendUint(b, v)
	}
	spread := v&0x0fffffff | v&0x00fffffff0000000<<4
	spread = spread&0x00003fff00003fff | spread&0x0fffc0000fffc000<<2
	spread = spread&0x007f007f007f007f | spread&0x3f803f803f803f80<<1
	return append(binary.LittleEndian.AppendUint64(b, spread|moreBits), byte(v>>56))
}

// AppendString appends what String writes.
func AppendString(b []byte, s string) []byte { return append(AppendUint(b, uint64(len(s))), s...) }

// Wrote takes back the Buffer, once more has been appended to it.
func (c *Coder) Wrote(b []byte) { c.buf = b }
