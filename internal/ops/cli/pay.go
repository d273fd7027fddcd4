package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// termFlags describe a payment.
type termFlags struct {
	terms                client.Terms
	from, to             uint64
	amount               string
	unit                 amount.Unit
	currency, signer     string
	refunds, drawsOn     string
	file                 string
	mark                 amount.Mark
	legs, voters, fences []string
}

func payCommand() *cobra.Command {
	var (
		t      termFlags
		id     string
		noWait bool
	)
	cmd := connected(&cobra.Command{
		Use:   "pay",
		Short: "Propose a payment and wait for its outcome",
		Long: `Propose a payment and wait for its outcome.
` + amountHelp + `

The exit code is 0 if the payment committed or is authorised (or, with --no-wait, is
pending), 3 if it aborted, 1 if it was refused, and 4 if its outcome is unknown. After 4, repeat
the command with --id; without it, the command makes a second payment. A new id is
printed on standard error before anything is sent. A script should make one first,
with "tollgate payment new-id", and store all of it.

` + payrollHelp,
		Example: `  tollgate pay --from 7 --to 8 --amount 2.50 --currency EUR

  # The merchant asks, the customer's terminal 1.1 must agree, and a fee is taken.
  tollgate pay --currency EUR --leg 7:-2.50,signer=1.1 --leg 8:2.45 --leg 9:0.05

  # Any gateway of the customer's bank, member 1, may agree.
  tollgate pay --from 7 --signer 1 --to 8 --amount 2.50 --currency EUR

  # Have the customer authorise it now, and capture it later with "tollgate capture ID".
  tollgate pay --from 7 --signer 1.1 --to 8 --amount 2.50 --currency EUR --capture-within 168h

  # Pay a payroll, if all of it can be paid.
  tollgate pay --from 7 --file wages.csv`,
		Args: cobra.NoArgs,
	}, func(r *run) error {
		switch given := r.cmd.Flags().Changed; {
		case given("vote-timeout") && t.terms.VoteTimeout == 0:
			return errors.New("--vote-timeout must be positive: leave it out for the default")
		case given("file"):
			return r.payFile(&t)
		case given("from") != given("to") || given("from") != given("amount"):
			return errors.New("--from, --to and --amount go together: give all three, or use --leg or --file")
		}
		terms, err := t.parse()
		if err != nil {
			return err
		}
		if r.cmd.Flags().Changed("capture-within") && terms.CaptureWithin <= 0 {
			return errors.New("--capture-within must be positive: leave it out to pay at once")
		}
		if r.cmd.Flags().Changed("once-within") && terms.OnceWithin <= 0 {
			return errors.New("--once-within must be positive: leave it out to allow the reference to be paid again")
		}
		paymentID, err := r.paymentID(id, terms)
		if err != nil {
			return err
		}
		pay := r.Pay
		if noWait || terms.VoteLater {
			pay = r.Propose
		}
		p, err := pay(r.ctx, paymentID, terms)
		return r.printPaid(paymentID, p, err)
	})
	f := cmd.Flags()
	f.Uint64Var(&t.from, "from", 0, "the `account` that pays")
	f.Uint64Var(&t.to, "to", 0, "the `account` that is paid")
	f.StringVar(&t.amount, "amount", "", "the `amount`, such as 2.50")
	addUnitFlag(cmd, &t.unit)
	f.StringVar(&t.currency, "currency", "", "three capital letters")
	f.StringVar(&t.signer, "signer", "", "the `terminal` or member that authorises --from, if not the caller")
	f.StringArrayVar(&t.legs, "leg", nil, "a `leg`: ACCOUNT:AMOUNT[,currency=CODE][,signer=TERMINAL]; debits are negative")
	f.StringSliceVar(&t.voters, "voter", nil, "a further `terminal` or member that must vote yes")
	f.StringArrayVar(&t.fences, "fence", nil, "a `lease` that the payment depends on: RESOURCE=TOKEN")
	f.StringVar(&t.terms.Memo, "memo", "", "up to 140 bytes")
	f.Func("details", "a `file` of up to 2,048 bytes, which every party sees and the servers do not read", func(path string) (err error) {
		t.terms.Details, err = readDetails(path)
		return err
	})
	f.StringVar(&t.terms.Reference, "reference", "", "up to 64 bytes that every posting carries, such as an order's number")
	f.DurationVar(&t.terms.OnceWithin, "once-within", 0, "pay the reference only once to the first account that is credited, for so long; at most 720h")
	f.StringVar(&t.refunds, "refunds", "", "the `id` of the payment that this one gives back")
	f.StringVar(&t.drawsOn, "draws-on", "", "the `id` of the hold that the debit comes out of (see: tollgate hold)")
	f.DurationVar(&t.terms.VoteTimeout, "vote-timeout", 0, "how long voters have (default 10s)")
	f.DurationVar(&t.terms.CaptureWithin, "capture-within", 0, "make it an authorisation, which the caller's member has so long to capture; at most 720h")
	f.BoolVar(&t.terms.VoteLater, "vote-later", false, "hold back the caller's own yes; implies --no-wait")
	f.StringVar(&id, "id", "", "the payment's whole id, for a retry (see: tollgate payment new-id)")
	f.BoolVar(&noWait, "no-wait", false, "return once the payment is logged")
	f.StringVar(&t.file, "file", "", "a CSV `file` of accounts to pay")
	f.Var(&t.mark, "decimal-mark", "point or comma: what comes before the decimals in the file, if it has amounts such as 1,250")
	for _, other := range []string{"to", "amount", "signer", "leg", "fence", "refunds", "draws-on", "details", "once-within", "capture-within", "vote-later", "id", "no-wait"} {
		cmd.MarkFlagsMutuallyExclusive("file", other)
	}
	cmd.MarkFlagsOneRequired("from", "leg")
	cmd.MarkFlagsMutuallyExclusive("from", "leg")
	cmd.MarkFlagsMutuallyExclusive("signer", "leg")
	return cmd
}

