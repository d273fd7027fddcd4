package wire

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestAPeriodsCursorHoldsOnlyInItsOwnLife(t *testing.T) {
	f := &Feed{period: 1, ends: []uint64{domain.CursorAt(1, 9)}}
	for life, lost := range map[domain.Generation]bool{1: false, 2: true} {
		if p := f.Lost([]call.Answer{&domain.Postings{Cursor: domain.CursorAt(life, 3)}}); (p != nil) != lost {
			t.Errorf("a page of life %d gave %v", life, p)
		}
	}
}
