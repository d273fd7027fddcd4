package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func money(number int64, currency string) string {
	return amount.Format(number, currency) + " " + currency
}

// accountAndAmount returns the number and currency of the account that is the command's argument, and an amount in that currency. It waits for no closing.
func (r *run) accountAndAmount(text string, unit amount.Unit) (account client.Account, number int64, err error) {
	id, err := parseAccount(r.args[0])
	if err != nil {
		return account, 0, err
	}
	response, err := r.Do(r.ctx, &pb.Request{Body: &pb.Request_GetAccount{GetAccount: &pb.GetAccountRequest{Account: id, ToChange: true}}})
	if err != nil {
		return account, 0, err
	}
	account = client.Account{ID: id, Currency: response.GetAccount().GetCurrency()}
	number, err = amount.Parse(text, account.Currency, unit)
	return account, number, err
}

func limitCommand() *cobra.Command {
	var (
		text string
		unit amount.Unit
		lift bool
	)
	cmd := connected(&cobra.Command{
		Use: "limit ACCOUNT --daily AMOUNT", Short: "Limit what an account's debits may come to in a day",
		Long: `Limit what an account's debits may come to between two midnights, UTC. They count from now on, as they are
held. The owner and the operators each have their own limit, and the lower holds.`,
		Example: "  tollgate account limit 7 --daily 500.00 --as 1.1\n  tollgate account limit 7 --lift --as 1.1", Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		account, limit, err := r.accountAndAmount(cmp.Or(text, "0"), unit)
		if err != nil {
			return err
		}
		if limit == 0 && !lift {
			return errors.New("--daily is zero, which would be no limit: give --lift for that, or have an operator freeze the account")
		}
		if lift {
			account, err = r.LiftDailyLimit(r.ctx, account.ID)
		} else {
			account, err = r.SetDailyLimit(r.ctx, account.ID, limit)
		}
		if err != nil {
			return err
		}
		return r.say(account, "%s", limitsInWords(account))
	})
	cmd.Flags().StringVar(&text, "daily", "", "the `amount`")
	cmd.Flags().BoolVar(&lift, "lift", false, "remove your limit")
	addUnitFlag(cmd, &unit)
	cmd.MarkFlagsOneRequired("daily", "lift")
	cmd.MarkFlagsMutuallyExclusive("daily", "lift")
	return cmd
}

func limitsInWords(a client.Account) string {
	var limits []string
	if a.DailyLimit != 0 {
		limits = append(limits, money(a.DailyLimit, a.Currency)+" a day by its owner's limit")
	}
	if a.OperatorDailyLimit != 0 {
		limits = append(limits, money(a.OperatorDailyLimit, a.Currency)+" a day by the operators' limit")
	}
	if len(limits) == 0 {
		return fmt.Sprintf("account %d has no daily limit", a.ID)
	}
	return fmt.Sprintf("account %d may spend %s, and has spent %s today", a.ID, strings.Join(limits, " and "), money(a.SpentToday, a.Currency))
}

func requireCommand() *cobra.Command {
	var (
		voter string
		fees  []string
		unit  amount.Unit
		lift  bool
	)
	cmd := connected(&cobra.Command{
		Use: "require MEMBER", Short: "Require a fee or a voter on a member's payments",
		Long: `Replace what is required of each payment that a member proposes or signs a debit of, or that debits an account
of its own. With any fee, it can move only the currencies that have one, so write "--fee JPY" for one that is free.
A percentage is of the debits, and is rounded up. Refunds pay no fee, and what is authorised already can still be captured.`,
		Example: `  tollgate member require 12 --fee EUR:9:0.10+1.5% --voter 30
  tollgate member require 12 --lift`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		var demands client.Demands
		member, err := parseMember(r.args[0])
		if err == nil && voter != "" {
			demands.Voter, err = client.ParseParty(voter)
		}
		if err == nil {
			demands.Fees, err = parseAll(fees, func(text string) (client.Fee, error) { return parseFee(text, unit) })
		}
		if err != nil {
			return err
		}
		if lift != (voter == "" && len(fees) == 0) {
			return errors.New("say what to require with --fee and --voter, or give only --lift")
		}
		return r.printRequirement(r.Require(r.ctx, member, demands))
	})
	cmd.Flags().StringArrayVar(&fees, "fee", nil, "a `fee`: CURRENCY:ACCOUNT:AMOUNT, CURRENCY:ACCOUNT:PERCENT% or CURRENCY:ACCOUNT:AMOUNT+PERCENT%")
	cmd.Flags().StringVar(&voter, "voter", "", "the `terminal` or member that must vote yes")
	cmd.Flags().BoolVar(&lift, "lift", false, "require nothing")
	addUnitFlag(cmd, &unit)
	return cmd
}

