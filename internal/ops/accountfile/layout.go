package accountfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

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
	headings             map[string]field
	// isItem tells a row that is to be read, even one with a mistake in it, from a title.
	isItem func(row) bool
}

var required = []field{first, owner, currency, balance}

var accounts = &form{
	usualOrder: []field{first, count, owner, currency, balance, floor, delegate},
	required:   required,
	headings: map[string]field{
		"first": first, "account": first, "first account": first, "account number": first,
		"count": count, "owner": owner, "member": owner, "currency": currency,
		"balance": balance, "opening balance": balance, "floor": floor, "delegate": delegate, "delegates": delegate,
	},
	isItem: row.isAccount,
}

type column struct {
	field   field
	unit    amount.Unit
	heading string
}

// columnOf reads a heading by its words alone, so "Balance (major)" is "balance_major", and "Delegate 2" is "delegate".
func (f *form) columnOf(heading string) (c column) {
	words := strings.FieldsFunc(strings.ToLower(heading), func(r rune) bool { return !unicode.IsLetter(r) })
	if n := len(words); n > 1 && c.unit.Set(words[n-1]) == nil {
		words = words[:n-1]
	}
	c.field = cmp.Or(f.headings[strings.Join(words, " ")], ignored)
	if c.field != delegate && strings.ContainsFunc(heading, unicode.IsDigit) { // "Balance ('000)" counts thousands
		return column{field: ignored}
	}
	return c
}

// A layout says what each cell of a row means.
type layout struct {
	*form
	columns   []column
	ignored   []string
	skipped   []int // lines that begin no row, and are not empty
	headed    bool
	ragged    bool // some row leaves its last cells out
	separator rune
	mark      amount.Mark
}

// layoutOf returns a sheet's layout, and the rows that have accounts.
func (f *form) layoutOf(s sheet, notation amount.Notation) (*layout, []row, error) {
	l := &layout{form: f, separator: s.separator, mark: notation.Mark}
	// Whatever comes before the headings is a title, unless it looks like an account.
	at := slices.IndexFunc(s.rows, func(r row) bool { return f.isItem(r) || f.isHeading(r) })
	if at < 0 || !f.isHeading(s.rows[at]) {
		for _, field := range f.usualOrder {
			l.columns = append(l.columns, column{field: field, unit: notation.Unit})
		}
		for len(s.rows) > 0 && s.rows[0].isTitle() {
			s.rows = s.rows[1:]
		}
		f.dropSpacers(s.rows)
		return l, s.rows, l.checkLines(s.text, s.rows)
	}
	heading := s.rows[at]
	if err := l.readHeadings(heading.cells, notation.Unit); err != nil {
		return nil, nil, lineError{heading.line, err}
	}
	if err := l.checkLines(s.text, s.rows[at:]); err != nil {
		return nil, nil, err
	}
	rows := slices.DeleteFunc(s.rows[at+1:], func(r row) bool { return slices.Equal(r.cells, heading.cells) })
	l.ragged = slices.ContainsFunc(rows, func(r row) bool { return len(r.cells) < len(l.columns) })
	return l, rows, nil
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

func (l *layout) readHeadings(cells []string, unit amount.Unit) error {
	l.headed = true
	for _, heading := range cells {
		c := l.columnOf(heading)
		switch {
		case heading == "":
			c = l.column(len(l.columns))
		case c.field == ignored:
			l.ignored = append(l.ignored, heading)
		case c.field != delegate && l.index(c.field) >= 0:
			return fmt.Errorf("%q is a second column for %s: keep one", heading, c.field)
		case c.unit != amount.Unnamed && unit != amount.Unnamed && c.unit != unit:
			return fmt.Errorf("the heading %q contradicts --unit %s", heading, unit)
		}
		c.unit = cmp.Or(c.unit, unit)
		c.heading = heading
		l.columns = append(l.columns, c)
	}
	for _, f := range l.required {
		if l.index(f) < 0 {
			return fmt.Errorf("no column has the heading %s: the headings are %q", f, cells)
		}
	}
	return nil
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
			err = cmp.Or(l.columns[i].checkSign(run.Currency), err)
		case floor:
			run.Floor, err = l.amount(cells, i, run.Currency)
			err = cmp.Or(l.columns[i].checkSign(run.Currency), err)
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
		return 0, err
	}
	return domain.ParseNumber[T](what, digits)
}

