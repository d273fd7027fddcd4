package cli

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
)

func TestAListThatMeetsASplitBeginsAgain(t *testing.T) {
	counts := []int{1, 2, 2}
	count := func() (int, error) {
		shards := counts[0]
		counts = counts[1:]
		return shards, nil
	}
	half := func(uint32) (client.Survey, error) {
		return client.Survey{OpenPayments: make([]client.Payment, 80)}, nil
	}
	if all, err := surveyBetweenSplits(count, half); len(all.OpenPayments) != 160 || err != nil {
		t.Errorf("it lists %d of 160: %v", len(all.OpenPayments), err)
	}
}
