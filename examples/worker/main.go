// Command worker takes a slot of a pool, and appends the lines of its input to
// that slot's journal in PostgreSQL. Each journal has one writer at a time.
//
// A lease alone cannot ensure that: a worker can be frozen just after checking
// it, and write when it wakes. So the database checks the token, in the very
// statement that writes.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tollgate-clearing/tollgate/client"
)

// claim shuts out every earlier holder of the slot. It waits for a write that is
// under way, so whatever the worker reads afterwards is final.
const claim = `
	INSERT INTO fences (slot, token) VALUES ($1, $2)
	ON CONFLICT (slot) DO UPDATE SET token = $2 WHERE fences.token < $2`

// write is one statement, so that a frozen worker holds no lock in the database.
const write = `
	INSERT INTO entries (slot, token, line)
	SELECT slot, token, $3 FROM fences WHERE slot = $1 AND token = $2 FOR SHARE`

var errFenced = errors.New("fenced: a newer worker has the slot")

func main() {
	var (
		servers     = flag.String("servers", "127.0.0.1:7100", "some servers' addresses")
		credentials = flag.String("credentials", "", "the worker's credentials folder")
		database    = flag.String("database", "", "PostgreSQL's connection string")
		pool        = flag.String("pool", "journals", "a pool made with `tollgate pool`")
		ttl         = flag.Duration("ttl", 10*time.Second, "how long a dead worker keeps its slot")
	)
	flag.Parse()
	log.SetFlags(0)
	ctx := context.Background()

	db, err := pgx.Connect(ctx, *database)
	if err != nil {
		log.Fatal(err)
	}
	tls, err := client.LoadCredentials(*credentials)
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.Dial(ctx, client.Config{Servers: strings.Split(*servers, ","), TLS: tls})
	if err != nil {
		log.Fatal(err)
	}
	lease, err := c.Acquire(ctx, client.Resource{Name: *pool}, client.LeaseOptions{TTL: *ttl})
	if err != nil {
		log.Fatal(err)
	}
	if err := errors.Join(work(ctx, db, lease), lease.Release(ctx)); err != nil {
		log.Fatal(err)
	}
}

func work(ctx context.Context, db *pgx.Conn, lease *client.Lease) error {
	fenced := func(statement string, args ...any) error {
		done, err := db.Exec(ctx, statement, append([]any{lease.Slot, lease.Token}, args...)...)
		if err == nil && done.RowsAffected() == 0 {
			return errFenced
		}
		return err
	}
	if err := fenced(claim); err != nil {
		return err
	}
	fmt.Printf("slot %d, token %d\n", lease.Slot, lease.Token)

	// The lease's end tells the worker to stop. It is the fence that makes it safe.
	lines := bufio.NewScanner(os.Stdin)
	for lease.Err() == nil && lines.Scan() {
		if err := fenced(write, lines.Text()); err != nil {
			return err
		}
	}
	return errors.Join(lease.Err(), lines.Err())
}
