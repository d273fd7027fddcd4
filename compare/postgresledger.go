package main

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

const schema = `
CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0)) WITH (fillfactor = 80);
CREATE TABLE transfers (id text PRIMARY KEY, payer bigint NOT NULL, payee bigint NOT NULL, amount bigint NOT NULL)`

const (
	moveSQL   = "UPDATE accounts SET balance = balance + $2 WHERE id = $1"
	recordSQL = "INSERT INTO transfers VALUES ($1, $2, $3, $4)"
)

// A postgresLedger deals accounts out to shards by their number.
type postgresLedger []*pgxpool.Pool

func (l postgresLedger) shard(account int64) *pgxpool.Pool { return l[account%int64(len(l))] }

func startPostgresLedger(ctx context.Context, y *yard, w *workload.Workload) (system, error) {
	p, err := newPostgres(y)
	if err != nil {
		return nil, err
	}
	ports, err := freePorts(3 * w.Size.Shards)
	if err != nil {
		return nil, err
	}
	l := make(postgresLedger, w.Size.Shards)
	var starting errgroup.Group
	for i := range l {
		starting.Go(func() (err error) {
			l[i], err = p.startShard(ctx, ports[3*i:][:3])
			if err != nil {
				return err
			}
			fill := fmt.Sprintf("INSERT INTO accounts SELECT id, %d FROM generate_series(1, %d) id WHERE id %% %d = %d",
				workload.OpeningBalance, w.Size.Accounts, len(l), i)
			for _, statement := range []string{schema, fill, "VACUUM ANALYZE accounts"} {
				if _, err := l[i].Exec(ctx, statement); err != nil {
					return err
				}
			}
			return connectAll(ctx, l[i])
		})
	}
	return newDriver(l, y, w), starting.Wait()
}

// connectAll fills a pool, so that no trial pays for connecting.
func connectAll(ctx context.Context, pool *pgxpool.Pool) error {
	for range postgresConnections {
		conn, err := pool.Acquire(ctx)
		if err != nil {
			return err
		}
		defer conn.Release()
	}
	return nil
}

// pay prepares only the debit. The credit commits together with the transfer's
// record, and that commit is the decision: a prepared debit is to be committed
// if the record exists. So a hot payee's row is locked for one commit, and
// never during a vote. Each step is one round trip.
func (l postgresLedger) pay(ctx context.Context, t transfer) error {
	payer, payee := l.shard(t.payer), l.shard(t.payee)
	twoPhase := payer != payee || t.vote > 0

	var decision pgx.Batch // a batch is one transaction
	if twoPhase {
		if err := prepareDebit(ctx, payer, t); err != nil {
			return err
		}
		time.Sleep(t.vote)
	} else {
		decision.Queue(moveSQL, t.payer, -t.amount)
	}
	decision.Queue(recordSQL, t.id, t.payer, t.payee, t.amount)
	decision.Queue(moveSQL, t.payee, t.amount)
	err := payee.SendBatch(ctx, &decision).Close()
	if err == nil && twoPhase {
		_, err = payer.Exec(ctx, "COMMIT PREPARED '"+t.id+"'")
	}
	return err
}

// prepareDebit builds its batch by hand, since pgx would cache a statement for every id.
func prepareDebit(ctx context.Context, shard *pgxpool.Pool, t transfer) error {
	return shard.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		move, err := conn.Conn().Prepare(ctx, moveSQL, moveSQL) // once for each connection
		if err != nil {
			return err
		}
		var batch pgconn.Batch
		batch.ExecParams("BEGIN", nil, nil, nil, nil)
		batch.ExecPrepared(move.Name, [][]byte{fmt.Append(nil, t.payer), fmt.Append(nil, -t.amount)}, nil, nil)
		batch.ExecParams("PREPARE TRANSACTION '"+t.id+"'", nil, nil, nil, nil)
		return conn.Conn().PgConn().ExecBatch(ctx, &batch).Close()
	})
}

func (l postgresLedger) balances(ctx context.Context, each func(account, balance int64)) error {
	for _, shard := range l {
		var account, balance int64
		rows, _ := shard.Query(ctx, "SELECT id, balance FROM accounts") // the rows carry any error
		_, err := pgx.ForEachRow(rows, []any{&account, &balance}, func() error {
			each(account, balance)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
