package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tollgate-clearing/tollgate/client"
)

// A boxOffice sells the seats of schema.sql. A prepared transaction is named
// after its payment, so the database is the only record that recovery needs.
type boxOffice struct {
	db      *pgxpool.Pool
	account uint64
}

// prefix begins the names of this office's transactions. Names are shared by all the databases of a server, and another office may vote on the same payment.
func (o boxOffice) prefix() string { return fmt.Sprintf("tollgate %d ", o.account) }

// A sale is for one payment with one set of terms. The id alone will not do: if a restore of
// the cluster loses a payment, its buyer can propose the same id at another price.
type sale struct {
	id     client.PaymentID
	digest string // in hexadecimal
}

func saleOf(id client.PaymentID, digest []byte) sale { return sale{id, hex.EncodeToString(digest)} }

func (o boxOffice) name(s sale) string { return o.prefix() + s.id.String() + " " + s.digest }

// quotedName is safe to put in SQL, which takes no parameter there: a name has
// only digits, letters, spaces, dots and colons.
func (o boxOffice) quotedName(s sale) string { return "'" + o.name(s) + "'" }

// prepare says yes only once the sale can no longer fail, even across a crash.
func (o boxOffice) prepare(ctx context.Context, i client.Invitation) (bool, error) {
	if i.Terms.CaptureWithin != 0 {
		return false, nil // an authorisation would let the buyer lock the seat for weeks
	}
	s := saleOf(i.ID, i.Digest)
	var offered int64
	for _, leg := range i.Terms.Legs {
		if leg.Account == o.account {
			offered = leg.Amount
		}
	}

	conn, err := o.db.Acquire(ctx)
	if err != nil {
		return false, err
	}
	defer conn.Release() // the pool drops a connection that is left in a transaction

	// After a restart, an invitation must get the answer that it got before.
	var before bool
	err = conn.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM pg_prepared_xacts WHERE gid = $1)
		    OR EXISTS (SELECT FROM seats WHERE payment = $2 AND name = $3 AND price = $4)`,
		o.name(s), i.ID.String(), i.Terms.Memo, offered).Scan(&before)
	if err != nil || before {
		return before, err
	}

	if _, err := conn.Exec(ctx, "BEGIN"); err != nil {
		return false, err
	}
	// A seat that another payment has prepared is locked, and counts as taken.
	sold, err := conn.Exec(ctx, `
		UPDATE seats SET payment = $1 WHERE name = (
			SELECT name FROM seats WHERE name = $2 AND price = $3 AND payment IS NULL FOR UPDATE SKIP LOCKED)`,
		i.ID.String(), i.Terms.Memo, offered)
	if err != nil {
		return false, err
	}
	if sold.RowsAffected() == 0 {
		_, err = conn.Exec(ctx, "ROLLBACK")
		return false, err
	}
	_, err = conn.Exec(ctx, "PREPARE TRANSACTION "+o.quotedName(s))
	return err == nil, err
}

// finish gives a prepared transaction its payment's outcome. It may be repeated.
func (o boxOffice) finish(ctx context.Context, s sale, state client.State) error {
	var verb string
	switch state {
	case client.Committed:
		verb = "COMMIT"
	case client.Aborted:
		verb = "ROLLBACK"
	default:
		return nil // a payment that is pending or authorised can still go either way
	}
	_, err := o.db.Exec(ctx, verb+" PREPARED "+o.quotedName(s))
	const undefinedObject = "42704"
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == undefinedObject {
		return nil // finished already, or the vote was no
	}
	return err
}

// inDoubt returns the sales whose transactions are prepared and not finished.
func (o boxOffice) inDoubt(ctx context.Context) ([]sale, error) {
	rows, _ := o.db.Query(ctx, "SELECT gid FROM pg_prepared_xacts WHERE database = current_database() AND starts_with(gid, $1)", o.prefix())
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (sale, error) {
		var name string
		if err := row.Scan(&name); err != nil {
			return sale{}, err
		}
		text, digest, _ := strings.Cut(strings.TrimPrefix(name, o.prefix()), " ")
		id, err := client.ParsePaymentID(text)
		return sale{id, digest}, err
	})
}
