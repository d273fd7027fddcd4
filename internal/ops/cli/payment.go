package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func paymentCommand() *cobra.Command {
	return family("payment", "Look payments up", paymentStatusCommand(), whyCommand(), findCommand(), orderCommand(), pendingCommand(), newIDCommand())
}

func paymentStatusCommand() *cobra.Command {
	var wait bool
	cmd := connected(&cobra.Command{
		Use:     "status ID",
		Short:   "Say whether a payment is pending, authorised, committed or aborted",
		Example: "  tollgate payment status 2.1:7:1799150400000:019b8a2f6c1e7d34a1c05e9f3b7d2468 --wait",
		Args:    cobra.ExactArgs(1),
	}, func(r *run) error {
		id, err := client.ParsePaymentID(r.args[0])
		if err != nil {
			return err
		}
		read := r.Status
		if wait {
			read = r.Wait
		}
		p, err := read(r.ctx, id)
		if err != nil {
			return err
		}
		if wait {
			return r.printWanting(p, client.Committed)
		}
		return r.printState(p)
	})
	cmd.Flags().BoolVar(&wait, "wait", false, "wait for the outcome, and exit with 3 if the payment aborts")
	return cmd
}

func whyCommand() *cobra.Command {
	return connected(&cobra.Command{
		Use:     "why ID",
		Short:   "Show a payment's terms, and what it waits for or why it aborted",
		Example: "  tollgate payment why 2.1:7:1799150400000:019b8a2f6c1e7d34a1c05e9f3b7d2468",
		Args:    cobra.ExactArgs(1),
	}, func(r *run) error {
		id, err := client.ParsePaymentID(r.args[0])
		if err != nil {
			return err
		}
		p, err := r.Explain(r.ctx, id)
		if err != nil {
			return err
		}
		both := struct {
			client.Payment
			Refunds []client.RefundTotal `json:"refunds,omitempty"`
		}{p, r.refundsOf(p)}
		return r.print(both, func(w io.Writer) {
			fmt.Fprintln(w, headline(p))
			writeTerms(w, p.Detail.Terms)
			if proposer := p.Detail.Terms.Proposer; proposer != p.ID.Proposer && proposer != (client.Terminal{}) {
				fmt.Fprintf(w, "  proposer\t%s\n", proposer)
			}
			writeProgress(w, p)
			writeRefunds(w, both.Refunds)
		})
	})
}

func findCommand() *cobra.Command {
	var (
		accounts []string
		dates    dateFlags
	)
	cmd := answering(&cobra.Command{
		Use:   "find REFERENCE",
		Short: "Find the postings of the committed payments that have a reference",
		Long: `Find the postings of the committed payments that have a reference. An index has those of all the
accounts that your member owns. Give dates if history is long, or archived. An account of which it is only a
delegate must be named, and then its statement is read through, as all history is for an operator. The exit code is 1 if there are none,
and 4 if an outage kept it from looking. It takes as long as it needs: --timeout is for each page.`,
		Example: `  tollgate payment find order-1042
  tollgate payment find order-1042 --account 8 --from 2027-01-01`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		numbers, err := parseAll(accounts, parseAccount)
		if err != nil {
			return err
		}
		from, until, err := dates.parse()
		if err != nil {
			return err
		}
		var page client.Page
		if len(numbers) == 0 {
			page.Postings, err = collect(r.LookUp(r.paged(), r.args[0], from, until))
			if err != nil {
				return err
			}
		}
		draw := progressBar(os.Stderr, uint64(len(numbers)))
		for i, number := range numbers {
			found, err := collect(r.Find(r.paged(), number, r.args[0], from, until))
			if err != nil {
				draw(uint64(len(numbers)))
				return err
			}
			page.Postings = append(page.Postings, found...)
			draw(uint64(i + 1))
		}
		if len(page.Postings) == 0 {
			return &client.Error{Code: client.NotFound, Message: fmt.Sprintf("no posting has the reference %q: a payment has none until it commits", r.args[0])}
		}
		slices.SortStableFunc(page.Postings, func(a, b client.Posting) int { return b.Posted.Compare(a.Posted) })
		return r.printPage(page)
	})
	cmd.Flags().StringSliceVar(&accounts, "account", nil, "an `account` to look in")
	dates.addFlags(cmd)
	return cmd
}

