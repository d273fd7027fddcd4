package accountfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	iso "golang.org/x/text/currency"
	"golang.org/x/text/language"

	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

// A label is how a file names a currency: by a code, a sign or a word.
type label string

var (
	listed = amount.Decimals()
	// wordCodes are codes that are also words or names. They count only in capitals.
	wordCodes = strings.Fields("ALL BAM BOB COP CUP GEL MAD MOP PEN RON RUB SOS TOP TRY")
	// codesOfWords has the currencies that each word may stand for.
	codesOfWords = byWord(map[string]string{
		"euro euros": "EUR", "dollar dollars": "AUD BBD BMD BND BSD BZD CAD FJD GYD HKD JMD KYD LRD NAD NZD SBD SGD SRD TTD TWD USD XCD",
		"pound pounds": "EGP FKP GBP GIP LBP SDG SHP SSP SYP", "sterling": "GBP", "yen": "JPY", "yuan renminbi rmb": "CNY", "franc francs": "CHF XAF XOF",
		"rupee rupees": "INR LKR MUR NPR PKR SCR", "kr": "DKK ISK NOK SEK", "krona kronor": "ISK SEK", "krone kroner": "DKK NOK",
		"zł zloty zlotys złoty": "PLN", "kč koruna": "CZK", "forint forints": "HUF", "peso pesos": "ARS CLP COP CUP DOP MXN PHP UYU",
		"rouble roubles ruble rubles": "BYN RUB", "lira": "TRY", "reais": "BRL", "dirham dirhams": "AED MAD", "dinar dinars": "BHD DZD IQD JOD KWD LYD RSD TND",
		"riyal riyals": "QAR SAR", "shekel shekels": "ILS", "baht": "THB", "ringgit": "MYR", "rupiah": "IDR", "naira": "NGN",
		"shilling shillings": "KES SOS TZS UGX", "rial rials": "IRR OMR YER",
	})
	// codesOfCountries tells one dollar from another, by the word before it.
	codesOfCountries = byWord(map[string]string{
		"us usa united states american": "USD", "canadian": "CAD", "australian": "AUD", "new zealand": "NZD", "singapore": "SGD", "hong kong": "HKD", "swiss": "CHF",
		"british": "GBP", "egyptian": "EGP", "swedish": "SEK", "norwegian": "NOK", "danish": "DKK", "icelandic": "ISK", "czech": "CZK", "polish": "PLN", "hungarian": "HUF",
		"japanese": "JPY", "chinese": "CNY", "indian": "INR", "pakistani": "PKR", "mexican": "MXN", "philippine": "PHP", "russian": "RUB", "turkish": "TRY",
		"south african": "ZAR", "korean": "KRW", "brazilian": "BRL", "romanian": "RON", "colombian": "COP", "argentine": "ARS", "chilean": "CLP", "thai": "THB", "uae": "AED",
	})
	// codesOfPlainWords count only after a country, since they are names or common words too.
	codesOfPlainWords = byWord(map[string]string{"rand": "ZAR", "won": "KRW", "real": "BRL", "leu lei": "RON"})
	// likeACountry matches what may be one that is not listed.
	likeACountry = regexp.MustCompile(`^\p{Lu}\pL+(?i:an|ese|ish|ine)$`)
	regionCode   = regexp.MustCompile(`^[A-Z]{2}$`)
	signed       = regexp.MustCompile(`^[A-Z]{0,2}\p{Sc}$`)
	// wordsAndSigns finds what may be a label. A sign has the capitals before it, as in US$.
	wordsAndSigns = regexp.MustCompile(`(?:\b[A-Z]{1,2})?\p{Sc}|\pL+`)
	// labelled cuts an amount into its sign or bracket, a label, its number, a label, and what closes it.
	labelled = regexp.MustCompile(`^([-+(\x{2212}]?)([\pL\p{Sc}]*)[\s\pZ]*([-(\x{2212}]?\d(?:.*\d)?)[\s\pZ]*([\pL\p{Sc}]*)\.?([-)]?)$`)
)

// byWord gives each word of a key an entry of its own.
func byWord(grouped map[string]string) map[string]string {
	single := map[string]string{}
	for words, meaning := range grouped {
		for word := range strings.FieldsSeq(words) {
			single[word] = meaning
		}
	}
	return single
}

func namesCurrency(text string) bool {
	code := strings.ToUpper(text)
	_, isCode := listed[code]
	return isCode && (text == code || !slices.Contains(wordCodes, code)) || signed.MatchString(text) || codesOfWords[strings.ToLower(text)] != ""
}

// means reports whether the label may stand for a currency. One sign stands for many dollars.
func (l label) means(code string) bool {
	text := string(l)
	if country, name, found := strings.Cut(text, " "); found {
		name = strings.ToLower(name)
		alone := codesOfWords[name] == code // so no country could mean another
		return alone || codeOfCountry(country) == code && (codesOfPlainWords[name] == code || label(name).means(code))
	}
	return strings.EqualFold(text, code) || slices.Contains(strings.Fields(codesOfWords[strings.ToLower(text)]), code) || isSignOf(text, code)
}

func isSignOf(text, code string) bool {
	unit, err := iso.ParseISO(code)
	return err == nil && (text == fmt.Sprint(iso.NarrowSymbol(unit)) || text == fmt.Sprint(iso.Symbol(unit)))
}

// codeOfCountry returns the currency of a country that is given by a word or by two capitals, or nothing.
func codeOfCountry(word string) string {
	if code := codesOfCountries[strings.ToLower(word)]; code != "" || !regionCode.MatchString(word) || word == "IN" {
		return code
	}
	region, _ := language.ParseRegion(word) // an unknown one has no currency
	if unit, found := iso.FromRegion(region.Canonicalize()); found {
		return unit.String()
	}
	return ""
}

// checkCurrency refuses a heading that names a currency which is not known to be this one.
func (c column) checkCurrency(code string) error {
	for _, l := range c.labels {
		if l.means(code) {
			continue
		}
		if strings.ContainsFunc(string(l), unicode.IsSymbol) {
			return fmt.Errorf("the heading %q has a sign that is not that of %s: remove it if the amounts are in %[2]s", c.heading, code)
		}
		return fmt.Errorf("the heading %q names a currency that is not %s: remove that if the amounts are in %[2]s", c.heading, code)
	}
	return nil
}

// withoutLabel returns the number in a cell such as €20.50 or 20,50 EUR.
func withoutLabel(cell, code string) (string, error) {
	if !strings.ContainsFunc(cell, func(r rune) bool { return unicode.In(r, unicode.L, unicode.Sc) }) {
		return cell, nil
	}
	parts := labelled.FindStringSubmatch(cell)
	if parts == nil || parts[2]+parts[4] == "" {
		return cell, nil
	}
	for _, text := range []string{parts[2], parts[4]} {
		switch {
		case text == "" || label(text).means(code):
		case namesCurrency(text):
			return "", fmt.Errorf("%q is not in %s: it has the currency %s", cell, code, text)
		default:
			return cell, nil // which is no amount
		}
	}
	return parts[1] + parts[3] + parts[5], nil
}
