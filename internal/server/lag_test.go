package server

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
)

func TestACutIsAwaitedForAsLongAsItsReplicaCatchesUp(t *testing.T) {
	for moves, want := range map[uint64]time.Duration{0: cutWithin, 20: 20*time.Second + cutWithin, 1000: longestLag} {
		bubbletest.Run(t, func(t *testing.T) {
			w := beginLagWatch()
			for second := uint64(0); w.goesOn(min(second, moves)); second++ {
				time.Sleep(time.Second)
			}
			if waited := time.Since(w.began); waited != want {
				t.Errorf("a replica that moves for %d s is awaited for %v, want %v", moves, waited, want)
			}
		})
	}
}
