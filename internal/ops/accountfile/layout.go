package accountfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

const rowHelp = "write FIRST,COUNT,OWNER,CURRENCY,BALANCE[,FLOOR[,DELEGATE...]]"

// A field is what a column says about an account. It is empty for a column with no heading.
type field string

const (
	first    field = "FIRST"
	count    field = "COUNT"
	owner    field = "OWNER"
	currency field = "CURRENCY"
	balance  field = "BALANCE"
	floor    field = "FLOOR"
	delegate field = "DELEGATE"
	ignored  field = "ignored" // under another heading, such as a customer's name
)

// A form is one kind of file.
type form struct {
	usualOrder, required []field
	headings             []vocabulary
	// isItem tells a row that is to be read, even one with a mistake in it, from a title.
	isItem func(row) bool
}

var required = []field{first, owner, currency, balance}

var accounts = &form{
	usualOrder: []field{first, count, owner, currency, balance, floor, delegate},
	required:   required,
	headings: []vocabulary{
		{first, "first, account, first account, account number", "account no, account nr, account id, first account number", "account"},
		{count, "count", "number of accounts, account count, quantity", "count, quantity, qty"},
		{owner, "owner, member", "owner id, owner no, owner number, member id, member no, member number", "owner, member"},
		currencyHeadings,
		{balance, "balance, opening balance", "initial balance, starting balance", "balance"},
		{floor, "floor", "minimum balance, min balance", "floor, overdraft, limit, minimum"},
		{delegate, "delegate, delegates", "delegate id, delegate no, delegate number, delegate member", "delegate, delegates, delegated"},
	},
	isItem: row.isAccount,
}

// A layout says what each cell of a row means.
type layout struct {
	*form
	columns   []column
	ignored   []string
	skipped   []int // lines that begin no row, and are not empty
	titles    []row // and comments
	headed    bool
	ragged    bool // some row leaves its last cells out
	padded    bool // some row ends with an empty cell, as a spreadsheet's does
	separator rune
	mark      amount.Mark
}

// read returns a file's layout, and the rows that have accounts.
func (f *form) read(data []byte, notation amount.Notation) (*layout, []row, error) {
	s, err := f.readSheet(data)
	if err != nil {
		return nil, nil, err
	}
	l := &layout{form: f, separator: s.separator, mark: notation.Mark}
	at := f.findHeadings(s.rows)
	if at < 0 {
		for _, field := range f.usualOrder {
			l.columns = append(l.columns, column{field: field, unit: notation.Unit})
		}
		for len(s.rows) > 0 && s.rows[0].isTitle() {
			l.titles = append(l.titles, s.rows[0])
			s.rows = s.rows[1:]
		}
		f.dropSpacers(s.rows)
		return l, s.rows, l.checkLines(s.text, s.rows)
	}
	heading := s.rows[at]
	l.titles = slices.Clone(s.rows[:at])
	if err := l.readHeadings(heading.cells, notation.Unit); err != nil {
		return nil, nil, lineError{heading.line, err}
	}
	if err := l.checkLines(s.text, s.rows[at:]); err != nil {
		return nil, nil, err
	}
	rows := slices.DeleteFunc(s.rows[at+1:], func(r row) bool { return slices.Equal(r.cells, heading.cells) })
	l.ragged = slices.ContainsFunc(rows, func(r row) bool { return len(r.cells) < len(l.columns) })
	l.padded = slices.ContainsFunc(rows, func(r row) bool { return r.cells[len(r.cells)-1] == "" })
	return l, rows, nil
}

// findHeadings returns their row, or -1. Whatever comes before them is a title, unless it looks like an item and begins with a number.
func (f *form) findHeadings(rows []row) int {
	items := slices.IndexFunc(rows, func(r row) bool {
		return f.isItem(r) && digits.MatchString(r.cells[slices.IndexFunc(r.cells, isFilled)])
	})
	if items >= 0 {
		rows = rows[:items]
	}
	if at := slices.IndexFunc(rows, f.isHeading); at >= 0 {
		return at
	}
	return slices.IndexFunc(rows, f.mayBeHeading)
}

// refuse gives the error of a row. The first of a file with no headings may be no item at all.
func (l *layout) refuse(r row, rows []row, err error) error {
	if !l.headed && r.line == rows[0].line && !digits.MatchString(r.cells[0]) {
		err = fmt.Errorf("%w. If this line is a title, remove it. If it has headings, they must include %v", err, l.required)
	}
	return lineError{r.line, err}
}

