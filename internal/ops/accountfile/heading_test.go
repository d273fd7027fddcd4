package accountfile

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

// paid returns a payroll's lines in euros from account 7, or why it is refused.
func paid(text string, notation amount.Notation) string {
	file, err := parsePayroll([]byte(text), "EUR", notation)
	if err = cmp.Or(err, file.Doubt, file.CheckPayer(7)); err != nil {
		return "refused: " + err.Error()
	}
	var lines []string
	for _, l := range file.Lines {
		lines = append(lines, fmt.Sprintf("%d:%d:%s", l.Account, l.Amount, l.Reference))
	}
	return strings.Join(lines, " ")
}

func TestAPayrollAsPeopleWriteItIsPaidAsACleanOne(t *testing.T) {
	for _, text := range []string{
		"Account,Amount (EUR)\n100,1520.50",
		"Account No.,Amount in euros\n100,1520.50",
		"AccountNumber,EUR amount\n100,1520.50",
		"account_id;amount_eur\n100;1.520,50",
		"Account,Amount,Amount (%),Amount (USD),Account name\n100,1520.50,12,1700.00,Ann",
		"Account,Amount,Currency code\n100,1520.50,eur",
		"Account,Amount,Währung\n100,1520.50,€",
		"100,1520.50,EUR",
		"From,To,Amount\n7,100,1520.50",
		"Name,Account,Amount\nBob,100,1520.50",
		"Payroll for January 15, 2027\nAccount,Amount\n100,1520.50",
		"Payroll for January 15, 2027\nAccount;Amount\n100;1520,50",
		"15 January, 2027\nAccount,Amount\n100,1520.50",
		"ALL STAFF (EUR)\nFrom,2027-01-01,To,2027-01-31\nAccount,Amount\n100,1520.50",
		"Account,Amount\n100,1.52050E+03",
		"Account;Amount\n1,00000E+02;1,52050e3",
		"Account,Amount (minor)\n100,1.520500E+05",
		"Account,Amount\n100,\"€1,520.50\"",
		"Account;Amount\n100;1\u00a0520,50\u00a0€",
		"Account,Amount\n100,EUR 1520.50",
	} {
		if got := paid(text, amount.Notation{}); got != "100:152050:" {
			t.Errorf("%q gave %s", text, got)
		}
	}
}

func TestAColumnIsUsedForWhatItIsOrRefusedByName(t *testing.T) {
	for text, want := range map[string]string{
		"100,2500.00,USD":                "USD could be a currency",
		"100,1.00,rent\n101,2500.00,sek": "line 2: sek could be a currency",
		"100,2500.00,$":                  "$ could be a currency",
		"100,2500.00,Bob":                "100:250000:Bob",
		"Account,Amount,Payment reference\n100,1.00,rent":          "100:100:rent",
		"Account,Amount,Our ref\n100,1.00,rent":                    `"Our ref" is not understood`,
		"Account,Amount,Currency code\n100,1.00,USD":               `"USD" is not EUR`,
		"Account,Amount,Currency of pay\n100,1.00,US dollars":      `"Currency of pay" is not understood`,
		"Account,Amount,Devise\n100,1.00,EUR\n101,1.00,CHF":        `line 3: the column "Devise" has CHF`,
		"Account,Amount (USD)\n100,1.00":                           `"Amount (USD)" names a currency`,
		"Account,Amount (US$)\n100,1.00":                           `"Amount (US$)" has a sign`,
		"Account,Amount (USD),Amount (EUR)\n100,1.00,2.00":         "a second column",
		"Account,Amount (%)\n100,1.00":                             `"Amount (%)" is not understood`,
		"Account,Amount (k€)\n100,1.00":                            `"Amount (k€)" is not understood`,
		"Account;Amount in thousands\n100;1":                       `"Amount in thousands" is not understood`,
		"Account,Amount (\x80)\n100,1.00":                          "is not UTF-8",
		"Account,Amount,Reference\n100,1.00,Caf\xe9":               "is not UTF-8",
		"Account,Wage\n100,1.00":                                   "no column has the heading AMOUNT",
		"Konto,Betrag\n100,1.00":                                   "If it has headings",
		"January 15, 2027\n100,1.00":                               "If this line is a title",
		"Wages in USD\nAccount,Amount\n100,1.00":                   "the title names the currency USD",
		"Wages, in thousands\nAccount,Amount\n100,1.00":            `the title says "thousands"`,
		"Ann,100,1.00\nName,Account,Amount\nBo,101,1.00":           "above the headings",
		"From,To,Amount\n8,100,1.00":                               "FROM is 8",
		"Account,Amount\n100,$1.00":                                "is not in EUR",
		"Account,Amount\n100,1.5k":                                 "is not an amount",
		"Account,Amount\n100,-€1.00":                               "negative",
		"Account,Amount\n100,1.52E+03":                             "may have been rounded",
		"Account,Amount\n1.23457E+11,1.00":                         "may have been rounded",
		"Account,Amount\n100,5.0E-02":                              "100:5:",
		"Account,Amount,Reference\n100,20,50":                      "the one amount 20.50 EUR",
		"Account,Amount,Reference\n100,20,5\n101,30,rent":          "the one amount 20.50 EUR",
		"Account,Amount,Reference\n100,€20,50":                     "the one amount 20.50 EUR",
		"Account,Amount,Reference\n100,20.00,50":                   "100:2000:50",
		"Reference,Amount,Account\nrent,20,50":                     "50:2000:rent",
		"Account,Amount,Reference\n100,1500,2027\n101,1500,wage 2": "100:150000:2027 101:150000:wage 2",
	} {
		if got := paid(text, amount.Notation{Unit: amount.Major}); !strings.Contains(got, want) {
			t.Errorf("%q gave %s; want %s", text, got, want)
		}
	}
}

