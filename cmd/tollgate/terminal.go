//go:build !release

package main

import (
	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/lab/load"
)

func terminalCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "terminal FILE --cluster DIR",
		Short: "Simulate a workload's terminals, which can be told to lie",
		Long: `Simulate a workload's terminals, or one part of them, each with its own
certificate and connection. Open the accounts first, with bench --open-only.

While it runs, type an order and the terminals that it is for, as in
"contradict 1.2 3.1" or "honest all". The orders are:

  crash, reconnect, honest
  vanish, stall, replay, contradict, die-holding, die-waiting, forge`,
		Example: `  tollgate terminal workloads/small.yaml --cluster dev --duration 1h
  tollgate terminal workloads/peak.yaml --cluster prod-test --part 3/16 --collector load0:7000`,
		Args: cobra.ExactArgs(1),
	}
	process := load.Process{Options: load.Options{Part: load.Part{Index: 1, Count: 1}}}
	flags := cmd.Flags()
	loadWorkload := workloadFlags(flags)
	cluster := flags.String("cluster", "", "the folder with the cluster file and the authority")
	flags.Var(&process.Part, "part", "which share of the terminals to host")
	flags.BoolVar(&process.Followers, "followers", false, "connect only to servers that do not lead")
	flags.StringVar(&process.Records, "records", "", "keep the history and the times in this folder")
	flags.StringVar(&process.Collector, "collector", "", "the address of a bench --listen, which gives the start time and receives the records")
	flags.BoolVar(&process.Wait, "wait", false, `wait for the orders "start TIME" and "exit"`)
	flags.StringVar(&process.Profile, "profile", "", "save a CPU profile in this file")
	cobra.CheckErr(cmd.MarkFlagRequired("cluster"))
	cmd.MarkFlagsMutuallyExclusive("collector", "records")

	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		process.Workload, err = loadWorkload(args[0])
		if err != nil {
			return err
		}
		process.Target, err = load.OpenTarget(*cluster)
		if err != nil {
			return err
		}
		defer func() { _ = process.Target.Close() }() // only sockets
		return process.Run(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr())
	}
	return cmd
}
