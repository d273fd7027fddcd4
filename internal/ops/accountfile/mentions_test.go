package accountfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

func expectPaid(t *testing.T, cases map[string]string) {
	t.Helper()
	for text, want := range cases {
		if got := paid(text, amount.Notation{Unit: amount.Major, Mark: amount.Point}); !strings.Contains(got, want) {
			t.Errorf("%q gave %s; want %s", text, got, want)
		}
	}
}

func TestAPayrollThatMentionsAnotherCurrencyIsRefused(t *testing.T) {
	const rows, column = "\nAccount,Amount\n100,1.00", "Account,Amount,Paid in\n100,1.00,"
	expectPaid(t, map[string]string{
		"Payroll January 2027 (RUB)" + rows:                 "names the currency RUB",
		"TRY payroll" + rows:                                "names the currency TRY",
		"AMOUNTS IN RUB FOR MAY" + rows:                     "names the currency RUB",
		"Wages (ALL)" + rows:                                "names the currency ALL",
		"# All amounts are RON" + rows:                      "names the currency RON",
		"Wages in pesos" + rows:                             "names the currency pesos",
		column + "USD - US Dollar":                          "has USD - US Dollar",
		column + "Swiss franc":                              "has Swiss franc",
		column + "Pound sterling":                           "has Pound sterling",
		column + "United States dollar":                     "has United States dollar",
		column + "in USD":                                   "has in USD",
		column + "cash\n101,1.00,USD\n102,1.00,cheque":      "line 3",
		"Wages in South African rand" + rows:                "names the currency African rand",
		"Wages in RMB" + rows:                               "names the currency RMB",
		column + "U.S. Dollar":                              "has U.S. Dollar",
		column + "Thai Baht":                                "has Thai Baht",
		column + "USD (840)":                                "has USD (840)",
		column + "BRL - Real do Brasil":                     "has BRL",
		"100,1.00,U.S. dollars":                             "could be a currency",
		"100,1.00,US dollars":                               "could be a currency",
		column + "Saudi Riyal (SAR)":                        "has Saudi Riyal",
		column + "Ghana cedi (GHS)":                         "has Ghana cedi",
		column + "Trinidad and Tobago dollar":               "has Trinidad",
		column + "UK Pound":                                 "has UK Pound",
		"100,1.00,Kuwaiti Dinar":                            "could be a currency",
		"100,1.00,rent\n101,1.00,US dollars\n102,1.00,wage": "line 2: US dollars could be a currency",

		"ALL staff" + rows:                             "100:100:",
		column + "EUR - Euro":                          "100:100:",
		"German euros, real wages" + rows:              "100:100:",
		column + "Susan Rand":                          "100:100:",
		column + "Mary Sterling":                       "100:100:",
		column + "PHP developer":                       "100:100:",
		column + "Pound\n101,1.00,Ash\n102,1.00,Smith": "100:100:",
	})
}

func TestOneLineAmongOthersCanNameACurrency(t *testing.T) {
	const others = "\n101,1.00,rent\n102,1.00,wage"
	for _, cell := range []string{"US$", "£", "dollars", "yen", "usd", "RUB", "Swiss Franc"} {
		expectPaid(t, map[string]string{"100,1.00," + cell + others: "line 1: " + cell + " could be a currency"})
	}
	for _, name := range []string{"LI YUAN", "J.P. Sterling"} {
		expectPaid(t, map[string]string{"100,1.00," + name + others: "100:100:" + name, "Account,Amount,Name\n100,1.00," + name + others: "100:100: "})
	}
}

func TestOneCountrysDollarIsNotAnothers(t *testing.T) {
	for _, c := range []struct {
		name, code string
		fits       bool
	}{
		{"Canadian dollars", "USD", false}, {"pesos", "USD", false}, {"dollars", "MXN", false}, {"yen", "CNY", false}, {"Swedish kronor", "DKK", false},
		{"U.S. dollars", "CAD", false}, {"US $", "MXN", false}, {"dollars (US)", "CAD", false}, {"Jamaican dollars", "CAD", false}, {"Colombian pesos", "MXN", false},
		{"NZ dollars", "AUD", false}, {"HK dollars", "USD", false}, {"U.S dollars", "CAD", false}, {"U. S. dollars", "CAD", false}, {"$US", "CAD", false},
		{"dollars US", "CAD", false}, {"Fiji dollars", "AUD", false}, {"Kuwaiti dinars", "JOD", false},
		{"NZ dollars", "NZD", true}, {"UK pounds", "GBP", true}, {"USD dollars", "USD", true}, {"whole dollars", "USD", true},
		{"U.S. dollars", "USD", true}, {"US $", "USD", true}, {"South African rand", "ZAR", true},
		{"US dollars", "USD", true}, {"dollars", "CAD", true}, {"pesos", "MXN", true}, {"yuan", "CNY", true}, {"kr", "DKK", true},
	} {
		file, err := parsePayroll([]byte("Wages in "+c.name+"\nAccount,Amount\n100,1.00"), c.code, amount.Notation{})
		if err != nil || (file.Doubt == nil) != c.fits {
			t.Errorf("%s, from an account in %s, gave %v and %v", c.name, c.code, err, file.Doubt)
		}
	}
}

