package domain

import (
	"fmt"
	"strconv"
)

// ParseNumber reads the decimal number of an account, a member or the like. Its error says what was wanted.
func ParseNumber[N uint32 | uint64](what, s string) (N, error) {
	n, err := strconv.ParseUint(s, 10, 64)
	if err != nil || uint64(N(n)) != n {
		return 0, fmt.Errorf("%q is not %s", s, what)
	}
	return N(n), nil
}
