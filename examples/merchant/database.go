package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tollgate-clearing/tollgate/client"
)

// A database keeps orders in PostgreSQL, in the table of schema.sql.
type database struct{ *pgx.Conn }

func (db database) idOf(ctx context.Context, order string, takings int64, fresh client.PaymentID) (client.PaymentID, error) {
	var stored string
	err := db.QueryRow(ctx, `INSERT INTO orders (name, payment, takings) VALUES ($1, $2, $3)
		ON CONFLICT (name) DO UPDATE SET name = orders.name RETURNING payment`, order, fresh.String(), takings).Scan(&stored)
	if err != nil {
		return client.PaymentID{}, fmt.Errorf("store the id of %s: %w", order, err)
	}
	return client.ParsePaymentID(stored)
}

func (db database) markPaid(ctx context.Context, order string, takings int64) error {
	_, err := db.Exec(ctx, "UPDATE orders SET paid = true, takings = $2 WHERE name = $1", order, takings)
	return err
}

// reconcile compares the orders with a settled period, in both directions, and prints each difference. It may be run again.
func (db database) reconcile(ctx context.Context, shop *client.Client, period uint32) error {
	settlement, err := shop.Settlement(ctx, period)
	if err != nil {
		return err
	}
	// The position is the sum of the period's postings. So if each of those is an order's, it is the sum of the orders.
	if _, err := shop.CheckSettlement(ctx, settlement); err != nil {
		return err
	}
	var differences, total int64
	matched := []string{}
	for posting, err := range shop.SettledPostings(ctx, period) {
		if err != nil {
			return err
		}
		// This also finds an order whose till never heard that it was paid.
		tag, err := db.Exec(ctx, "UPDATE orders SET paid = true, period = $1 WHERE payment = $2 AND takings = $3 AND $4 = 'EUR'",
			period, posting.Payment.String(), posting.Amount, posting.Currency)
		if err != nil {
			return err
		}
		if tag.RowsAffected() == 0 {
			fmt.Printf("no order is for %d %s by payment %s\n", posting.Amount, posting.Currency, posting.Payment)
			differences++
			continue
		}
		matched = append(matched, posting.Payment.String())
		total += posting.Amount
	}
	// After a restore, a period is settled again, and may lack payments that it had.
	rows, _ := db.Query(ctx, "SELECT name FROM orders WHERE period = $1 AND payment <> ALL($2) ORDER BY name", period, matched) // CollectRows returns its error
	missing, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	for _, order := range missing {
		fmt.Printf("%s is marked as settled, and is not in the period\n", order)
		differences++
	}
	unpaid, err := db.neverPaid(ctx, shop, settlement)
	if err != nil {
		return err
	}
	for _, order := range unpaid {
		fmt.Printf("%s is marked as paid, and was not\n", order)
		differences++
	}
	if differences > 0 {
		return fmt.Errorf("period %d has %d differences", period, differences)
	}
	fmt.Printf("period %d agrees: %d orders come to the position of %d cents\n", period, len(matched), total)
	return nil
}

// neverPaid asks about the paid orders that are in no period yet. Most will be in the next.
// A period with a restore in it takes the place of the later ones that were lost, so then it asks about their orders too.
func (db database) neverPaid(ctx context.Context, shop *client.Client, s client.Settlement) (unpaid []string, _ error) {
	const query = "SELECT name, payment FROM orders WHERE paid AND (period IS NULL OR $1 AND period > $2) ORDER BY name"
	rows, _ := db.Query(ctx, query, s.Restored, s.Period) // ForEachRow returns its error
	var order, payment string
	_, err := pgx.ForEachRow(rows, []any{&order, &payment}, func() error {
		id, err := client.ParsePaymentID(payment)
		if err != nil {
			return err
		}
		paid, err := paidToShop(ctx, shop, id)
		if err == nil && !paid {
			unpaid = append(unpaid, order)
		}
		return err
	})
	return unpaid, err
}

// paidToShop reports whether a payment has committed, and credits its takings to one of the shop's own accounts.
func paidToShop(ctx context.Context, shop *client.Client, id client.PaymentID) (bool, error) {
	p, err := shop.Explain(ctx, id)
	if errors.Is(err, client.NotFound) || errors.Is(err, client.Lost) {
		return false, nil
	}
	if err != nil || !p.Committed() {
		return false, err
	}
	credit := slices.IndexFunc(p.Detail.Terms.Legs, func(leg client.Leg) bool { return leg.Amount > 0 }) // the fee comes after it
	account, err := shop.Account(ctx, p.Detail.Terms.Legs[credit].Account)
	if errors.Is(err, client.NotPermitted) {
		return false, nil
	}
	return account.Owner == shop.Self().Member, err
}
