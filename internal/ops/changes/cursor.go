package changes

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"regexp"
	"strconv"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A point is a consistent cut: the entries of one cluster whose id clocks are below a time.
type point struct {
	cluster string
	below   domain.IDTime
}

// A cursor names a line. The texts of cursors sort as their lines come.
type cursor struct {
	// point has what comes before the line's entry, or what its restatement leads to.
	point
	// lane is one more than the shard whose log has the line, or 0 for a line of no log.
	lane uint16
	// nth counts, from 1, the lines that have the same point and lane. A line of progress has 0.
	nth uint64
	// from is where a restatement begins, unless that is at nothing.
	from point
}

func (c cursor) restates() bool { return c.lane == 0 && c.nth != 0 }

// String ends with a checksum. A line of progress may name any time, so nothing else shows that its cursor was changed, and would skip lines.
func (c cursor) String() string {
	b := append(appendHex(make([]byte, 0, longestCursor), uint64(c.below), 8), '-')
	b = append(appendHex(b, uint64(c.lane), 2), '-')
	b = append(appendHex(b, c.nth, 5), '-')
	b = append(b, c.cluster...)
	if c.from != (point{}) {
		b = append(appendHex(append(b, '-'), uint64(c.from.below), 8), '-')
		b = append(b, c.from.cluster...)
	}
	return string(appendHex(append(b, '-'), uint64(crc32.ChecksumIEEE(b)), 4))
}

const longestCursor = 92

func appendHex(b []byte, n uint64, bytes int) []byte {
	var all [8]byte
	binary.BigEndian.PutUint64(all[:], n)
	return hex.AppendEncode(b, all[len(all)-bytes:])
}

var cursorForm = regexp.MustCompile(`^([0-9a-f]{16})-([0-9a-f]{4})-([0-9a-f]{10})-([0-9a-f]{16})(?:-([0-9a-f]{16})-([0-9a-f]{16}))?-[0-9a-f]{8}$`)

func parseCursor(text string) (c cursor, _ error) {
	if parts := cursorForm.FindStringSubmatch(text); parts != nil {
		number := func(i int) uint64 {
			n, _ := strconv.ParseUint(parts[i], 16, 64) // only a part that is left out fails, and that is 0
			return n
		}
		c = cursor{point{parts[4], domain.IDTime(number(1))}, uint16(number(2)), number(3), point{parts[6], domain.IDTime(number(5))}}
	}
	if c.String() != text || c.below == 0 || c.lane != 0 && c.nth == 0 || c.from != (point{}) && (!c.restates() || c.from.below >= c.below) {
		return cursor{}, fmt.Errorf("%q is not a cursor of tollgate changes: give that of the last whole line that you have, unchanged", text)
	}
	return c, nil
}
