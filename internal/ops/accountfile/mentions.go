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
	leadIns = strings.Fields("in currency ccy")
	// surnames are the names of currencies that people have too.
	surnames = strings.Fields("franc lira naira pound sterling yen yuan")
	initials = regexp.MustCompile(`\b\p{Lu}(\. ?\p{Lu}\b)+\.?`)
	// glossed matches a code that is followed by its name or its number: "BRL - Brazilian Real", or "USD (840)".
	glossed = regexp.MustCompile(`^([A-Z]{3})( \p{Pd} | ?\()`)
)

// A mention is what a text says of currencies.
type mention struct {
	labels []label
	// alone is set if the text says nothing else, and last if it ends with a currency that is nobody's surname.
	alone, last bool
}

// mentionIn reads a text. The codes ALL and TOP are read as words if another follows, as in "ALL staff" and "PAID IN ALL REGIONS".
// Any word with a capital before a currency's name may be its country, so "Fiji dollars" are not known to be anyone's.
func mentionIn(text string) mention {
	text = initials.ReplaceAllStringFunc(text, strings.NewReplacer(".", "", " ", "").Replace)
	spans := wordsAndSigns.FindAllStringIndex(text, -1)
	words := wordsAndSigns.FindAllString(text, -1)
	goesOn := func(i int) bool {
		return i >= 0 && i+1 < len(words) && strings.TrimSpace(text[spans[i][1]:spans[i+1][0]]) == ""
	}
	m := mention{alone: true}
	for i, word := range words {
		lower, before, after := strings.ToLower(word), "", ""
		if i > 0 {
			before = words[i-1]
		}
		if i+1 < len(words) {
			after = words[i+1]
		}
		afterLeadIn := slices.Contains(leadIns, strings.ToLower(before))
		surname := word != lower && slices.Contains(surnames, lower)
		named := codesOfWords[lower] != ""
		shared := named || word == "$" // by several countries, perhaps
		mayBePlace := named && !surname && goesOn(i-1) && !afterLeadIn && before != strings.ToLower(before) && !namesCurrency(before)
		found := len(m.labels)
		switch {
		case shared && isCountry(before), codesOfPlainWords[lower] != "" && codeOfCountry(before) != "":
			m.labels = append(m.labels, label(before+" "+word))
		case shared && codeOfCountry(after) != "" && (!goesOn(i) || regionCode.MatchString(after)):
			m.labels = append(m.labels, label(after+" "+word))
		case mayBePlace:
			m.labels = append(m.labels, label(before+" "+word))
		case namesCurrency(word) && (afterLeadIn && before != "IN" || !goesOn(i) || word != "ALL" && word != "TOP"):
			m.labels = append(m.labels, label(word))
		case !isCountry(word) && !slices.Contains(leadIns, lower):
			m.alone = false
		}
		m.last = len(m.labels) > found && !surname
	}
	m.alone = m.alone && len(m.labels) > 0
	return m
}

func isCountry(word string) bool { return codeOfCountry(word) != "" || likeACountry.MatchString(word) }

// foreign returns the first label that cannot stand for a currency, or nothing.
func foreign(labels []label, code string) label {
	for _, l := range labels {
		if !l.means(code) {
			return l
		}
	}
	return ""
}

// checkUnnamedCurrencies refuses a payroll that gives another currency where no heading says so: in a title or a comment,
// in a column that is ignored, or in the third column of a file with no headings.
func (l *layout) checkUnnamedCurrencies(rows []row, code string) error {
	if at := l.index(currency); at >= 0 && !slices.Contains(cellsOf(rows, at), "") {
		return nil
	}
	for _, r := range l.titles {
		if other := foreign(mentionIn(strings.Join(r.cells, ", ")).labels, code); other != "" {
			return fmt.Errorf("line %d: the %s names the currency %s, and the payer's is %s: remove that if the amounts are in %[4]s", r.line, r.kind(), other, code)
		}
	}
	for i, c := range l.columns {
		if c.field != ignored && (c.field != reference || l.headed) {
			continue
		}
		cells := cellsOf(rows, i)
		at := foreignCell(cells, code, !l.headed)
		if at >= 0 && !l.headed {
			return fmt.Errorf("line %d: %s could be a currency, and the payer's is %s: make a file for each, "+
				"or begin this one with the headings ACCOUNT,AMOUNT,REFERENCE", rows[at].line, cells[at], code)
		}
		if at >= 0 {
			return fmt.Errorf("line %d: the column %q has %s, and the payer's currency is %s: make a file for each, or remove the column if it is not the amounts' currency",
				rows[at].line, c.heading, cells[at], code)
		}
	}
	return nil
}

// foreignCell finds a cell that gives another currency, or returns -1.
// One that is only a code, or a known country's currency, always counts. With no headings, so does any that is only a currency and no surname.
// Others, such as Pound or BOB, do if half of their column has currencies.
func foreignCell(cells []string, code string, unheaded bool) int {
	found, named := -1, 0
	for i, cell := range cells {
		if parts := glossed.FindStringSubmatch(cell); parts != nil && namesCurrency(parts[1]) {
			cell = parts[1]
		}
		m := mentionIn(cell)
		if !m.alone && !m.last || strings.ContainsFunc(cell, unicode.IsDigit) {
			continue
		}
		named++
		other := string(foreign(m.labels, code))
		_, isCode := listed[other]
		country, _, _ := strings.Cut(other, " ")
		sure := isCode && !slices.Contains(wordCodes, other) || codesOfCountries[strings.ToLower(country)] != "" || unheaded && m.last
		if other != "" && m.alone && sure {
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
