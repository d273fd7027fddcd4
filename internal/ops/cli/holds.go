package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

func holdCommand() *cobra.Command {
	capture := drawCommand(&cobra.Command{
		Use: "capture HOLD --amount AMOUNT", Short: "Take part of an authorisation, and leave the rest held",
		Long: `Take part of an authorisation, as a payment with an id of its own. The payer is not asked again.
The first capture also pays the authorisation's fees. Void the hold to free what is left.`,
		Example: "  tollgate hold capture $hold --amount 20.00",
	}, "amount", "the `amount` that the payer is charged", (*client.Client).CaptureMore)
	raise := drawCommand(&cobra.Command{
		Use: "raise HOLD --to AMOUNT", Short: "Ask the payer of a hold to agree to a new total",
		Long: `Ask the payer and the voters of a hold to agree to a new total, in place of what it has left. If they do,
the id that is printed is the hold from then on. If they do not, the old hold stands.`,
		Example: "  tollgate hold raise $hold --to 80.00",
	}, "to", "the `amount` that is then held", (*client.Client).Raise)
	return family("hold", "List, raise and draw on authorisations and reservations", listHoldsCommand(), capture, raise, reserveCommand())
}

const idHelp = "the new payment's whole id, for a retry (see: tollgate payment new-id)"

func drawCommand(cmd *cobra.Command, flag, usage string, draw func(*client.Client, context.Context, client.PaymentID, client.PaymentID, int64) (client.Payment, error)) *cobra.Command {
	var (
		given, text string
		unit        amount.Unit
	)
	cmd.Args = cobra.ExactArgs(1)
	cmd.Long += "\n\nThe exit codes and --id are as for tollgate pay. The id must have the hold's anchor."
	connected(cmd, func(r *run) error {
		holdID, err := client.ParsePaymentID(r.args[0])
		if err != nil {
			return err
		}
		hold, err := r.Explain(r.ctx, holdID)
		if err == nil && hold.Detail.Terms.CaptureWithin == 0 {
			return fmt.Errorf("payment %s is no authorisation: see tollgate hold list", holdID)
		}
		if id, invalid := client.ParsePaymentID(given); invalid == nil && errors.Is(err, client.Lost) { // a repeat knows its own currency
			if earlier, unread := r.Explain(r.ctx, id); unread == nil && earlier.Detail.Terms.DrawsOn.Same(holdID) {
				hold = earlier
				err = nil
			}
		}
		if err != nil {
			return err
		}
		number, err := amount.Parse(text, hold.Detail.Terms.Legs[0].Currency, unit)
		if err != nil {
			return fmt.Errorf("--%s: %w", flag, err)
		}
		id, err := r.paymentID(given, client.Terms{DrawsOn: holdID})
		if err != nil {
			return err
		}
		p, err := draw(r.Client, r.ctx, id, holdID, number)
		return r.printPaid(id, p, err)
	})
	cmd.Flags().StringVar(&text, flag, "", usage)
	cmd.Flags().StringVar(&given, "id", "", idHelp)
	addUnitFlag(cmd, &unit)
	cobra.CheckErr(cmd.MarkFlagRequired(flag))
	return cmd
}

func reserveCommand() *cobra.Command {
	var (
		given, text, reference string
		unit                   amount.Unit
		within                 time.Duration
	)
	cmd := connected(&cobra.Command{
		Use: "reserve ACCOUNT --amount AMOUNT", Short: "Set money of your own aside, for payments with --draws-on",
		Example: "  tollgate hold reserve 7 --amount 500.00 --for 48h", Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		account, number, err := r.accountAndAmount(text, unit)
		if err != nil {
			return err
		}
		if number <= 0 || within <= 0 {
			return errors.New("--amount and --for must be positive")
		}
		terms := client.Reservation(account.ID, number, account.Currency, within)
		terms.Reference = reference
		id, err := r.paymentID(given, terms)
		if err != nil {
			return err
		}
		p, err := r.Pay(r.ctx, id, terms)
		return r.printPaid(id, p, err)
	})
	f := cmd.Flags()
	f.StringVar(&text, "amount", "", "the `amount`, such as 2.50")
	f.DurationVar(&within, "for", 24*time.Hour, "how long it is held unless it is voided; at most 720h")
	f.StringVar(&reference, "reference", "", "up to 64 bytes that say what it is for")
	f.StringVar(&given, "id", "", idHelp)
	addUnitFlag(cmd, &unit)
	cobra.CheckErr(cmd.MarkFlagRequired("amount"))
	return cmd
}

func listHoldsCommand() *cobra.Command {
	var member uint32
	cmd := connected(&cobra.Command{
		Use: "list", Short: "List the holds to which a member is a party, nearest deadline first",
		Example: "  tollgate hold list --as 2.1\n  tollgate hold list --member 2", Args: cobra.NoArgs,
	}, func(r *run) error {
		holds, err := collect(r.Holds(r.paged(), member))
		if err != nil {
			return err
		}
		slices.SortFunc(holds, func(a, b client.Payment) int { return a.Detail.Deadline.Compare(b.Detail.Deadline) })
		return printRows(r, holds, "HOLD\tPAYER\tLEFT\tUNTIL\tREFERENCE", func(p client.Payment) string {
			terms := p.Detail.Terms
			debit := terms.Legs[slices.IndexFunc(terms.Legs, func(l client.Leg) bool { return l.Amount < 0 })]
			return fmt.Sprintf("%s\t%d\t%s\t%s\t%q", p.ID, debit.Account, money(p.Detail.Undrawn, debit.Currency), timestamp(p.Detail.Deadline), terms.Reference)
		})
	})
	cmd.Flags().Uint32Var(&member, "member", 0, "for an operator, the `member` (default: every hold)")
	return cmd
}
