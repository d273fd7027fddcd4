package history

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

// A copy is read in stretches, and the log has a digest of each. These are part of the format.
const (
	digestBytes     = 16
	usualStretches  = 128
	shortestStretch = 16 << 10
	longestStretch  = 1 << 20
)

// keptStretches is how many a reader remembers. A look-up goes back and forth between a few.
const keptStretches = 4

func stretchOf(size int64) int64 {
	return min(max(size/usualStretches+1, shortestStretch), longestStretch)
}

func digestOf(stretch []byte) string {
	sum := sha256.Sum256(stretch)
	return string(sum[:digestBytes])
}

// digestAll reads a file once, for a Copy's Digests and SHA256.
func digestAll(file io.ReaderAt, size int64) (_ string, whole [sha256.Size]byte, _ error) {
	var digests []byte
	sum, from, buffer := sha256.New(), io.NewSectionReader(file, 0, size), make([]byte, stretchOf(size))
	for left := size; left > 0; left -= int64(len(buffer)) {
		buffer = buffer[:min(left, int64(len(buffer)))]
		if _, err := io.ReadFull(from, buffer); err != nil {
			return "", whole, err
		}
		sum.Write(buffer)
		digests = append(digests, digestOf(buffer)...)
	}
	sum.Sum(whole[:0])
	return string(digests), whole, nil
}

// openCopy is the only way to read part of a copy.
//
// Invariant (durability): no byte from the archive reaches an answer unless it has the digest in the log.
// Otherwise whoever can write there could change an outcome, mend the checksums, and leave the hash that the file claims.
func (h *History) openCopy(ctx context.Context, c shard.Copy, hash segment.Hash) (*segment.Segment, error) {
	return openAs(&checkedCopy{Copy: c, from: h.Archive.ReaderAt(ctx, c)}, c.Size, hash)
}

type checkedCopy struct {
	shard.Copy
	from io.ReaderAt

	mu     sync.Mutex
	recent []stretches // the last used is last
}

// stretches are consecutive, and have been checked.
type stretches struct {
	at    int64
	bytes []byte
}

func (c *checkedCopy) ReadAt(into []byte, at int64) (n int, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	end := min(at+int64(len(into)), c.Size)
	for at < end {
		s, err := c.around(at, end)
		if err != nil {
			return n, err
		}
		copied := copy(into[n:], s.bytes[at-s.at:])
		n += copied
		at += int64(copied)
	}
	if n < len(into) {
		return n, io.EOF
	}
	return n, nil
}

// around returns stretches that have the byte at an offset. If it must ask for them, it asks for all up to an end at once.
func (c *checkedCopy) around(at, end int64) (stretches, error) {
	if i := slices.IndexFunc(c.recent, func(s stretches) bool { return s.at <= at && at < s.at+int64(len(s.bytes)) }); i >= 0 {
		s := c.recent[i]
		c.recent = append(slices.Delete(c.recent, i, i+1), s)
		return s, nil
	}
	length := stretchOf(c.Size)
	s := stretches{at: at / length * length}
	s.bytes = make([]byte, min((end+length-1)/length*length, c.Size)-s.at)
	if _, err := io.ReadFull(io.NewSectionReader(c.from, s.at, int64(len(s.bytes))), s.bytes); err != nil {
		return s, err
	}
	next := int(s.at / length * digestBytes)
	for stretch := range slices.Chunk(s.bytes, int(length)) {
		if next+digestBytes > len(c.Digests) || digestOf(stretch) != c.Digests[next:next+digestBytes] {
			return s, fmt.Errorf("%w: the bytes from %d are not those that were archived", segment.ErrDamaged, int64(next/digestBytes)*length)
		}
		next += digestBytes
	}
	if len(c.recent) == keptStretches {
		c.recent = slices.Delete(c.recent, 0, 1)
	}
	c.recent = append(c.recent, s)
	return s, nil
}
