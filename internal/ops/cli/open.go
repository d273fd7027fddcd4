package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/ops/accountfile"
)

// openFlags describe the accounts to open.
type openFlags struct {
	one            client.AccountRun
	delegates      []string
	balance, floor string
	file           string
	notation       amount.Notation
}

func openCommand() *cobra.Command {
	var (
		o      openFlags
		dryRun bool
	)
	cmd := targeted(&cobra.Command{
		Use:   "open [FIRST]",
		Short: "Open one account or millions (for operators)",
		Long: `Open one account or millions. An opening cannot be undone, so check the totals with --dry-run.
An account that exists with the same settings is left alone, so a command that was interrupted
can be repeated. One that is closing or closed stays so, and is counted apart. That is an error
only if it is the one account named. Numbers go from 1 to 2^64-2.
` + amountHelp + `

A file is CSV, as a spreadsheet saves it, with a row for each run of consecutive accounts with the
same settings: FIRST,COUNT,OWNER,CURRENCY,BALANCE[,FLOOR[,DELEGATE...]]. Under a row with those
headings the columns may come in any order, and "BALANCE (major)" names a column's unit.
Lines that start with # are named and skipped, or refused if they look like accounts.`,
		Example: `  tollgate account open 7 --owner 1 --currency EUR --balance 10.00
  tollgate account open 1000 --count 20000000 --owner 2 --currency EUR
  tollgate account open --file accounts.csv --unit major --dry-run`,
		Args: cobra.MaximumNArgs(1),
	}, func(r *run) error {
		runs, err := o.runs(r)
		if err != nil {
			return err
		}
		sum := sumRuns(runs)
		if dryRun {
			return r.say(object{"would_open": sum.accounts, "totals": sum.currencies}, "would open %s%s", countAccounts(sum.accounts), sum.lines())
		}
		if err := r.configure(); err != nil {
			return err
		}
		ctx, cancel := r.step() // a long file may have used up r.ctx
		defer cancel()
		if err := r.connect(ctx); err != nil {
			return err
		}
		return r.open(runs, sum)
	})
	f := cmd.Flags()
	f.Uint64Var(&o.one.Count, "count", 1, "how many consecutive accounts")
	f.Uint32Var(&o.one.Owner, "owner", 0, "the `member` that owns them")
	f.StringVar(&o.one.Currency, "currency", "", "three capital letters")
	f.StringVar(&o.balance, "balance", "0", "each one's opening balance, an `amount` such as 10.00")
	f.StringVar(&o.floor, "floor", "0", "the least `amount` that may be available; negative for a settlement account")
	f.StringSliceVar(&o.delegates, "delegate", nil, "a further `member` that may debit, lease and read them")
	f.StringVar(&o.file, "file", "", "a CSV `file` of accounts")
	addUnitFlag(cmd, &o.notation.Unit)
	f.Var(&o.notation.Mark, "decimal-mark", "point or comma: what comes before the decimals in the file, if it has amounts such as 1,250")
	f.BoolVar(&dryRun, "dry-run", false, "check the input and print the totals, without calling the cluster")
	cmd.MarkFlagsRequiredTogether("owner", "currency")
	cmd.MarkFlagsOneRequired("owner", "file")
	cmd.MarkFlagsMutuallyExclusive("owner", "decimal-mark")
	for _, flag := range []string{"count", "owner", "balance", "floor", "delegate"} {
		cmd.MarkFlagsMutuallyExclusive("file", flag)
	}
	return cmd
}

