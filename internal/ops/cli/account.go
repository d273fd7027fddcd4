package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

func accountCommand() *cobra.Command {
	cmd := family("account", "Open, read, freeze and close accounts",
		openCommand(), showCommand(), listCommand(), delegatesCommand(), statementCommand(), feedCommand())
	cmd.AddCommand(controlCommands()...)
	return cmd
}

func showCommand() *cobra.Command {
	return connected(&cobra.Command{
		Use: "show ACCOUNT...", Short: "Show accounts' balances", Example: "  tollgate account show 7 8",
		Args: cobra.MinimumNArgs(1),
	}, func(r *run) error {
		numbers, err := parseAll(r.args, parseAccount)
		if err != nil {
			return err
		}
		accounts := make([]client.Account, len(numbers))
		for i, number := range numbers {
			ctx, cancel := r.step()
			accounts[i], err = r.Account(ctx, number)
			cancel()
			if err != nil {
				return err
			}
		}
		return r.printAccounts(accounts...)
	})
}

func listCommand() *cobra.Command {
	var member uint32
	cmd := connected(&cobra.Command{
		Use: "list", Short: "List the accounts that a member owns or is a delegate of",
		Example: `  tollgate account list --as 2.1
  tollgate account list --member 2`,
		Args: cobra.NoArgs,
	}, func(r *run) error {
		accounts, err := collect(r.Accounts(r.paged(), member))
		if err != nil {
			return err
		}
		slices.SortFunc(accounts, func(a, b client.Account) int { return cmp.Compare(a.ID, b.ID) })
		return r.printAccounts(accounts...)
	})
	cmd.Flags().Uint32Var(&member, "member", 0, "for an operator, the `member` (default: every account)")
	return cmd
}

func collect[T any](items iter.Seq2[T, error]) (all []T, _ error) {
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		all = append(all, item)
	}
	return all, nil
}

func delegatesCommand() *cobra.Command {
	return connected(&cobra.Command{
		Use:   "delegates ACCOUNT [MEMBER...]",
		Short: "Replace the further members that may debit, lease and read an account",
		Example: `  tollgate account delegates 7 12 15
  tollgate account delegates 7          # leaves only the owner`,
		Args: cobra.MinimumNArgs(1),
	}, func(r *run) error {
		number, err := parseAccount(r.args[0])
		if err != nil {
			return err
		}
		members, err := parseAll(r.args[1:], parseMember)
		if err != nil {
			return err
		}
		account, err := r.SetDelegates(r.ctx, number, members...)
		if err != nil {
			return err
		}
		return r.printAccounts(account)
	})
}

func (r *run) printAccounts(accounts ...client.Account) error {
	err := printRows(r, accounts, "ACCOUNT\tOWNER\tCURRENCY\tBALANCE\tHELD\tAVAILABLE\tINCOMING\tFLOOR\tDELEGATES", func(a client.Account) string {
		money := func(number any) string { return amount.Format(number, a.Currency) }
		return fmt.Sprintf("%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s",
			a.ID, a.Owner, a.Currency, money(a.Balance), money(a.Held), money(a.Available), money(a.Incoming), money(a.Floor), list(a.Delegates))
	})
	for _, a := range accounts {
		if err == nil && !r.json && (a.Frozen || a.Closing || a.Guarded || a.Screened) {
			err = r.say(nil, "account %d is %s", a.ID, condition(a))
		}
		if err == nil && !r.json && max(a.DailyLimit, a.OperatorDailyLimit) != 0 {
			err = r.say(nil, "%s", limitsInWords(a))
		}
	}
	return err
}

func statementCommand() *cobra.Command {
	var (
		cursor string
		dates  dateFlags
		limit  uint32
		asCSV  bool
		all    bool
	)
	cmd := connected(&cobra.Command{
		Use: "statement ACCOUNT", Short: "Show an account's postings, newest first",
		Example: `  tollgate account statement 7 --limit 50
  tollgate account statement 7 --from 2027-01-01 --until 2027-02-01 --all`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		number, err := parseAccount(r.args[0])
		if err != nil {
			return err
		}
		from, until, err := dates.parse()
		if err != nil {
			return err
		}
		if all && !r.cmd.Flags().Changed("limit") {
			limit = 0
		}
		if asCSV {
			return r.writeStatement(number, from, until, cursor)
		}
		page := client.Page{Cursor: cursor, More: true}
		for printed := false; page.More && (all || !printed); {
			page, err = r.StatementBetween(r.paged(), number, from, until, page.Cursor, limit)
			if err == nil && (len(page.Postings) > 0 || !page.More && (!printed || r.json)) {
				printed = true
				err = r.printPage(page)
			}
			if err != nil {
				return err
			}
		}
		if page.More && !r.json {
			r.note("there is more: add --cursor %s", page.Cursor)
		}
		return nil
	})
	cmd.Flags().StringVar(&cursor, "cursor", "", "where the last page ended")
	cmd.Flags().Uint32Var(&limit, "limit", 20, "postings on the page, at most 200")
	cmd.Flags().BoolVar(&asCSV, "csv", false, "print every page as CSV, with an apostrophe before each reference, and between a semicolon and a formula in it, so that it stays text")
	cmd.MarkFlagsMutuallyExclusive("csv", "json")
	cmd.MarkFlagsMutuallyExclusive("csv", "limit")
	cmd.Flags().BoolVar(&all, "all", false, "go on to the last page; with --json, each line is one")
	dates.addFlags(cmd)
	return cmd
}