// readDetails stops early, since the file may be a pipe that never ends.
func readDetails(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	details, err := io.ReadAll(io.LimitReader(file, domain.MaxDetails+1))
	if err == nil && (len(details) == 0 || len(details) > domain.MaxDetails) {
		return nil, fmt.Errorf("give a file of 1 to %d bytes", domain.MaxDetails)
	}
	return details, err
}

// paymentID reads the id that was given, or makes one. It prints a new one before anything
// is sent, so that whoever kills the command still has the id to ask about.
func (r *run) paymentID(given string, terms client.Terms) (client.PaymentID, error) {
	if r.cmd.Flags().Changed("id") { // an empty one is a script's mistake, and must not pay again
		return client.ParsePaymentID(given)
	}
	id, err := r.FreshID(r.ctx, terms)
	if err != nil {
		return id, err
	}
	_, err = fmt.Fprintf(r.cmd.ErrOrStderr(), "paying with --id %s\n", id)
	return id, err
}

// printPaid prints what came of a proposal.
func (r *run) printPaid(id client.PaymentID, p client.Payment, err error) error {
	if errors.Is(err, client.ErrUnknown) {
		r.printUnknown(id, err)
		if errors.Is(err, client.Lost) { // no repeat changes that
			return exit{exitUnknown, err}
		}
		return exit{exitUnknown, fmt.Errorf("%w\nThe payment may yet commit. Repeat the command with --id %s, or cancel that id", err, id)}
	}
	if err != nil {
		return err
	}
	return r.printWanting(p, client.Committed)
}

// printUnknown gives a script the id that it must ask about.
func (r *run) printUnknown(id client.PaymentID, err error) {
	problem, _ := errors.AsType[*client.Error](err)
	_ = r.say(object{"id": id, "state": "unknown", "error": problem}, "unknown %s", id) // the exit code still says that it failed
}

func (t *termFlags) parse() (terms client.Terms, err error) {
	terms = t.terms
	terms.Legs, err = parseAll(t.legs, t.parseLeg)
	if err != nil {
		return terms, err
	}
	if len(t.legs) == 0 {
		number, err := amount.Parse(t.amount, t.currency, t.unit)
		if err != nil {
			return terms, fmt.Errorf("--amount: %w", err)
		}
		if number < 0 {
			return terms, errors.New("--amount is negative: swap --from and --to")
		}
		terms.Legs = client.Transfer(t.from, t.to, number, t.currency).Legs
		if t.signer != "" {
			terms.Legs[0].Signer, err = client.ParseParty(t.signer)
			if err != nil {
				return terms, err
			}
		}
	}
	if t.refunds != "" {
		terms.Refunds, err = client.ParsePaymentID(t.refunds)
		if err != nil {
			return terms, fmt.Errorf("--refunds: %w", err)
		}
	}
	if t.drawsOn != "" {
		terms.DrawsOn, err = client.ParsePaymentID(t.drawsOn)
		if err != nil {
			return terms, fmt.Errorf("--draws-on: %w", err)
		}
	}
	terms.Voters, err = parseAll(t.voters, client.ParseParty)
	if err != nil {
		return terms, err
	}
	terms.Fences, err = parseAll(t.fences, parseFence)
	return terms, err
}

func (t *termFlags) parseLeg(s string) (leg client.Leg, err error) {
	bad := fmt.Errorf("%q is not a leg: write ACCOUNT:AMOUNT[,currency=CODE][,signer=TERMINAL]", s)
	parts := strings.Split(s, ",")
	account, number, hasAmount := strings.Cut(parts[0], ":")
	leg.Account, err = parseAccount(account)
	if err != nil || !hasAmount {
		return leg, bad
	}
	leg.Currency = t.currency
	for _, option := range parts[1:] {
		switch name, value, _ := strings.Cut(option, "="); name {
		case "currency":
			leg.Currency = value
		case "signer":
			leg.Signer, err = client.ParseParty(value)
			if err != nil {
				return leg, err
			}
		default:
			return leg, bad
		}
	}
	leg.Amount, err = amount.Parse(number, leg.Currency, t.unit)
	if err != nil {
		return leg, fmt.Errorf("%q is not a leg: %w", s, err)
	}
	return leg, nil
}

func parseFence(s string) (fence client.Fence, err error) {
	i := strings.LastIndex(s, "=")
	if i < 0 {
		return fence, fmt.Errorf("%q is not a fence: write RESOURCE=TOKEN", s)
	}
	fence.Resource, err = client.ParseResource(s[:i])
	if err != nil {
		return fence, err
	}
	fence.Token, err = parseToken(s[i+1:])
	return fence, err
}
