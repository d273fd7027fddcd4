package cli

import (
	"fmt"
	"strconv"
)

func parseNumber[N uint32 | uint64](what, s string) (N, error) {
	n, err := strconv.ParseUint(s, 10, 64)
	if err != nil || uint64(N(n)) != n {
		return 0, fmt.Errorf("%q is not %s", s, what)
	}
	return N(n), nil
}

func parseAll[T any](texts []string, parse func(string) (T, error)) ([]T, error) {
	var all []T
	for _, text := range texts {
		v, err := parse(text)
		if err != nil {
			return nil, err
		}
		all = append(all, v)
	}
	return all, nil
}

func parseAccount(s string) (uint64, error) { return parseNumber[uint64]("an account's number", s) }

func parseMember(s string) (uint32, error) { return parseNumber[uint32]("a member's number", s) }

func parseToken(s string) (uint64, error) { return parseNumber[uint64]("a token", s) }
