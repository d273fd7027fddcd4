//go:build !release

package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/base/exactjson"
	"github.com/tollgate-clearing/tollgate/internal/lab/drill"
	"github.com/tollgate-clearing/tollgate/internal/ops/cli"
)

func drillCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drill NAME",
		Short: "Inject faults into a fresh local cluster under load, and check every promise",
		Long: `Start a local cluster, put load on it, inject faults, and check the history.
The exit status is not zero if a promise broke, those about time included, or if the
load itself ran late, which makes the run invalid. A missed target of speed is only reported.

The drills:`,
		Example: "  tollgate drill liars\n  tollgate drill failover --full --json\n  tollgate drill chaos --seed 7 --dir /tmp/chaos-7",
		Args:    cobra.ExactArgs(1),
	}
	for _, d := range drill.All {
		cmd.Long += fmt.Sprintf("\n  %-15s %s", d.Name, d.Summary)
		cmd.ValidArgs = append(cmd.ValidArgs, cobra.CompletionWithDesc(d.Name, d.Summary))
	}
	var options drill.Options
	asJSON := cmd.Flags().Bool("json", false, "end with the figures as one line of JSON")
	cmd.Flags().BoolVar(&options.Full, "full", false, "run at the real size, which needs about 32 cores")
	cmd.Flags().BoolVar(&options.Untimed, "untimed", false, "leave out the promises about time, on a machine that is too busy to keep it")
	cmd.Flags().Uint64Var(&options.Seed, "seed", 1, "chooses the traffic and the random faults")
	cmd.Flags().Float64Var(&options.Rate, "rate", 0, "payments a second, in place of the drill's own")
	machineFlags(cmd, &options.Machines, &options.Doors)
	cmd.Flags().DurationVar(&options.Window, "window", 0, windowUsage)
	cmd.Flags().DurationVar(&options.Apart, "apart", 0, "add this to each round trip between the cluster's sites")
	cmd.Flags().StringVar(&options.Dir, "dir", "", "a new folder in which to keep data, logs and history")
	cmd.Flags().StringVar(&options.OldBinary, "old-binary", "", "for upgrade: an earlier release's `program`, to upgrade from")
	cmd.Flags().StringSliceVar(&options.Attacks, "attacks", nil, "for hostile: make only the attacks with these `names`")
	cmd.Flags().Int64Var(&options.Payments, "payments", 0, "for long-life: make at least this `many`; with --full the default is 100 million")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if _, err := drill.Find(args[0], options); err != nil {
			return err
		}
		cli.PastMistakes(cmd)
		out := cmd.OutOrStdout()
		options.Log = out
		result, err := drill.Run(cmd.Context(), args[0], options)
		if err != nil {
			return err
		}
		if *asJSON {
			err = exactjson.Encode(out, result)
		} else {
			_, err = fmt.Fprintf(out, "\n%s", result)
		}
		return errors.Join(err, result.Err())
	}
	return cmd
}
