package payroll_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/ops/payroll"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
)

// An office pays 70 to account 8 and 20 to account 9, from account 7. Account 9 is not open at first.
type office struct {
	t       *testing.T
	cluster *localcluster.Cluster
	client  *client.Client
	order   payroll.Order
	record  string
	backup  string
}

func newOffice(t *testing.T, funds int64) *office {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 6, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 1000},
		client.AccountRun{First: 7, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: funds}, client.AccountRun{First: 8, Count: 1, Owner: 2, Currency: "EUR"})
	o := &office{t: t, cluster: c, client: localtest.Dial(t, c, "1.1", client.Config{}), record: filepath.Join(t.TempDir(), "run"), backup: filepath.Join(t.TempDir(), "backup"),
		order: payroll.Order{From: 7, Currency: "EUR", Lines: []payroll.Line{{Account: 8, Amount: 70}, {Account: 9, Amount: 20}}}}
	o.backUp()
	return o
}

func (o *office) backUp() {
	if out, err := exec.Command(o.cluster.Binary, "backup", o.backup, "--cluster", o.cluster.Dir).CombinedOutput(); err != nil {
		o.t.Fatalf("%v: %s", err, out)
	}
}

func (o *office) check(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

func (o *office) openLast() {
	localtest.Open(o.t, o.cluster, client.AccountRun{First: 9, Count: 1, Owner: 2, Currency: "EUR"})
}

func (o *office) fund() {
	terms := client.Transfer(6, 7, 1000, "EUR")
	id, err := o.client.FreshID(o.t.Context(), terms)
	o.check(err)
	_, err = o.client.Pay(o.t.Context(), id, terms)
	o.check(err)
}

func (o *office) restore() {
	o.cluster.Kill(o.cluster.Servers()...)
	o.cluster = localtest.Start(o.t, localcluster.Options{Shards: 1, Replicas: 1, Restore: provision.Restore{Backup: o.backup, Replaces: o.cluster.Dir}})
	o.client = localtest.Dial(o.t, o.cluster, "1.2", client.Config{})
}

func (o *office) runWith(ctx context.Context, answered func()) ([]payroll.Result, error) {
	p := payroll.Payer{Client: o.client, Order: o.order, RecordPath: o.record, Patience: time.Minute,
		Reserved: func(client.PaymentID, int64, int64, int) {}, Progress: func(done, of int) {
			if done == of {
				answered()
			}
		}}
	return p.Run(ctx)
}

func (o *office) run() ([]payroll.Result, error) { return o.runWith(o.t.Context(), func() {}) }

func (o *office) pay() []payroll.Result {
	o.t.Helper()
	results, err := o.run()
	o.check(err)
	return results
}

func (o *office) expectPaidOnce(was, is []payroll.Result) {
	o.t.Helper()
	for i, line := range o.order.Lines {
		account, err := localtest.Operator(o.t, o.cluster).Account(o.t.Context(), line.Account)
		o.check(err)
		if account.Balance.Int64() != line.Amount || !is[i].Committed() || is[i].ID != was[i].ID {
			o.t.Errorf("account %d has %v of %d. It was paid as %v, and then as %+v", line.Account, account.Balance, line.Amount, was[i].ID, is[i])
		}
	}
}

func TestRunsThatOverlapSendTheSameIDs(t *testing.T) {
	o := newOffice(t, 1000)
	o.pay()
	o.openLast()
	var inner []payroll.Result
	outer, err := o.runWith(t.Context(), func() {
		if inner == nil { // the outer run has read the record, and has yet to add its round
			inner, _ = o.run()
		}
	})
	o.check(err)
	o.expectPaidOnce(inner, outer)
}

func TestAfterARestoreALineIsPaidUnderTheIDThatWasConfirmed(t *testing.T) {
	o := newOffice(t, 1000)
	o.pay()
	o.openLast()
	confirmed := o.pay()
	o.restore()
	o.openLast()
	o.expectPaidOnce(confirmed, o.pay())
}

func TestAfterARestoreARoundThatLackedFundsPaysNobody(t *testing.T) {
	o := newOffice(t, 0)
	o.openLast()
	if _, err := o.run(); !errors.As(err, new(payroll.NotReserved)) {
		t.Fatal(err)
	}
	o.fund()
	confirmed := o.pay()
	o.restore()
	o.openLast()
	o.fund()
	o.expectPaidOnce(confirmed, o.pay())
}

func TestARepeatThatIsCutShortCallsNoPaidLineAborted(t *testing.T) {
	o := newOffice(t, 1000)
	o.pay()
	o.openLast()
	paid := o.pay()
	ctx, stop := context.WithCancel(t.Context())
	results, _ := o.runWith(ctx, stop)
	if last := results[1]; last.ID != paid[1].ID || !last.Committed() && !errors.Is(last.Err, client.ErrUnknown) {
		t.Errorf("a line that was paid as %v is given as %+v", paid[1].ID, last)
	}
}

// The second release stored one value, whose rounds list no lines. It paid references in their usual width.
func TestTheSecondReleasesRecordGoesOn(t *testing.T) {
	o := newOffice(t, 1000)
	o.order.Lines[0].Reference = "給与1月分"
	o.pay()
	o.openLast()
	paid := o.pay()

	type record struct {
		Order  string           `json:"order"`
		Rounds []map[string]any `json:"rounds"`
	}
	var old record
	whole, err := os.ReadFile(o.record)
	o.check(err)
	for line := range strings.Lines(string(whole)) {
		var e record
		o.check(json.Unmarshal([]byte(line), &e))
		if e.Rounds[0]["reserved"] == true {
			delete(e.Rounds[0], "lines")
			old = record{e.Order, append(old.Rounds, e.Rounds[0])}
		}
	}
	text, err := json.MarshalIndent(old, "", "  ")
	o.check(err)
	o.order.Lines[0].Reference = "給与１月分"
	o.check(os.WriteFile(o.record, text[:len(text)/2], 0o600))
	if _, err := o.run(); err == nil {
		t.Error("half a record was accepted")
	}
	o.check(os.WriteFile(o.record, text, 0o600))
	o.expectPaidOnce(paid, o.pay())

	// Nothing then shows which round had paid which line.
	o.restore()
	o.openLast()
	if results, err := o.run(); !errors.Is(err, client.Lost) || results[0].Committed() || results[1].Committed() {
		t.Errorf("after a restore it gave %+v and %v", results, err)
	}
	legacy := o.record
	o.record += ".new" // with which it sends just the confirmed ones again
	o.check(os.WriteFile(o.record, whole, 0o600))
	o.pay()
	o.record = legacy
	o.expectPaidOnce(paid, o.pay())
}

func TestAfterARestoreAPayrollWhoseReservationWasVoidedIsPaid(t *testing.T) {
	o := newOffice(t, 1000)
	o.openLast()
	ctx, stop := context.WithCancel(t.Context())
	p := payroll.Payer{Client: o.client, Order: o.order, RecordPath: o.record, Patience: time.Minute, Progress: func(int, int) {},
		Reserved: func(hold client.PaymentID, _, _ int64, _ int) {
			_, err := o.client.Cancel(ctx, hold)
			o.check(err)
			o.client.Close() // so that no line is sent
			stop()
		}}
	if _, err := p.Run(ctx); err == nil {
		t.Fatal("the run was not interrupted")
	}
	o.backUp()
	o.restore()
	paid := o.pay()
	o.expectPaidOnce(paid, o.pay())
}