// member reads a member's number. Digits in groups could be several members, and together they would name a stranger.
func (l *layout) member(cell string) (uint32, error) {
	member, err := number[uint32](l.mark, "a member's number", cell)
	if err == nil && !strings.Contains(cell, fmt.Sprint(member)) {
		return 0, fmt.Errorf("%q could be member %d, or several: write each member in a cell of its own, with nothing between its digits", cell, member)
	}
	return member, err
}

// amount reads cell i of a row.
func (l *layout) amount(cells []string, i int, code string) (int64, error) {
	c := l.columns[i]
	notation := amount.Notation{Unit: c.unit, Mark: l.mark}
	if l.separator == ',' {
		if err := l.checkWhole(cells, i, code); err != nil {
			return 0, err
		}
		// Between commas, what the command line takes means what it does there, even 1.250 KWD.
		if n, err := amount.Parse(cells[i], code, c.unit); err == nil && l.mark != amount.Comma {
			return n, nil
		}
	}
	n, err := notation.ParseCell(cells[i], code)
	if errors.Is(err, amount.ErrNoUnit) {
		return 0, fmt.Errorf(`%w. A heading can name the unit too: "%s (major)"`, err, c.field)
	}
	return n, err
}

// inLakhs matches the start of a number that is grouped as in India: 12,34,567.
var inLakhs = regexp.MustCompile(`^-?[1-9]\d?(,\d\d)+,\d{3}\b`)

// checkWhole refuses an amount that a comma may have cut in two. The rest of 50,000 would pass for a floor, and of -1,500 for a delegate.
func (l *layout) checkWhole(cells []string, i int, code string) error {
	if i+1 == len(cells) {
		return nil
	}
	cell := cells[i]
	next := strings.TrimRightFunc(strings.TrimSuffix(strings.ToUpper(cells[i+1]), code), func(r rune) bool { return unicode.In(r, unicode.Sc, unicode.Z) })
	// Rows that all fill their headings exactly are as they were meant, unless the next cell looks like an amount's end, or nobody would read it.
	likeAnEnd := strings.HasPrefix(next, "0") || strings.ContainsAny(next, ".-\u2212")
	if mayLackItsLast := !slices.Contains(l.required, l.columns[len(l.columns)-1].field); mayLackItsLast && len(next) == len("000") {
		likeAnEnd = true
	}
	if rest := strings.Join(cells[i:], ","); inLakhs.MatchString(rest) {
		return fmt.Errorf("%s could be one amount, or several cells: write the amount with no comma, or separate the cells with semicolons", inLakhs.FindString(rest))
	}
	if l.headed && !l.ragged && len(cells) == len(l.columns) && !likeAnEnd && l.columns[i+1].field != ignored {
		return nil
	}
	unit := cmp.Or(l.columns[i].unit, amount.Major)
	alone, _ := amount.Parse(cell, code, unit) // if it is no amount, the caller will say so
	for _, mark := range []amount.Mark{amount.Point, amount.Comma} {
		notation := amount.Notation{Unit: unit, Mark: cmp.Or(l.mark, mark)}
		if joined, err := notation.ParseCell(cell+","+next, code); err == nil && joined != alone {
			return fmt.Errorf("%s,%s could be the one amount %s %s, or the two cells %[1]s and %[2]s: write the amount with no comma, or separate the cells with semicolons",
				cell, next, amount.Format(joined, code), code)
		}
	}
	return nil
}
