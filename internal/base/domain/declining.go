package domain

import (
	"bytes"
	"regexp"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
)

// A DeclineCode is a voter's reason for its no, such as ISO 20022's AC04. It is padded with zeros, and fits where an Outcome would have padding.
type DeclineCode [6]byte

var declineCodeForm = regexp.MustCompile(`^[A-Za-z0-9]{0,6}$`)

// ParseDeclineCode takes the empty text for none.
func ParseDeclineCode(text string) (code DeclineCode, _ *Problem) {
	if text != "" && !declineCodeForm.MatchString(text) {
		return code, Refuse(Malformed, "a decline code has up to %d letters and digits, such as AC04: shorten it, or leave it out", len(code))
	}
	copy(code[:], text)
	return code, nil
}

func (d DeclineCode) String() string { return string(bytes.TrimRight(d[:], "\x00")) }

func (d *DeclineCode) Fields(c *codec.Coder) { c.Fixed(d[:]) }
