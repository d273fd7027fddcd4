package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

const members, first = 250_000, 100_000_000

var currencies = []string{"EUR", "USD", "GBP", "CHF", "SEK", "NOK", "DKK", "PLN", "CZK", "CAD"}

// positions: 250,000 members each have an account in each of ten currencies, and each account is paid once. Two periods are then closed, of which the second is empty but for a bystander.
// In the control one member owns all those accounts.
func positions() {
	tls := must(client.LoadCredentials("c/operator"))
	operator := must(client.Dial(ctx, client.Config{Servers: doors.Servers, TLS: tls}))
	var runs []client.AccountRun
	for k, currency := range currencies {
		runs = append(runs, client.AccountRun{First: uint64(1000 + k), Count: 1, Owner: 1, Currency: currency, OpeningBalance: 1e12})
		for m := range members {
			run := client.AccountRun{First: uint64(first + k*members + m), Count: 1, Owner: uint32(100 + m), Currency: currency}
			if os.Getenv("CONTROL") != "" {
				run.Owner = 100
			}
			runs = append(runs, run)
		}
	}
	check(operator.OpenAccounts(ctx, runs...))
	bank := dial("1.1")
	for k, currency := range currencies {
		var payments []client.Proposal
		for m := 0; m < members; m += 10 {
			legs := []client.Leg{{Account: uint64(1000 + k), Amount: -10 * 12_345, Currency: currency}}
			for j := range 10 {
				legs = append(legs, client.Leg{Account: uint64(first + k*members + m + j), Amount: 12_345, Currency: currency})
			}
			payments = append(payments, client.Proposal{Terms: client.Terms{Legs: legs}})
		}
		bank.NewIDs(payments)
		for _, r := range bank.PayAll(ctx, payments) {
			if !r.Committed() {
				check(fmt.Errorf("a payment: %v %v %v", r.State, r.Reason, r.Err))
			}
		}
	}
	time.Sleep(3 * time.Second)
	end := watch()
	for period := uint32(1); period <= 2; period++ {
		time.Sleep(time.Second)
		closing, stop := context.WithCancel(ctx)
		go operator.Settle(closing, period) // its long list of positions is not wanted
		for must(bank.Periods(ctx)).LastSettled < period {
			time.Sleep(100 * time.Millisecond)
		}
		stop()
		time.Sleep(4 * time.Second)
	}
	wait, late := end()
	fmt.Println(wait.Milliseconds(), late.Milliseconds())
}
