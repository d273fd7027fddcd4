package store_test

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

var windowOutcomes = flag.Uint64("outcomes", 100_000, "in BenchmarkWindow; an hour of one shard at the peak has 9000000")

// BenchmarkWindow opens and reads a folder that has a window's outcomes, at 2,500 a second.
func BenchmarkWindow(b *testing.B) {
	const perSave = 2500
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	keyOf := func(n, salt uint64) []byte {
		random := rand.NewPCG(n, salt)
		id := domain.PaymentID{Time: domain.IDTime(1<<40 + n*1000/perSave - random.Uint64()%200)}
		binary.BigEndian.PutUint64(id.Key[:], random.Uint64())
		return id.AppendKey(rows.Settled.Key())
	}
	o := on(vfs.Default)
	o.Dir = b.TempDir()
	o.Simulated = false
	must(store.Format(o, nil))
	s, err := store.Open(o, func(*store.Store) {})
	must(err)
	for first := uint64(0); first < *windowOutcomes; first += perSave {
		s.State.Save(domain.Position{Term: 1, Index: 2 + first}, func(w rows.Writer) {
			for n := first; n < first+perSave; n++ {
				w.Set(keyOf(n, 0), make([]byte, 130))
			}
		})
	}
	s.State.View().Close()
	must(s.State.FlushNow())

	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			must(s.Close())
			s, err = store.Open(o, func(*store.Store) {})
			must(err)
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	})
	for salt, name := range []string{"present", "absent"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if found := s.State.Get(keyOf(rand.Uint64N(*windowOutcomes), uint64(salt))) != nil; found != (salt == 0) {
					b.Fatal("the look-up is wrong")
				}
			}
		})
	}
	must(s.Close())
}
