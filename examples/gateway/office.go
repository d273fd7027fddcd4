package main

import (
	"context"
	"errors"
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

const prefix = "tollgate "

// quotedName is safe to put in SQL, which takes no parameter there: an id has
// only digits, letters, dots and colons.
func quotedName(id client.PaymentID) string { return "'" + prefix + id.String() + "'" }

// prepare says yes only once the sale can no longer fail, even across a crash.
func (o boxOffice) prepare(ctx context.Context, i client.Invitation) (bool, error) {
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
		    OR EXISTS (SELECT FROM seats WHERE payment = $2)`, prefix+i.ID.String(), i.ID.String()).Scan(&before)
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
	_, err = conn.Exec(ctx, "PREPARE TRANSACTION "+quotedName(i.ID))
	return err == nil, err
}

// finish gives a prepared transaction its payment's outcome. It may be repeated.
func (o boxOffice) finish(ctx context.Context, p client.Payment) error {
	verb := "ROLLBACK"
	if p.Committed() {
		verb = "COMMIT"
	}
	_, err := o.db.Exec(ctx, verb+" PREPARED "+quotedName(p.ID))
	const undefinedObject = "42704"
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == undefinedObject {
		return nil // finished already, or the vote was no
	}
	return err
}

// inDoubt returns the payments whose transactions are prepared and not finished.
func (o boxOffice) inDoubt(ctx context.Context) ([]client.PaymentID, error) {
	rows, _ := o.db.Query(ctx, "SELECT gid FROM pg_prepared_xacts WHERE database = current_database() AND starts_with(gid, $1)", prefix)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (client.PaymentID, error) {
		var name string
		if err := row.Scan(&name); err != nil {
			return client.PaymentID{}, err
		}
		return client.ParsePaymentID(strings.TrimPrefix(name, prefix))
	})
}
