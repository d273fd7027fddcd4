package client

import (
	"errors"
	"testing"
)

// A cluster before version 3 gives only the first page.
func TestAListOfAuthorisationsThatMayBeCutShortFails(t *testing.T) {
	for count, want := range map[int]error{fullSurvey - 1: nil, fullSurvey: errListCutShort} {
		var first Survey
		for n := range count {
			first.OpenPayments = append(first.OpenPayments, Payment{ID: PaymentID{Anchor: uint64(n + 1)}})
		}
		if all, err := allAuthorised(func(PaymentID) (Survey, error) { return first, nil }); len(all) != count || !errors.Is(err, want) {
			t.Errorf("of %d, it lists %d: %v", count, len(all), err)
		}
	}
}
