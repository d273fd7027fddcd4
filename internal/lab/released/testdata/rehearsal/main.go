// This till is built against the first release's Go client. Each run checks what earlier runs were told, and then pays.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

type sale struct {
	ID    client.PaymentID
	Terms client.Terms
}

var told struct {
	Sales          []sale
	Hold           *client.PaymentID
	Token, Version uint64
	Cursor         string
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func expect(held bool, what ...any) {
	if !held {
		log.Panicln(what...)
	}
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if text, err := os.ReadFile("go.json"); err == nil {
		must(0, json.Unmarshal(text, &told))
	}
	dial := func(name string, cfg client.Config) *client.Client {
		cfg.Servers, cfg.TLS = []string{"127.0.0.1:7100"}, must(client.LoadCredentials(os.Args[1]+"/terminals/"+name))
		return must(client.Dial(ctx, cfg))
	}
	shop := dial("2.1", client.Config{GRPC: true})
	bank := dial("1.1", client.Config{
		Vote: func(context.Context, client.Invitation) (bool, error) { return true, nil },
		Consent: func(_ context.Context, i client.Invitation) (client.Consent, error) {
			return client.Consent{CaptureWithin: time.Hour, Debits: []client.Debit{{Account: i.Terms.Legs[0].Account, Currency: "EUR", AtMost: 9}}}, nil
		},
	})

	ca := must(os.ReadFile(os.Args[1] + "/terminals/2.1/ca.pem"))
	for _, s := range told.Sales {
		expect(must(shop.Pay(ctx, s.ID, s.Terms)).Committed(), "a repeat did not commit:", s.ID)
		must(must(shop.Receipt(ctx, s.ID)).Verify(ca))
	}
	postings := 100
	if told.Hold != nil {
		expect(must(shop.CapturePart(ctx, *told.Hold, 4)).Captured == 4, "the last run's hold was not captured")
		last := told.Sales[len(told.Sales)-1]
		back := client.Transfer(last.Terms.Legs[1].Account, last.Terms.Legs[0].Account, 1, "EUR")
		back.Refunds = last.ID
		expect(must(shop.Pay(ctx, shop.NewID(back), back)).Committed(), "the last run's sale was not refunded")
		postings += 2
	}
	for n := range uint64(101) {
		terms := client.Transfer(2+n%3, 11+n%4, 5, "EUR")
		terms.Legs[0].Signer = bank.Self()
		id := shop.NewID(terms)
		if n == 100 {
			terms.CaptureWithin, told.Hold = time.Hour, &id
			expect(must(shop.Pay(ctx, id, terms)).State == client.Authorised, "nothing was held")
		} else {
			expect(must(shop.Pay(ctx, id, terms)).Committed(), "a sale did not commit:", id)
			told.Sales = append(told.Sales, sale{id, terms})
		}
	}
	for more := true; more; {
		page := must(shop.Feed(ctx, told.Cursor, 0))
		told.Cursor, more = page.Cursor, page.More
		for _, p := range page.Postings {
			if p.Payment.Proposer.Member == 2 {
				postings--
			}
		}
	}
	expect(postings == 0, "the feed since the last run lacks so many postings:", postings)

	lease := must(bank.Acquire(ctx, client.Resource{Owner: 1, Name: "job"}, client.LeaseOptions{}))
	expect(lease.Token > told.Token, "the token fell to", lease.Token)
	told.Token, told.Version = lease.Token, must(bank.Put(ctx, lease.Fence(), told.Version+1, []byte("x"))).Version
	must(0, lease.Release(ctx))

	must(0, os.WriteFile("go.json", must(json.Marshal(told)), 0o644))
	fmt.Println("Go:", len(told.Sales), "sales are committed")
}
