package cli

import (
	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
)

func invitersCommand() *cobra.Command {
	cmd := connected(&cobra.Command{
		Use:   "inviters",
		Short: "Show or change which members may invite this terminal",
		Long: `Show which members' payments may name this terminal as a voter, signer or holder.
Any other member's proposal is refused, and the terminal never hears of it.`,
		Example: "  tollgate inviters --as 7.1",
		Args:    cobra.NoArgs,
	}, func(r *run) error { return r.printInviters(r.Inviters(r.ctx)) })
	cmd.AddCommand(connected(&cobra.Command{
		Use:     "set MEMBER...",
		Short:   "Let only these members invite this terminal",
		Long:    "Let only these members invite this terminal. Name its own member too, if that member's other terminals invite it.",
		Example: "  tollgate inviters set 7 12 15 --as 7.1",
		Args:    cobra.MinimumNArgs(1),
	}, setInviters), connected(&cobra.Command{
		Use:     "clear",
		Short:   "Let anyone invite this terminal",
		Example: "  tollgate inviters clear --as 7.1",
		Args:    cobra.NoArgs,
	}, func(r *run) error { return r.printInviters(r.LiftInviters(r.ctx)) }))
	return cmd
}

func setInviters(r *run) error {
	members, err := parseAll(r.args, parseMember)
	if err != nil {
		return err
	}
	return r.printInviters(r.SetInviters(r.ctx, members...))
}

func (r *run) printInviters(inviters client.Inviters, err error) error {
	if err != nil {
		return err
	}
	if inviters.Partial {
		r.note("the last change did not reach every shard: make it again")
	}
	if len(inviters.Members) == 0 {
		return r.say(inviters, "anyone may invite %s", r.Self())
	}
	return r.say(inviters, "only these members may invite %s: %s", r.Self(), list(inviters.Members))
}
