// Package exactjson writes JSON that no reader rounds. JavaScript and jq keep numbers in
// 53 bits, so they would read account 9007199254740993 as its neighbour. An integer
// beyond that is written as a string of its digits, as RFC 7493 advises.
package exactjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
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

// Quote puts quotes round each integer in valid JSON that is beyond ±(2^53-1).
func Quote(text []byte) []byte {
	quoted := make([]byte, 0, len(text))
	for len(text) > 0 {
		n, number := next(text)
		if number && inexact(text[:n]) {
			quoted = strconv.AppendQuote(quoted, string(text[:n]))
		} else {
			quoted = append(quoted, text[:n]...)
		}
		text = text[n:]
	}
	return quoted
}

// next returns the length of the string or number that text begins with, or else 1. A regular expression took two thirds of the time of printing a feed.
func next(text []byte) (n int, number bool) {
	switch first := text[0]; {
	case first == '"':
		n = 1
		for ; n < len(text) && text[n] != '"'; n++ {
			if text[n] == '\\' {
				n++
			}
		}
		return min(n+1, len(text)), false
	case first == '-' || '0' <= first && first <= '9':
		return len(text) - len(bytes.TrimLeft(text, "0123456789.eE+-")), true
	}
	return 1, false
}

func inexact(number []byte) bool {
	_, err := strconv.ParseUint(string(bytes.TrimLeft(number, "-")), 10, 53)
	return errors.Is(err, strconv.ErrRange) && !bytes.ContainsAny(number, ".eE")
}
