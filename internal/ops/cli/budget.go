package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
)

// budgetFigures are the parts of a budget, as flags and as columns.
var budgetFigures = []struct {
	flag, heading, help string
	in                  func(*client.Budget) *uint64
}{
	{"payments", "PAYMENTS", "proposals, counted in small payments", func(b *client.Budget) *uint64 { return &b.Payments }},
	{"other-work", "OTHER WORK", "reads, acquisitions and writes, counted likewise", func(b *client.Budget) *uint64 { return &b.OtherWork }},
	{"kept-bytes", "KEPT BYTES", "bytes left on disk by calls that commit nothing", func(b *client.Budget) *uint64 { return &b.KeptBytes }},
	{"terminal-kept-bytes", "BY A TERMINAL", "kept bytes, for each terminal", func(b *client.Budget) *uint64 { return &b.TerminalKeptBytes }},
	{"gateway-kept-bytes", "BY A GATEWAY", "kept bytes, for each gateway", func(b *client.Budget) *uint64 { return &b.GatewayKeptBytes }},
}

func budgetCommand() *cobra.Command {
	cmd := connected(&cobra.Command{
		Use:   "budget",
		Short: "Show or change what members may use",
		Long: `Show what a member may use of each shard in a second: by default, all together, and
for each member that has a budget of its own. A star marks what an operator has set.
The rest comes from the default, and then from the cluster file.`,
		Example: "  tollgate budget",
		Args:    cobra.NoArgs,
	}, showBudgets)
	cmd.AddCommand(setBudgetCommand(), connected(&cobra.Command{
		Use:     "clear default|total|MEMBER",
		Short:   "Take back all that has been set for a budget",
		Example: "  tollgate budget clear 7",
		Args:    cobra.ExactArgs(1),
	}, func(r *run) error { return r.setBudget(client.Budget{}) }))
	return cmd
}

func setBudgetCommand() *cobra.Command {
	var given client.Budget
	cmd := connected(&cobra.Command{
		Use:   "set default|total|MEMBER",
		Short: "Change a budget on every shard, at once",
		Long: `Change some figures of a budget, and keep the rest. Each is for one shard and one second.
The change overrides the cluster file, and outlasts restarts. While a shard is down it
takes effect on the others, and the command fails: run it again when the shard is back.`,
		Example: `  tollgate budget set 7 --payments 100 --other-work 100
  tollgate budget set total --kept-bytes 8000000`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		budgets, err := r.Budgets(r.ctx)
		if err != nil {
			return err
		}
		next := budgets.Of(client.BudgetScope(r.args[0])).Set
		for _, figure := range budgetFigures {
			if n := *figure.in(&given); n > 0 {
				*figure.in(&next) = n
			} else if r.cmd.Flags().Changed(figure.flag) {
				return fmt.Errorf("--%s is 0: give at least 1, or use tollgate budget clear, or tollgate revoke", figure.flag)
			}
		}
		if given == (client.Budget{}) {
			return errors.New("nothing to set: give a figure, such as --payments 100")
		}
		return r.setBudget(next)
	})
	for _, figure := range budgetFigures {
		cmd.Flags().Uint64Var(figure.in(&given), figure.flag, 0, figure.help)
	}
	return cmd
}

func (r *run) setBudget(budget client.Budget) error {
	if err := r.SetBudget(r.ctx, client.BudgetScope(r.args[0]), budget); err != nil {
		return err
	}
	return unprinted(showBudgets(r))
}

func showBudgets(r *run) error {
	budgets, err := r.Budgets(r.ctx)
	if err != nil {
		return err
	}
	budgets.Scopes = slices.DeleteFunc(budgets.Scopes, func(b client.ScopedBudget) bool {
		return b.Set == client.Budget{} && !b.Partial && b.Scope != client.DefaultBudget && b.Scope != client.TotalBudget
	})
	if len(budgets.SilentShards) > 0 {
		r.note("shard %s did not answer, and may have other budgets", list(budgets.SilentShards))
	}
	for _, b := range budgets.Scopes {
		if b.Partial {
			r.note("the last change to budget %s did not reach every shard: make it again", b.Scope)
		}
	}
	return r.print(budgets, func(w io.Writer) {
		fmt.Fprint(w, "FOR")
		for _, figure := range budgetFigures {
			fmt.Fprint(w, "\t", figure.heading)
		}
		for _, b := range budgets.Scopes {
			fmt.Fprint(w, "\n", b.Scope)
			for _, figure := range budgetFigures {
				fmt.Fprint(w, "\t", budgetCell(*figure.in(&b.InEffect), *figure.in(&b.Set)))
			}
		}
		fmt.Fprintln(w)
	})
}

func budgetCell(inEffect, set uint64) string {
	switch {
	case inEffect == 0:
		return "-"
	case set != 0:
		return fmt.Sprint(inEffect, "*")
	}
	return fmt.Sprint(inEffect)
}
