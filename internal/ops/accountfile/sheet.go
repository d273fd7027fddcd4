package accountfile

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/width"
)

// A sheet is a file's rows, without comments and empty ones.
type sheet struct {
	separator rune
	text      string
	rows      []row
}

type row struct {
	// A row ends on a later line than it begins if a cell has line breaks.
	line, last int
	// cells have digits and letters in their usual width, and written has them as the file does.
	cells, written []string
}

var (
	lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	// failedFormula is what a spreadsheet writes for a cell that it cannot compute. It would pass for a comment.
	failedFormula = regexp.MustCompile(`^"?(#N/A|#NV|#[A-Z/0]+[!?])"?[,;\t]`)
	// numberedRows begins a row of headings whose first is #. If that passed for a comment, the rows' numbers would pass for accounts.
	numberedRows = regexp.MustCompile(`^#([,;\t])`)
	title        = regexp.MustCompile(`^\pL`)
	digits       = regexp.MustCompile(`^(\d+([.,]0+)?|\d[.,]\d+[eE]\+\d+)$`)
)

// readSheet splits a file at the first separator that gives it headings, or else at the first that gives it an item.
func (f *form) readSheet(data []byte) (sheet, error) {
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return sheet{}, err
	}
	text := lineEnds.Replace(string(data))
	if strings.ContainsRune(text, 0) {
		return sheet{}, errors.New("it is not text: save it as CSV")
	}
	text, err = readHashes(text)
	if err != nil {
		return sheet{}, err
	}
	hasHeadings := func(s sheet) bool {
		at := f.findHeadings(s.rows)
		return at >= 0 && f.isHeading(s.rows[at])
	}
	hasItem := func(s sheet) bool {
		return slices.ContainsFunc(s.rows, func(r row) bool { return f.isItem(r) && r.count(hasSeparator) == 0 })
	}
	var splits []func() (sheet, error)
	for _, separator := range ",;\t" {
		if separator == ',' || strings.ContainsRune(text, separator) {
			splits = append(splits, sync.OnceValues(func() (sheet, error) { return f.split(text, separator) }))
		}
	}
	for _, fits := range []func(sheet) bool{hasHeadings, hasItem} {
		for _, split := range splits {
			if s, err := split(); fits(s) {
				return s, err
			}
		}
	}
	return splits[0]()
}

// readHashes sees to the lines that begin with # and are no comments.
func readHashes(text string) (string, error) {
	var quoted strings.Builder
	quoted.Grow(len(text))
	number := 0
	for line := range strings.Lines(text) {
		number++
		if strings.Contains(line, "#") {
			if found := failedFormula.FindStringSubmatch(line); found != nil {
				return "", lineError{number, fmt.Errorf("%s is a formula that failed: mend it in the spreadsheet", found[1])}
			}
			line = numberedRows.ReplaceAllString(line, `"#"$1`)
		}
		quoted.WriteString(line)
	}
	return quoted.String(), nil
}

// split returns the rows before a mistake too.
func (f *form) split(text string, separator rune) (sheet, error) {
	s := sheet{separator: separator, text: text, rows: make([]row, 0, strings.Count(text, "\n")+1)}
	lines := cellReader(text, separator)
	lines.Comment = '#'
	for {
		cells, err := lines.Read()
		if err == io.EOF {
			return s, nil
		}
		if err != nil {
			return s, err
		}
		line, _ := lines.FieldPos(0)
		if r := newRow(line, cells); !f.isComment(r) && r.count(isFilled) > 0 {
			s.rows = append(s.rows, r)
		}
	}
}

func cellReader(text string, separator rune) *csv.Reader {
	lines := csv.NewReader(strings.NewReader(text))
	lines.Comma = separator
	lines.FieldsPerRecord = -1
	lines.TrimLeadingSpace = separator != '\t' // or it would drop empty cells
	return lines
}

func newRow(line int, cells []string) row {
	r := row{line: line, last: line, cells: make([]string, len(cells)), written: cells}
	for i, cell := range cells {
		r.last += strings.Count(cell, "\n")
		if strings.ContainsFunc(cell, func(r rune) bool { return r >= utf8.RuneSelf }) {
			cell = width.Fold.String(cell)
		}
		r.cells[i] = strings.TrimSpace(cell)
	}
	return r
}

func (r row) count(matches func(cell string) bool) (n int) {
	for _, cell := range r.cells {
		if matches(cell) {
			n++
		}
	}
	return n
}

func isFilled(cell string) bool { return cell != "" }

// hasSeparator is true of a cell that was cut at decimal commas.
func hasSeparator(cell string) bool { return strings.ContainsAny(cell, ";\t") }

// isAccount tells an account, even one with a mistake in it, from a title.
func (r row) isAccount() bool {
	return r.count(isFilled) >= len(required) && r.count(digits.MatchString) >= 2
}

// isComment finds those that have quotes round them, as a spreadsheet may save them.
func (f *form) isComment(r row) bool {
	if r.cells[0] == "#" {
		return !f.isHeading(r)
	}
	return strings.HasPrefix(r.cells[0], "#")
}

// isTitle is for a file with no headings, where any fuller row may be an account with a mistake in it.
func (r row) isTitle() bool {
	return r.count(isFilled) == 1 && title.MatchString(strings.Join(r.cells, ""))
}
