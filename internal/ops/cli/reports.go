package cli

import (
	"encoding/csv"
	"fmt"
	"io"
	"math/big"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

func reportCommand() *cobra.Command {
	var byAccount, asCSV bool
	cmd := connected(&cobra.Command{
		Use:   "report [PERIOD]",
		Short: "Show a closed period's gross amounts, counts and closing balances",
		Long: `Show a closed period's gross amounts, counts and closing balances, by default the last's. A terminal sees
its member's, and an operator all. This reads the feed from the start of that period until now.`,
		Example: "  tollgate settlement report 12 --as 2.1\n  tollgate settlement report --accounts --csv --as 2.1",
		Args:    cobra.MaximumNArgs(1),
	}, func(r *run) error {
		s, err := r.readSettlement()
		if err != nil {
			return err
		}
		report, err := r.Report(r.paged(), s.Period)
		if err != nil {
			return err
		}
		shown := report.Accounts
		if !byAccount {
			shown = report.Totals
			report.Accounts = nil
		}
		table := turnoverTable(s.Period, shown, byAccount)
		if asCSV {
			return unprinted(csv.NewWriter(r.cmd.OutOrStdout()).WriteAll(table))
		}
		return r.print(report, func(w io.Writer) {
			for _, row := range table {
				fmt.Fprintln(w, strings.ToUpper(strings.Join(row, "\t")))
			}
		})
	})
	cmd.Flags().BoolVar(&byAccount, "accounts", false, "give each account a line")
	cmd.Flags().BoolVar(&asCSV, "csv", false, "print CSV")
	cmd.MarkFlagsMutuallyExclusive("csv", "json")
	return cmd
}

func turnoverTable(period uint32, turnovers []client.Turnover, byAccount bool) [][]string {
	table := [][]string{{"account", "period", "member", "currency", "in", "credits", "out", "debits", "net", "closing"}}
	for _, t := range turnovers {
		sum := func(n *big.Int) string { return amount.Format(n, t.Currency) }
		table = append(table, []string{fmt.Sprint(t.Account), fmt.Sprint(period), fmt.Sprint(t.Member), t.Currency,
			sum(t.In), fmt.Sprint(t.Credits), sum(t.Out), fmt.Sprint(t.Debits), sum(t.Net()), sum(t.Closing)})
	}
	for i := 0; i < len(table) && !byAccount; i++ {
		table[i] = table[i][1:]
	}
	return table
}

// writeStatement prints every page from a cursor on, as CSV.
func (r *run) writeStatement(account uint64, from, until time.Time, cursor string) error {
	records := [][]string{{"posted", "account", "amount", "currency", "balance", "period", "payment", "reference", "refunds", "draws_on"}}
	for page := (client.Page{Cursor: cursor, More: true}); page.More; records = nil {
		var err error
		page, err = r.StatementBetween(r.paged(), account, from, until, page.Cursor, 0)
		if err != nil {
			return err
		}
		for _, p := range page.Postings {
			records = append(records, []string{timestamp(p.Posted), fmt.Sprint(p.Account), amount.Format(p.Amount, p.Currency), p.Currency,
				amount.Format(p.Balance, p.Currency), fmt.Sprint(p.Period), idOrNothing(p.Payment), asText(p.Reference), idOrNothing(p.Refunds), idOrNothing(p.DrawsOn)})
		}
		var text []byte
		for _, record := range records { // encoding/csv would put no quotes round a semicolon
			text = fmt.Appendln(text, strings.Join(record, ","))
		}
		if _, err := r.cmd.OutOrStdout().Write(text); err != nil {
			return unprinted(err)
		}
	}
	return nil
}

func idOrNothing(id client.PaymentID) string {
	if id == (client.PaymentID{}) {
		return ""
	}
	return id.String()
}

// afterSemicolon is what a spreadsheet that ends its cells only at semicolons could run, or what a program would take for our apostrophe.
var afterSemicolon = regexp.MustCompile(`;([\pZ"]*[-=+@'])`)

// asText makes a cell that no spreadsheet runs as a formula, or takes for a number or a date, as it would 0042 and MAR1.
// A program gets the reference back by taking off the first apostrophe, and any that directly follows a semicolon.
func asText(reference string) string {
	if reference == "" {
		return ""
	}
	cell := "'" + afterSemicolon.ReplaceAllString(reference, ";'$1")
	if strings.ContainsAny(cell, ",;\"\t\r\n") {
		return `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
	}
	return cell
}