// dropSpacers removes empty columns from rows that have no headings, until the currency is in its usual place.
// After the currency, nothing tells a spacer from a balance or floor that was left out.
func (f *form) dropSpacers(rows []row) {
	for column := 0; len(rows) > 0 && slices.Contains(f.usualOrder, currency); {
		at := slices.IndexFunc(rows[0].cells, title.MatchString)
		switch {
		case at <= slices.Index(f.usualOrder, currency) || column == at:
			return
		case slices.ContainsFunc(rows, func(r row) bool { return column >= len(r.cells) || isFilled(r.cells[column]) }):
			column++
		default:
			for i := range rows {
				rows[i].cells = slices.Delete(rows[i].cells, column, column+1)
			}
		}
	}
}

// column gives a cell's column. After the last heading only delegates go on.
func (l *layout) column(i int) column {
	switch n := len(l.columns); {
	case i < n:
		return l.columns[i]
	case n > 0 && l.columns[n-1].field == delegate:
		return column{field: delegate}
	}
	return column{}
}

func (l *layout) index(f field) int {
	return slices.IndexFunc(l.columns, func(c column) bool { return c.field == f })
}

// run reads one row.
func (l *layout) run(cells []string) (client.AccountRun, error) {
	run := client.AccountRun{Count: 1}
	for _, f := range required {
		switch i := l.index(f); {
		case i >= len(cells) && !l.headed:
			return run, errors.New(rowHelp)
		case i >= len(cells) || cells[i] == "":
			return run, fmt.Errorf("%s is empty: only COUNT, FLOOR and DELEGATE may be", f)
		}
	}
	run.Currency = strings.ToUpper(cells[l.index(currency)])
	for i, cell := range cells {
		if cell == "" {
			continue
		}
		var err error
		if f := l.column(i).field; f != ignored && checkText(cell) != nil {
			return run, checkText(cell)
		}
		switch l.column(i).field {
		case "":
			err = fmt.Errorf("%q is under no heading: if it is part of an amount, put quotes round that", cell)
		case first:
			run.First, err = number[uint64](l.mark, "an account's number", cell)
		case count:
			run.Count, err = number[uint64](l.mark, "a count", cell)
		case owner:
			run.Owner, err = l.member(cell)
		case balance:
			run.OpeningBalance, err = l.amount(cells, i, run.Currency)
			err = cmp.Or(l.columns[i].checkCurrency(run.Currency), err)
		case floor:
			run.Floor, err = l.amount(cells, i, run.Currency)
			err = cmp.Or(l.columns[i].checkCurrency(run.Currency), err)
		case delegate:
			var member uint32
			member, err = l.member(cell)
			run.Delegates = append(run.Delegates, member)
		}
		if err != nil {
			return run, err
		}
	}
	return run, Check(run)
}

// number reads a cell that holds a whole number.
func number[T uint32 | uint64](mark amount.Mark, what, cell string) (T, error) {
	digits, err := mark.Whole(cell)
	if err != nil {
		return 0, fmt.Errorf("this is not %s: %w", what, err)
	}
	return domain.ParseNumber[T](what, digits)
}

// member reads a member's number. Digits in groups could be several members, and together they would name a stranger.
func (l *layout) member(cell string) (uint32, error) {
	member, err := number[uint32](l.mark, "a member's number", cell)
	if err == nil && !strings.Contains(cell, fmt.Sprint(member)) && !strings.ContainsAny(cell, "eE") {
		return 0, fmt.Errorf("%q could be member %d, or several: write each member in a cell of its own, with nothing between its digits", cell, member)
	}
	return member, err
}

// amount reads cell i of a row.
func (l *layout) amount(cells []string, i int, code string) (int64, error) {
	c := l.columns[i]
	notation := amount.Notation{Unit: c.unit, Mark: l.mark}
	cell, err := withoutLabel(cells[i], code)
	if err != nil {
		return 0, err
	}
	if l.separator == ',' {
		if err := l.checkWhole(cells, i, code); err != nil {
			return 0, err
		}
		// Between commas, what the command line takes means what it does there, even 1.250 KWD.
		if n, err := amount.Parse(cell, code, c.unit); err == nil && l.mark != amount.Comma {
			return n, nil
		}
	}
	n, err := notation.ParseCell(cell, code)
	if errors.Is(err, amount.ErrNoUnit) {
		return 0, fmt.Errorf(`%w. A heading can name the unit too: "%s (major)"`, err, c.field)
	}
	return n, err
}
