package printable_test

import (
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/printable"
)

func TestTextIsTheSameWhereverItsWritesEnd(t *testing.T) {
	const text, want = "Τιμολόγιο \xce 給与 \u202e😀\n", `Τιμολόγιο \xce 給与 \u202e😀` + "\n"
	for size := 1; size <= len(text); size++ {
		var out strings.Builder
		w := printable.Writer(&out)
		for at := 0; at < len(text); at += size {
			w.Write([]byte(text[at:min(at+size, len(text))]))
		}
		if out.String() != want {
			t.Errorf("writes of %d bytes gave %q", size, out.String())
		}
	}
}
