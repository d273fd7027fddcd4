package accountfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	figure = regexp.MustCompile(`^\PL*\d`)
	// No formula that has failed begins as a remark does, or as a row that is struck out.
	remark    = regexp.MustCompile(`^#(#*\s|$)`)
	struckOut = regexp.MustCompile(`^#\d`)
)

// checkLines accounts for every line of the text, given the rows that are used, headings included.
// A line begins one of those, or is empty, or is noted as skipped, or is refused because it looks like a row.
func (l *layout) checkLines(text string, rows []row) error {
	number, amongRows := 0, !l.headed
	var current row
	var complete bool // the current row has had its headings, or its numbers
	for line := range strings.Lines(text) {
		number++
		// Quotes count for nothing here, since a stray one may be why the line began no row.
		alone := newRow(number, strings.Split(strings.ReplaceAll(line, `"`, ""), string(l.separator)))
		if len(rows) > 0 && rows[0].line == number {
			current = rows[0]
			rows = rows[1:]
			amongRows = true
			complete = current.last > number && (l.isHeading(current) || l.hasFigures(alone))
			if i := slices.IndexFunc(current.written, l.joinsCells); i >= 0 {
				return lineError{number, fmt.Errorf("two quotes make one cell of %.40q: remove them, or write out what they stand for", current.written[i])}
			}
			continue
		}
		switch {
		case alone.count(isFilled) == 0:
		case number <= current.last && complete && l.hasFigures(alone):
			return lineError{number, fmt.Errorf("this looks like a row, but a quote on line %d makes it part of a cell: remove the quotes, or put that cell on one line", current.line)}
		case number > current.last && (l.mayBeRow(alone, amongRows) || l.mayBeRow(l.withQuotes(line, alone), amongRows)):
			return lineError{number, fmt.Errorf("%q could begin a comment or an account: remove the # or a stray quote, mend a formula that failed, or remove the line", alone.cells[0])}
		default:
			complete = complete || l.hasFigures(alone)
			l.skipped = append(l.skipped, number)
		}
	}
	return nil
}

// withQuotes reads a line as a spreadsheet would have meant it, if it can.
func (l *layout) withQuotes(line string, without row) row {
	cells, err := cellReader(line, l.separator).Read()
	if err != nil {
		return without
	}
	return newRow(without.line, cells)
}

// joinsCells is true of what lies between two ditto marks.
func (l *layout) joinsCells(cell string) bool {
	return strings.HasPrefix(cell, string(l.separator)) && strings.HasSuffix(cell, string(l.separator))
}

// hasFigures reports whether a line has a number in every column that must have one.
func (l *layout) hasFigures(r row) bool {
	return !slices.ContainsFunc(l.required, func(f field) bool { return f != currency && !figure.MatchString(l.cell(r, f)) })
}

// mayBeRow judges a title or a comment. Among the rows, one number or failed formula in its place is enough, since the rest may be mistakes.
func (l *layout) mayBeRow(r row, amongRows bool) bool {
	switch start, f := r.cells[0], l.column(0).field; {
	case !strings.HasPrefix(start, "#"):
		return l.isItem(r) && l.hasFigures(r)
	case (f == first || f == payee) && (remark.MatchString(start) || struckOut.MatchString(start)):
		return false
	case !amongRows || remark.MatchString(start):
		return l.hasFigures(r)
	}
	return slices.ContainsFunc(l.required, func(f field) bool {
		cell := l.cell(r, f)
		return l.index(f) > 0 && (figure.MatchString(cell) || strings.HasPrefix(cell, "#"))
	})
}

func (l *layout) cell(r row, f field) string {
	if i := l.index(f); i >= 0 && i < len(r.cells) {
		return r.cells[i]
	}
	return ""
}
