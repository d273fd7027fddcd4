package main

import "testing"

func TestAHeadingsCurrencySignMustBeThePayers(t *testing.T) {
	playWithTwoMembers(t, `
$ printf 'Account,Amount (£)\n8,1.00\n' >pounds.csv
$ tollgate pay --as 1.1 --from 7 --file pounds.csv
tollgate: pounds.csv: the heading "Amount (£)" has a sign that is not that of EUR: ...
[exit 1]
$ printf 'Account,Amount (€)\n8,1.00\n' >euros.csv
$ tollgate pay --as 1.1 --from 7 --file euros.csv 2>&1 | grep 'are paid'
1 of 1 lines are paid, with 1.00 EUR
$ printf 'Account,Amount (\243)\n8,1.00\n' >windows-pounds.csv
$ tollgate pay --as 1.1 --from 7 --file windows-pounds.csv
tollgate: windows-pounds.csv:1: no column has the heading AMOUNT, and "Amount (\xa3)" is not UTF-8: save the file as CSV UTF-8
[exit 1]
$ printf 'Account,Amount (\200)\n8,1.00\n' >windows-euros.csv
$ tollgate pay --as 1.1 --from 7 --file windows-euros.csv
tollgate: windows-euros.csv:1: no column has the heading AMOUNT, and "Amount (\x80)" is not UTF-8: save the file as CSV UTF-8
[exit 1]
$ printf 'Account,Owner,Currency,Balance $\n20,3,CAD,1.00\n21,3,JPY,100.00\n' >accounts.csv
$ tollgate account open --file accounts.csv
tollgate: ...3: the heading "Balance $" has a sign that is not that of JPY: ...
[exit 1]
`)
}

// The second release stored a round before it asked for the reservation.
func TestARowOfTotalsIsRefusedIfNoEarlierRunGotItsReservation(t *testing.T) {
	playWithTwoMembers(t, `
$ tollgate account open 2 --owner 3 --currency EUR >/dev/null
$ printf '8,1.00,a\n8,1.00,b\n2,2.00,c\n' >p.csv
$ order=$(printf '1 7 EUR [] 0 "" ""\n8 100 "a"\n8 100 "b"\n2 200 "c"\n' | sha256sum | cut -c-64)
$ hold=$(tollgate payment new-id 7 --as 1.1) && tollgate cancel $hold --as 1.1 >/dev/null
$ printf '{"order":"%s","rounds":[{"hold":"%s","total":400,"reserved":false}]}' $order $hold >p.csv.run
$ tollgate pay --as 1.1 --from 7 --file p.csv
tollgate: p.csv: line 3 looks like the total ...
[exit 1]
`)
}

func TestAPayrollThatCannotBeginSaysWhy(t *testing.T) {
	playWithTwoMembers(t, `
$ echo 8,500.00 >large.csv
$ tollgate pay --as 1.1 --from 7 --file large.csv --json 2>/dev/null
{"line":1,"account":8,"amount":50000,"state":"unpaid","reason":"insufficient_funds"}
[exit 3]
$ tollgate member require 1 --fee EUR:7:0.10 >/dev/null
$ echo 8,1.00 >small.csv
$ tollgate pay --as 1.1 --from 7 --file small.csv
tollgate: account 7 takes the fee that is required of your member, ...
[exit 1]
`)
}

func TestACaptureOfAReservationSaysHowToDrawOnIt(t *testing.T) {
	playWithTwoMembers(t, `
$ hold=$(tollgate payment new-id 7 --as 1.1)
$ tollgate hold reserve 7 --amount 5.00 --id $hold --as 1.1 >/dev/null
$ tollgate hold capture $hold --amount 1.00 --as 1.1 2>&1 | tail -n 1
tollgate: refused (malformed): payment ... is a reservation, and has no payee to capture it: pay with terms that draw on it
`)
}

// The third release ignored a column with this heading.
func TestAPayrollThatWasBegunKeepsItsLinesAsTheyWereRead(t *testing.T) {
	playWithTwoMembers(t, `
$ printf 'Account,Amount,Note\n8,1.00,rent\n' >p.csv
$ tollgate pay --as 1.1 --from 7 --file p.csv 2>&1 | tail -n 1
1 of 1 lines are paid, with 1.00 EUR
$ printf 'Account,Amount,Payment reference\n8,1.00,rent\n' >p.csv
$ tollgate pay --as 1.1 --from 7 --file p.csv 2>&1 | tail -n 1
an earlier run began 1 of those, and none was paid twice
$ printf 'From,To,Amount\n9,8,1.00\n' >other.csv
$ tollgate pay --as 1.1 --from 7 --file other.csv
tollgate: other.csv: line 2: FROM is 9, and the payer is account 7: ...
[exit 1]
`)
}
