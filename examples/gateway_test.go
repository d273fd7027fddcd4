//go:build integration

package examples

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestGatewayKilledInDoubtAgreesWithEveryOutcome(t *testing.T) {
	const (
		sold     = "SELECT name FROM seats WHERE payment IS NOT NULL ORDER BY name"
		prepared = "SELECT count(*) FROM pg_prepared_xacts"
	)
	ctx, c := t.Context(), start(t)
	db := startPostgres(t, "gateway/schema.sql")
	must(db.Exec(ctx, "INSERT INTO seats (name, price) VALUES ('A1', 100), ('A2', 100), ('A3', 100)"))
	program, theatre := build(t, c, "gateway"), client.Terminal{Member: 2, Number: 1}
	run := func() *exec.Cmd {
		cmd := program(theatre.String(), "-database", db.address, "-account", "2")
		cmd.Stderr = t.Output()
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { cmd.Wait() })
		return cmd
	}
	buyer := localtest.Dial(t, c, "1.1", client.Config{})
	order := func(seat string, voteLater bool) (client.PaymentID, client.Terms) {
		terms := client.Transfer(1, 2, 100, "EUR")
		terms.Memo = seat
		terms.Voters = []client.Terminal{theatre}
		terms.VoteLater = voteLater
		terms.VoteTimeout = 2 * time.Minute
		return buyer.NewID(terms), terms
	}
	buy := func(seat string) client.Payment {
		id, terms := order(seat, false)
		return must(buyer.Pay(ctx, id, terms))
	}

	// The buyer holds back its own yes, so the gateway votes and is left in doubt.
	gateway := run()
	ids := map[string]client.PaymentID{}
	for _, seat := range []string{"A1", "A2", "A3"} {
		id, terms := order(seat, true)
		ids[seat] = must(buyer.Propose(ctx, id, terms)).ID
		localtest.Eventually(t, func(ctx context.Context) error {
			if slices.Contains(must(buyer.Explain(ctx, id)).Detail.AwaitedVoters, theatre) {
				return fmt.Errorf("no vote on %s", seat)
			}
			return nil
		})
	}
	if p := buy("A1"); p.Reason != client.Declined {
		t.Fatalf("a seat in doubt was offered again: %+v", p)
	}
	gateway.Process.Kill()
	gateway.Wait()

	if !must(buyer.Capture(ctx, ids["A1"])).Committed() || must(buyer.Cancel(ctx, ids["A2"])).Committed() {
		t.Fatal("want A1 committed and A2 aborted")
	}
	db.await(prepared, "[3]")
	db.await(sold, "[]")

	run()
	db.await(prepared, "[1]") // A3 is pending, and must be left alone
	db.await(sold, "[A1]")
	must(buyer.Capture(ctx, ids["A3"]))
	db.await(sold, "[A1 A3]")

	if buy("A1").Committed() || !buy("A2").Committed() {
		t.Fatal("want A1 taken and A2 free")
	}
	db.await(sold, "[A1 A2 A3]")
	db.await(prepared, "[0]")
	if paid := must(localtest.Operator(t, c).Account(ctx, 2)).Balance.Int64(); paid != 300 {
		t.Fatalf("the theatre has %d for three seats", paid)
	}
}

// Two theatres have databases on one server. The second hears of the payment once the first has prepared, and has no seat to sell.
func TestAGatewayDoesNotTakeAnothersPrepareForItsOwn(t *testing.T) {
	ctx, c := t.Context(), start(t)
	first := startPostgres(t, "gateway/schema.sql")
	must(first.Exec(ctx, "INSERT INTO seats (name, price) VALUES ('A1', 100)"))
	must(first.Exec(ctx, "CREATE DATABASE second"))
	address := strings.Replace(first.address, "dbname=postgres", "dbname=second", 1)
	second := must(pgx.Connect(ctx, address))
	must(second.Exec(ctx, string(must(os.ReadFile("gateway/schema.sql")))))
	program := build(t, c, "gateway")
	run := func(terminal, database, account string) {
		gateway := program(terminal, "-database", database, "-account", account)
		if err := gateway.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { gateway.Wait() })
	}

	buyer := localtest.Dial(t, c, "1.1", client.Config{})
	terms := client.Terms{Memo: "A1", VoteTimeout: 2 * time.Minute, Voters: []client.Terminal{{Member: 2, Number: 1}, {Member: 3, Number: 1}},
		Legs: []client.Leg{{Account: 1, Amount: -200, Currency: "EUR"}, {Account: 2, Amount: 100, Currency: "EUR"}, {Account: 3, Amount: 100, Currency: "EUR"}}}
	id := must(buyer.Propose(ctx, buyer.NewID(terms), terms)).ID
	run("2.1", first.address, "2")
	first.await("SELECT count(*) FROM pg_prepared_xacts", "[1]")
	run("3.1", address, "3")
	if p := must(buyer.Pay(ctx, id, terms)); p.Reason != client.Declined {
		t.Errorf("the second theatre has no such seat, and the payment gave %+v", p)
	}
}

