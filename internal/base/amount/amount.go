// Package amount writes and reads amounts of money for people. The servers, the
// API and JSON know only whole numbers of a currency's smallest unit.
//
// One rule holds in both directions: a number with a point is in the currency's main
// unit and has all its decimals, and a number without one counts the smallest unit.
// So 2.50 EUR is 250, and whatever is printed can be typed back. Digits are never
// grouped, because half the world reads 8,050 as a little over eight.
package amount

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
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

var decimalNumber = regexp.MustCompile(`^([-+]?[0-9]+)(?:\.([0-9]+))?$`)

// Parse reads an amount, and returns it in the currency's smallest unit. It never rounds.
func Parse(text, currency string) (int64, error) {
	parts, places := decimalNumber.FindStringSubmatch(text), decimals[currency]
	if parts == nil || parts[2] != "" && len(parts[2]) != places {
		return 0, notAnAmount(text, currency)
	}
	number, err := strconv.ParseInt(parts[1]+parts[2], 10, 64)
	if errors.Is(err, strconv.ErrRange) {
		return 0, fmt.Errorf("%s is too large: an amount has at most 2^63-1 of the smallest unit", text)
	}
	return number, err
}

func notAnAmount(text, currency string) error {
	places := decimals[currency]
	switch {
	case currency == "":
		return fmt.Errorf("%q has no currency: name one, or write a whole number of its smallest unit", text)
	case places == 0:
		return fmt.Errorf("%q is not an amount of %s: write a whole number of its smallest unit", text, currency)
	}
	fraction := "5" + strings.Repeat("0", places-1)
	return fmt.Errorf("%q is not an amount of %s: write %d digits after the point, as in 2.%s, or count the smallest unit, as in 2%s",
		text, currency, places, fraction, fraction)
}
