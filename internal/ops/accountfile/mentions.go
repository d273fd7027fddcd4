package accountfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	// leadIns are words after which a currency is expected.
	leadIns  = strings.Fields("in currency ccy")
	initials = regexp.MustCompile(`\b(\p{Lu}\.){2,}`)
	// glossed matches a code that is followed by its name or its number: "BRL - Brazilian Real", or "USD (840)".
	glossed = regexp.MustCompile(`^([A-Z]{3})( \p{Pd} | ?\()`)
	// lastGroup matches the end of an amount that has lost its thousands.
	lastGroup = regexp.MustCompile(`^\d{3}\.\d\d\b`)
)

// labelsIn returns the currencies that a text mentions, and whether it says nothing else.
// The codes ALL and TOP are read as words if another follows, as in "ALL staff" and "PAID IN ALL REGIONS".
func labelsIn(text string) (labels []label, nothingElse bool) {
	text = initials.ReplaceAllStringFunc(text, func(dotted string) string { return strings.ReplaceAll(dotted, ".", "") })
	spans := wordsAndSigns.FindAllStringIndex(text, -1)
	words := wordsAndSigns.FindAllString(text, -1)
	nothingElse = true
	for i, word := range words {
		lower, before, after := strings.ToLower(word), "", ""
		if i > 0 {
			before = words[i-1]
		}
		goesOn := false
		if i+1 < len(words) {
			after = words[i+1]
			goesOn = strings.TrimSpace(text[spans[i][1]:spans[i+1][0]]) == ""
		}
		ledIn := slices.Contains(leadIns, strings.ToLower(before)) && before != "IN"
		shared := codesOfWords[lower] != "" || word == "$" // by several countries, perhaps
		switch {
		case shared && isCountry(before), codesOfPlainWords[lower] != "" && codesOfCountries[strings.ToLower(before)] != "":
			labels = append(labels, label(before+" "+word))
		case shared && !goesOn && codesOfCountries[strings.ToLower(after)] != "":
			labels = append(labels, label(after+" "+word))
		case namesCurrency(word) && (ledIn || !goesOn || word != "ALL" && word != "TOP"):
			labels = append(labels, label(word))
		case !isCountry(word) && !slices.Contains(leadIns, lower):
			nothingElse = false
		}
	}
	return labels, nothingElse && len(labels) > 0
}

func isCountry(word string) bool {
	return codesOfCountries[strings.ToLower(word)] != "" || likeACountry.MatchString(word)
}

// foreign returns the first label that cannot stand for a currency, or nothing.
func foreign(labels []label, code string) label {
	for _, l := range labels {
		if !l.means(code) {
			return l
		}
	}
	return ""
}

// isForeign reports whether a cell gives another currency and nothing else.
func isForeign(cell, code string) bool {
	labels, isCurrency := labelsIn(cell)
	return isCurrency && foreign(labels, code) != ""
}

// beforeCurrency returns the number in a cell such as "250 US dollars" or "250.00 net", and any other whole.
func beforeCurrency(cell, code string) string {
	if number := lastGroup.FindString(cell); number != "" && strings.ContainsFunc(cell, unicode.IsLetter) {
		return number
	}
	end := strings.LastIndexFunc(cell, unicode.IsDigit) + 1
	rest := strings.TrimSpace(cell[end:])
	if _, isCurrency := labelsIn(rest); isCurrency || label(rest).means(code) {
		return cell[:end]
	}
	return cell
}

// checkUnnamedCurrencies refuses a payroll that gives another currency where no heading says so: in a title or a comment, or in a column that is ignored.
func (l *layout) checkUnnamedCurrencies(rows []row, code string) error {
	if at := l.index(currency); at >= 0 && !slices.Contains(cellsOf(rows, at), "") {
		return nil
	}
	for _, r := range l.titles {
		labels, _ := labelsIn(strings.Join(r.cells, ", "))
		if other := foreign(labels, code); other != "" {
			return fmt.Errorf("line %d: the %s names the currency %s, and the payer's is %s: remove that if the amounts are in %[4]s", r.line, r.kind(), other, code)
		}
	}
	for i, c := range l.columns {
		if c.field != ignored {
			continue
		}
		cells := cellsOf(rows, i)
		if at := foreignCell(cells, code); at >= 0 {
			return fmt.Errorf("line %d: the column %q has %s, and the payer's currency is %s: make a file for each, or remove the column if it is not the amounts' currency",
				rows[at].line, c.heading, cells[at], code)
		}
	}
	return nil
}

// foreignCell finds a cell that gives another currency and nothing else, or returns -1.
// A name such as Pound or BOB counts only if half of its column has currencies. Any other code in capitals always does.
func foreignCell(cells []string, code string) int {
	found, named := -1, 0
	for i, cell := range cells {
		if parts := glossed.FindStringSubmatch(cell); parts != nil && namesCurrency(parts[1]) {
			cell = parts[1]
		}
		labels, isCurrency := labelsIn(cell)
		if !isCurrency || strings.ContainsFunc(cell, unicode.IsDigit) {
			continue
		}
		named++
		other := string(foreign(labels, code))
		if _, isCode := listed[other]; isCode && !slices.Contains(wordCodes, other) {
			return i
		}
		if other != "" && found < 0 {
			found = i
		}
	}
	if 2*named < (row{cells: cells}).count(isFilled) {
		return -1
	}
	return found
}

// cellsOf returns one column, with a cell for each row.
func cellsOf(rows []row, column int) []string {
	cells := make([]string, len(rows))
	for i, r := range rows {
		if column < len(r.cells) {
			cells[i] = r.cells[column]
		}
	}
	return cells
}
