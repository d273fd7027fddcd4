//go:build integration

package export

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment"
	"github.com/tollgate-clearing/tollgate/internal/node/history/segment/segmenttest"
	"github.com/tollgate-clearing/tollgate/internal/shard/ledger"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// Real shards make the history, and DuckDB, which shares no code with them, must arrive at their balances.
// It needs `npm --prefix internal/ops/export/duckdb ci`.
func TestDuckDBSumsThePostingsToEveryBalance(t *testing.T) {
	const accounts, payments = 30, 400
	c, random, dir := shardtest.New(t, 3), rand.New(rand.NewPCG(1, 2)), t.TempDir()
	owner := func(id domain.AccountID) domain.MemberID { return domain.MemberID(1 + id%4) }
	pay := func(n uint64, from, to domain.AccountID, amount int64) call.Call {
		k := shardtest.Transfer(domain.Terminal(owner(from), 1), n, from, to, amount)
		c.Call(k)
		c.Flow()
		c.Advance(time.Millisecond)
		return k
	}
	for id := domain.AccountID(1); id <= accounts; id++ {
		settings := shardtest.Euros(owner(id), 1000)
		settings.Floor = -500
		c.Open(id, settings)
	}
	for n := range uint64(payments - 2) {
		from := 1 + random.Uint64N(accounts)
		pay(n, domain.AccountID(from), domain.AccountID(1+(from+random.Uint64N(accounts-1))%accounts), 1+random.Int64N(900))
	}
	// One balance needs more than 64 bits.
	const rich, alsoRich = accounts + 1, accounts + 2
	c.Open(rich, shardtest.Euros(owner(rich), math.MaxInt64))
	c.Open(alsoRich, shardtest.Euros(owner(alsoRich), math.MaxInt64))
	large := pay(payments, alsoRich, rich, 1e15).Request.(*call.Pay).ID
	refused := pay(payments+1, 1, 2, 1e9).Request.(*call.Pay).ID

	for shard, disk := range c.Rows() {
		var all segmenttest.Rows
		ledger.ScanPostings(disk, func(p domain.Posting) {
			all.Postings = append(all.Postings, p)
		})
		disk.Scan(rows.Settled.Key(), func(key, row []byte) {
			all.Payments = append(all.Payments, segment.Payment{Key: key[1:], Row: row})
		})
		parts := []segmenttest.Rows{{Postings: all.Postings[:50], Payments: all.Payments[:20]}, {}, {Postings: all.Postings[50:], Payments: all.Payments[20:]}}
		for i, part := range parts {
			for table, export := range tables {
				var out bytes.Buffer
				if err := export(&out, domain.ShardID(shard), open(t, part.Bytes())); err != nil {
					t.Fatal(err)
				}
				if err := os.WriteFile(filepath.Join(dir, fmt.Sprintf("%s-%d-%d.parquet", table, shard, i)), out.Bytes(), 0o600); err != nil {
					t.Fatal(err)
				}
			}
		}
	}

	check := func(query, want string) {
		t.Helper()
		query = fmt.Sprintf("WITH postings AS (FROM '%s/postings-*.parquet'), payments AS (FROM '%[1]s/payments-*.parquet') %s", dir, query)
		got, err := exec.Command("node", "duckdb/query.mjs", query).CombinedOutput()
		if err != nil || string(got) != want {
			t.Errorf("%s\ngot %v:\n%swant:\n%s", query, err, got, want)
		}
	}
	var balances strings.Builder
	for id := domain.AccountID(1); id <= alsoRich; id++ {
		shard := c.Topology.ShardOfAccount(id)
		balance := c.Shard(shard).Ledger.Account(id).Balance
		fmt.Fprintln(&balances, id, shard, owner(id), "EUR", balance, balance)
	}
	check(`SELECT account, shard, owner, currency, sum(amount), arg_max(balance, number) FROM postings GROUP BY ALL ORDER BY account`, balances.String())
	check(`SELECT min(balance) < 0, max(balance) > 9223372036854775807, count(act), count(*) - count(payment), count(*) - count(previous) FROM postings`,
		fmt.Sprintln(true, true, alsoRich, alsoRich, alsoRich))
	check(`, legs AS (SELECT id, unnest(legs, recursive := true) FROM payments WHERE state = 'committed')
		SELECT count(*) FROM legs FULL JOIN (FROM postings WHERE payment IS NOT NULL) p
		ON id = payment AND legs.account = p.account AND legs.amount = p.amount WHERE id IS NULL OR payment IS NULL`, "0\n")
	check(`SELECT count(DISTINCT id) FROM payments`, fmt.Sprintln(payments))
	check(fmt.Sprintf(`SELECT state, reason, culprit_account, legs[1].signer, legs[2].signer, typeof(decided_at) FROM payments WHERE id IN ('%s', '%s') ORDER BY state`, large, refused),
		fmt.Sprintf("aborted %s 1 2.1 null TIMESTAMP WITH TIME ZONE\ncommitted null null 1.1 null TIMESTAMP WITH TIME ZONE\n", domain.InsufficientFunds))
}
