package ledger

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/codec/codectest"
)

func FuzzRow(f *testing.F) {
	codectest.Fuzz(f, &AccountPage{{}}, &Page{{}}, &FirstDelegates{})
}
