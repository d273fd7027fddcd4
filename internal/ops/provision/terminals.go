package provision

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// maxTerminals stops a mistyped range from filling the disk.
const maxTerminals = 1_000_000

// ParseTerminals expands names such as "12.3", "12.1-500" and "1-50.1". It gives each terminal once, however often that is named.
func ParseTerminals(names []string) ([]domain.TerminalID, error) {
	var terminals []domain.TerminalID
	for _, name := range names {
		left, right, _ := strings.Cut(name, ".")
		members, membersOK := parseRange(left)
		numbers, numbersOK := parseRange(right)
		if !membersOK || !numbersOK || numbers[0] == 0 {
			return nil, fmt.Errorf("%q names no terminal: write MEMBER.NUMBER, as in 12.3 or 12.1-500, with numbers from 1", name)
		}
		for member := members[0]; member <= members[1]; member++ {
			for number := numbers[0]; number <= numbers[1]; number++ {
				if len(terminals) == maxTerminals {
					return nil, fmt.Errorf("more than %d terminals: enrol fewer at a time", maxTerminals)
				}
				terminals = append(terminals, domain.Terminal(domain.MemberID(member), uint32(number)))
			}
		}
	}
	return distinct(terminals), nil
}

// distinct leaves out repeats. Two goroutines that issued to one folder would leave one's key beside the other's certificate.
func distinct[T comparable](all []T) (some []T) {
	seen := map[T]bool{}
	for _, one := range all {
		if !seen[one] {
			seen[one] = true
			some = append(some, one)
		}
	}
	return some
}

func parseRange(text string) ([2]uint64, bool) {
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	first, firstErr := strconv.ParseUint(from, 10, 32)
	last, lastErr := strconv.ParseUint(to, 10, 32)
	return [2]uint64{first, last}, firstErr == nil && lastErr == nil && first <= last
}
