package spare

import "sync"

const chunkBytes = 64 << 10

var freeChunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// Chunks holds copies of many short byte strings, until they are all given up together. It is empty when it is zero.
//
// It grows a chunk at a time, and never moves what it has. One buffer that doubled would stop its
// goroutine for as long as the system takes to map tens of megabytes, which can be 400 ms.
type Chunks struct {
	used []*[chunkBytes]byte
	room []byte // what is left of the last
	size int
}

// Join returns a copy of one string followed by another. It is good until Reset.
func (c *Chunks) Join(first, second []byte) []byte {
	joined := c.take(len(first) + len(second))
	copy(joined, first)
	copy(joined[len(first):], second)
	return joined
}

func (c *Chunks) take(n int) []byte {
	c.size += n
	if n > chunkBytes/4 { // it would waste too much of a chunk
		return make([]byte, n)
	}
	if n > len(c.room) {
		chunk := freeChunks.Get().(*[chunkBytes]byte)
		c.used = append(c.used, chunk)
		c.room = chunk[:]
	}
	taken := c.room[:n:n]
	c.room = c.room[n:]
	return taken
}

// Size returns how many bytes it holds.
func (c *Chunks) Size() int { return c.size }

// Reset gives the memory up, for any goroutine to use again.
func (c *Chunks) Reset() {
	for _, chunk := range c.used {
		freeChunks.Put(chunk)
	}
	clear(c.used)
	*c = Chunks{used: c.used[:0]}
}
