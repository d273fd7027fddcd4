package main

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// playWithTwoMembers gives member 1 account 7, with 100.00 EUR, and member 2 account 8.
func playWithTwoMembers(t *testing.T, transcript string) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Replicas: 1})
	localtest.Enrol(t, c, "1.1", "2.1")
	localtest.Open(t, c, client.AccountRun{First: 7, Count: 1, Owner: 1, Currency: "EUR", OpeningBalance: 10_000},
		client.AccountRun{First: 8, Count: 1, Owner: 2, Currency: "EUR"})
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(transcript)
}

func TestASlipOnTheCommandLineMovesNoMoney(t *testing.T) {
	playWithTwoMembers(t, `
$ echo 8,1.00 >a.csv && echo 8,2.00 >b.csv && ln -s a.csv link.csv
$ tollgate pay --as 1.1 --from 7 --file a.csv --file b.csv
tollgate: --file is given twice, and takes one value: keep one
[exit 1]
$ tollgate pay --as 1.1 --from 7 --file a.csv >/dev/null 2>&1
$ tollgate pay --as 1.1 --from 7 --file link.csv
tollgate: link.csv is a link to a.csv, which may have been paid under its own name: give that name
[exit 1]
$ tollgate account open 9 --owner 1 --currency EUR >/dev/null
$ id=$(tollgate payment new-id 7 --as 1.1)
$ tollgate pay --as 1.1 --id $id --from 7 --to 9 --amount 50.00 --currency EUR --capture-within 1h
authorised ...
$ tollgate vote $id yes --debit 7:5.00:EUR --as 1.1
tollgate: refused (not_permitted): a proposer's yes takes all that payment ...
[exit 1]
$ tollgate vote $id yes --debit 77:5.00:EUR --as 1.1
tollgate: refused (not_permitted): a proposer's yes takes all that payment ...
[exit 1]
$ tollgate account show 8 --json | grep -o '"balance": *[0-9]*' | tr -d ' '
"balance":100
`)
}

func TestAReferenceStaysOneCellOfText(t *testing.T) {
	playWithTwoMembers(t, `
$ for text in 'x;=1+2;' 'a; b' "c;'d" 'e,"f'; do tollgate pay --as 1.1 --from 7 --to 8 --amount 0.01 --currency EUR --reference "$text" >/dev/null 2>&1; done
$ tollgate account statement 8 --csv | tail -n +2 | cut -d, -f8- | sort
"'a; b",,
"'c;''d",,
"'e,""f",,
"'x;'=1+2;",,
`)
}

func TestALineThatClashesOpensNothingOfALongFile(t *testing.T) {
	playWithTwoMembers(t, `
$ { seq -f %.0f,1,3,EUR,1.00 100 9999; echo 8,1,3,EUR,1.00; } >accounts.csv
$ tollgate account open --file accounts.csv
tollgate: refused (account_exists): account 8 ...
[exit 1]
$ tollgate account list --member 3 --json | wc -l
0
`)
}

func TestATerminalThatIsNamedTwiceIsEnrolledOnce(t *testing.T) {
	playWithTwoMembers(t, `
$ tollgate enrol 12.1-20 12.1-25 --dir "$TOLLGATE_CLUSTER" | grep -o '[0-9]* more'
24 more
`)
}

func TestAShortStatusBlamesOnlyTheServerThatIsSilent(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 1, Spread: localcluster.Spread{Machines: 3, Doors: 1}})
	c.Freeze(c.Holders()[0])
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ eventually 'tollgate status --timeout 2s 2>&1 | grep "3 of 4 servers are up"'
`)
}

func TestASuspensionThatMissedAShardIsNotShownAsWhole(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	operator := localtest.Operator(t, c)
	c.Kill(2)
	localtest.Eventually(t, func(context.Context) error {
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		operator.Confine(ctx, client.Member(1), client.Restrictions{Suspended: true})
		if present, err := operator.Confinement(t.Context(), client.Member(1)); !present.Suspended {
			return errors.Join(errors.New("no shard has the suspension"), err)
		}
		return nil
	})
	c.Kill(1) // with any attempt that it still has
	if err := errors.Join(c.Restart(1, 2), c.WaitReady(t.Context())); err != nil {
		t.Fatal(err)
	}
	newShell(t, "TOLLGATE_CLUSTER="+c.Dir).play(`
$ eventually 'tollgate confinement show 1.1 2>&1 | grep "of member 1 did not reach every shard"'
`)
}

func TestAnAbortForARevocationIsExplainedAsOne(t *testing.T) {
	playWithTwoMembers(t, `
$ id=$(tollgate payment new-id 7 --as 2.1)
$ tollgate pay --as 2.1 --id $id --from 7 --signer 1.1 --to 8 --amount 1.00 --currency EUR --vote-timeout 2m --no-wait
pending ...
$ tollgate revoke 2.1 >/dev/null 2>&1
$ tollgate vote $id yes --debit 7:1.00:EUR --as 1.1 2>&1 | grep ^aborted
aborted ... (revoked): terminal 2.1 has been revoked
`)
}

func TestAPayrollOfTheSecondReleaseIsNeitherJoinedNorRefused(t *testing.T) {
	playWithTwoMembers(t, `
$ printf '8,1.00,a\n8,1.00,b\n2,2.00,c\n' >p.csv
$ tollgate pay --as 1.1 --from 7 --file p.csv
tollgate: p.csv: line 3 looks like the total ...
[exit 1]
$ hold=$(tollgate payment new-id 7 --as 1.1)
$ printf '{"order":"%s","rounds":[{"hold":"%s","total":400,"reserved":true}]}' $(printf '1 7 EUR [] 0 "" ""\n8 100 "a"\n8 100 "b"\n2 200 "c"\n' | sha256sum | cut -c-64) $hold >p.csv.run
$ (flock 9 && tollgate pay --as 1.1 --from 7 --file p.csv) 9<p.csv
tollgate: p.csv cannot be locked, ...
[exit 1]
$ tollgate pay --as 1.1 --from 7 --file p.csv 2>&1 | grep 'are paid'
2 of 3 lines are paid, with 2.00 EUR
`)
}