func orderCommand() *cobra.Command {
	var to uint64
	cmd := answering(&cobra.Command{
		Use:     "order REFERENCE --to ACCOUNT",
		Short:   "Say which payment has a reference that your member pays only once, and how it stands",
		Example: "  tollgate payment order order-1042 --to 8",
		Args:    cobra.ExactArgs(1),
	}, func(r *run) error {
		p, err := r.Order(r.ctx, to, r.args[0])
		if err != nil {
			return err
		}
		return r.printState(p)
	})
	cmd.Flags().Uint64Var(&to, "to", 0, "the first `account` that it credits")
	cobra.CheckErr(cmd.MarkFlagRequired("to"))
	return cmd
}

func pendingCommand() *cobra.Command {
	var by client.Terminal
	cmd := connected(&cobra.Command{
		Use:     "pending",
		Short:   "List undecided payments, oldest first (for operators)",
		Long:    "List undecided payments, oldest first: on each shard, the 200 nearest their deadlines.",
		Example: "  tollgate payment pending\n  tollgate payment pending --authorised-by 7.1",
		Args:    cobra.NoArgs,
	}, func(r *run) error {
		read := r.mostUrgent
		if by != (client.Terminal{}) {
			read = func(shard uint32) (s client.Survey, err error) {
				s.OpenPayments, err = r.AuthorisedBy(r.surveyPages(), shard, by)
				return s, err
			}
		}
		survey, incomplete := r.survey(read)
		payments := survey.OpenPayments
		slices.SortFunc(payments, func(a, b client.Payment) int { return a.Detail.Proposed.Compare(b.Detail.Proposed) })
		return cmp.Or(incomplete, r.print(object{"payments": orEmpty(payments)}, func(w io.Writer) {
			fmt.Fprintln(w, "PAYMENT\tAGE\tWAITS FOR")
			for _, p := range payments {
				fmt.Fprintf(w, "%s\t%v\t%s\n", p.ID, time.Since(p.Detail.Proposed).Round(time.Millisecond), awaited(p))
			}
		}))
	})
	cmd.Flags().TextVar(&by, "authorised-by", by, "list all that this `terminal` has authorised and can be captured now")
	cmd.Flags().Lookup("authorised-by").DefValue = ""
	return cmd
}

func newIDCommand() *cobra.Command {
	return connected(&cobra.Command{
		Use:   "new-id ACCOUNT",
		Short: "Make an id for a payment from an account, to store before paying",
		Example: `  id=$(tollgate payment new-id 7)
  tollgate pay --id $id --from 7 --to 8 --amount 2.50 --currency EUR`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		anchor, err := parseAccount(r.args[0])
		if err != nil {
			return err
		}
		now, err := r.FreshTime(r.ctx)
		if err != nil {
			return err
		}
		id := client.PaymentID{Proposer: r.Self(), Anchor: anchor, Time: now, Key: client.NewKey()}
		return r.say(object{"id": id}, "%s", id)
	})
}

