package accountfile

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	iso "golang.org/x/text/currency"
	"golang.org/x/text/encoding/charmap"
)

// checkSign refuses a heading with a currency sign, such as £, that is not known to be this currency's.
func (c column) checkSign(code string) error {
	heading, inCodePage := c.heading, !utf8.ValidString(c.heading)
	if inCodePage { // as Excel saves it. Ours is a guess, so any byte beyond ASCII may be a sign.
		heading, _ = charmap.Windows1252.NewDecoder().String(heading) // every byte has a reading
	}
	for _, r := range heading {
		isSign := unicode.Is(unicode.Sc, r) || inCodePage && r > unicode.MaxASCII && !unicode.IsSpace(r)
		if isSign && !strings.ContainsRune(signOf(code), r) {
			return fmt.Errorf("the heading %q has a sign that is not that of %s: remove it if the amounts are in %[2]s", heading, code)
		}
	}
	return nil
}

func signOf(code string) string {
	unit, err := iso.ParseISO(code)
	if err != nil {
		return ""
	}
	return fmt.Sprint(iso.NarrowSymbol(unit))
}