// The buyer pays for its seat in full, and adds a debit of another of the theatre's accounts for the gateway to sign.
func TestABuyerCannotHaveTheGatewaySignTheTheatresMoneyAway(t *testing.T) {
	const takings = 4
	ctx, c := t.Context(), start(t)
	localtest.Open(t, c, client.AccountRun{First: takings, Count: 1, Owner: 2, Currency: "EUR", OpeningBalance: 2_000_000})
	db := startPostgres(t, "gateway/schema.sql")
	must(db.Exec(ctx, "INSERT INTO seats (name, price) VALUES ('A1', 50)"))
	theatre := client.Terminal{Member: 2, Number: 1}
	gateway := build(t, c, "gateway")(theatre.String(), "-database", db.address, "-account", "2")
	if err := gateway.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { gateway.Wait() })

	buyer := localtest.Dial(t, c, "1.1", client.Config{})
	terms := client.Terms{Memo: "A1", VoteTimeout: 2 * time.Minute, Legs: []client.Leg{
		{Account: 1, Amount: 2_000_000 - 50, Currency: "EUR"},
		{Account: 2, Amount: 50, Currency: "EUR"},
		{Account: takings, Amount: -2_000_000, Currency: "EUR", Signer: theatre},
	}}
	if p := must(buyer.Pay(ctx, buyer.NewID(terms), terms)); p.Reason != client.Declined {
		t.Fatalf("the payment is %v, and the theatre has %v left", p.State, must(localtest.Operator(t, c).Account(ctx, takings)).Balance)
	}
	db.await("SELECT count(*) FROM pg_prepared_xacts", "[0]")
	db.await("SELECT name FROM seats WHERE payment IS NULL", "[A1]")
}

// The buyer makes its order an authorisation, with itself as payee and the seat's price as a fixed credit.
// Whatever the gateway answers, a seat must be sold exactly when it has been paid for.
func TestTheGatewayAgreesWithAnAuthorisationThatIsCaptured(t *testing.T) {
	const change = 5
	ctx, c := t.Context(), start(t)
	localtest.Open(t, c, client.AccountRun{First: change, Count: 1, Owner: 1, Currency: "EUR"})
	db := startPostgres(t, "gateway/schema.sql")
	must(db.Exec(ctx, "INSERT INTO seats (name, price) VALUES ('A1', 100)"))
	theatre := client.Terminal{Member: 2, Number: 1}
	gateway := build(t, c, "gateway")(theatre.String(), "-database", db.address, "-account", "2")
	if err := gateway.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { gateway.Wait() })

	buyer := localtest.Dial(t, c, "1.1", client.Config{})
	held := client.Terms{Memo: "A1", Voters: []client.Terminal{theatre}, VoteTimeout: time.Minute, CaptureWithin: time.Hour, Legs: []client.Leg{
		{Account: 1, Amount: -101, Currency: "EUR"},
		{Account: change, Amount: 1, Currency: "EUR"},
		{Account: 2, Amount: 100, Currency: "EUR"},
	}}
	id := buyer.NewID(held)
	first := must(buyer.Pay(ctx, id, held))
	time.Sleep(2 * time.Second)
	if first.State == client.Authorised {
		first = must(buyer.Capture(ctx, id))
	}

	outright := client.Transfer(1, 2, 100, "EUR")
	outright.Memo = "A1"
	outright.Voters = []client.Terminal{theatre}
	second := must(buyer.Pay(ctx, buyer.NewID(outright), outright))
	if first.Committed() && second.Committed() {
		t.Fatalf("two payments committed with the gateway's yes for seat A1, and the theatre has %v for one seat",
			must(localtest.Operator(t, c).Account(ctx, 2)).Balance)
	}
}
