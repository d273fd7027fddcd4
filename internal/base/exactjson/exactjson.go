// Package exactjson writes JSON that no reader rounds. JavaScript and jq keep numbers in
// 53 bits, so they would read account 9007199254740993 as its neighbour. An integer
// beyond that is written as a string of its digits, as RFC 7493 advises.
package exactjson

import (
	"bytes"
	"encoding/json"
	"io"
	"regexp"
	"slices"
	"strconv"
)

// Encode writes a value, and a newline.
func Encode(w io.Writer, value any) error { return json.NewEncoder(Writer(w)).Encode(value) }

// Writer returns a writer that quotes large integers. Each write must be whole JSON values.
func Writer(w io.Writer) io.Writer { return writer{w} }

type writer struct{ to io.Writer }

func (w writer) Write(text []byte) (int, error) {
	if _, err := w.to.Write(Quote(text)); err != nil {
		return 0, err
	}
	return len(text), nil
}

// stringOrNumber matches strings too, so that the digits in them are passed over.
var stringOrNumber = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*`)

// Quote puts quotes round each integer in valid JSON that is beyond ±(2^53-1).
func Quote(text []byte) []byte {
	return stringOrNumber.ReplaceAllFunc(text, func(token []byte) []byte {
		if bytes.ContainsAny(token, `".eE`) {
			return token
		}
		if _, err := strconv.ParseUint(string(bytes.TrimLeft(token, "-")), 10, 53); err == nil {
			return token
		}
		return slices.Concat([]byte(`"`), token, []byte(`"`))
	})
}
