package accountfile

import (
	"errors"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/ops/payroll"
)

// ReadAsEarlier returns a payroll's lines as the third release read them, from the only headings that it knew.
// It judges nothing, so they may be paid only if a record's hash shows that they are the lines with which that payroll began.
func ReadAsEarlier(path, code string, notation amount.Notation) ([]payroll.Line, error) {
	return readFile(path, func(data []byte) ([]payroll.Line, error) { return parseAsEarlier(data, code, notation) })
}

func parseAsEarlier(data []byte, code string, notation amount.Notation) ([]payroll.Line, error) {
	form := payrollIn(code)
	form.headings = []vocabulary{{field: payee, names: "account, account number, to"}, {field: pay, names: "amount"}, {field: reference, names: "reference"}}
	l, rows, err := form.read(data, notation)
	if err != nil {
		return nil, err
	}
	lines := make([]payroll.Line, len(rows))
	for i, r := range rows {
		if l.cell(r, pay) == "" {
			return nil, lineError{r.line, errors.New(payrollHelp)}
		}
		at := l.index(pay)
		account, accountErr := number[uint64](l.mark, "an account's number", l.cell(r, payee))
		paid, amountErr := l.amount(r.cells[:at+1], at, code) // the next cell raises no doubt
		if err := errors.Join(accountErr, amountErr); err != nil {
			return nil, lineError{r.line, err}
		}
		lines[i] = payroll.Line{Number: r.line, Account: account, Amount: paid}
		if l.cell(r, reference) != "" {
			lines[i].Reference = strings.TrimSpace(r.written[l.index(reference)])
		}
	}
	return lines, nil
}
