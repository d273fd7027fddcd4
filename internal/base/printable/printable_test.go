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
		if Line("a"+s) || Text("a"+s) || Writing("a"+s) {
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

func TestOrdinaryWritingIsAllowed(t *testing.T) {
	for language, s := range map[string]string{
		"Persian":   "هزینه\u200cها",
		"Sinhala":   "ශ්\u200dරී",
		"Japanese":  "請求\u30007",
		"French":    "lot\u00a01\u202f000",
		"German":    "Rech\u00adnung",
		"Khmer":     "វិក្កយ\u200bបត្រ",
		"Hebrew":    "חשבונית \u200e-7",
		"Mongolian": "ᠬᠠᠷ\u180eᠠ",
		"emoji":     "👩\u200d🍳 \U0001fae9 🏴\U000e0067\U000e0062\U000e0073\U000e0063\U000e0074\U000e007f",
	} {
		if !Writing(s) {
			t.Errorf("%s was refused", language)
		}
		for _, steering := range "\n\t\r\x1b\u0085\u2028\u2029\u202a\u202b\u202c\u202d\u202e\u2066\u2067\u2068\u2069" {
			if Writing(s + string(steering)) {
				t.Errorf("%q passed after %s", steering, language)
			}
		}
	}
}

func FuzzWriter(f *testing.F) {
	for _, s := range append(hostile, "café\n\t€", "\\\u202e", "\xb7\u2000") {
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
		line := strings.TrimSuffix(out.String(), "\n")
		if err != nil || !Text(line) || strings.ContainsAny(line, "\n\t\u2028\u2029") || utf8.ValidString(s) && logged.Msg != s {
			t.Errorf("%q was logged as %q: %v", s, out.String(), err)
		}
	})
}
