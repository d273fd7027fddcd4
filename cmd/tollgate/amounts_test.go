package main

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

func TestEveryCommandRefusesAnAmountWithTwoReadings(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ tollgate enrol 1.1 1.2 2.1 --dir $TOLLGATE_CLUSTER >/dev/null; tollgate account open 8 --owner 2 --currency EUR
account 8 is open
$ tollgate account open 7 --owner 1 --currency EUR --balance 20
tollgate: 20 could be 20.00 EUR or 0.20 EUR: write the one that you mean, or give --unit major for the first or --unit minor for the second
[exit 1]
$ needs() { unit=$1; shift; tollgate "$@" 2>&1 | grep -q "could be .* EUR or .* EUR" && tollgate "$@" --unit $unit &>/dev/null; }
$ needs major account open 7 --owner 1 --currency EUR --balance 20
$ needs major account open 9 --owner 1 --currency EUR --floor -3
$ needs minor account floor 7 --to -50
$ needs major pay --as 1.1 --from 7 --to 8 --amount 2 --currency EUR
$ needs minor pay --as 1.1 --leg 7:-3 --leg 8:3 --currency EUR
$ id=$(tollgate payment new-id 7 --as 2.1)
$ needs major pay --as 2.1 --id $id --from 7 --signer 1.1 --to 8 --amount 9 --currency EUR --capture-within 1h --vote-timeout 2m --no-wait
$ needs major vote $id yes --as 1.1 --debit 7:9:EUR --capture-within 1h
$ needs major capture $id --as 2.1 --amount 5
$ needs major confinement set 1.2 --limit 4 --currency EUR; tollgate confinement show 1.2
... 4.00 EUR ...
$ tollgate listen --as 1.1 --vote yes --debit 7:9:EUR
tollgate: "7:9:EUR" is not a debit: 9 could be 9.00 EUR or 0.09 EUR: ...
[exit 1]
$ tollgate account show 7 8 9
ACCOUNT OWNER CURRENCY BALANCE HELD AVAILABLE INCOMING FLOOR DELEGATES
7       1     EUR      12.97   0.00 12.97     0.00     -0.50
8       2     EUR      7.03    0.00 7.03      0.00     0.00
9       1     EUR      0.00    0.00 0.00      0.00     -3.00
`)
}

func TestAFileFromASpreadsheetOpensTheBalancesThatWereMeant(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ printf '300,2,1,EUR,1500\n302,1,1,EUR,1500.25\n303,1,1,JPY,20\n' >a.csv; tollgate account open --file a.csv
tollgate: a.csv:1: 1500 could be 1500.00 EUR or 15.00 EUR: ... --unit major ... A heading can name the unit too: "BALANCE (major)"
[exit 1]
$ TOLLGATE_CLUSTER= tollgate account open --file a.csv --unit major --dry-run
would open 4 accounts
opening balances: 4500.25 EUR in 3 accounts
opening balances: 20 JPY in 1 account
$ tollgate account open --file a.csv --unit major --dry-run --json
{"totals":[{"currency":"EUR","accounts":3,"opening_balance":450025},{"currency":"JPY","accounts":1,"opening_balance":20}],"would_open":4}
$ tollgate account show 300 &>/dev/null
[exit 1]
$ (echo 'First,Count,Owner,Currency,Balance (major),Flor'; cat a.csv) >b.csv; tollgate account open --file b.csv
b.csv: the column "Flor" is ignored
4 accounts are open
opening balances: 4500.25 EUR in 3 accounts
opening balances: 20 JPY in 1 account
$ tollgate account show 300 --json
{"id":300,..."balance":150000,...}
`)
}
