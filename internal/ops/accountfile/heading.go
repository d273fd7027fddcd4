package accountfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

// A column is used for what its heading says, or is refused by name. It is ignored only if it is like no column that the file lacks.
type column struct {
	field   field
	unit    amount.Unit
	heading string
	labels  []label // of the currency
	// loose is set unless the heading is a field's own name. It gives way to one that is.
	loose bool
	// like has the fields that an ignored heading speaks of.
	like []field
	// rivals is the field that an ignored column would have been used for, if it had not given way.
	rivals field
}

// A vocabulary has the headings of one field. Each list is split at commas, and its spaces count for nothing.
type vocabulary struct {
	field field
	// names are its own, and others are taken if the file has none of those. Any other heading with one of the words may be meant for it.
	names, others, words string
}

func has(list, name string) bool {
	return name != "" && slices.Contains(strings.Split(strings.ReplaceAll(list, " ", ""), ","), name)
}

var currencyHeadings = vocabulary{currency, "currency", "currency code, iso currency, iso currency code, currency iso, ccy, cur, curr", "currency, currencies, ccy"}

var (
	humps = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
	// scaled finds what makes a number count something else, as in "Amount (%)" and "Balance ('000)". It finds bytes that are not UTF-8 too.
	scaled      = regexp.MustCompile(`[\pN\p{Sm}%‰‱¢\x{FFFD}]`)
	inThousands = regexp.MustCompile(`(?i:\b(thousands|millions|in (thousand|million|1[,. ]?000))\b|\((thousand|million)\b)|['’]000|\bk([A-Z]{3}\b|\p{Sc})`)
	inCents     = regexp.MustCompile(`(?i)\b(in cent|(euro)?cents|pence|minor units?)\b`)
	andCents    = regexp.MustCompile(`(?i)(\band|&) (cents|pence)\b`)
	// strange finds any sign but a currency's, a bracket and plain punctuation. Over money, it might scale the numbers too.
	strange = regexp.MustCompile(`[^\pL\pM\pZ\s\p{Cf}\p{Sc}\p{Ps}\p{Pe}\p{Pd}\p{Pc}\p{Pi}\p{Pf}.,:;/*'"]`)
)

func (f field) isMoney() bool { return f == pay || f == balance || f == floor }

// columnOf reads a heading by its words, so "Balance (major)" is "balance_major", and "Delegate 2" is "delegate".
func (f *form) columnOf(heading string) column {
	c := column{heading: heading}
	var all, name []string
	words := wordsAndSigns.FindAllString(humps.ReplaceAllString(heading, "$1 $2"), -1)
	for _, word := range words {
		lower := strings.ToLower(word)
		all = append(all, lower)
		switch {
		case c.unit == amount.Unnamed && c.unit.Set(lower) == nil:
		case namesCurrency(word):
			c.labels = append(c.labels, label(word))
			c.loose = c.loose || !signed.MatchString(word)
		case lower == "in":
			c.loose = true
		default:
			name = append(name, lower)
		}
	}
	joined := strings.Join(name, "")
	var like []field
	for _, v := range f.headings {
		plain := v.field == delegate || !scaled.MatchString(heading)
		fits := plain && !c.loose
		if v.field.isMoney() {
			fits = plain && !strange.MatchString(heading)
		}
		if fits && (has(v.names, joined) || has(v.others, joined)) {
			c.field = v.field
			c.loose = c.loose || !has(v.names, joined)
			return c
		}
		if slices.ContainsFunc(all, func(word string) bool { return has(v.words, word) }) {
			like = append(like, v.field)
		}
	}
	return column{field: ignored, heading: heading, like: like}
}

func (f *form) countHeadings(r row) int {
	return r.count(func(cell string) bool { return f.columnOf(cell).field != ignored })
}

func hasLetter(cell string) bool { return strings.ContainsFunc(cell, unicode.IsLetter) }

// isHeading is not true of a title such as "From,2027-01-01,To,2027-01-31". A wrong separator brings every row here, so the cheap test is first.
func (f *form) isHeading(r row) bool {
	lacks := func(wanted field) bool {
		return r.count(func(cell string) bool { return f.columnOf(cell).field == wanted }) == 0
	}
	return r.count(hasLetter) >= 2 && f.countHeadings(r) >= 2 && (r.count(figure.MatchString) == 0 || !slices.ContainsFunc(f.required, lacks))
}

// mayBeHeading is true of headings of which too few are known.
func (f *form) mayBeHeading(r row) bool {
	return r.count(isFilled) >= len(f.required) && r.count(figure.MatchString) == 0 && f.countHeadings(r) > 0
}

func (l *layout) readHeadings(cells []string, unit amount.Unit) error {
	l.headed = true
	for _, heading := range cells {
		c := l.columnOf(heading)
		givesWay := c.loose && c.field != delegate && slices.ContainsFunc(cells, func(other string) bool {
			o := l.columnOf(other)
			return o.field == c.field && !o.loose
		})
		if givesWay {
			c = column{field: ignored, heading: heading, labels: c.labels, rivals: c.field}
		}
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
		l.columns = append(l.columns, c)
	}
	for _, f := range l.required {
		if l.index(f) >= 0 {
			continue
		}
		if err := l.checkNoneLike(f); err != nil {
			return fmt.Errorf("no column has the heading %s, and %w", f, err)
		}
		return fmt.Errorf("no column has the heading %s: the headings are %q", f, cells)
	}
	return nil
}

// checkIgnored refuses an ignored column that may be meant for a field which has none, and a title that changes what the numbers count.
func (l *layout) checkIgnored() error {
	for _, r := range l.titles {
		text := strings.Join(r.cells, " ")
		if scale := inThousands.FindString(text); scale != "" {
			return fmt.Errorf("line %d: the %s says %q: write the amounts in full, and remove that", r.line, r.kind(), scale)
		}
		notMinor := func(c column) bool { return c.field.isMoney() && c.unit != amount.Minor }
		if scale := inCents.FindString(andCents.ReplaceAllString(text, "")); scale != "" && slices.ContainsFunc(l.columns, notMinor) {
			return fmt.Errorf("line %d: the %s says %q: give --unit minor, or remove that", r.line, r.kind(), scale)
		}
	}
	for _, v := range l.headings {
		if err := l.checkNoneLike(v.field); err != nil && l.index(v.field) < 0 {
			return err
		}
	}
	return nil
}

func (l *layout) checkNoneLike(f field) error {
	for _, c := range l.columns {
		if slices.Contains(c.like, f) {
			return cmp.Or(checkText(c.heading),
				fmt.Errorf("the heading %q is not understood: write %s if that is just what the column has, or else remove the column", c.heading, f))
		}
	}
	return nil
}

// checkText is for each cell that is used. The others may be in any code page.
func checkText(cell string) error {
	if !utf8.ValidString(cell) {
		return fmt.Errorf("%q is not UTF-8: save the file as CSV UTF-8", cell)
	}
	return nil
}
