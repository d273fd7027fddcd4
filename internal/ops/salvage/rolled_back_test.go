package salvage

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/node/store"
)

func TestOnlyADiskAtVersion3IsJudgedByItsFallbacks(t *testing.T) {
	last := store.Fallback{Made: 1 << 40}
	for v, old := range map[version.Number]bool{version.Second: false, version.Third: true} {
		d := disk{version: v, fallbacks: []store.Fallback{last}}
		if d.outlivedBy(last.Made.Add(time.Hour)) != old {
			t.Errorf("whether a disk at version %d is an old copy should be %v", v, old)
		}
	}
}
