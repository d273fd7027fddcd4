package accountfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	iso "golang.org/x/text/currency"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

// A label is how a file names a currency: by a code, a sign or a word.
type label string

var (
	listed = amount.Decimals()
	// wordCodes are codes that are also words or names. They count only in capitals, and in a title only after one of leadIns.
	wordCodes = strings.Fields("ALL BAM BOB COP CUP GEL MAD MOP PEN RON RUB SOS TOP TRY")
	leadIns   = strings.Fields("in currency Currency CURRENCY ccy Ccy CCY")
	// signsOfWords has the sign that each word stands for.
	signsOfWords = map[string]string{
		"euro": "€", "euros": "€", "dollar": "$", "dollars": "$", "pound": "£", "pounds": "£", "yen": "¥", "yuan": "¥", "francs": "CHF",
		"rupee": "₹", "rupees": "₹", "kr": "kr", "krona": "kr", "kronor": "kr", "krone": "kr", "kroner": "kr", "zł": "zł", "kč": "Kč",
	}
	signed = regexp.MustCompile(`^[A-Z]{0,2}\p{Sc}$`)
	// wordsAndSigns finds what may be a label. A sign has the capitals before it, as in US$.
	wordsAndSigns = regexp.MustCompile(`(?:\b[A-Z]{1,2})?\p{Sc}|\pL+`)
	// labelled cuts an amount into its sign or bracket, a label, its number, a label, and what closes it.
	labelled = regexp.MustCompile(`^([-+(\x{2212}]?)([\pL\p{Sc}]*)[\s\pZ]*([-(\x{2212}]?\d(?:.*\d)?)[\s\pZ]*([\pL\p{Sc}]*)\.?([-)]?)$`)
)

func namesCurrency(text string) bool {
	code := strings.ToUpper(text)
	_, isCode := listed[code]
	return isCode && (text == code || !slices.Contains(wordCodes, code)) || signed.MatchString(text) || signsOfWords[strings.ToLower(text)] != ""
}

// means reports whether the label may stand for a currency. One sign stands for many dollars.
func (l label) means(code string) bool {
	text := string(l)
	if strings.EqualFold(text, code) {
		return true
	}
	unit, err := iso.ParseISO(code)
	if err != nil {
		return false
	}
	sign := fmt.Sprint(iso.NarrowSymbol(unit))
	return text == sign || text == fmt.Sprint(iso.Symbol(unit)) || signsOfWords[strings.ToLower(text)] == sign
}

// checkCurrency refuses a heading that names a currency which is not known to be this one.
func (c column) checkCurrency(code string) error {
	for _, l := range c.labels {
		if l.means(code) {
			continue
		}
		if strings.ContainsFunc(string(l), unicode.IsSymbol) {
			return fmt.Errorf("the heading %q has a sign that is not that of %s: remove it if the amounts are in %[2]s", c.heading, code)
		}
		return fmt.Errorf("the heading %q names a currency that is not %s: remove that if the amounts are in %[2]s", c.heading, code)
	}
	return nil
}

// withoutLabel returns the number in a cell such as €20.50 or 20,50 EUR.
func withoutLabel(cell, code string) (string, error) {
	if !strings.ContainsFunc(cell, func(r rune) bool { return unicode.In(r, unicode.L, unicode.Sc) }) {
		return cell, nil
	}
	parts := labelled.FindStringSubmatch(cell)
	if parts == nil || parts[2]+parts[4] == "" {
		return cell, nil
	}
	for _, text := range []string{parts[2], parts[4]} {
		switch {
		case text == "" || label(text).means(code):
		case namesCurrency(text):
			return "", fmt.Errorf("%q is not in %s: it has the currency %s", cell, code, text)
		default:
			return cell, nil // which is no amount
		}
	}
	return parts[1] + parts[3] + parts[5], nil
}

// checkUnnamedCurrencies refuses a payroll that gives another currency where no heading says so: in a title or a comment, or in a column that is ignored.
func (l *layout) checkUnnamedCurrencies(rows []row, code string) error {
	if at := l.index(currency); at >= 0 && !slices.Contains(cellsOf(rows, at), "") {
		return nil
	}
	foreign := func(text string) bool { return namesCurrency(text) && !label(text).means(code) }
	for _, r := range l.titles {
		words := wordsAndSigns.FindAllString(strings.Join(r.cells, " "), -1)
		for i, word := range words {
			ledIn := i > 0 && slices.Contains(leadIns, words[i-1])
			if foreign(word) && (ledIn || !slices.Contains(wordCodes, word)) {
				return fmt.Errorf("line %d: the %s names the currency %s, and the payer's is %s: remove that if the amounts are in %[4]s", r.line, r.kind(), word, code)
			}
		}
	}
	for i, c := range l.columns {
		if c.field != ignored {
			continue
		}
		cells := row{cells: cellsOf(rows, i)}
		at := slices.IndexFunc(cells.cells, func(cell string) bool { return foreign(withoutCountry(cell)) })
		named := cells.count(func(cell string) bool { return namesCurrency(withoutCountry(cell)) })
		if at >= 0 && 2*named >= cells.count(isFilled) {
			return fmt.Errorf("line %d: the column %q has %s, and the payer's currency is %s: make a file for each, or remove the column if it is not the amounts' currency",
				rows[at].line, c.heading, cells.cells[at], code)
		}
	}
	return nil
}

// withoutCountry returns the last word of a currency's name, such as "US Dollar", and any other cell whole.
func withoutCountry(cell string) string {
	if _, name, _ := strings.Cut(cell, " "); signsOfWords[strings.ToLower(name)] != "" {
		return name
	}
	return cell
}

// cellsOf returns one column, with a cell for each row.
func cellsOf(rows []row, column int) []string {
	cells := make([]string, len(rows))
	for i, r := range rows {
		if column < len(r.cells) {
			cells[i] = r.cells[column]
		}
	}
	return cells
}