func (o *openFlags) runs(r *run) ([]client.AccountRun, error) {
	switch {
	case o.file != "" && len(r.args) == 0:
		file, err := accountfile.Read(o.file, o.notation)
		for _, heading := range file.Ignored {
			r.note("%s: the column %q is ignored", o.file, heading)
		}
		r.noteSkipped(o.file, file.Skipped)
		return file.Runs, err
	case o.file == "" && len(r.args) == 1:
		one := o.one
		var errs [4]error
		one.First, errs[0] = parseAccount(r.args[0])
		one.OpeningBalance, errs[1] = amount.Parse(o.balance, one.Currency, o.notation.Unit)
		one.Floor, errs[2] = amount.Parse(o.floor, one.Currency, o.notation.Unit)
		one.Delegates, errs[3] = parseAll(o.delegates, parseMember)
		if err := cmp.Or(errs[:]...); err != nil {
			return nil, err
		}
		return []client.AccountRun{one}, accountfile.Check(one)
	}
	return nil, errors.New("give either the first account's number or --file")
}

func (r *run) noteSkipped(path string, lines []int) {
	if len(lines) > 0 {
		r.note("%s: these lines are titles, comments or the rest of a cell: %s", path, list(lines))
	}
}

// An openingSum is what a person checks against their own books.
type openingSum struct {
	accounts   uint64
	currencies []*currencySum // in the order of their codes
}

type currencySum struct {
	Currency string   `json:"currency"`
	Accounts uint64   `json:"accounts"`
	Balance  *big.Int `json:"opening_balance"`
}

func sumRuns(runs []client.AccountRun) openingSum {
	sum := openingSum{currencies: []*currencySum{}}
	byCode := map[string]*currencySum{}
	for _, run := range runs {
		c := byCode[run.Currency]
		if c == nil {
			c = &currencySum{Currency: run.Currency, Balance: new(big.Int)}
			byCode[run.Currency] = c
		}
		sum.accounts += run.Count
		c.Accounts += run.Count
		money := new(big.Int).SetUint64(run.Count)
		c.Balance.Add(c.Balance, money.Mul(money, big.NewInt(run.OpeningBalance)))
	}
	for _, code := range slices.Sorted(maps.Keys(byCode)) {
		sum.currencies = append(sum.currencies, byCode[code])
	}
	return sum
}

// lines begins a new line for each currency.
func (s openingSum) lines() string {
	var text strings.Builder
	for _, c := range s.currencies {
		fmt.Fprintf(&text, "\nopening balances: %s %s in %s", amount.Format(c.Balance, c.Currency), c.Currency, countAccounts(c.Accounts))
	}
	return text.String()
}

func countAccounts(n uint64) string {
	if n == 1 {
		return "1 account"
	}
	return fmt.Sprintf("%d accounts", n)
}

func accountsAre(n uint64) string {
	if n == 1 {
		return "1 account is"
	}
	return countAccounts(n) + " are"
}

// open takes as long as it needs, but gives up after --timeout without progress.
func (r *run) open(runs []client.AccountRun, sum openingSum) error {
	total := sum.accounts
	ctx, cancel := context.WithCancelCause(r.cmd.Context())
	defer cancel(nil)
	stalled := time.AfterFunc(r.timeout, func() { cancel(fmt.Errorf("no progress for %v", r.timeout)) })
	defer stalled.Stop()

	began, draw := time.Now(), progressBar(os.Stderr, total)
	opened, err := r.OpenAndCount(ctx, slices.Values(runs), func(done uint64) {
		stalled.Reset(r.timeout)
		draw(done)
	})
	draw(total)
	if err != nil {
		return err
	}
	if total == 1 && opened.Closed == 1 {
		if err := r.checkOpen(opened.HighestClosed); err != nil {
			return err
		}
		opened = client.Opened{Open: 1} // it has just been reopened
	}
	result := object{"open": opened.Open, "closed": opened.Closed, "totals": sum.currencies, "seconds": time.Since(began).Seconds()}
	if total == 1 && len(r.args) == 1 {
		return r.say(result, "account %d is open", runs[0].First)
	}
	headline := accountsAre(opened.Open) + " open"
	if opened.Closed > 0 {
		headline += fmt.Sprintf(", and %s closing or closed, such as %d. The totals are of both.", accountsAre(opened.Closed), opened.HighestClosed)
	}
	return r.say(result, "%s%s", headline, sum.lines())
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