// reason says why a payment aborted, and what to do.
func reason(p client.Payment) string {
	account, voter := "an account", "a voter"
	if p.CulpritAccount != 0 {
		account = fmt.Sprintf("account %d", p.CulpritAccount)
	}
	if p.Culprit != (client.Terminal{}) {
		voter = partyInWords(p.Culprit)
	}
	switch p.Reason {
	case client.UnknownAccount:
		return account + " does not exist: check its number, or have an operator open it"
	case client.WrongCurrency:
		return account + " is in another currency: see `tollgate account show`"
	case client.InsufficientFunds:
		return account + " has too little available: fund it, or pay less"
	case client.NotPermitted:
		return "the signer may not use " + account + ", or it does not exist: check its number, and name a terminal of its owner or a delegate as signer. " +
			"An authorisation's first credit must be to an account of its proposer's, and no other may be to another member's guarded account"
	case client.AccountFrozen:
		return account + " is frozen: ask an operator"
	case client.AccountClosed:
		return account + " is closing or closed: ask its owner for another"
	case client.Confined:
		return "its signer is confined, and may not sign that debit of " + account + ": see `tollgate confinement show`"
	case client.Suspended:
		if p.Culprit == (client.Terminal{}) {
			return "the owner of " + account + " is suspended, or its signer is: ask an operator"
		}
		return voter + " or its member is suspended: see `tollgate confinement show`"
	case client.NotRefundable:
		return "it reverses no sale of the last 400 days: debit only accounts that the sale paid, and credit only those that it charged"
	case client.ExcessRefund:
		return account + " would get back more than it was charged: see `tollgate payment why` of the sale"
	case client.OverLimit:
		return "it would pass the daily limit of " + account + ", or of its signer: pay less, or after midnight UTC"
	case client.Unavailable:
		return "it fits the daily limit of " + account + " only if a day has begun, and the date is in doubt after a blackout: pay less, or later"
	case client.RequirementUnmet:
		if p.CulpritAccount != 0 && p.Culprit != (client.Terminal{}) {
			return fmt.Sprintf("%s insists on voting on credits to %s: pay under a new id, with --voter %d", voter, account, p.Culprit.Member)
		}
		lack := "it is in a currency that has no fee"
		if p.CulpritAccount != 0 {
			lack = "it lacks the required fee for " + account
		} else if p.Culprit != (client.Terminal{}) {
			lack = "it lacks the required vote of " + voter
		}
		return lack + ": see `tollgate member requirement`"
	case client.NotHeld:
		return "the hold that it draws on has ended, or has too little left: see `tollgate hold list`"
	case client.DuplicateReference:
		return "another payment has its reference, and may have committed: see `tollgate payment order`"
	case client.Drawn:
		return "the payments that drew on it have taken all of it, or have replaced it"
	case client.Declined:
		if p.DeclineCode != "" {
			return voter + " voted no, with the code " + p.DeclineCode
		}
		return voter + " voted no"
	case client.TimedOut:
		if p.Culprit == (client.Terminal{}) {
			return "a shard had not prepared by the deadline: see whether a payer is leased, with `tollgate holders`"
		}
		if p.Culprit.Number == 0 {
			return voter + " did not vote in time: see that one of its gateways listens for it, or allow longer"
		}
		if p.Culprit.Member == p.ID.Proposer.Member {
			return voter + " did not vote, or capture it, in time: allow longer"
		}
		return voter + " did not vote in time: see that it is connected, or allow longer"
	case client.Cancelled:
		return "its proposer cancelled it"
	case client.Expired:
		return "its id grew too old before it ever arrived, so it can never be paid: pay under a new id"
	case client.Recalled, client.StaleToken, client.NotHolder:
		return "a fence's lease had ended, or was another's: acquire a new lease and pay under a new id"
	case client.Revoked:
		if p.Culprit == (client.Terminal{}) {
			return "one of its parties has been revoked"
		}
		return voter + " has been revoked"
	case client.Overloaded, client.Quota:
		return "the cluster had no room for it: pay again later, under a new id"
	}
	return "see that reason in docs/api.md"
}

func partyInWords(t client.Terminal) string {
	return domain.Terminal(domain.MemberID(t.Member), t.Number).InWords()
}

func partyName(t client.Terminal) string {
	if t.Number == 0 {
		return partyInWords(t)
	}
	return t.String()
}

func parties(all []client.Terminal) (names []string) {
	for _, t := range all {
		names = append(names, partyName(t))
	}
	return names
}

