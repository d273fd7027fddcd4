package amount

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var scientific = regexp.MustCompile(`^([-+]?)(\d)(?:([.,])(\d+))?[eE]([-+]?\d\d?)$`)

// withoutExponent rewrites a number such as 1.52050E+03 as Parse takes it. It returns nothing for any other text.
// A spreadsheet saves only the digits that it shows, so they must reach so many places after the point.
func (m Mark) withoutExponent(text string, places int) (string, error) {
	parts := scientific.FindStringSubmatch(text)
	if parts == nil || m == Point && parts[3] == "," || m == Comma && parts[3] == "." {
		return "", nil
	}
	exponent, _ := strconv.Atoi(parts[5]) // the pattern admits only numbers that fit
	shown := len(parts[4]) - exponent
	if shown < places {
		return "", fmt.Errorf("%s has an exponent and too few digits, so it may have been rounded: format the column as a plain number, and save it again", text)
	}
	digits := strings.Repeat("0", max(0, -exponent)) + parts[2] + parts[4]
	point := len(digits) - shown
	return strings.TrimSuffix(parts[1]+digits[:point]+"."+digits[point:], "."), nil
}