func TestAnAmountIsNotCutBeforeItsCurrency(t *testing.T) {
	expectPaid(t, map[string]string{
		"100,1,250 euros":      "the one amount 1250.00 EUR",
		"100,1,250 USD":        "the one amount 1250.00 EUR",
		"100,1,250 US dollars": "the one amount 1250.00 EUR",
		"100,1,250.00 USD net": "the one amount 1250.00 EUR",
		"100,1,250eur":         "the one amount 1250.00 EUR",
		"Account,Amount,Reference\n100,1,250.00 euros": "the one amount 1250.00 EUR",
		"100,1,250 net":          "the one amount 1250.00 EUR",
		"100,1,250 USD/month":    "the one amount 1250.00 EUR",
		"100,1,250/month":        "the one amount 1250.00 EUR",
		"100,1,250.00*":          "the one amount 1250.00 EUR",
		"100,1.00,250 hours":     "100:100:250 hours",
		"100,1,250.00 - January": "the one amount 1250.00 EUR",
		"100,1,250 [net]":        "the one amount 1250.00 EUR",
		"100,1,15-Jan-2027":      "100:100:15-Jan-2027",
		"100,1,15/01 bonus":      "100:100:15/01 bonus",
		"100,1,2027 bonus":       "100:100:2027 bonus",
	})
}

func TestATitleThatScalesTheAmountsIsRefused(t *testing.T) {
	const rows = "\nAccount,Amount\n100,150"
	expectPaid(t, map[string]string{
		"Wages in cents" + rows: "--unit minor", "Wages (kEUR)" + rows: `says "kEUR"`, "Wages in 1000 EUR" + rows: `says "in 1000"`, "Wages, week 1000" + rows: "100:15000:",
		"In euro cents" + rows: "--unit minor", "Wages (cents)" + rows: "--unit minor", "In minor units" + rows: "--unit minor", "In thousand EUR" + rows: `says "In thousand"`,
		"In euros and cents" + rows: "100:15000:", "Thousand Oaks office" + rows: "100:15000:",
	})
	if got := paid("Wages in cents"+rows, amount.Notation{Unit: amount.Minor}); got != "100:150:" {
		t.Errorf("with --unit minor, a payroll in cents gave %s", got)
	}
}

func TestANameThatIsAlsoACurrencysIsKeptAsTheReference(t *testing.T) {
	for _, c := range [][2]string{{"CNY", "Li Yuan"}, {"GBP", "Emma Sterling"}, {"JPY", "Yen"}, {"EUR", "INV-17 euro"}, {"EUR", "Susan Sterling"}} {
		text := "100,1," + c[1] + "\n101,1,Ann Ash\n102,1,Tom Elm"
		file, err := parsePayroll([]byte(text), c[0], amount.Notation{Unit: amount.Major})
		if err != nil || file.Doubt != nil || file.Lines[0].Reference != c[1] {
			t.Errorf("%q, from an account in %s, gave %v, %v and %v", text, c[0], file.Lines, err, file.Doubt)
		}
	}
}

func TestAPayerIsReadHoweverItIsFormatted(t *testing.T) {
	from := func(cell string) string { return "From,Account,Amount\n" + cell + ",100,1.00" }
	expectPaid(t, map[string]string{
		from(`"8,008"`):     "FROM is 8008",
		from("1.23457E+11"): "may be another payer",
		from("'8008"):       "FROM is 8008",
		from("8008 (main)"): "FROM is 8008",
		from("7.00"):        "100:100:",
		from("ACME"):        "100:100:",
		from("2027-01-01"):  "100:100:",
		from("1.1.2027"):    "100:100:",
	})
}

func TestWhatTheThirdReleaseBeganIsReadAsItWasThen(t *testing.T) {
	for text, want := range map[string]string{
		"Account,Amount,Reference\n100,500,17":                  "[{2 100 50000 17}]",
		"Account,Amount,Ref\n100,500.00,M\xfcller":              "[{2 100 50000 }]",
		"Account,Amount,From,Payer\n100,500.00,2027-01-01,ACME": "[{2 100 50000 }]",
		"Account,Amount,CCY\n100,500.00,978":                    "[{2 100 50000 }]",
		"100,500.00,EUR\n100,500.00,":                           "[{1 100 50000 EUR} {2 100 50000 }]",
	} {
		lines, err := parseAsEarlier([]byte(text), "EUR", amount.Notation{Unit: amount.Major})
		if got := fmt.Sprint(lines); err != nil || got != want {
			t.Errorf("%q gave %s and %v; want %s", text, got, err, want)
		}
	}
}
