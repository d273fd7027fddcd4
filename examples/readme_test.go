package examples

import (
	"context"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// charge is the code that the README shows.
func charge(ctx context.Context, shop *client.Client, customer client.Terminal, handOverGoods func()) {
	terms := client.Terms{Legs: []client.Leg{
		{Account: 1, Amount: -10_00, Currency: "EUR", Signer: customer}, // that terminal must vote yes
		{Account: 2, Amount: 9_90, Currency: "EUR"},                     // the shop
		{Account: 3, Amount: 10, Currency: "EUR"},                       // the network's fee
	}}
	id, err := shop.FreshID(ctx, terms) // store all of it first: one id is never charged twice
	if err != nil {
		return // no server could be reached
	}
	payment, err := shop.Pay(ctx, id, terms)
	if err == nil && payment.Committed() { // after client.ErrUnknown, ask again with the same id
		handOverGoods()
	}
}

func TestTheReadmeShowsTheCodeThatIsTested(t *testing.T) {
	shown := regexp.MustCompile("(?ms)^```go\n(.*?)^```").FindSubmatch(must(os.ReadFile("../README.md")))[1]
	body := regexp.MustCompile(`(?ms)^func charge[^\n]*(\n.*?\n)}`).FindSubmatch(must(os.ReadFile("readme_test.go")))[1]
	tested := strings.ReplaceAll(string(body), "\n\t", "\n")[1:]
	if string(shown) != tested {
		t.Errorf("README.md shows\n%s\nbut the test runs\n%s", shown, tested)
	}
}

func TestTheReadmeChargesOnlyACustomerWhoAgrees(t *testing.T) {
	c := start(t)
	shop := localtest.Dial(t, c, "2.1", client.Config{})
	for name, agrees := range map[string]bool{"1.1": true, "1.2": false} {
		customer := localtest.Dial(t, c, name, client.Config{
			Vote: func(context.Context, client.Invitation) (bool, error) { return agrees, nil },
			Consent: func(context.Context, client.Invitation) (client.Consent, error) {
				return client.Consent{Debits: []client.Debit{{Account: 1, Currency: "EUR", AtMost: 10_00}}}, nil
			},
		})
		handedOver := false
		charge(t.Context(), shop, customer.Self(), func() { handedOver = true })
		if handedOver != agrees {
			t.Errorf("the customer agreed: %v; the goods were handed over: %v", agrees, handedOver)
		}
	}
	if got := must(shop.Account(t.Context(), 2)).Balance.Int64(); got != 9_90 {
		t.Errorf("the shop has %d, want 990", got)
	}
}
