package accountfile

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

func TestNoRowIsLeftOutInSilence(t *testing.T) {
	for text, refusal := range map[string]string{
		"Name,Town,Account,Amount\nBo,Rome,8,1.00\n\"#1 Pizza, Inc.\",\"Rome, Italy\",9,20.00\n": "could begin a comment",
		"Account,Name,Amount\n8,Bo,1.00\n#N/D,\"Doe, Jane\",20\n":                                "could begin a comment",
		"Unit\tSite\tAccount\tAmount\tHours\n\"\t\"\t9\t20.00\t5.50\n":                           "two quotes make one cell",
		"Account;Amount\n100;1500,00\n#N/D;1200,00\n":                                            "could begin a comment",
		"Account;Amount\n100;1500,00\n#ССЫЛКА!;#ССЫЛКА!\n":                                       "could begin a comment",
		"100,1500.00\n#¡REF!,1200.00\n":                                                          "could begin a comment",
		"#N/B,1200.00\n100,1500.00\n":                                                            "could begin a comment",
		"Account,Amount\n100,15.00\n####,12.00\n":                                                "could begin a comment",
		"Reference,Account,Amount\nINV-7,100,20.5\n#1042,101,70\n":                               "could begin a comment",
		"Name,Account,Amount\nBo,100,20.50\n\"#1, Pizza\",101,7.00\n":                            "could begin a comment",
		"Name,Account,Amount\nBo,100,20.50\n#1 Pizza,101,\n":                                     "could begin a comment",
		"Account,Amount,Unit\n100,1.00,\"\n101,2.00,A\n102,3.00,\"\n":                            "a quote on line 2",
		"Account,Unit,Amount\n100,\",1.00\n101,\",2.00\n":                                        "two quotes make one cell",
		"Unit,Account,Amount\n\",100,1.00\n\",101,2.00\n":                                        "a quote on line 2",
		"Account,Amount,\"Size\n100,1.00,24\"\n101,2.00,\n":                                      "a quote on line 1",
		"Account,Unit,Site,Amount,Bonus\n100,\",\",1600.00,50.00\n":                              "two quotes make one cell",
		"Name,Account,Amount\nAl,100,1.00\nBo,101,2.50\nTotal,201,3.50\n":                        "the total of the other lines",
		"Name,Account,Amount\nAl,100,1.00\nBo,101,2.50\nTotal,2,3.50\n":                          "the total of the other lines",
	} {
		file, err := parsePayroll([]byte(text), "EUR", amount.Notation{})
		if err = cmp.Or(err, file.Doubt); err == nil || !strings.Contains(err.Error(), refusal) {
			t.Errorf("%q gave %+v and %v", text, file.Lines, err)
		}
	}
}

func TestLinesThatAreSkippedAreNamed(t *testing.T) {
	const text = "Wages,2027\n\nAccount,Amount,Address\n# checked on 5 January, 2027\n#99,1.00\n100,1.00,\"Flat 2\n#12, Main Street\"\n,,\n101,2.00,\n"
	file, err := parsePayroll([]byte(text), "EUR", amount.Notation{})
	if err != nil || len(file.Lines) != 2 || !strings.Contains(fmt.Sprintf("%+v", file), "Skipped:[1 4 5 7]") {
		t.Errorf("read %+v and %v", file, err)
	}
}

func TestAReferenceIsPaidAsItIsWritten(t *testing.T) {
	for _, reference := range []string{"工资（1月）", "給与１月分", "ｷｭｳﾖ 2027-01"} {
		file, err := parsePayroll([]byte("Account,Amount,Reference\n１００,１.00,"+reference), "EUR", amount.Notation{})
		if err != nil || file.Lines[0].Account != 100 || file.Lines[0].Reference != reference {
			t.Errorf("%s was read as %+v and %v", reference, file.Lines, err)
		}
	}
}

func TestSeveralMembersInOneCellAreNotReadAsAnother(t *testing.T) {
	for _, members := range []string{"1,101 102", `1,"101,102"`, "1,1\u00a0002", "101 102,"} {
		file, err := parse([]byte("Account,Currency,Balance,Owner,Delegates\n7,EUR,5.00,"+members), amount.Notation{Mark: amount.Point})
		if err == nil || !strings.Contains(err.Error(), "or several") {
			t.Errorf("%s gave %+v and %v", members, file.Runs, err)
		}
	}
}

func TestANameOfTwoLinesMayComeBeforeTheNumbers(t *testing.T) {
	file, err := parsePayroll([]byte("Period,2027-01-01,2027-01-31\nName,Account,Amount\n# Bo left on Jan 9, 2027\n\"Ann\nLee\",100,1.00\n"), "EUR", amount.Notation{})
	if err != nil || len(file.Lines) != 1 || file.Lines[0].Account != 100 {
		t.Errorf("read %+v and %v", file, err)
	}
}
