// Package exactname tells the names that a program gave its files from those that only begin like them.
package exactname

import (
	"fmt"
	"reflect"
	"regexp"
)

// padding is the least width of a number when printed, and would be its greatest when scanned.
var padding = regexp.MustCompile(`%0\d+`)

// Scan reads a name's fields as fmt.Sscanf does, and reports whether the format gives exactly that name for them.
// Sscanf alone ignores what follows, and so takes "j-00000001.rows.sha256" for "j-00000001.rows".
func Scan(name, format string, fields ...any) bool {
	if _, err := fmt.Sscanf(name, padding.ReplaceAllString(format, "%"), fields...); err != nil {
		return false
	}
	values := make([]any, len(fields))
	for i, field := range fields {
		values[i] = reflect.ValueOf(field).Elem().Interface()
	}
	return fmt.Sprintf(format, values...) == name
}
