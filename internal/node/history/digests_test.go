package history

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/shard"
)

func TestAReadOfACopyGivesTheBytesThatWereArchivedOrNone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int64{1, shortestStretch, shortestStretch + 1, 10 * shortestStretch, 3<<20 + 7} {
		content := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(content)
		digests, _, err := digestAll(bytes.NewReader(content), size)
		if err != nil {
			t.Fatal(err)
		}
		changed, spot := bytes.Clone(content), random.Int64N(size)
		changed[spot] ^= 1
		c := shard.Copy{Size: size, Digests: digests}
		sound, forged := &checkedCopy{Copy: c, from: bytes.NewReader(content)}, &checkedCopy{Copy: c, from: bytes.NewReader(changed)}
		for range 500 {
			at, into := random.Int64N(size), make([]byte, 1+random.Int64N(3*stretchOf(size)))
			want := content[at:min(at+int64(len(into)), size)]
			if n, err := sound.ReadAt(into, at); !bytes.Equal(into[:n], want) || (err == io.EOF) != (n < len(into)) {
				t.Fatalf("%d bytes from %d of %d: got %d, %v", len(into), at, size, n, err)
			}
			if n, err := forged.ReadAt(into, at); !bytes.Equal(into[:n], want) && !errors.Is(err, segment.ErrDamaged) {
				t.Fatalf("%d bytes from %d of %d, changed at %d: got %d, %v", len(into), at, size, spot, n, err)
			}
		}
	}
}
