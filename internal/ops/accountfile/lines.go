package accountfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	figure = regexp.MustCompile(`^\PL*\d`)
	// dated matches what begins with a number, and can only be a title: "15 January", or "2027 wages".
	dated = regexp.MustCompile(`^\d+\pL{0,2}\.? \pL{3}`)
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
		if len(rows) > 0 && rows[0].line == number {
			current = rows[0]
			rows = rows[1:]
			amongRows = true
			complete = current.last > number && (l.isHeading(current) || l.hasFigures(l.withoutQuotes(number, line)))
			if i := slices.IndexFunc(current.written, l.joinsCells); i >= 0 {
				return lineError{number, fmt.Errorf("two quotes make one cell of %.40q: remove them, or write out what they stand for", current.written[i])}
			}
			continue
		}
		switch alone := l.withoutQuotes(number, line); {
		case alone.count(isFilled) == 0:
		case number <= current.last && complete && l.hasFigures(alone):
			return lineError{number, fmt.Errorf("this looks like a row, but a quote on line %d makes it part of a cell: remove the quotes, or put that cell on one line", current.line)}
		case !amongRows && !strings.HasPrefix(alone.cells[0], "#") && l.mayBeRow(alone, amongRows):
			return lineError{number, errors.New("this is above the headings, and could be a title or a row: remove it, or move it below them")}
		case number > current.last && (l.mayBeRow(alone, amongRows) || l.mayBeRow(l.withQuotes(line, alone), amongRows)):
			return lineError{number, fmt.Errorf("%q could begin a comment or an account: remove the # or a stray quote, mend a formula that failed, or remove the line", alone.cells[0])}
		default:
			complete = complete || l.hasFigures(alone)
			l.skipped = append(l.skipped, number)
			if number > current.last && alone.isRemark() {
				l.titles = append(l.titles, alone)
			}
		}
	}
	return nil
}

// isRemark is true of a comment, unless it is a row that is struck out.
func (r row) isRemark() bool {
	return strings.HasPrefix(r.cells[0], "#") && !digits.MatchString(strings.TrimLeft(r.cells[0], "# "))
}

// kind says what a title is called in an error.
func (r row) kind() string {
	if r.isRemark() {
		return "comment"
	}
	return "title"
}

// withoutQuotes reads a line by itself. Quotes count for nothing, since a stray one may be why it began no row.
func (l *layout) withoutQuotes(number int, line string) row {
	return newRow(number, strings.Split(strings.ReplaceAll(line, `"`, ""), string(l.separator)))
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
		return l.isItem(r) && l.hasFigures(r) && !dated.MatchString(l.cell(r, l.required[0]))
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