func summary(t client.Terms) string {
	var parts []string
	for _, leg := range t.Legs {
		parts = append(parts, fmt.Sprintf("account %d %s", leg.Account, amount.Change(leg.Amount, leg.Currency)))
	}
	if t.CaptureWithin != 0 {
		parts = append(parts, fmt.Sprintf("to be captured within %v", t.CaptureWithin))
	}
	if t.Memo != "" {
		parts = append(parts, fmt.Sprintf("%q", t.Memo))
	}
	return list(parts)
}

// writeTerms names no party that was not asked about them.
func writeTerms(w io.Writer, t client.Terms, notAsked ...client.Terminal) {
	unasked := func(party client.Terminal) bool { return slices.Contains(notAsked, party) }
	for _, leg := range t.Legs {
		fmt.Fprintf(w, "  account %d\t%s", leg.Account, amount.Change(leg.Amount, leg.Currency))
		if leg.Amount < 0 && !unasked(leg.Signer) {
			fmt.Fprintf(w, ", signer %s", partyName(leg.Signer))
		}
		fmt.Fprintln(w)
	}
	if voters := slices.DeleteFunc(slices.Clone(t.Voters), unasked); len(voters) > 0 {
		fmt.Fprintf(w, "  voters\t%s\n", list(parties(voters)))
	}
	for _, f := range t.Fences {
		fmt.Fprintf(w, "  fence\t%q, token %d, holder %s\n", f.Resource, f.Token, f.Holder)
	}
	if t.CaptureWithin != 0 {
		fmt.Fprintf(w, "  capture within\t%v\n", t.CaptureWithin)
	}
	if t.Reference != "" {
		fmt.Fprintf(w, "  reference\t%q\n", t.Reference)
	}
	if t.OnceWithin != 0 {
		fmt.Fprintf(w, "  once within\t%v\n", t.OnceWithin)
	}
	if t.Refunds != (client.PaymentID{}) {
		fmt.Fprintf(w, "  refunds\t%s\n", t.Refunds)
	}
	if t.DrawsOn != (client.PaymentID{}) {
		fmt.Fprintf(w, "  draws on\t%s\n", t.DrawsOn)
	}
	if t.Memo != "" {
		fmt.Fprintf(w, "  memo\t%q\n", t.Memo) // quoted, because a stranger wrote it
	}
	if len(t.Details) > 0 {
		fmt.Fprintf(w, "  details\t%q\n", t.Details)
	}
}

func writeProgress(w io.Writer, p client.Payment) {
	when := func(event string, t time.Time) {
		if !t.IsZero() {
			fmt.Fprintf(w, "  %s\t%s\n", event, timestamp(t))
		}
	}
	if p.Captured != 0 {
		currency := p.Detail.Terms.Legs[0].Currency
		fmt.Fprintf(w, "  captured\t%s %s\n", amount.Format(p.Captured, currency), currency)
	}
	if len(p.Detail.CastBy) > 0 {
		fmt.Fprintf(w, "  cast by\t%s\n", list(p.Detail.CastBy))
	}
	when("proposed", p.Detail.Proposed)
	when("decided", p.Detail.Decided)
	when("settled", p.Detail.Settled)
	if !p.Decided() {
		when("deadline", p.Detail.Deadline)
	}
	if waits := awaited(p); waits != "" {
		fmt.Fprintf(w, "  waits for\t%s\n", waits)
	}
}

func awaited(p client.Payment) string {
	if p.State == client.Authorised {
		return fmt.Sprintf("member %d to capture or void it", p.ID.Proposer.Member)
	}
	var parts []string
	task := "to apply the outcome"
	if !p.Decided() {
		task = "to prepare"
		if voters := p.Detail.AwaitedVoters; len(voters) > 0 {
			parts = append(parts, fmt.Sprintf("%s to vote", list(append([]string{partyInWords(voters[0])}, parties(voters[1:])...))))
		}
	}
	if shards := p.Detail.AwaitedShards; len(shards) > 0 {
		parts = append(parts, fmt.Sprintf("shard %s %s", list(shards), task))
	}
	return strings.Join(parts, "; ")
}
