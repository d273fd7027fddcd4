// Package printable keeps text that a terminal wrote from steering the screen of
// whoever reads it. A character is printable if strconv.IsPrint says so. That leaves out
// control characters, direction overrides, characters of no width and every space but " ".
// Many languages need a few of those, so Writing allows them.
package printable

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"unicode/utf16"
	"unicode/utf8"
)

// Line reports whether s is valid UTF-8 and all printable.
func Line(s string) bool {
	return utf8.ValidString(s) && !strings.ContainsFunc(s, func(r rune) bool { return !strconv.IsPrint(r) })
}

// Text is like Line, but allows newlines, tabs, and the spaces and joiners of all scripts. Such text passes a Writer unchanged.
func Text(s string) bool {
	return utf8.ValidString(s) && !strings.ContainsFunc(s, needsEscape)
}

func needsEscape(r rune) bool { return r != '\n' && r != '\t' && !strconv.IsPrint(r) && !spells(r) }

// Writer returns a writer that escapes whatever is not Text. Characters are
// escaped as JSON does it, so JSON that passes through keeps its meaning. Bytes that
// are not UTF-8 become \xff. The first bytes of a character wait for the write that has the rest.
//
// It cannot tell a stranger's newline from ours, so free text must be quoted as well.
func Writer(w io.Writer) io.Writer { return &writer{to: w} }

type writer struct {
	to io.Writer

	mu         sync.Mutex
	unfinished []byte
}

func (w *writer) Write(p []byte) (int, error) {
	if _, err := w.to.Write(w.escape(p)); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (w *writer) escape(p []byte) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	escaped, rest := make([]byte, 0, len(p)), append(w.unfinished, p...)
	for utf8.FullRune(rest) {
		if plain := countPlain(rest); plain > 0 {
			escaped = append(escaped, rest[:plain]...)
			rest = rest[plain:]
			continue
		}
		r, size := utf8.DecodeRune(rest)
		switch {
		case r == utf8.RuneError && size == 1:
			escaped = fmt.Appendf(escaped, `\x%02x`, rest[0])
		case needsEscape(r):
			for _, unit := range utf16.AppendRune(nil, r) {
				escaped = fmt.Appendf(escaped, `\u%04x`, unit)
			}
		default:
			escaped = append(escaped, rest[:size]...)
		}
		rest = rest[size:]
	}
	w.unfinished = rest
	return escaped
}

// countPlain returns how many bytes at the start are printable ASCII, as nearly all of a long result are.
func countPlain(text []byte) int {
	for i, b := range text {
		if b < ' ' || b > '~' {
			return i
		}
	}
	return len(text)
}
