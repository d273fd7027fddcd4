package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/amount"
)

func voteCommand() *cobra.Command {
	var (
		named             consentFlags
		noWait, forMember bool
		code              string
	)
	cmd := connected(&cobra.Command{
		Use:   "vote ID yes|no",
		Short: "Vote on a payment and wait for its outcome",
		Long: `Vote on a payment and wait for its outcome. "tollgate payment why ID" shows its terms.
The exit code is 3 if the payment aborts in spite of a yes. After a no it is 1 if the payment has
committed or is authorised, and 4 if it is still pending.

A yes to another's payment signs only the debits that --debit names, and lends only the leases
that --fence names. If the terms ask for more, no vote is cast.

A yes to an authorisation also needs --capture-within. Once the payment is authorised, that yes
cannot be taken back. If the proposer merely votes later, a yes does not wait for it.`,
		Example: `  tollgate vote 2.1:7:1799150400000:019b8a2f6c1e7d34a1c05e9f3b7d2468 yes --debit 7:2.50:EUR
  tollgate vote 2.1:7:1799150400000:019b8a2f6c1e7d34a1c05e9f3b7d2468 no`,
		Args: cobra.ExactArgs(2),
		ValidArgsFunction: func(_ *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
			if len(args) != 1 {
				return nil, cobra.ShellCompDirectiveNoFileComp
			}
			return []string{"yes", "no"}, cobra.ShellCompDirectiveNoFileComp
		},
	}, func(r *run) error {
		id, err := client.ParsePaymentID(r.args[0])
		if err != nil {
			return err
		}
		yes, err := parseVote(r.args[1])
		if err != nil {
			return err
		}
		if yes && code != "" {
			return errors.New("--code goes only with a no: leave it out")
		}
		consent, err := named.parse()
		if err != nil {
			return err
		}
		p, err := r.Explain(r.ctx, id)
		if err != nil {
			return err
		}
		if forMember {
			return r.voteForMember(id, p.Detail, client.MemberVote{Digest: p.Detail.Digest, Yes: yes, DeclineCode: code, Consent: consent, Wait: !noWait})
		}
		if yes {
			return r.voteYes(id, p.Detail, consent, !noWait)
		}
		digest := p.Detail.Digest
		p, err = r.Decline(r.ctx, id, digest, code)
		if err == nil && p.State == client.Pending && !noWait { // it is decided, but other shards have yet to hear how
			p, err = r.Vote(r.ctx, id, digest, false)
		}
		if err != nil {
			return err
		}
		return r.printWanting(p, client.Aborted)
	})
	named.addFlags(cmd)
	cmd.Flags().StringVar(&code, "code", "", "the reason for a no: up to six letters and digits, such as AC04")
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "return once the vote is logged")
	cmd.Flags().BoolVar(&forMember, "for-member", false, "cast the vote of this gateway's member, unless another gateway has")
	return cmd
}

// voteForMember waits after a no too, since another gateway's yes may have come first.
func (r *run) voteForMember(id client.PaymentID, detail *client.Detail, vote client.MemberVote) error {
	p, err := r.VoteForMember(r.ctx, id, vote)
	switch {
	case errors.Is(err, client.ErrUnknown):
		r.printUnknown(id, err)
		return exit{exitUnknown, fmt.Errorf("%w\nThe vote may have been logged. Ask with: tollgate payment why %s", err, id)}
	case errors.Is(err, client.NotPermitted) && vote.Yes && vote.Consent.Check(client.Member(r.Self().Member), detail.Terms) != nil:
		return fmt.Errorf("%w\n%s", err, consentRemedy)
	case err != nil:
		return err
	case vote.Yes:
		return r.printWanting(p, client.Committed)
	}
	return r.printWanting(p, client.Aborted)
}

