package spare

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
)

// Two of them take turns, so each is given memory that the other has used.
func TestChunksKeepEveryCopyUntilTheyAreReset(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var both [2]struct {
		Chunks
		got, want [][]byte
	}
	for turn := range 20 {
		c := &both[turn%2]
		c.Reset()
		c.got, c.want = nil, nil
		for range 300 {
			whole := make([]byte, random.Uint64()%(1<<(random.Uint64()%18)))
			random.Read(whole)
			c.got = append(c.got, c.Join(whole[:len(whole)/3], whole[len(whole)/3:]))
			c.want = append(c.want, whole)
		}
		for i := range both {
			if c := &both[i]; !slices.EqualFunc(c.got, c.want, bytes.Equal) || c.Size() != len(slices.Concat(c.want...)) {
				t.Fatalf("after turn %d, the copies or the size of number %d are wrong", turn, i)
			}
		}
	}
}

func TestChunksGrowByLittleAtOnce(t *testing.T) {
	var c Chunks
	var before, after runtime.MemStats
	row := make([]byte, 1000)
	for range 200 {
		runtime.ReadMemStats(&before)
		for range 100 {
			c.Join(row, nil)
		}
		runtime.ReadMemStats(&after)
		if grown := after.TotalAlloc - before.TotalAlloc; grown > 4*chunkBytes {
			t.Fatalf("at %d bytes, 100,000 more took %d", c.Size(), grown)
		}
	}
}
