package payroll_test

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/payroll"
)

func TestAPayrollThatIsCutShortAgainAndAgainPaysEachLineOnce(t *testing.T) {
	const lines, payer, fees, opening = 1500, 1, 2, 10_000_000
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: payer, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: opening},
		client.AccountRun{First: fees, Count: 1 + lines, Owner: 2, Currency: "EUR"})
	employer, operator := localtest.Dial(t, c, "1.1", client.Config{}), localtest.Operator(t, c)
	if _, err := operator.Require(t.Context(), 1, client.Demands{Fees: []client.Fee{{Currency: "EUR", Account: fees, Fixed: 1, BasisPoints: 33}}}); err != nil {
		t.Fatal(err)
	}
	order := payroll.Order{From: payer, Currency: "EUR"}
	for account := range uint64(lines) {
		order.Lines = append(order.Lines, payroll.Line{Account: fees + 1 + account, Amount: int64(fees + 1 + account)})
	}
	record, rounds := filepath.Join(t.TempDir(), "run"), 0
	var total int64
	run := func(stopAt int) error {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		p := payroll.Payer{Client: employer, Order: order, RecordPath: record, Patience: time.Minute}
		p.Reserved = func(_ client.PaymentID, reserved, _ int64, _ int) {
			total = reserved
			rounds++
		}
		p.Progress = func(done, _ int) {
			if done == stopAt {
				stop()
			}
		}
		_, err := p.Run(ctx)
		return err
	}
	for _, stopAt := range []int{1, lines / 2, 0, 0} {
		if err := run(stopAt); (err == nil) != (stopAt == 0) {
			t.Fatalf("a run that stops at answer %d gave %v", stopAt, err)
		}
	}
	for a, err := range operator.Accounts(t.Context(), 0) {
		want := int64(a.ID)
		if a.ID == payer {
			want = opening - total
		}
		if err != nil || a.ID != fees && a.Balance.Int64() != want || a.Held.Sign() != 0 || rounds != 1 {
			t.Fatalf("after %d rounds, %+v should have %d (%v)", rounds, a, want, err)
		}
	}
	order.Lines[0].Amount++
	if err := run(0); err == nil || !strings.Contains(err.Error(), "other lines") {
		t.Errorf("a changed order under the same record gave %v", err)
	}
}
