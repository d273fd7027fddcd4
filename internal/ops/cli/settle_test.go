package cli

import (
	"math/big"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
)

func TestARestoredPeriodIsMarkedInItsCSV(t *testing.T) {
	var csv strings.Builder
	err := writeSettlementCSV(&csv, client.Settlement{Period: 4, Restored: true, Positions: []client.Position{{Member: 1, Currency: "EUR", Net: big.NewInt(5)}}})
	if want := "period,member,currency,net,restored\n4,1,EUR,0.05,true\n"; err != nil || csv.String() != want {
		t.Errorf("it wrote %q, with error %v", &csv, err)
	}
}