func TestAPayrollThatSaysItMeansSomethingElseIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"# amounts in USD\nAccount,Amount\n100,1.00":           "line 1: the comment names the currency USD",
		"100,1.00\n# All amounts in dollars":                   "line 2: the comment names the currency dollars",
		"# in thousands\nAccount,Amount\n100,1.00":             `the comment says "thousands"`,
		"Currency: TRY\nAccount,Amount\n100,1.00":              "the title names the currency TRY",
		"Currency,RON\nAccount,Amount\n100,1.00":               "the title names the currency RON",
		"Wages in RUB\n100,1.00":                               "the title names the currency RUB",
		"Wages in Swiss francs\nAccount,Amount\n100,1.00":      "the title names the currency Swiss francs",
		"Wages in USD\nAccount,Amount,Currency\n100,1.00,":     "the title names the currency USD",
		"Account,Amount,Unit\n100,1.00,US Dollar":              `the column "Unit" has US Dollar`,
		"Source account,Account,Amount\n9,100,1.00":            "FROM is 9",
		"From account no,To,Amount\n9,100,1.00":                "FROM is 9",
		"Account,Payee account,Amount\n6200,100,1.00":          `"Account" and "Payee account" differ`,
		"Account,Amount,Net pay\n100,1.00,1.00\n101,3.00,2.00": `line 3: "Amount" and "Net pay" differ`,
		"Account,Amount,Amount (EUR)\n100,3.00,2.00":           `"Amount" and "Amount (EUR)" differ`,

		"Account,Amount,Net pay\n100,1.00,1.00":                        "100:100:",
		"PAID IN ALL REGIONS\nAccount,Amount\n100,1.00":                "100:100:",
		"# in euros\nAccount,Amount\n100,1.00\n#101,$1.00":             "100:100:",
		"Wages of the USD desk\nAccount,Amount,Currency\n100,1.00,EUR": "100:100:",
	} {
		if got := paid(text, amount.Notation{}); !strings.Contains(got, want) {
			t.Errorf("%q gave %s; want %s", text, got, want)
		}
	}
}

func TestAnAccountsColumnIsUsedForWhatItIsOrRefusedByName(t *testing.T) {
	const headings = "Account,Owner,Currency,Balance,Floor,Delegate\n"
	for text, want := range map[string]string{
		"Account,Member ID,Currency code,Balance (EUR),Floor (EUR)\n7,1,EUR,10,-5.00": "1000 -500 []",
		"Account,Owner,Currency,Balance,Floor (EUR)\n7,1,USD,10.00,-5.00":             `"Floor (EUR)" names a currency`,
		"Account,Owner,Currency,Balance,Overdraft limit\n7,1,EUR,10.00,5.00":          `"Overdraft limit" is not understood`,
		"Account,Owner,Currency,Balance,Delegated to\n7,1,EUR,10.00,5":                `"Delegated to" is not understood`,
		headings + "7,1,EUR,1000,-500,100":                                            "100000 -50000 [100]",
		"7,1,1,EUR,1000,-500,100":                                                     "100000 -50000 [100]",
		headings + "7,1,EUR,0,-500,100\n8,1,EUR,0,0,":                                 "0 -50000 [100]",
		headings + "7,1,EUR,0,-500.00,100":                                            "0 -50000 [100]",
		headings + "7,1,EUR,0,-500,100":                                               "write the amount with a decimal point",
		headings + "7,1,EUR,0,-5,50":                                                  "the one amount -5.50 EUR",
	} {
		file, err := parse([]byte(text), amount.Notation{Unit: amount.Major})
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint(file.Runs[0].OpeningBalance, file.Runs[0].Floor, file.Runs[0].Delegates)
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q gave %s; want %s", text, got, want)
		}
	}
}

func FuzzPayroll(f *testing.F) {
	f.Add("January 15, 2027\nAccount;Amount (EUR);Ref\n100;1,52050E+03;a\n101;€5,00;\n")
	f.Fuzz(func(t *testing.T, text string) {
		if paid(text, amount.Notation{}) == "" {
			t.Error("a file with no payments was accepted")
		}
	})
}
