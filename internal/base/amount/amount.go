// Package amount writes and reads amounts of money for people. The servers, the
// API and JSON know only whole numbers of a currency's smallest unit.
//
// Whatever is printed can be typed back, and whatever could be read in two ways is
// refused: 20 EUR may be twenty euros or twenty cents. Printed digits are never
// grouped, because half the world reads 8,050 as a little over eight.
package amount

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Format writes a number of a currency's smallest unit, without the currency.
// The number is an integer of any size that fmt.Sprint writes in decimal.
func Format(number any, currency string) string {
	text, places := fmt.Sprint(number), decimals[currency]
	if places == 0 {
		return text
	}
	digits := strings.TrimPrefix(text, "-")
	sign := text[:len(text)-len(digits)]
	digits = strings.Repeat("0", max(0, places+1-len(digits))) + digits
	point := len(digits) - places
	return sign + digits[:point] + "." + digits[point:]
}

// Change writes a credit or a debit with its sign and its currency, as in "+2.50 EUR".
func Change(number int64, currency string) string {
	text := Format(number, currency) + " " + currency
	if number >= 0 {
		return "+" + text
	}
	return text
}

// A Unit says what a number counts. It is also a flag's value.
type Unit string

// The units have the names that ISO 4217 gives them.
const (
	Unnamed Unit = ""      // the number must show its unit, by having a point
	Major   Unit = "major" // such as euros
	Minor   Unit = "minor" // such as cents
)

func (u Unit) String() string { return string(u) }

// Type is what help calls the flag's value.
func (Unit) Type() string { return "major|minor" }

// Set reads a unit's name.
func (u *Unit) Set(name string) error {
	if Unit(name) != Major && Unit(name) != Minor {
		return errors.New("write major, as for euros, or minor, as for cents")
	}
	*u = Unit(name)
	return nil
}

// ErrNoUnit is in the refusal of a whole number that may count either unit.
var ErrNoUnit = errors.New("write the one that you mean, or give --unit major for the first or --unit minor for the second")

var decimalNumber = regexp.MustCompile(`^([-+]?[0-9]+)(?:\.([0-9]+))?$`)

// Parse reads an amount, and returns it in the currency's smallest unit. It never rounds or guesses.
func Parse(text, currency string, unit Unit) (int64, error) {
	if currency == "" {
		return 0, fmt.Errorf("%q has no currency: name one", text)
	}
	if !domain.CurrencyOf(currency).Valid() {
		return 0, fmt.Errorf("%q is not a currency: write three capital letters", currency)
	}
	parts, places := decimalNumber.FindStringSubmatch(text), decimals[currency]
	if parts == nil || len(parts[2]) > places {
		return 0, notAnAmount(text, currency)
	}
	whole, fraction := parts[1], parts[2]
	asMajor, _ := new(big.Int).SetString(whole+fraction+strings.Repeat("0", places-len(fraction)), 10)
	asMinor, _ := new(big.Int).SetString(whole, 10)
	number := asMajor
	switch {
	case unit == Minor && fraction != "":
		return 0, fmt.Errorf("%s has decimals, so it does not count the minor unit: write every amount in one unit, and name that one", text)
	case unit == Minor:
		number = asMinor
	case unit == Unnamed && fraction == "" && asMinor.IsInt64() && asMajor.Cmp(asMinor) != 0:
		return 0, fmt.Errorf("%s could be %s %s or %s %[3]s: %[5]w", text, Format(asMajor, currency), currency, Format(asMinor, currency), ErrNoUnit)
	}
	if !number.IsInt64() {
		return 0, fmt.Errorf("%s is too large: an amount has at most 2^63-1 of the smallest unit", text)
	}
	return number.Int64(), nil
}

func notAnAmount(text, currency string) error {
	places := decimals[currency]
	if places == 0 {
		return fmt.Errorf("%q is not an amount of %s: write a whole number of its smallest unit", text, currency)
	}
	return fmt.Errorf("%q is not an amount of %s: write only digits and a point, with at most %d after it, as in 1250.5%s",
		text, currency, places, strings.Repeat("0", places-1))
}
