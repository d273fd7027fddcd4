package amount

import (
	"math"
	"math/big"
	"strings"
	"testing"
)

func TestWhatIsPrintedCanBeTypedBack(t *testing.T) {
	for _, test := range []struct {
		number         int64
		currency, text string
	}{
		{8050, "EUR", "80.50"},
		{0, "EUR", "0.00"},
		{-5, "EUR", "-0.05"},
		{50, "EUR", "0.50"},
		{8050, "JPY", "8050"},
		{-8050, "KWD", "-8.050"},
		{1, "CLF", "0.0001"},
		{8050, "PTS", "8050"},
		{math.MaxInt64, "EUR", "92233720368547758.07"},
		{math.MinInt64, "EUR", "-92233720368547758.08"},
	} {
		if got := Format(test.number, test.currency); got != test.text {
			t.Errorf("%+v: printed %s", test, got)
		}
		if got, err := Parse(test.text, test.currency, Unnamed); got != test.number || err != nil {
			t.Errorf("%+v: read %d, %v", test, got, err)
		}
	}
	if got := Format(new(big.Int).Lsh(big.NewInt(1), 64), "EUR"); got != "184467440737095516.16" {
		t.Errorf("2^64 cents: printed %s", got)
	}
}

func TestParseNeverGuesses(t *testing.T) {
	for _, unit := range []Unit{Unnamed, Major, Minor} {
		for _, text := range []string{"", "-", "2.500", "2.", ".50", "2,50", "1,000", "1_000", "1e3", "0x10", "2.-5", "€2.50", "92233720368547758.08"} {
			if got, err := Parse(text, "EUR", unit); err == nil {
				t.Errorf("%q in unit %q was read as %d", text, unit, got)
			}
		}
		for _, currency := range []string{"JPY", "PTS", "eur", ""} {
			if got, err := Parse("2.00", currency, unit); err == nil {
				t.Errorf("2.00 %s in unit %q was read as %d", currency, unit, got)
			}
		}
	}
}

func TestAWholeNumberNeedsItsUnit(t *testing.T) {
	for _, test := range []struct {
		text, currency string
		unit           Unit
		want           int64
		refusal        string
	}{
		{"20", "EUR", Unnamed, 0, "20 could be 20.00 EUR or 0.20 EUR"},
		{"-020", "KWD", Unnamed, 0, "could be -20.000 KWD or -0.020 KWD"},
		{"20", "eur", Unnamed, 0, "is not a currency"},
		{"20", "EUR", Major, 2000, ""},
		{"020", "EUR", Minor, 20, ""},
		{"20.00", "EUR", Minor, 0, "has decimals"},
		{"+2.5", "EUR", Unnamed, 250, ""},
		{"-0.5", "EUR", Major, -50, ""},
		{"0", "EUR", Unnamed, 0, ""},
		{"20", "JPY", Unnamed, 20, ""},
		{"20", "JPY", Major, 20, ""},
		{"9223372036854775807", "EUR", Minor, math.MaxInt64, ""},
		{"92233720368547759", "EUR", Major, 0, "too large"},
	} {
		got, err := Parse(test.text, test.currency, test.unit)
		if got != test.want || !refusedAs(err, test.refusal) {
			t.Errorf("%+v: read %d, %v", test, got, err)
		}
	}
}

// refusedAs says whether err has the words, or is nil if there are none.
func refusedAs(err error, words string) bool {
	if err == nil {
		return words == ""
	}
	return words != "" && strings.Contains(err.Error(), words)
}

func TestACellIsReadInOneWayOrRefused(t *testing.T) {
	for _, test := range []struct {
		text, currency string
		notation       Notation
		want           int64
		refusal        string
	}{
		{"1,500.00", "EUR", Notation{}, 150000, ""},
		{"\u22121.500,5", "EUR", Notation{}, -150050, ""},
		{"1\u202f500,00", "EUR", Notation{}, 150000, ""},
		{"1'500.00", "CHF", Notation{}, 150000, ""},
		{"1500.0000", "EUR", Notation{}, 150000, ""},
		{"0,250", "KWD", Notation{}, 250, ""},
		{"500.00", "JPY", Notation{}, 500, ""},
		{"1,500,000", "JPY", Notation{}, 1500000, ""},
		{"1,500,000", "EUR", Notation{}, 0, "could be 1500000.00 EUR or 15000.00 EUR"},
		{"1,500", "EUR", Notation{Unit: Major}, 0, "could be 1500 or 1.500"},
		{"50.000", "JPY", Notation{}, 0, "could be 50.000 or 50000"},
		{"1.250", "KWD", Notation{}, 0, "could be 1.250 or 1250"},
		{"1.250", "KWD", Notation{Mark: Point}, 1250, ""},
		{"1.250", "KWD", Notation{Major, Comma}, 1250000, ""},
		{"1.25", "EUR", Notation{Mark: Comma}, 0, "not a number with a decimal comma"},
		{"500.00", "ERU", Notation{}, 0, "not an amount of ERU"},
		{"0.30000000000000004", "EUR", Notation{}, 0, "not an amount"},
		{"1.5E+07", "EUR", Notation{}, 0, "not an amount"},
		{"15,00.00", "EUR", Notation{}, 0, "not an amount"},
	} {
		got, err := test.notation.ParseCell(test.text, test.currency)
		if got != test.want || !refusedAs(err, test.refusal) {
			t.Errorf("%+v: read %d, %v", test, got, err)
		}
	}
}
