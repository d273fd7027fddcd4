package printable

import (
	"encoding/json"
	"io"
	"log/slog"
	"strings"
	"testing"
	"unicode/utf8"
)

var hostile = []string{"\x1b[2J", "\r", "\b", "\x00", "\x7f", "\u009b", "\x9b", "\xe2\x80", "\u202e", "\u2066", "\u200b", "\u2028", "\U000e0001"}

func TestWhatIsPrintable(t *testing.T) {
	for _, s := range hostile {
		if Line("a"+s) || Text("a"+s) {
			t.Errorf("%q passed", s)
		}
	}
	if s := "café 東京 €5 \ufffd"; !Line(s) || !Text(s) {
		t.Errorf("%q did not pass", s)
	}
	for _, s := range []string{"a\nb", "a\tb"} {
		if Line(s) || !Text(s) {
			t.Errorf("%q is text, and is not a line", s)
		}
	}
}

func FuzzWriter(f *testing.F) {
	for _, s := range append(hostile, "café\n\t€", "\\\u202e") {
		f.Add(s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		var out strings.Builder
		n, err := io.WriteString(Writer(&out), s)
		if n != len(s) || err != nil || !Text(out.String()) || Text(s) && out.String() != s {
			t.Errorf("%q became %q: %d, %v", s, out.String(), n, err)
		}

		out.Reset()
		slog.New(slog.NewJSONHandler(Writer(&out), nil)).Info(s)
		var logged struct{ Msg string }
		err = json.Unmarshal([]byte(out.String()), &logged)
		if err != nil || !Line(strings.TrimSuffix(out.String(), "\n")) || utf8.ValidString(s) && logged.Msg != s {
			t.Errorf("%q was logged as %q: %v", s, out.String(), err)
		}
	})
}
