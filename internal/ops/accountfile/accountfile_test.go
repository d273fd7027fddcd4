package accountfile

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

func read(t *testing.T, text string, unit amount.Unit) (File, error) {
	path := filepath.Join(t.TempDir(), "a.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Read(path, amount.Notation{Unit: unit})
}

func TestEveryWayOfSavingGivesTheSameAccounts(t *testing.T) {
	want := []client.AccountRun{
		{First: 7, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 150000},
		{First: 8, Count: 2, Owner: 2, Currency: "EUR", OpeningBalance: 150050, Floor: -500, Delegates: []uint32{3, 4}},
	}
	const tabs = "7\t\t1\tEUR\t1500.00\r\n8\t2\t2\tEUR\t1500.50\t-5.00\t\t3\t4\r\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(tabs)
	for name, test := range map[string]struct {
		text string
		unit amount.Unit
	}{
		"plain":              {text: "# Bob's \"shops\n7,1,1,EUR,1500.00\n8, 2,\t2, EUR, 1500.50,-5.00,3,4"},
		"cents":              {"7,1,1,EUR,150000\n8,2,2,EUR,150050,-500,3,4\n", amount.Minor},
		"empty cells":        {text: "\ufeff7,,1,eur,1500.0,,,\r,,,,,,,\r\r8,2,2,Eur ,\"1,500.5\",-5.00,3,4,\r"},
		"semicolons":         {"sep=;\nAccounts;;;\n7;1;1;EUR;1500\n8;2;2;EUR;1.500,50;-5;3;4\n", amount.Major},
		"accountants' signs": {text: "7,1,1,EUR,1500.00\n8,2,2,EUR,1500.50,(5.00),3,4\n"},
		"a trailing minus":   {text: "7;1;1;EUR;1500,00\n8;2;2;EUR;1500,50;5,00-;3;4\n"},
		"formatted numbers":  {text: "7.0;1.0;1.0;EUR;1500.0\n8,00;2,00;2,00;EUR;1500,50;-5,00;3,00;4,00\n"},
		"full width":         {text: "７,１,１,ＥＵＲ,１５００．００\n8,2,2,EUR,1500.50,－5.00,3,4\n"},
		"empty columns":      {text: ",Accounts\n,7,,1,,EUR,1500.00\n,8,2,2,,EUR,1500.50,-5.00,3,4\n"},
		"tabs":               {text: tabs},
		"UTF-16":             {text: utf16},
		"title and heading":  {"Accounts, 2027,,,,,,\n\nFIRST,COUNT,OWNER,CURRENCY,BALANCE,FLOOR,Delegate 1,Delegate 2\n7,1,1,EUR,1500,0,,\n8,2,2,EUR,1500.5,-5,3,4\n", amount.Major},
		"units in headings":  {text: ";Currency;Name;Account;Owner;Count;Opening balance (major);floor_minor;Delegates\n;EUR;Caf\xe9;7;1;;1500\n;EUR;Shop;8;2;2;1500,5;-500;3;4\n"},
		"numbered rows":      {text: "#,,,\n#,account,owner,currency,balance,count,floor,delegates\n1,7,1,EUR,1500.00\n2,8,2,EUR,1500.50,2,-5.00,3,4\n"},
		"comments":           {text: "first,owner,currency,balance,count,floor,delegates\n#6,1,EUR,1.00,1\n7,1,EUR,1500.00\n8,2,EUR,1500.50,2,-5.00,3,4\n"},
		"padded heading":     {text: "first,count,owner,currency,balance,floor,delegates,\n7,1,1,EUR,1500.00,,,\n8,2,2,EUR,1500.50,-5.00,3,4\n"},
	} {
		if file, err := read(t, test.text, test.unit); err != nil || !reflect.DeepEqual(file.Runs, want) {
			t.Errorf("%s: read %+v, %v", name, file.Runs, err)
		}
	}
}

func TestAFileThatMayMeanSomethingElseIsRefused(t *testing.T) {
	const heading = "first,count,owner,currency,balance"
	for _, test := range []struct {
		text    string
		unit    amount.Unit
		refusal string
	}{
		{"7,1,1,EUR,1500.25\n8,1,1,EUR,1500\n", "", "a.csv:2: 1500 could be 1500.00 EUR or 15.00 EUR"},
		{"7,1,1,EUR,1500\n8,1,1,EUR,1500.25\n", amount.Minor, "a.csv:2: 1500.25 has decimals"},
		{"7,1,1,EUR,1,000.00", "", "the one amount 1000.00 EUR"},
		{"7,1,1,EUR,1,000.00", amount.Major, "the one amount 1000.00 EUR"},
		{"7,1,1,EUR,1,000", amount.Minor, "the one amount 10.00 EUR"},
		{"7,1,1,JPY,50,000", "", "the one amount 50000 JPY"},
		{"7,1,1,JPY,0,-50,500", "", "the one amount -50500 JPY"},
		{"7,1,1,EUR,0,-5,50", amount.Major, "the one amount -5.50 EUR"},
		{heading + ",floor\n7,1,1,JPY,50,000", "", "the one amount 50000 JPY"},
		{heading + ",note\n7,1,1,JPY,50,500", "", "the one amount 50500 JPY"},
		{heading + ",\n7,1,1,EUR,1.00,-5.00", "", `"-5.00" is under no heading`},
		{heading + ",floor,delegate\n7,1,1,EUR,0,-1,500.00", amount.Major, "the one amount -1500.00 EUR"},
		{heading + ",floor\n7,1,1,JPY,1,500-", "", "the one amount -1500 JPY"},
		{"7,1,1,EUR,1.00,(-5.00)", "", "is not an amount"},
		{"20.000;1;1;EUR;1,00", "", "could be 20.000 or 20000"},
		{"7.5;1;1;EUR;1,00", "", "is not an account's number"},
		{",7,1,1,EUR,,0", "", "BALANCE is empty"},
		{heading + ",note\n7,1,1,EUR,1,500.00 EUR", amount.Major, "the one amount 1500.00 EUR"},
		{heading + ",note\n7,1,1,EUR,12,50 €", amount.Major, "the one amount 12.50 EUR"},
		{heading + ",delegate\n7,1,1,EUR,1,500\n8,1,1,EUR,20", amount.Major, "the one amount 1500.00 EUR"},
		{heading + ",delegate\n7,1,1,EUR,1,500", amount.Major, "the one amount 1500.00 EUR"},
		{"7,1,1,INR,1,00,500", amount.Major, "1,00,500 could be one amount"},
		{"name," + heading + "\n#1 Pizza,7,1,1,EUR,1.00\nCafe,8,1,1,EUR,1.00", "", `a.csv:2: "#1 Pizza" could begin a comment or an account`},
		{"name;" + strings.ReplaceAll(heading, ",", ";") + "\n\"#1\";7;1;1;EUR;1.00", "", "could begin a comment or an account"},
		{"7;1;1;KWD;1.250", "", "could be 1.250 or 1250"},
		{heading + " (minor)\n7,1,1,EUR,5", amount.Major, "contradicts --unit major"},
		{heading + " ('000)\n7,1,1,EUR,5.00", "", "no column has the heading BALANCE"},
		{heading + ",balance\n7,1,1,EUR,5.00,6.00", "", "a second column"},
		{"7,1,1,EUR,,-5.00", "", "BALANCE is empty"},
		{"7,1,1,EUR,1.00\n#REF!,1,1,EUR,1.00", "", "a.csv:2: #REF! is a formula that failed"},
		{"1.23457E+17,1,1,EUR,1.00", "", "is not an account's number"},
		{"7,1,1,EUR,1.00\n" + heading + "\n8,1,1,EUR,1.00", "", "a.csv:2: "},
		{"7,3,1,EUR,1.00\n9,1,1,EUR,1.00", "", "a.csv:2: account 9 is also on line 1"},
		{"", "", "it has no accounts"},
		{"# none\n" + heading + "\n,,,,\n7,0,1,EUR,0\n", "", "it has no accounts"},
		{"PK\x03\x04\x00", "", "save it as CSV"},
	} {
		if file, err := read(t, test.text, test.unit); err == nil || !strings.Contains(err.Error(), test.refusal) {
			t.Errorf("%+v: read %+v, %v", test, file.Runs, err)
		}
	}
}

func FuzzFile(f *testing.F) {
	f.Add("title\nfirst;owner;currency;balance (major);delegates\n7;1;eur;1.500,5;2;3\n")
	f.Add("7,1,1,EUR,1.00,-5,2\n")
	f.Fuzz(func(t *testing.T, text string) {
		file, err := parse([]byte(text), amount.Notation{})
		if err == nil && len(file.Runs) == 0 {
			t.Error("a file with no accounts was accepted")
		}
	})
}
