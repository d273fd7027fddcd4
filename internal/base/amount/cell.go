package amount

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// A Mark is what comes before a number's decimals. It is also a flag's value.
type Mark string

// The empty Mark is not known, and each number must then show its own.
const (
	Point Mark = "point"
	Comma Mark = "comma"
)

func (m Mark) String() string { return string(m) }

// Type is what help calls the flag's value.
func (Mark) Type() string { return "mark" }

// Set reads a mark's name.
func (m *Mark) Set(name string) error {
	if Mark(name) != Point && Mark(name) != Comma {
		return errors.New("write point or comma")
	}
	*m = Mark(name)
	return nil
}

// numbersWith matches a sign, a whole part that may be grouped in thousands, and decimals.
var numbersWith = map[Mark]*regexp.Regexp{
	Point: regexp.MustCompile(`^([-+]?)(\d+|[1-9]\d{0,2}(?:[,'’\pZ]\d{3})+)(?:\.(\d+))?$`),
	Comma: regexp.MustCompile(`^([-+]?)(\d+|[1-9]\d{0,2}(?:[.'’\pZ]\d{3})+)(?:,(\d+))?$`),
}

func notDigit(r rune) bool { return r < '0' || r > '9' }

// plain rewrites a number that has this mark as Parse takes it. It returns nothing for any other text.
func (m Mark) plain(text string) string {
	parts := numbersWith[m].FindStringSubmatch(text)
	if parts == nil {
		return ""
	}
	return strings.TrimSuffix(parts[1]+strings.Join(strings.FieldsFunc(parts[2], notDigit), "")+"."+parts[3], ".")
}

// A Notation is what has been said about how a file writes its amounts.
type Notation struct {
	Unit Unit
	Mark Mark
}

// accountantsMinus matches a negative amount that is written (50.00) or 50.00-.
var accountantsMinus = regexp.MustCompile(`^\((\d.*)\)$|^(\d.*)-$`)

// ParseCell is Parse for a spreadsheet's cell, which may have a decimal comma, grouped thousands, spare zeros or an exponent.
func (n Notation) ParseCell(text, currency string) (int64, error) {
	text = strings.Replace(text, "\u2212", "-", 1) // the minus sign of Nordic spreadsheets
	if strings.HasSuffix(text, ")") || strings.HasSuffix(text, "-") {
		text = accountantsMinus.ReplaceAllString(text, "-$1$2")
	}
	if n.Unit == Minor && scientific.MatchString(text) {
		whole, err := n.Mark.Whole(text)
		if err != nil {
			return 0, err
		}
		return Parse(whole, currency, n.Unit)
	}
	plain, err := n.Mark.read(text, decimals[currency])
	if err != nil && scientific.MatchString(text) {
		return 0, fmt.Errorf("this is not an amount: %w", err)
	}
	if err != nil {
		return 0, err
	}
	return Parse(trimZeros(plain, currency), currency, n.Unit)
}

// Whole rewrites a whole number that a spreadsheet has formatted, such as 100.0 or 20 000, as bare digits. It leaves other text as it is.
func (m Mark) Whole(text string) (string, error) {
	plain, err := m.read(text, 0)
	if whole, fraction, _ := strings.Cut(plain, "."); strings.Trim(fraction, "0") == "" {
		return whole, err
	}
	return text, nil
}

// read is plain for a mark that may not be known. It then refuses a number that the two marks would read differently.
// The number is to be exact to so many places.
func (m Mark) read(text string, places int) (string, error) {
	if text != "" && !strings.ContainsFunc(text, notDigit) {
		return text, nil
	}
	if plain, err := m.withoutExponent(text, places); plain != "" || err != nil {
		return plain, err
	}
	if m != "" {
		plain := m.plain(text)
		if plain == "" {
			return "", fmt.Errorf("%q is not a number with a decimal %s", text, m)
		}
		return plain, nil
	}
	withPoint, withComma := Point.plain(text), Comma.plain(text)
	if withPoint != "" && withComma != "" && withPoint != withComma {
		return "", fmt.Errorf("%s could be %s or %s: give --decimal-mark point for the first or --decimal-mark comma for the second", text, withPoint, withComma)
	}
	return cmp.Or(withPoint, withComma, text), nil
}

// trimZeros drops zeros beyond a currency's decimals, as in 500.00 JPY. It leaves them if the currency is not
// in the standard, since the writer may then know of decimals that we do not, or have mistyped its code.
func trimZeros(plain, currency string) string {
	places, listed := decimals[currency]
	whole, fraction, _ := strings.Cut(plain, ".")
	if !listed || len(fraction) <= places || strings.Trim(fraction[places:], "0") != "" {
		return plain
	}
	return strings.TrimSuffix(whole+"."+fraction[:places], ".")
}
