package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
)

func voteCommand() *cobra.Command {
	var noWait bool
	cmd := connected(&cobra.Command{
		Use:   "vote ID yes|no",
		Short: "Vote on a payment and wait for its outcome",
		Long: `Vote on a payment and wait for its outcome. "tollgate payment why ID" shows its terms.
The exit code is 3 if the payment aborts in spite of a yes.`,
		Example: "  tollgate vote 2.1:7:019b8a2f6c1e7d34a1c05e9f3b7d2468 yes",
		Args:    cobra.ExactArgs(2),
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
		p, err := r.Explain(r.ctx, id)
		if err != nil {
			return err
		}
		vote := r.Vote
		if noWait {
			vote = r.Cast
		}
		if p, err = vote(r.ctx, id, p.Detail.Digest, yes); err != nil {
			return err
		}
		if yes {
			return r.printWanting(p, client.Committed)
		}
		return r.printWanting(p, client.Aborted)
	})
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "return once the vote is logged")
	return cmd
}

func parseVote(s string) (bool, error) {
	if s != "yes" && s != "no" {
		return false, fmt.Errorf("%q is not a vote: write yes or no", s)
	}
	return s == "yes", nil
}

func listenCommand() *cobra.Command {
	var vote string
	cmd := configured(&cobra.Command{
		Use:   "listen",
		Short: "Show a terminal's invitations as they come, and perhaps answer them",
		Long: `Show a terminal's invitations as they come, until interrupted. At each server only a
terminal's newest listener is invited, so this may take them from a program that is running as it.`,
		Example: `  tollgate listen --as 1.1
  tollgate listen --as 1.1 --vote yes`,
		Args: cobra.NoArgs,
	}, func(r *run) error {
		yes, err := parseVote(vote)
		if vote != "" && err != nil {
			return err
		}
		r.config.Vote = func(_ context.Context, i client.Invitation) (bool, error) {
			r.say(object{"invitation": i}, "invited %s: %s", i.ID, summary(i.Terms))
			if vote == "" {
				return false, errors.New("left for a person to answer")
			}
			return yes, nil
		}
		r.config.Outcome = func(_ client.Invitation, p client.Payment) { r.say(object{"outcome": p}, "%s", headline(p)) }
		if err := r.connect(r.ctx); err != nil {
			return err
		}
		r.note("listening as %s", r.Self())
		<-r.cmd.Context().Done()
		return nil
	})
	cmd.Flags().StringVar(&vote, "vote", "", "answer every invitation with yes or no")
	cmd.RegisterFlagCompletionFunc("vote", cobra.FixedCompletions([]string{"yes", "no"}, cobra.ShellCompDirectiveNoFileComp))
	return cmd
}

func cancelCommand() *cobra.Command {
	return connected(&cobra.Command{
		Use:   "cancel ID",
		Short: "Abort one's own payment, unless it is decided",
		Long: `Abort one's own payment, unless it is decided. An id that was never proposed can
then never be. The exit code is 1 if the payment had committed.`,
		Example: "  tollgate cancel 2.1:7:019b8a2f6c1e7d34a1c05e9f3b7d2468",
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
