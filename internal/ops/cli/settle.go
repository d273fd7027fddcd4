package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func settleCommand() *cobra.Command {
	return withCSV(&cobra.Command{
		Use:   "settle [PERIOD]",
		Short: "Close a period, and give each member's net position",
		Long: `Close a period at one consistent cut, and give each member's net position in each currency.
Payments go on meanwhile. Without a number, it closes the period that is open.

With a number, it can be repeated, or run by two operators at once: the period closes
once, and every run prints the same figures. So a script should give the number.`,
		Example: "  tollgate settle\n  tollgate settle 12 --csv > period-12.csv",
		Args:    cobra.MaximumNArgs(1),
	}, func(r *run) (client.Settlement, error) {
		// One that is closed and not yet settled was interrupted, or is another operator's.
		period, err := r.period(func(p client.Periods) uint32 { return p.LastSettled + 1 })
		if err != nil {
			return client.Settlement{}, err
		}
		if len(r.args) == 0 {
			r.note("closing period %d: if this is interrupted, run `tollgate settle %d`", period, period)
		}
		return r.Settle(r.ctx, period)
	})
}

func settlementCommand() *cobra.Command {
	show := withCSV(&cobra.Command{
		Use:     "show [PERIOD]",
		Short:   "Show the positions of a closed period, by default the last",
		Long:    "Show the positions of a closed period, by default the last. A terminal sees its member's, and an operator all.",
		Example: "  tollgate settlement show 12 --as 2.1",
		Args:    cobra.MaximumNArgs(1),
	}, (*run).readSettlement)
	check := connected(&cobra.Command{
		Use:     "check [PERIOD]",
		Short:   "Check a member's position against its feed",
		Example: "  tollgate settlement check 12 --as 2.1",
		Args:    cobra.MaximumNArgs(1),
	}, func(r *run) error {
		if r.Self().Member == 0 {
			return errors.New("an operator has no position: give a member's terminal with --as or --credentials")
		}
		s, err := r.readSettlement()
		if err != nil {
			return err
		}
		postings, err := r.CheckSettlement(r.paged(), s)
		if err != nil {
			return err
		}
		return r.say(object{"period": s.Period, "postings": postings}, "member %d's position in period %d agrees with its feed (postings: %d)", r.Self().Member, s.Period, postings)
	})
	return family("settlement", "Read and check the positions of closed periods", show, check, reportCommand())
}

// period returns the one that the command names, or else the usual one.
func (r *run) period(usual func(client.Periods) uint32) (uint32, error) {
	if len(r.args) > 0 {
		return domain.ParseNumber[uint32]("a period's number", r.args[0])
	}
	periods, err := r.Periods(r.ctx)
	return usual(periods), err
}

func (r *run) readSettlement() (client.Settlement, error) {
	period, err := r.period(func(p client.Periods) uint32 { return max(p.Open-1, 1) })
	if err != nil {
		return client.Settlement{}, err
	}
	return r.Settlement(r.ctx, period)
}

// withCSV makes a command that prints a settlement as a table, JSON or CSV.
func withCSV(cmd *cobra.Command, get func(*run) (client.Settlement, error)) *cobra.Command {
	asCSV := cmd.Flags().Bool("csv", false, "print CSV")
	connected(cmd, func(r *run) error {
		s, err := get(r)
		if err != nil {
			return err
		}
		if s.Restored {
			r.note("period %d follows a restore or an accepted loss, and may have payments that were settled before it: add up all periods through this one, "+
				"and pay only the difference from all that you have ever paid", s.Period)
		}
		if *asCSV {
			return unprinted(writeSettlementCSV(r.cmd.OutOrStdout(), s))
		}
		return r.print(s, func(w io.Writer) {
			fmt.Fprintf(w, "period %d closed at %s\nMEMBER\tCURRENCY\tNET\n", s.Period, timestamp(s.Closed))
			for _, p := range s.Positions {
				fmt.Fprintf(w, "%d\t%s\t%s\n", p.Member, p.Currency, amount.Format(p.Net, p.Currency))
			}
		})
	})
	cmd.MarkFlagsMutuallyExclusive("csv", "json")
	return cmd
}

func writeSettlementCSV(w io.Writer, s client.Settlement) error {
	records := [][]string{{"period", "member", "currency", "net", "restored"}}
	for _, p := range s.Positions {
		records = append(records, []string{fmt.Sprint(s.Period), fmt.Sprint(p.Member), p.Currency, amount.Format(p.Net, p.Currency), fmt.Sprint(s.Restored)})
	}
	return csv.NewWriter(w).WriteAll(records)
}
