package accountfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

var (
	// inLakhs matches the start of a number that is grouped as in India: 12,34,567.
	inLakhs = regexp.MustCompile(`^-?[1-9]\d?(,\d\d)+,\d{3}\b`)
	// numberThenWords matches a cell such as "250 USD net" or "250.00*", and not a date or a code such as 15/01.
	numberThenWords = regexp.MustCompile(`^(\d+(?:\.\d+)?)(?:[^-/.:)\d]|[-/.:)]\D)`)
	// dayInWords matches the start of "15 January 2027", "15-Jan-27" or "13th salary".
	dayInWords = regexp.MustCompile(`^\d\d?((st|nd|rd|th)\b|[- ]\pL+[-, ]+\d{2,4}\b)`)
	// Each of these shows one thing that its writer does not use a comma for.
	ungrouped = regexp.MustCompile(`^-?[1-9]\d{3}`)
	withPoint = regexp.MustCompile(`^-?\d+\.\d\d?$`)
)

// checkWhole refuses an amount that a comma may have cut in two. The rest of 50,000 would pass for a floor, and of -1,500 for a delegate.
func (l *layout) checkWhole(cells []string, i int, code string) error {
	if i+1 == len(cells) {
		return nil
	}
	cell, err := withoutLabel(cells[i], code)
	if err != nil {
		return err
	}
	next := cells[i+1]
	if parts := numberThenWords.FindStringSubmatch(next); parts != nil && !dayInWords.MatchString(next) {
		next = parts[1]
	}
	if rest := cell + "," + strings.Join(cells[i+1:], ","); inLakhs.MatchString(rest) {
		return fmt.Errorf("%s could be one amount, or several cells: write the amount with no comma, or separate the cells with semicolons", inLakhs.FindString(rest))
	}
	if next == "" || next[0] < '0' || next[0] > '9' || l.areApart(cells, i, next) {
		return nil
	}
	unit := cmp.Or(l.columns[i].unit, amount.Major)
	alone, _ := amount.Notation{Unit: unit, Mark: l.mark}.ParseCell(cell, code) // if it is no amount, the caller will say so
	for _, mark := range []amount.Mark{amount.Point, amount.Comma} {
		notation := amount.Notation{Unit: unit, Mark: cmp.Or(l.mark, mark)}
		if joined, err := notation.ParseCell(cell+","+next, code); err == nil && joined != alone {
			return fmt.Errorf("%s,%s could be the one amount %s %s, or the two cells %[1]s and %[2]s: "+
				"write the amount with a decimal point and no comma, or separate the cells with semicolons", cell, next, amount.Format(joined, code), code)
		}
	}
	return nil
}

// areApart reports whether something shows that next, which follows the amount in cell i, is not the end of it.
func (l *layout) areApart(cells []string, i int, next string) bool {
	if strings.HasPrefix(next, "0") || strings.ContainsAny(next, ".-\u2212") || l.column(i+1).field == ignored {
		return false
	}
	this := l.columns[i].field
	if at := l.index(balance); this == floor && at < i { // the balance shows how this row's amounts are written
		if len(next) == len("000") && ungrouped.MatchString(cells[at]) || len(next) < len("000") && withPoint.MatchString(cells[at]) {
			return true
		}
	}
	if !l.headed || l.ragged || len(cells) != len(l.columns) {
		return false
	}
	// Every row fills its headings exactly. One with a cut amount would do so only if it had left out its last cell.
	switch {
	case slices.Contains(l.required, l.columns[len(l.columns)-1].field):
		return true
	case this == pay:
		return false
	}
	return len(next) == 1 || l.padded && this == floor
}
