// Command merchant is a shop's till. It charges a customer, whose own terminal
// must agree, and gives a share to the network as a fee.
//
// It stores each order's payment id before it pays. So a till that crashed, or never
// heard the outcome, just runs again: the customer cannot be charged twice. An id has a
// time in it, so it cannot be worked out again from the order's name.
//
// With -database it keeps its orders in PostgreSQL. Then -reconcile compares them with a period that the network has settled.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tollgate-clearing/tollgate/client"
)

// decimal is flag.Uint64 without octal, in which account 00001000 would be account 512.
func decimal(name, usage string) *uint64 {
	n := new(uint64)
	flag.Func(name, usage, func(text string) (err error) {
		*n, err = strconv.ParseUint(text, 10, 64)
		return err
	})
	return n
}

func main() {
	var (
		servers     = flag.String("servers", "127.0.0.1:7100", "some servers' addresses")
		credentials = flag.String("credentials", "", "the till's credentials folder")
		shop        = decimal("shop", "the shop's account")
		fees        = decimal("fees", "the account that takes the fee")
		payer       = decimal("payer", "the customer's account")
		amount      = decimal("cents", "the price")
		order       = flag.String("order", "", "the order's name, never used for another")
		orders      = flag.String("orders", "", "the folder that keeps each order's payment id (default CREDENTIALS/orders)")
		postgres    = flag.String("database", "", "PostgreSQL's connection string, to keep the orders there instead")
		reconcile   = decimal("reconcile", "instead of charging, compare the database's orders with this period")
		signer      client.Terminal
	)
	flag.TextVar(&signer, "signer", signer, "the customer's terminal")
	flag.Parse()
	log.SetFlags(0)
	if flag.NArg() > 0 {
		log.Fatalf("%q belongs to no flag: put quotes round a value that has spaces", flag.Arg(0))
	}
	if (*order == "") == (*reconcile == 0) || *reconcile != 0 && *postgres == "" {
		log.Fatal("give either -order, or -reconcile and -database")
	}
	if *amount > math.MaxInt64 || *reconcile > math.MaxUint32 {
		log.Fatal("-cents or -reconcile is too large")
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

	var book orderBook = folder(cmp.Or(*orders, filepath.Join(*credentials, "orders")))
	if *postgres != "" {
		conn, err := pgx.Connect(ctx, *postgres)
		if err != nil {
			log.Fatal(err)
		}
		book = database{conn}
	}
	if *reconcile != 0 {
		// A busy period takes longer than a sale may.
		if err := book.(database).reconcile(context.Background(), till, uint32(*reconcile)); err != nil {
			log.Fatal(err)
		}
		return
	}

	price := int64(*amount)
	fee := max(price/100, 1)
	terms := client.Terms{
		Legs: []client.Leg{
			{Account: *payer, Amount: -price, Currency: "EUR", Signer: signer},
			{Account: *shop, Amount: price - fee, Currency: "EUR"},
			{Account: *fees, Amount: fee, Currency: "EUR"},
		},
		Memo: *order,
	}
	// The customer supplied the payer and the signer. If it named the shop's savings
	// and this till, proposing would sign that debit.
	if err := (client.Consent{}).Check(till.Self(), terms); err != nil {
		log.Fatalf("this attempt charged nothing: %v", err)
	}
	id, err := till.FreshID(ctx, terms)
	if err == nil {
		id, err = book.idOf(ctx, *order, price-fee, id)
	}
	if err != nil {
		log.Fatalf("this attempt charged nothing: %v", err)
	}

	switch p, err := till.Pay(ctx, id, terms); {
	case errors.Is(err, client.Lost):
		log.Fatalf("ask the network's operator whether %s was paid: %v", *order, err)
	case errors.Is(err, client.ErrUnknown):
		log.Fatalf("keep the goods, and run this again: %v", err)
	case err != nil:
		log.Fatalf("this attempt charged nothing: %v", err)
	case p.Committed():
		fmt.Printf("%s is paid\n", *order)
		if err := book.markPaid(ctx, *order, price-fee); err != nil {
			log.Printf("reconciling will mark it so: %v", err)
		}
	case p.State == client.Aborted:
		log.Fatalf("%s is not paid: %v", *order, p.Reason)
	default: // only an authorisation ends so, and these terms make none
		log.Fatalf("keep the goods: %s is %v, and may yet be paid", *order, p.State)
	}
}
