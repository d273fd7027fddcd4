package lease

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/codec/codectest"
)

func FuzzRow(f *testing.F) {
	codectest.Fuzz(f, &claim{claimKey: claimKey{pool: new(pool)}}, &declaration{}, &serialMark{}, &OwnerRow{})
}
