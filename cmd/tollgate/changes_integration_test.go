//go:build integration

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// TestTheStreamsRecipe goes on from the page to a closed pipe, and to a restore that takes back an amount which no float can hold.
func TestTheStreamsRecipe(t *testing.T) {
	page, queries := read(t, "../../docs/changes.md"), filepath.Join(t.TempDir(), "day.sql")
	noError(t, os.WriteFile(queries, []byte(regexp.MustCompile("(?s)```sql\n(.*?)```").FindStringSubmatch(page)[1]), 0o600))
	duckdb, err := filepath.Abs("../../internal/ops/export/duckdb/query.mjs")
	noError(t, err)
	playSteps(t, append(stepsIn(t, page), parseSteps(fmt.Sprintf(`
$ reconcile() { node %[1]q "$(cat %[2]q)"; }
$ ask() { node %[1]q "$(sed '/^$/q' %[2]q) $1"; }
$ reconcile
1 EUR -3000 -3000 0
2 EUR 3000 3000 0
$ tollgate changes --from backups --follow | head -c 11; echo
{"cursor":"
$ ls -d changes-scratch-* 2>/dev/null
[exit 2]

$ tollgate account open 9 --owner 1 --currency JPY --balance 9007199254740993 >/dev/null
$ tollgate account open 10 --owner 2 --currency JPY >/dev/null
$ tollgate changes --from backups --append changes.jsonl --through now 2>/dev/null
$ point=$(date -u +%%FT%%T.%%NZ)
$ tollgate changes --from backups --append changes.jsonl --through now 2>/dev/null
$ tollgate pay --as 1.1 --from 9 --to 10 --amount 9007199254740993 --currency JPY --memo $'a\n"b"' &>/dev/null
$ tollgate account feed --as 2.1 --terms 2>/dev/null | grep -c 'account 9 -9007199254740993.*"a\\n'
1
$ tollgate settle 2 --json > settlement.json
$ tollgate changes --from backups --append changes.jsonl --through now 2>/dev/null
$ reconcile
1 JPY -9007199254740993 -9007199254740993 0
2 JPY 9007199254740993 9007199254740993 0
$ echo "$point" > point

$ tollgate up --dir second --shards 2 --replicas 1 --restore backups --until "$(cat point)" --replaces tollgate-cluster
...
$ tollgate changes --from backups --append changes.jsonl --through now 2>/dev/null
$ ask "SELECT kind, count(*) FROM changes WHERE kind IN ('restore', 'undone') GROUP BY ALL ORDER BY ALL"
restore 1
undone 1
$ ask "SELECT account, sum(amount) FROM postings GROUP BY ALL ORDER BY ALL"
7 7000
8 3000
9 9007199254740993
10 0
$ ask "SELECT state FROM payments ORDER BY ALL"
aborted
committed
`, duckdb, queries))...))
}
