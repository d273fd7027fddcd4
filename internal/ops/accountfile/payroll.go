package accountfile

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/payroll"
)

const (
	payee     field = "ACCOUNT"
	pay       field = "AMOUNT"
	reference field = "REFERENCE"

	payrollHelp = "write ACCOUNT,AMOUNT[,REFERENCE]"
)

// A Payroll is what was read of a file of accounts to pay.
type Payroll struct {
	Lines []payroll.Line
	// Ignored are the headings of columns that say nothing about a payment.
	Ignored []string
	// Skipped are the lines that are titles, comments or the rest of a cell.
	Skipped []int
	// Doubt is why the payroll must not be begun. One that the second release began goes on, since its lines can no longer change.
	Doubt error
}

// ReadPayroll reads a file that has at least one payment, and none twice. All are in one currency.
func ReadPayroll(path, code string, notation amount.Notation) (Payroll, error) {
	return readFile(path, func(data []byte) (Payroll, error) { return parsePayroll(data, code, notation) })
}

func payrollIn(code string) *form {
	hasDigit := func(cell string) bool { return strings.ContainsFunc(cell, unicode.IsDigit) }
	return &form{
		usualOrder: []field{payee, pay, reference},
		required:   []field{payee, pay},
		headings:   map[string]field{"account": payee, "account number": payee, "to": payee, "amount": pay, "reference": reference, "currency": currency},
		isItem:     func(r row) bool { return r.count(hasDigit) >= 2 && r.count(digits.MatchString) >= 1 },
	}
}

func parsePayroll(data []byte, code string, notation amount.Notation) (Payroll, error) {
	form := payrollIn(code)
	s, err := form.readSheet(data)
	if err != nil {
		return Payroll{}, err
	}
	l, rows, err := form.layoutOf(s, notation)
	if err != nil {
		return Payroll{}, err
	}
	file, seen := Payroll{Ignored: l.ignored, Skipped: l.skipped}, map[payroll.Line]int{}
	for _, row := range rows {
		line, err := l.payment(row, code)
		key := payroll.Line{Account: line.Account, Reference: line.Reference}
		if err == nil && seen[key] != 0 {
			err = fmt.Errorf("account %d is also on line %d: to pay it twice, give the two lines different references", line.Account, seen[key])
		}
		if err != nil {
			return Payroll{}, lineError{row.line, err}
		}
		if problem := domain.CheckReference(line.Reference); problem != nil && file.Doubt == nil { // as written, it may be longer
			file.Doubt = fmt.Errorf("line %d: %s", row.line, problem.Message)
		}
		seen[key] = row.line
		line.Number = row.line
		file.Lines = append(file.Lines, line)
	}
	if len(file.Lines) == 0 {
		return Payroll{}, errors.New("it has no payments: " + payrollHelp)
	}
	file.Doubt = cmp.Or(file.Doubt, l.columns[l.index(pay)].checkSign(code), checkNoTotal(file.Lines))
	return file, nil
}

// checkNoTotal refuses a row of totals, whose sum or count of the accounts would pass for an account.
func checkNoTotal(lines []payroll.Line) error {
	var accounts uint64
	var amounts int64
	for _, line := range lines {
		accounts += line.Account
		amounts += line.Amount
	}
	others := uint64(len(lines) - 1)
	for _, line := range lines {
		if others > 1 && line.Amount == amounts-line.Amount && (line.Account == accounts-line.Account || line.Account == others) {
			return fmt.Errorf("line %d looks like the total of the other lines: remove it, or pay it by itself", line.Number)
		}
	}
	return nil
}

// payment reads one row.
func (l *layout) payment(r row, code string) (line payroll.Line, err error) {
	cells := r.cells
	for i := 0; i < len(cells) && err == nil; i++ {
		switch cell, f := cells[i], l.column(i).field; {
		case cell == "":
		case f == "":
			err = fmt.Errorf("%q is under no heading: if it is part of an amount or a reference, put quotes round that", cell)
		case f == payee:
			line.Account, err = number[uint64](l.mark, "an account's number", cell)
		case f == pay:
			line.Amount, err = l.amount(cells, i, code)
		case f == currency && !strings.EqualFold(cell, code):
			err = fmt.Errorf("%q is not %s, which is the payer's currency: make a file for each", cell, code)
		case f == reference && !l.headed && digitsAndMarks(cell):
			err = fmt.Errorf("%s could be a reference or an amount: begin the file with the headings ACCOUNT,AMOUNT,REFERENCE", cell)
		case f == reference:
			line.Reference = strings.TrimSpace(r.written[i])
		}
	}
	switch problem := domain.CheckReference(l.cell(r, reference)); {
	case err != nil:
		return line, err
	case problem != nil:
		return line, errors.New(problem.Message)
	case line.Account == 0:
		return line, errors.New("ACCOUNT is empty or zero: remove the line if it is a total, or " + payrollHelp)
	case line.Amount <= 0:
		return line, errors.New("AMOUNT is empty, zero or negative: remove the line if nothing is to be paid")
	}
	return line, nil
}

func digitsAndMarks(cell string) bool { return strings.Trim(cell, "0123456789.,") == "" }