var feeForm = regexp.MustCompile(`^([A-Z]{3})(?::(\d+):(?:([\d.]+)|(?:([\d.]+)\+)?(\d{1,2})(?:\.(\d{1,2}))?%))?$`)

func parseFee(text string, unit amount.Unit) (client.Fee, error) {
	parts := feeForm.FindStringSubmatch(text)
	if parts == nil {
		return client.Fee{}, fmt.Errorf("%q is not a fee: write CURRENCY:ACCOUNT:AMOUNT+PERCENT%%, as in EUR:9:0.10+1.25%%, or leave the amount or the percentage out", text)
	}
	account, badAccount := parseAccount(cmp.Or(parts[2], "0"))
	fixed, badAmount := amount.Parse(cmp.Or(parts[3], parts[4], "0"), parts[1], unit)
	points, badPoints := domain.ParseNumber[uint32]("a percentage", parts[5]+(parts[6] + "00")[:2])
	return client.Fee{Currency: parts[1], Account: account, Fixed: fixed, BasisPoints: points}, cmp.Or(badAccount, badAmount, badPoints)
}

func requirementCommand() *cobra.Command {
	return connected(&cobra.Command{
		Use: "requirement MEMBER", Short: "Show the fee and the voter that a member's payments must have",
		Example: "  tollgate member requirement 12 --as 12.1", Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		member, err := parseMember(r.args[0])
		if err != nil {
			return err
		}
		return r.printRequirement(r.Requirement(r.ctx, member))
	})
}

func (r *run) printRequirement(required client.Requirement, err error) error {
	if err != nil {
		return err
	}
	r.noteGaps(client.Confinement{Partial: required.Partial, SilentShards: required.SilentShards})
	var needs []string
	for _, f := range required.Fees {
		if f.Fixed == 0 && f.BasisPoints == 0 {
			needs = append(needs, "no fee in "+f.Currency)
		} else {
			needs = append(needs, fmt.Sprintf("%s plus %d.%02d%% for account %d", money(f.Fixed, f.Currency), f.BasisPoints/100, f.BasisPoints%100, f.Account))
		}
	}
	if required.Voter != (client.Terminal{}) {
		needs = append(needs, "the vote of "+partyInWords(required.Voter))
	}
	return r.say(required, "member %d's payments need %s", required.Member, cmp.Or(strings.Join(needs, ", and "), "no fee or voter"))
}

// refundsWithin is how long `payment why` waits for the shards of a sale's payers. It must still work while one is down.
const refundsWithin = 3 * time.Second

// refundsOf returns the totals of those of a payment's payers that have been given anything back.
func (r *run) refundsOf(p client.Payment) []client.RefundTotal {
	if !p.Committed() {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, refundsWithin)
	defer cancel()
	totals, err := r.Refunds(ctx, p.ID)
	if err != nil {
		r.note("its refunds could not be read: %v", err)
	}
	return slices.DeleteFunc(totals, func(t client.RefundTotal) bool { return t.Count == 0 })
}

func writeRefunds(w io.Writer, totals []client.RefundTotal) {
	for _, t := range totals {
		fmt.Fprintf(w, "  refunded\t%s of %s, to account %d\n", amount.Format(t.Refunded, t.Currency), money(t.Charged, t.Currency), t.Account)
		if unlisted := t.Count - uint64(len(t.Latest)); unlisted > 0 {
			fmt.Fprintf(w, "  by\t%d earlier refunds, which are on its statement\n", unlisted)
		}
		for _, refund := range t.Latest {
			fmt.Fprintf(w, "  by\t%s, with %s\n", refund.ID, money(refund.Amount, t.Currency))
		}
	}
}
