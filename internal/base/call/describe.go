package call

import (
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Describe puts any request into words, by the names of its type and fields: "set_delegates",
// with "account" as "7" and "delegates" as "[2 3]". It leaves out numbers that are zero, and the
// shard, so that the copies of one call on several shards read alike. The words are printable ASCII.
func Describe(r Request) (kind string, details map[string]string) {
	v := reflect.ValueOf(r).Elem()
	details = map[string]string{}
	visitFields(v, func(name, text string) { details[name] = text })
	return snakeCase(v.Type().Name()), details
}

func visitFields(v reflect.Value, visit func(name, text string)) {
	for field, value := range v.Fields() {
		switch {
		case !field.IsExported() || field.Type == reflect.TypeFor[OnShard]():
		case field.Anonymous && value.Kind() == reflect.Struct:
			visitFields(value, visit)
		case value.Kind() == reflect.Slice || !value.IsZero(): // an empty list may be the point of the call
			visit(snakeCase(field.Name), inWords(value))
		}
	}
}

func inWords(v reflect.Value) string {
	switch value := v.Interface().(type) {
	case domain.WallTime:
		return time.Unix(0, int64(value)).UTC().Format(time.RFC3339Nano)
	case string, fmt.Stringer:
		return quoteUnlessPlain(fmt.Sprint(value))
	}
	var parts []string
	switch v.Kind() {
	case reflect.Struct:
		visitFields(v, func(name, text string) { parts = append(parts, name+"="+text) })
		return "{" + strings.Join(parts, " ") + "}"
	case reflect.Slice:
		for i := range v.Len() {
			parts = append(parts, inWords(v.Index(i)))
		}
		return "[" + strings.Join(parts, " ") + "]"
	}
	return quoteUnlessPlain(fmt.Sprint(v))
}

var (
	plainText    = regexp.MustCompile(`^[\w.:/-]+$`)
	wordBoundary = regexp.MustCompile(`([a-z])([A-Z])`)
)

// quoteUnlessPlain keeps a name that a caller chose from passing for other fields, or moving a cursor.
func quoteUnlessPlain(text string) string {
	if plainText.MatchString(text) {
		return text
	}
	return strconv.QuoteToASCII(text)
}

func snakeCase(name string) string {
	return strings.ToLower(wordBoundary.ReplaceAllString(name, "${1}_${2}"))
}
