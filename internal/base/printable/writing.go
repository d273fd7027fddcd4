package printable

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// joiners are the soft hyphen, the Mongolian vowel separator, the non-joiner, the joiner and the word joiner.
	joiners = "\u00ad\u180e\u200c\u200d\u2060"
	// directionMarks each act as one unseen letter. Unlike an override, a mark cannot reverse a word or a number.
	directionMarks = "\u061c\u200e\u200f"
	zeroWidthSpace = '\u200b'

	// A region's flag is a black flag followed by tags.
	blackFlag, firstTag, lastTag = '\U0001f3f4', '\U000e0020', '\U000e007f'
	// Unicode keeps this range for emoji, and phones have new ones before Go does.
	firstEmoji, lastEmoji = '\U0001f000', '\U0001faff'
)

var (
	rightToLeft = []*unicode.RangeTable{unicode.Arabic, unicode.Hebrew, unicode.Syriac, unicode.Thaana, unicode.Nko, unicode.Adlam}
	// unspaced scripts may end a word with a space of no width.
	unspaced = []*unicode.RangeTable{unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar, unicode.Tibetan}
)

// Writing reports whether s is one line of text as people write it, in any language. Besides
// what Line allows, it may have any script's spaces and joiners, and the unseen characters that its own scripts use.
func Writing(s string) bool {
	return utf8.ValidString(s) && !strings.ContainsFunc(s, func(r rune) bool {
		return !strconv.IsPrint(r) && !spells(r) && !belongsIn(s, r)
	})
}

// spells reports whether r is part of ordinary spelling and harmless anywhere, although strconv.IsPrint may refuse it.
func spells(r rune) bool {
	return strings.ContainsRune(joiners, r) || unicode.In(r, unicode.Zs, unicode.Prepended_Concatenation_Mark) || firstEmoji <= r && r <= lastEmoji
}

// belongsIn reports whether s has a script, or a flag, that uses the unseen character r.
func belongsIn(s string, r rune) bool {
	switch {
	case strings.ContainsRune(directionMarks, r):
		return hasScript(s, rightToLeft)
	case r == zeroWidthSpace:
		return hasScript(s, unspaced)
	case firstTag <= r && r <= lastTag:
		return strings.ContainsRune(s, blackFlag)
	}
	return false
}

func hasScript(s string, scripts []*unicode.RangeTable) bool {
	return strings.ContainsFunc(s, func(r rune) bool { return unicode.In(r, scripts...) })
}
