package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func openCommand() *cobra.Command {
	var (
		one            client.AccountRun
		delegates      []string
		file           string
		balance, floor string
	)
	cmd := connected(&cobra.Command{
		Use:   "open [FIRST]",
		Short: "Open one account or millions (for operators)",
		Long: `Open one account or millions. An account that exists with the same settings is left
alone, so a command that was interrupted can be repeated. Numbers go from 1 to 2^64-2.
One that is closing or closed stays so. That is an error only if it is the one account named.

A file has a line for each run of consecutive accounts with the same settings:
FIRST,COUNT,OWNER,CURRENCY,BALANCE[,FLOOR[,DELEGATE...]]. Lines that start with # are skipped.
` + amountHelp,
		Example: `  tollgate account open 7 --owner 1 --currency EUR --balance 10.00
  tollgate account open 1000 --count 20000000 --owner 2 --currency EUR
  tollgate account open --file accounts.csv`,
		Args: cobra.MaximumNArgs(1),
	}, func(r *run) (err error) {
		var runs []client.AccountRun
		switch {
		case file != "" && len(r.args) == 0:
			runs, err = readRuns(file)
		case file == "" && len(r.args) == 1:
			var errs [4]error
			one.First, errs[0] = parseAccount(r.args[0])
			one.OpeningBalance, errs[1] = amount.Parse(balance, one.Currency)
			one.Floor, errs[2] = amount.Parse(floor, one.Currency)
			one.Delegates, errs[3] = parseAll(delegates, parseMember)
			err = errors.Join(errs[:]...)
			runs = append(runs, one)
		default:
			err = errors.New("give either the first account's number or --file")
		}
		if err != nil {
			return err
		}
		return r.open(runs)
	})
	f := cmd.Flags()
	f.Uint64Var(&one.Count, "count", 1, "how many consecutive accounts")
	f.Uint32Var(&one.Owner, "owner", 0, "the `member` that owns them")
	f.StringVar(&one.Currency, "currency", "", "three capital letters")
	f.StringVar(&balance, "balance", "0", "the opening balance, an `amount`: 1.00 is one euro, and 1 is one cent")
	f.StringVar(&floor, "floor", "0", "the least `amount` that may be available; negative for a settlement account")
	f.StringSliceVar(&delegates, "delegate", nil, "a further `member` that may debit, lease and read them")
	f.StringVar(&file, "file", "", "a CSV file of accounts")
	cmd.MarkFlagsRequiredTogether("owner", "currency")
	cmd.MarkFlagsOneRequired("owner", "file")
	for _, flag := range []string{"count", "owner", "balance", "floor", "delegate"} {
		cmd.MarkFlagsMutuallyExclusive("file", flag)
	}
	return cmd
}

// open takes as long as it needs, but gives up after --timeout without progress.
func (r *run) open(runs []client.AccountRun) error {
	var total uint64
	for _, run := range runs {
		total += run.Count
	}
	ctx, cancel := context.WithCancelCause(r.cmd.Context())
	defer cancel(nil)
	stalled := time.AfterFunc(r.timeout, func() { cancel(fmt.Errorf("no progress for %v", r.timeout)) })
	defer stalled.Stop()

	began, draw := time.Now(), progressBar(os.Stderr, total)
	err := r.OpenInBulk(ctx, slices.Values(runs), func(opened uint64) {
		stalled.Reset(r.timeout)
		draw(opened)
	})
	draw(total)
	if err != nil {
		return err
	}
	result := object{"open": total, "seconds": time.Since(began).Seconds()}
	if total == 1 && len(runs) == 1 {
		if err := r.checkOpen(runs[0].First); err != nil {
			return err
		}
		return r.say(result, "account %d is open", runs[0].First)
	}
	return r.say(result, "%d accounts are open", total)
}

// checkOpen fails if an account has begun to close. A shard accepts a repeated opening whatever has happened since.
func (r *run) checkOpen(id uint64) error {
	ctx, cancel := r.step()
	defer cancel()
	account, err := r.Account(ctx, id)
	switch {
	case err != nil:
		return &client.Error{Code: client.Unavailable, Unknown: true, Message: fmt.Sprintf("account %d exists, but could not be read (%v): run this again", id, err)}
	case account.Closed:
		return &client.Error{Code: client.AccountClosed, Message: fmt.Sprintf("account %d is closed for good: open one with another number", id)}
	case account.Closing:
		return &client.Error{Code: client.AccountClosed, Message: fmt.Sprintf("account %d is closing: tollgate account reopen calls that off", id)}
	}
	return nil
}

// progressBar returns a function that draws a bar, if a person is watching. A full bar is erased.
func progressBar(w *os.File, total uint64) func(done uint64) {
	if !term.IsTerminal(int(w.Fd())) {
		return func(uint64) {}
	}
	const width = 30
	began := time.Now()
	return func(done uint64) {
		fmt.Fprint(w, "\r\x1b[K")
		if done < total {
			share := float64(done) / float64(total)
			left := time.Duration(float64(time.Since(began)) * (1/share - 1))
			fmt.Fprintf(w, "[%-*s] %d of %d, %v left", width, strings.Repeat("=", int(share*width)), done, total, left.Round(time.Second))
		}
	}
}

// readRuns reads the whole file first, so that a bad line opens nothing.
func readRuns(path string) ([]client.AccountRun, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	lines := csv.NewReader(f)
	lines.Comment = '#'
	lines.FieldsPerRecord = -1
	lines.TrimLeadingSpace = true
	var runs []client.AccountRun
	for {
		fields, err := lines.Read()
		if err == io.EOF {
			return runs, nil
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		run, err := parseRun(fields)
		if err != nil {
			line, _ := lines.FieldPos(0)
			return nil, fmt.Errorf("%s:%d: %w", path, line, err)
		}
		runs = append(runs, run)
	}
}

func parseRun(fields []string) (run client.AccountRun, err error) {
	if len(fields) < 5 {
		return run, errors.New("write FIRST,COUNT,OWNER,CURRENCY,BALANCE[,FLOOR[,DELEGATE...]]")
	}
	var errs [6]error
	run.First, errs[0] = parseAccount(fields[0])
	run.Count, errs[1] = parseNumber[uint64]("a count", fields[1])
	run.Owner, errs[2] = parseMember(fields[2])
	run.Currency = fields[3]
	run.OpeningBalance, errs[3] = amount.Parse(fields[4], run.Currency)
	if len(fields) > 5 {
		run.Floor, errs[4] = amount.Parse(fields[5], run.Currency)
		run.Delegates, errs[5] = parseAll(fields[6:], parseMember)
	}
	if err := errors.Join(errs[:]...); err != nil {
		return run, err
	}
	return run, checkRun(run)
}

// checkRun applies the servers' rules, which would refuse a line only once those before it had been opened.
func checkRun(run client.AccountRun) error {
	if run.First > math.MaxUint64-run.Count {
		return fmt.Errorf("the accounts are out of range: the last number is %d", uint64(math.MaxUint64-1))
	}
	if run.Count == 0 {
		return nil
	}
	first := domain.AccountRun{First: domain.AccountID(run.First), Count: 1}
	first.Owner = domain.MemberID(run.Owner)
	first.Currency = domain.CurrencyOf(run.Currency)
	first.Floor = run.Floor
	first.Opening = run.OpeningBalance
	for _, member := range run.Delegates {
		first.Delegates = append(first.Delegates, domain.MemberID(member))
	}
	if problem := call.CheckRun(first); problem != nil {
		return errors.New(problem.Message)
	}
	return nil
}
