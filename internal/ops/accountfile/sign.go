package accountfile

import (
	"fmt"
	"strings"
	"unicode"

	iso "golang.org/x/text/currency"
)

// checkSign refuses a heading with a currency sign, such as £, that is not known to be this currency's.
func (c column) checkSign(code string) error {
	for _, r := range c.heading {
		if unicode.Is(unicode.Sc, r) && !strings.ContainsRune(signOf(code), r) {
			return fmt.Errorf("the heading %q has a sign that is not that of %s: remove it if the amounts are in %[2]s", c.heading, code)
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
