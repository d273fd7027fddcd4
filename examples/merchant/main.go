// Command merchant is a shop's till. It charges a customer, whose own terminal
// must agree, and gives a share to the network as a fee.
//
// The order's name fixes the payment's id. So a till that crashed, or never heard
// the outcome, just runs again: the customer cannot be charged twice.
package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

func main() {
	var (
		servers     = flag.String("servers", "127.0.0.1:7100", "some servers' addresses")
		credentials = flag.String("credentials", "", "the till's credentials folder")
		shop        = flag.Uint64("shop", 0, "the shop's account")
		fees        = flag.Uint64("fees", 0, "the account that takes the fee")
		payer       = flag.Uint64("payer", 0, "the customer's account")
		amount      = flag.Int64("amount", 0, "the price in cents")
		order       = flag.String("order", "", "the order's name, never used for another")
		signer      client.Terminal
	)
	flag.TextVar(&signer, "signer", signer, "the customer's terminal")
	flag.Parse()
	log.SetFlags(0)
	if *order == "" {
		log.Fatal("give -order")
	}

	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	tls, err := client.LoadCredentials(*credentials)
	if err != nil {
		log.Fatal(err)
	}
	till, err := client.Dial(ctx, client.Config{Servers: strings.Split(*servers, ","), TLS: tls})
	if err != nil {
		log.Fatal(err)
	}
	defer till.Close()

	fee := max(*amount/100, 1)
	terms := client.Terms{
		Legs: []client.Leg{
			{Account: *payer, Amount: -*amount, Currency: "EUR", Signer: signer},
			{Account: *shop, Amount: *amount - fee, Currency: "EUR"},
			{Account: *fees, Amount: fee, Currency: "EUR"},
		},
		Memo: *order,
	}
	// The customer supplied the payer and the signer. If it named the shop's savings
	// and this till, proposing would sign that debit.
	if err := (client.Consent{}).Check(till.Self(), terms); err != nil {
		log.Fatalf("this attempt charged nothing: %v", err)
	}
	// The anchor is part of the id. It is the shop's own account, so that the
	// order stays one payment even if it is tried again with another payer.
	digest := sha256.Sum256([]byte(*order))
	id := client.PaymentID{Proposer: till.Self(), Anchor: *shop, Key: client.Key(digest[:16])}

	switch p, err := till.Pay(ctx, id, terms); {
	case errors.Is(err, client.ErrUnknown):
		log.Fatalf("keep the goods, and run this again: %v", err)
	case err != nil:
		log.Fatalf("this attempt charged nothing: %v", err)
	case p.Committed():
		fmt.Printf("%s is paid\n", *order)
	default:
		log.Fatalf("%s is not paid: %v", *order, p.Reason)
	}
}