func (r *run) voteYes(id client.PaymentID, detail *client.Detail, consent client.Consent, wait bool) error {
	proposer := detail.Terms.Proposer
	p, err := r.Sign(r.ctx, id, detail.Digest, consent)
	if errors.Is(err, client.NotPermitted) && proposer != r.Self() && consent.Check(r.Self(), detail.Terms) != nil {
		return fmt.Errorf("%w\n%s", err, consentRemedy)
	}
	if err != nil {
		return err
	}
	awaitsProposer := detail.Terms.CaptureWithin == 0 && proposer != r.Self() && slices.Contains(detail.AwaitedVoters, proposer)
	switch {
	case p.Decided() || !wait:
	case awaitsProposer:
		r.note("The yes is logged. The payment is pending until %s votes or cancels it.", proposer)
	default:
		p, err = r.Vote(r.ctx, id, detail.Digest, true) // not Wait, which after a restore may give the outcome of other terms
		if err != nil {
			r.printUnknown(id, err)
			if !errors.Is(err, client.WrongDigest) {
				err = fmt.Errorf("%w\nThe yes is logged, and the payment may yet commit. Ask with: tollgate payment why %s\n"+
					"Check that it shows the terms that you agreed to, since after a restore an id may have others", err, id)
			}
			return exit{exitUnknown, err}
		}
	}
	return r.printWanting(p, client.Committed)
}

// consentFlags name what a yes may give away.
type consentFlags struct {
	debits, fences []string
	unit           amount.Unit
	captureWithin  time.Duration
}

const consentRemedy = "If you agree to that, name it with --debit ACCOUNT:AMOUNT:CURRENCY or --fence RESOURCE=TOKEN, and an authorisation's time with --capture-within"

func (c *consentFlags) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&c.debits, "debit", nil, "a `debit` that a yes may sign, up to its amount: ACCOUNT:AMOUNT:CURRENCY")
	addUnitFlag(cmd, &c.unit)
	cmd.Flags().StringArrayVar(&c.fences, "fence", nil, "a `lease` that a yes may lend: RESOURCE=TOKEN")
	cmd.Flags().DurationVar(&c.captureWithin, "capture-within", 0, "the longest for which an authorisation may hold one of the debits")
}

func (c *consentFlags) parse() (client.Consent, error) {
	debits, badDebit := parseAll(c.debits, c.parseDebit)
	fences, badFence := parseAll(c.fences, parseFence)
	return client.Consent{Debits: debits, Fences: fences, CaptureWithin: c.captureWithin}, errors.Join(badDebit, badFence)
}

func (c *consentFlags) parseDebit(s string) (client.Debit, error) {
	bad := fmt.Errorf("%q is not a debit: write ACCOUNT:AMOUNT:CURRENCY, with a positive amount, as in 7:2.50:EUR", s)
	parts := strings.Split(s, ":")
	account, err := parseAccount(parts[0])
	if err != nil || len(parts) != 3 {
		return client.Debit{}, bad
	}
	most, err := amount.Parse(parts[1], parts[2], c.unit)
	if err != nil {
		return client.Debit{}, fmt.Errorf("%q is not a debit: %w", s, err)
	}
	if most <= 0 {
		return client.Debit{}, bad
	}
	return client.Debit{Account: account, AtMost: most, Currency: parts[2]}, nil
}

func parseVote(s string) (bool, error) {
	if s != "yes" && s != "no" {
		return false, fmt.Errorf("%q is not a vote: write yes or no", s)
	}
	return s == "yes", nil
}

func listenCommand() *cobra.Command {
	var (
		vote      string
		named     consentFlags
		forMember bool
	)
	cmd := configured(&cobra.Command{
		Use:   "listen",
		Short: "Show a terminal's invitations as they come, and perhaps answer them",
		Long: `Show a terminal's invitations as they come, until interrupted or revoked. At each server only a
terminal's newest listener is invited, so this may take them from a program that is running as it.

With --vote yes it still votes no on a payment that asks for a debit or a lease that --debit and --fence
do not name. Those limits are for each payment, and anyone may send any number of payments.`,
		Example: `  tollgate listen --as 1.1
  tollgate listen --as 1.1 --vote yes --debit 7:2.50:EUR`,
		Args: cobra.NoArgs,
	}, func(r *run) error {
		yes, err := parseVote(vote)
		if vote != "" && err != nil {
			return err
		}
		consent, err := named.parse()
		if err != nil {
			return err
		}
		r.config.ForMember = forMember
		r.config.Consent = func(context.Context, client.Invitation) (client.Consent, error) { return consent, nil }
		r.config.Overruled = func(i client.Invitation, why error) { r.note("voting no on %s: %v\n%s", i.ID, why, consentRemedy) }
		// A full disk may come right, but a closed pipe cannot. A listener that stayed would take invitations that nobody answers.
		printing, stop := context.WithCancelCause(r.cmd.Context())
		defer stop(nil)
		say := func(value any, line string) error {
			err := r.say(value, "%s", line)
			if errors.Is(err, ErrReaderGone) {
				stop(err)
			}
			return err
		}
		r.config.Vote = func(_ context.Context, i client.Invitation) (bool, error) {
			if err := say(object{"invitation": i}, fmt.Sprintf("invited %s: %s", i.ID, summary(i.Terms))); err != nil {
				r.note("not voting on %s: %v", i.ID, err)
				return false, err
			}
			if vote == "" {
				return false, errors.New("left for a person to answer")
			}
			return yes, nil
		}
		r.config.Outcome = func(_ client.Invitation, p client.Payment) { _ = say(object{"outcome": p}, headline(p)) } // the outcome stands, and there is nowhere else to say it
		if err := r.connect(r.ctx); err != nil {
			return err
		}
		r.note("listening as %s", r.Self())
		err = r.stayConnected(printing)
		if r.cmd.Context().Err() != nil {
			return nil
		}
		return cmp.Or(context.Cause(printing), err)
	})
	named.addFlags(cmd)
	cmd.Flags().BoolVar(&forMember, "for-member", false, "as a gateway, take a share of the invitations that name its whole member")
	cmd.Flags().StringVar(&vote, "vote", "", "answer every invitation with yes or no")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("vote", cobra.FixedCompletions([]string{"yes", "no"}, cobra.ShellCompDirectiveNoFileComp)))
	return cmd
}

