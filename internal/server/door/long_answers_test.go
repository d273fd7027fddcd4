package door

import (
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
)

func TestABatchEndsByItsBytesWhateverItsRequestsWeighed(t *testing.T) {
	weight := weightOf(&call.GetSettlement{})
	for bytes, want := range map[int]int{smallBytes: maxSent / weight, 1 << 20: 2, 5 << 20: 1} {
		if n, _, _ := oneBatch(slices.Repeat([]response{{weight: weight, bytes: bytes}}, 48)); n != want {
			t.Errorf("a batch has %d answers of %d bytes, and not %d", n, bytes, want)
		}
	}
}
