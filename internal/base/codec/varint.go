package codec

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// These are encoding/binary's varints, taken eight bytes at a time. Its loop mispredicts a branch
// for nearly every amount and account, and goes round nine times for each of a payment's times.

const (
	more    = 0x80 // marks a byte that is not a number's last
	allMore = 0x8080808080808080
)

// spread puts each seven of the low 56 bits in a byte.
func spread(v uint64) uint64 {
	v = v&0x000000000fffffff | v&0x00fffffff0000000<<4
	v = v&0x00003fff00003fff | v&0x0fffc0000fffc000<<2
	return v&0x007f007f007f007f | v&0x3f803f803f803f80<<1
}

// gather undoes spread, and ignores each byte's top bit.
func gather(v uint64) uint64 {
	v = v&0x007f007f007f007f | v&0x7f007f007f007f00>>1
	v = v&0x00003fff00003fff | v&0x3fff00003fff0000>>2
	return v&0x000000000fffffff | v&0x0fffffff00000000>>4
}

func (c *Coder) writeUint(v uint64) {
	end, size := len(c.buf), uint(bits.Len64(v|1)+6)/7
	if cap(c.buf)-end < binary.MaxVarintLen64 {
		c.buf = slices.Grow(c.buf, binary.MaxVarintLen64)
	}
	b := c.buf[end : end+binary.MaxVarintLen64]
	binary.LittleEndian.PutUint64(b, spread(v)|allMore&(1<<(8*(size-1))-1))
	b[8] = byte(v >> 56) // whose top bit is set just when there is a tenth byte
	b[9] = 1
	c.buf = c.buf[:end+int(size)]
}

// shortIsNext reports whether the next number takes one byte, as most do.
func (c *Coder) shortIsNext() bool { return uint(c.read) < uint(len(c.buf)) && c.buf[c.read] < more }

func (c *Coder) readShort() byte {
	c.read++
	return c.buf[c.read-1]
}

func (c *Coder) readUint() uint64 {
	if c.shortIsNext() {
		return uint64(c.readShort())
	}
	b := c.Buffer()
	if len(b) > 8 {
		word := binary.LittleEndian.Uint64(b)
		if ends := ^word & allMore; ends != 0 {
			c.read += bits.TrailingZeros64(ends)/8 + 1
			return gather(word & (ends ^ (ends - 1)))
		}
		if b[8] < more {
			c.read += 9
			return gather(word) | uint64(b[8])<<56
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