// stayConnected returns once the context ends, or the client stops looking for a server, as it does when it is revoked.
func (r *run) stayConnected(ctx context.Context) error {
	for {
		conn, err := r.Conn(ctx)
		if err != nil {
			return err
		}
		select {
		case <-conn.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func captureCommand() *cobra.Command {
	var (
		part string
		unit amount.Unit
	)
	cmd := connected(&cobra.Command{
		Use:   "capture ID",
		Short: "Take all or part of what an authorisation holds",
		Long: `Take all or part of what an authorisation holds, from any terminal of the payee's member. That can be
done once, and releases the rest. What is left comes out of the payee's own credit, and fees are paid
in full. "tollgate void ID" takes nothing. The exit code is 3 if it has timed out or been voided.`,
		Example: "  tollgate capture 2.1:7:1799150400000:019b8a2f6c1e7d34a1c05e9f3b7d2468 --amount 42.50",
		Args:    cobra.ExactArgs(1),
	}, func(r *run) error {
		id, err := client.ParsePaymentID(r.args[0])
		if err != nil {
			return err
		}
		var p client.Payment
		if r.cmd.Flags().Changed("amount") {
			p, err = r.capturePart(id, part, unit)
		} else {
			p, err = r.Capture(r.ctx, id)
		}
		if err != nil {
			return err
		}
		return r.printWanting(p, client.Committed)
	})
	cmd.Flags().StringVar(&part, "amount", "", "the `amount` that the payer is charged, such as 2.50 (default: all)")
	addUnitFlag(cmd, &unit)
	return cmd
}

// capturePart reads the terms first, since an amount's decimals depend on its currency.
func (r *run) capturePart(id client.PaymentID, text string, unit amount.Unit) (client.Payment, error) {
	p, err := r.Explain(r.ctx, id)
	if err != nil || p.State == client.Aborted {
		return p, err
	}
	number, err := amount.Parse(text, p.Detail.Terms.Legs[0].Currency, unit)
	if err != nil {
		return p, fmt.Errorf("--amount: %w", err)
	}
	return r.CapturePart(r.ctx, id, number)
}

func cancelCommand() *cobra.Command {
	return answering(&cobra.Command{
		Use:     "cancel ID",
		Aliases: []string{"void"},
		Short:   "Abort a payment of one's own member, unless it is decided",
		Long: `Abort a payment of one's own member, unless it is decided. An id that was never proposed
can then never be, unless it is called lost. The exit code is 1 if the payment had committed, and 4 if an outage leaves that unknown.`,
		Example: "  tollgate cancel 2.1:7:1799150400000:019b8a2f6c1e7d34a1c05e9f3b7d2468",
		Args:    cobra.ExactArgs(1),
	}, func(r *run) error {
		id, err := client.ParsePaymentID(r.args[0])
		if err != nil {
			return err
		}
		p, err := r.Cancel(r.ctx, id)
		if err != nil {
			return err
		}
		return r.printWanting(p, client.Aborted)
	})
}
