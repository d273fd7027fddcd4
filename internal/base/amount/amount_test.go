package amount

import (
	"math"
	"math/big"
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
		if got, err := Parse(test.text, test.currency); got != test.number || err != nil {
			t.Errorf("%+v: read %d, %v", test, got, err)
		}
	}
	if got := Format(new(big.Int).Lsh(big.NewInt(1), 64), "EUR"); got != "184467440737095516.16" {
		t.Errorf("2^64 cents: printed %s", got)
	}
}

func TestParseNeverGuesses(t *testing.T) {
	for _, text := range []string{"", "-", "2.5", "2.500", "2.", ".50", "2,50", "1,000", "1_000", "1e3", "0x10", "2.-5", "€2.50", "92233720368547758.08"} {
		if got, err := Parse(text, "EUR"); err == nil {
			t.Errorf("%q was read as %d", text, got)
		}
	}
	for _, currency := range []string{"JPY", "KWD", "PTS", ""} {
		if got, err := Parse("2.50", currency); err == nil {
			t.Errorf("2.50 %s was read as %d", currency, got)
		}
	}
	for text, want := range map[string]int64{"250": 250, "0250": 250, "+2.50": 250} {
		if got, err := Parse(text, "EUR"); got != want || err != nil {
			t.Errorf("%q was read as %d, %v", text, got, err)
		}
	}
}
