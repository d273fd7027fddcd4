package payroll

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
)

func TestAColumnThatIsAddedIsDroppedOnlyFromAPayrollThatHasBegun(t *testing.T) {
	plain, referenced := []Line{{Account: 8, Amount: 150}}, []Line{{Account: 8, Amount: 150, Reference: "INV-17"}}
	hold, err := client.ParsePaymentID("12.3:7:1799150400000:00000000000000000000000000000000")
	if err != nil {
		t.Fatal(err)
	}
	for _, reserved := range []bool{false, true} {
		first := record{path: filepath.Join(t.TempDir(), "run"), order: (&Order{Lines: plain}).hash(1)}
		if err := first.offer(0, round{Hold: hold, Reserved: reserved}); err != nil {
			t.Fatal(err)
		}
		p := Payer{Order: Order{Lines: referenced, EarlierLines: plain}, RecordPath: first.path}
		err := p.openRecord(1)
		if reserved && (err != nil || !slices.Equal(p.Lines, plain)) || !reserved && !errors.Is(err, errOtherOrder) {
			t.Errorf("with reserved %v, it would pay %v, and gave %v", reserved, p.Lines, err)
		}
	}
}
