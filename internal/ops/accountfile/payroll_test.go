package accountfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

func TestPayrollsAreReadOrRefusedAndNeverGuessed(t *testing.T) {
	for text, want := range map[string]string{
		"8,1500.00\n9,20.50,wage 2\n": "8:150000: 9:2050:wage 2",
		"\ufeffJanuary\r\nName;Amount;Account\r\nAnn;1.500,00;8\r\n\r\nBo;20,50;9\r\n": "8:150000: 9:2050:",
		"account,amount,reference\n8,1.00,1\n8,2.00,2\n":                               "8:100:1 8:200:2",
		"8,1500\n":                         "unit",
		"8,1,500.00\n":                     "could be the one amount",
		"8,1.00,2.00\n":                    "a reference or an amount",
		"8,1.00\n8,2.00\n":                 "also on line 1",
		"8,-1.00\n":                        "negative",
		"Account,Amount\n8,1.00\n,1.00\n":  "if it is a total",
		"Account,Amount\n8,1.00\n9,\n":     "AMOUNT is empty",
		"To,Amount,Currency\n8,1.00,USD\n": "payer's currency",
		"Account,Amount\n":                 "no payments",
	} {
		file, err := parsePayroll([]byte(text), "EUR", amount.Notation{})
		var lines []string
		for _, l := range file.Lines {
			lines = append(lines, fmt.Sprintf("%d:%d:%s", l.Account, l.Amount, l.Reference))
		}
		if got := strings.Join(lines, " "); err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %q and %v; want %q", text, got, err, want)
		}
	}
}
