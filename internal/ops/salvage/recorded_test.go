package salvage_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/salvage"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func TestOnlyAnAbortThatNothingContradictsIsRepeated(t *testing.T) {
	id := func(n int) string { return fmt.Sprintf("1.1:7:%d:%032x", n, n) }
	payment := func(n int, rest string) string { return fmt.Sprintf(`{"kind":"payment","id":%q,%s}`+"\n", id(n), rest) }
	const cancelled = `"state":"aborted","reason":"cancelled"`
	path := filepath.Join(t.TempDir(), salvage.LaterFile)
	text := `{"kind":"act","act":"revoke"}` + "\n" + payment(1, cancelled) + payment(2, cancelled) + payment(2, `"state":"committed","unconfirmed":true`) +
		payment(3, cancelled+`,"unconfirmed":true`) + payment(4, `"state":"aborted","reason":"drawn"`)
	check(t, os.WriteFile(path, []byte(text), 0o600))
	recorded, err := salvage.ReadRecorded(path)
	check(t, err)
	var got []string
	for _, a := range recorded.Aborts {
		got = append(got, fmt.Sprint(a.ID, a.Reason, a.DrawnOn))
	}
	if want := []string{id(1) + " cancelled false", id(4) + " drawn true"}; !slices.Equal(got, want) {
		t.Errorf("it repeats %q, and should %q", got, want)
	}

	check(t, os.WriteFile(path, []byte(strings.TrimSuffix(text, "}\n")), 0o600))
	_, err = salvage.ReadRecorded(path)
	refuses(t, err, "line 6")
}

func TestTheAnswersInTheLogsBindARestoreToAnEarlierTime(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	s.awaitShipped()
	until, ctx := s.mark(), t.Context()
	from, to := s.accounts[0][0], s.accounts[1][0]
	pay := func(id client.PaymentID, terms client.Terms) client.Payment {
		p, _ := s.payer.Pay(ctx, id, terms)
		return p
	}

	sale := client.Transfer(from, to, 1, "EUR")
	sale.Reference = "table"
	sale.OnceWithin = 2 * time.Second
	bill := sale // its duplicate is one however long the host takes to make it
	bill.Reference = "bill"
	bill.OnceWithin = time.Hour
	first, second, once, twice := s.payer.NewID(sale), s.payer.NewID(sale), s.payer.NewID(bill), s.payer.NewID(bill)
	answers := []client.Payment{pay(once, bill), pay(twice, bill), pay(first, sale)}
	time.Sleep(2 * sale.OnceWithin)
	answers = append(answers, pay(second, sale))
	if !answers[0].Committed() || answers[1].Reason != client.DuplicateReference || !answers[2].Committed() || !answers[3].Committed() {
		t.Fatalf("before the restore, the answers are %+v", answers)
	}
	s.awaitShipped()

	s = s.replace(provision.Restore{Backup: s.Config.Backups.Address, Until: until})
	if p := pay(twice, bill); p.Reason != client.DuplicateReference {
		t.Errorf("the duplicate is now %+v", p)
	}
	for _, p := range []client.Payment{pay(once, bill), pay(first, sale), pay(second, sale)} {
		if !p.Committed() {
			t.Errorf("a payment that had committed is now %+v", p)
		}
	}
}

func TestARestoreWaitsOutALeaseThatOnlyTheLaterLogsHave(t *testing.T) {
	t.Parallel()
	s := start(t, shipping(t))
	s.awaitShipped()
	until := s.mark()
	s.Kill(s.Servers()...)
	raised := *s.Config
	raised.Limits.Shard.MaxLease *= 2
	for _, id := range s.Servers() { // and not in the cluster's folder
		check(t, raised.Save(filepath.Join(s.Bundle(id), clusterfile.FileName)))
	}
	check(t, s.Restart(s.Servers()...))
	s.pay(0, 1)
	s.awaitShipped()
	next := s.replace(provision.Restore{Backup: s.Config.Backups.Address, Until: until})
	if got := next.Config.Restore.LongestLease; got != raised.Limits.Shard.MaxLease {
		t.Errorf("it waits out leases of %v", got)
	}
}

func TestAnActivationRepeatsMoreAbortsThanOneCallHolds(t *testing.T) {
	t.Parallel()
	s := start(t, localcluster.Options{})
	var list bytes.Buffer
	ids := make([]client.PaymentID, 50_000)
	sale := func(n int) client.Terms { return client.Transfer(uint64(1+n%20), uint64(1+(n+1)%20), 1, "EUR") }
	for n := range ids {
		ids[n] = s.payer.NewID(sale(n))
		fmt.Fprintf(&list, `{"kind":"payment","id":%q,"state":"aborted","reason":"declined"}`+"\n", ids[n])
	}
	_, dir := s.mustSalvage("", s.Servers()...)
	check(t, os.WriteFile(filepath.Join(dir, salvage.LaterFile), list.Bytes(), 0o600))
	s = s.replace(provision.Restore{Backup: dir})
	for n := len(ids) - 1; n >= 0; n -= 997 {
		if p, err := s.payer.Pay(t.Context(), ids[n], sale(n)); p.Reason != client.Declined {
			t.Fatalf("id %d is %+v, with error %v", n, p, err)
		}
	}
}
