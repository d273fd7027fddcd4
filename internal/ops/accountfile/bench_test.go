package accountfile

import (
	"fmt"
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

func BenchmarkLongFiles(b *testing.B) {
	const lines = 20_000
	open := func(data []byte) error {
		_, err := parse(data, amount.Notation{})
		return err
	}
	pay := func(data []byte) error {
		_, err := parsePayroll(data, "EUR", amount.Notation{})
		return err
	}
	for _, c := range []struct {
		name, headings, line string
		read                 func([]byte) error
	}{
		{"accounts", "", "%d,1,2,EUR,%d.00\n", open},
		{"accounts with headings", "Account,Name,Owner,Currency,Balance\n", "%d,\"Doe, Jo\",2,EUR,%d.00\n", open},
		{"payroll", "", "%d,%d.00,wages\n", pay},
		{"payroll with semicolons", "Account;Amount;Reference\n", "%d;%d,50;Löhne\n", pay},
	} {
		data := []byte(c.headings)
		for i := range lines {
			data = fmt.Appendf(data, c.line, 1<<41+i*7919%lines, 1+i%4000)
		}
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				if err := c.read(data); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*lines), "ns/line")
		})
	}
}
