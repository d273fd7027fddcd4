// Command gateway is a theatre's gateway, whose own PostgreSQL database joins
// payments. A seat is sold if and only if the payment for it commits.
//
// A buyer names the gateway as a voter, and the seat in the memo. The gateway
// sells the seat in a prepared transaction, and only then votes yes. The
// payment's outcome says whether to commit that transaction or roll it back.
//
// It sets no Config.Consent, so its yes can never sign a debit. If a buyer slips
// one in, the client votes no, and the sale is rolled back like any that aborts.
package main

import (
	"context"
	"flag"
	"log"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tollgate-clearing/tollgate/client"
)

func main() {
	var (
		servers     = flag.String("servers", "127.0.0.1:7100", "some servers' addresses")
		credentials = flag.String("credentials", "", "the gateway's credentials folder")
		database    = flag.String("database", "", "PostgreSQL's connection string")
		account     uint64
	)
	// flag.Uint64 would read account 00001000 as octal.
	flag.Func("account", "the theatre's account", func(text string) (err error) {
		account, err = strconv.ParseUint(text, 10, 64)
		return err
	})
	flag.Parse()
	ctx := context.Background()

	db, err := pgxpool.New(ctx, *database)
	if err != nil {
		log.Fatal(err)
	}
	tls, err := client.LoadCredentials(*credentials)
	if err != nil {
		log.Fatal(err)
	}
	office := boxOffice{db, account}
	c, err := client.Dial(ctx, client.Config{
		Servers: strings.Split(*servers, ","),
		TLS:     tls,
		Vote:    office.prepare,
		Outcome: func(i client.Invitation, p client.Payment) {
			if err := office.finish(ctx, saleOf(i.ID, i.Digest), p.State); err != nil {
				log.Print(err) // recovery will try again
			}
		},
	})
	if err != nil {
		log.Fatal(err)
	}

	// Recovery runs all the time, and not just at the start, so that it also mends
	// what a failure of the database or the network left behind.
	for ; ; time.Sleep(time.Second) {
		if err := resolveDoubts(ctx, c, office); err != nil {
			log.Print(err)
		}
	}
}

// resolveDoubts asks for the outcome of every prepared transaction. The gateway
// never decides by itself: once it may have voted yes, only the cluster knows.
//
// A pending payment needs nothing. If its vote was lost in a crash, the
// invitation comes again.
func resolveDoubts(ctx context.Context, c *client.Client, office boxOffice) error {
	sales, err := office.inDoubt(ctx)
	for _, s := range sales {
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		p, err := c.Explain(ctx, s.id)
		switch {
		case err != nil:
		case saleOf(s.id, p.Detail.Digest) != s: // the id has other terms since a restore, so these can never commit
			err = office.finish(ctx, s, client.Aborted)
		default:
			err = office.finish(ctx, s, p.State)
		}
		cancel()
		if err != nil {
			log.Printf("%s is still in doubt: %v", s.id, err)
		}
	}
	return err
}
