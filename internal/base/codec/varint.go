package codec

import (
	"encoding/binary"
	"math/bits"
)

// Numbers are coded as package binary's varints are. A payment takes several hundred of them on its way,
// and its times have nine bytes each. So these functions take eight bytes at a time, with no branch for each.

const moreBits = 0x8080808080808080 // one in each byte that another follows

func zigzag(v int64) uint64   { return uint64(v<<1) ^ uint64(v>>63) }
func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

// writeSmall writes a number if it takes one byte and there is room, and reports whether it did.
func (c *Coder) writeSmall(v uint64) bool {
	n := len(c.buf)
	if v >= 0x80 || n >= cap(c.buf) {
		return false
	}
	c.buf = c.buf[:n+1]
	c.buf[n] = byte(v)
	return true
}

// writeLong may change the buffer's spare room beyond the number.
func (c *Coder) writeLong(v uint64) {
	n := len(c.buf)
	if cap(c.buf)-n < binary.MaxVarintLen64 {
		c.buf = binary.AppendUvarint(c.buf, v)
		return
	}
	room, size := (*[binary.MaxVarintLen64]byte)(c.buf[n:n+binary.MaxVarintLen64]), uint(9*bits.Len64(v|1)+64)/64
	spread := v&0x0fffffff | v&0x00fffffff0000000<<4
	spread = spread&0x00003fff00003fff | spread&0x0fffc0000fffc000<<2
	spread = spread&0x007f007f007f007f | spread&0x3f803f803f803f80<<1
	binary.LittleEndian.PutUint64(room[:], spread|moreBits&(1<<(8*size-8)-1))
	room[8] = byte(v >> 56) // whose top bit says just whether there is a tenth
	room[9] = 1
	c.buf = c.buf[:n+int(size)]
}

func (c *Coder) smallIsNext() bool { return uint(c.read) < uint(len(c.buf)) && c.buf[c.read] < 0x80 }

func (c *Coder) readByte() byte {
	b := c.buf[c.read]
	c.read++
	return b
}

func (c *Coder) readUint() uint64 {
	if c.smallIsNext() {
		return uint64(c.readByte())
	}
	return c.readLong()
}

func (c *Coder) readLong() uint64 {
	b := c.Buffer()
	if len(b) > 8 {
		word := binary.LittleEndian.Uint64(b)
		ends := ^word & moreBits
		v := word & (ends ^ (ends - 1)) // through the first byte that no other follows
		v = v&0x007f007f007f007f | v&0x7f007f007f007f00>>1
		v = v&0x00003fff00003fff | v&0x3fff00003fff0000>>2
		v = v&0x0fffffff | v&0x0fffffff00000000>>4
		if ends != 0 {
			c.read += bits.TrailingZeros64(ends)/8 + 1
			return v
		}
		if b[8] < 0x80 {
			c.read += 9
			return v | uint64(b[8])<<56
		}
	}
	v, n := binary.Uvarint(b)
	if n <= 0 {
		c.Fail()
		return 0
	}
	c.read += n
	return v
}