// dateFlags are a range of dates.
type dateFlags struct{ from, until string }

func (d *dateFlags) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&d.from, "from", "", "the start of a range: a day in UTC, or a time such as 2027-01-31T09:00:00+01:00")
	cmd.Flags().StringVar(&d.until, "until", "", "the end of the range, which is not part of it")
}

func (d *dateFlags) parse() (from, until time.Time, err error) {
	from, badFrom := parseDate(d.from)
	until, badUntil := parseDate(d.until)
	return from, until, cmp.Or(badFrom, badUntil)
}

// parseDate returns the zero time for an empty text, and for no other, since the client takes it for an open end.
func parseDate(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if t, err := time.Parse(layout, text); err == nil {
			if t.IsZero() {
				t = t.Add(time.Nanosecond)
			}
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a date: write 2027-01-31, or 2027-01-31T09:00:00Z", text)
}

func feedCommand() *cobra.Command {
	var (
		cursor        string
		follow, terms bool
	)
	cmd := connected(&cobra.Command{
		Use:   "feed",
		Short: "Read the postings of all a member's accounts, for reconciliation",
		Long: `Read the postings of all the accounts that the caller's member owns (for an operator,
all postings), oldest first on each shard. With --json each line is a page with its
cursor. Store the cursor with what you read: only a restore can make it void.`,
		Example: `  tollgate account feed --json --cursor "$last"
  tollgate account feed --follow`,
		Args: cobra.NoArgs,
	}, func(r *run) error {
		read, followed := r.Feed, r.Follow
		if terms {
			read = func(ctx context.Context, cursor string, _ uint32) (client.Page, error) {
				return r.FeedWithTerms(ctx, cursor)
			}
			followed = r.FollowWithTerms
		}
		if follow {
			return r.follow(followed(r.cmd.Context(), cursor))
		}
		for limit := uint32(0); ; {
			ctx, cancel := r.step()
			page, err := read(ctx, cursor, limit)
			cancel()
			if err != nil {
				return err
			}
			cursor = page.Cursor
			limit = page.NextLimit()
			last := !page.More
			if len(page.Postings) > 0 || last && r.json {
				if err := r.printPage(page); err != nil {
					return err
				}
			}
			if last {
				r.note("to go on from here: --cursor %s", cursor)
				return nil
			}
		}
	})
	cmd.Flags().StringVar(&cursor, "cursor", "", "where the last reading ended; by default the beginning")
	cmd.Flags().BoolVar(&follow, "follow", false, "print postings as they are made, until interrupted")
	cmd.Flags().BoolVar(&terms, "terms", false, "show each payment's terms too, such as its other legs and its memo")
	return cmd
}

func (r *run) follow(pages iter.Seq2[client.Page, error]) error {
	for page, err := range pages {
		if err == nil {
			err = r.printPage(page)
		}
		if err != nil && r.cmd.Context().Err() == nil {
			return err
		}
	}
	return nil
}

func (r *run) printPage(page client.Page) error {
	page.Postings = orEmpty(page.Postings)
	return r.print(page, func(w io.Writer) {
		fmt.Fprintln(w, "POSTED\tACCOUNT\tAMOUNT\tBALANCE\tPAYMENT")
		for _, p := range page.Postings {
			cause := p.Payment.String()
			if p.Act != 0 {
				cause = "opening balance"
			}
			if p.Reference != "" {
				cause += fmt.Sprintf(" %q", p.Reference)
			}
			if p.Refunds != (client.PaymentID{}) {
				cause += " refunds " + p.Refunds.String()
			}
			if p.DrawsOn != (client.PaymentID{}) {
				cause += " draws on " + p.DrawsOn.String()
			}
			if p.Terms != nil {
				cause += ": " + summary(*p.Terms)
			}
			fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\n",
				timestamp(p.Posted), p.Account, amount.Change(p.Amount, p.Currency), amount.Format(p.Balance, p.Currency), cause)
		}
	})
}
