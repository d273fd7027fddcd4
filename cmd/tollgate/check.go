//go:build !release

package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/exactjson"
	"github.com/tollgate-clearing/tollgate/internal/lab/check"
	"github.com/tollgate-clearing/tollgate/internal/ops/cli"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func checkCommand() *cobra.Command {
	var (
		options  check.Options
		servers  []string
		operator string
		asJSON   bool
	)
	cmd := &cobra.Command{
		Use:   "check FOLDER",
		Short: "Check a recorded history against the five promises",
		Long: `Check reads what clients sent and got back, from every history file under the
folder, and fails if no correct cluster could have answered so. To merge the
records of several machines, copy them into one folder.

With --servers it first adds the cluster's final state to the history. Stop
every client and heal every fault before that.`,
		Example: `  tollgate check run/history
  tollgate check run/history --servers db1:7100,db2:7100 --operator prod-test/operator`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(servers) > 0 {
				if err := readFinalState(cmd.Context(), args[0], servers, operator, options.Stall > 0); err != nil {
					return err
				}
			}
			report, err := check.Run(args[0], options)
			if err != nil {
				return err
			}
			cli.PastMistakes(cmd)
			fmt.Fprintln(cmd.OutOrStdout(), report)
			if asJSON {
				err = exactjson.Encode(cmd.OutOrStdout(), report.Figures())
			}
			if report.Violations > 0 {
				return fmt.Errorf("the history shows %d violations", report.Violations)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.DurationVar(&options.ClockError, "clock-error", 0,
		fmt.Sprintf("the most that two recording machines' clocks differ (default none on one machine, else %v)", check.DefaultClockError))
	flags.DurationVar(&options.Stall, "stall", 0, "the longest that faults can have stopped a shard; without it, nothing counts as late")
	flags.StringSliceVar(&servers, "servers", nil, "doors from which to read the final state")
	flags.StringVar(&operator, "operator", "", "an operator's credentials folder")
	flags.BoolVar(&asJSON, "json", false, "end with the figures as one JSON object")
	cmd.MarkFlagsRequiredTogether("servers", "operator")
	return cmd
}

func readFinalState(ctx context.Context, dir string, servers []string, operator string, timed bool) error {
	config, err := client.LoadCredentials(operator)
	if err != nil {
		return err
	}
	var doors []pb.ClearingClient
	for _, address := range servers {
		conn, err := grpc.NewClient(address, grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithAuthority(client.ServerName))
		if err != nil {
			return fmt.Errorf("reach %s: %w", address, err)
		}
		defer conn.Close()
		doors = append(doors, pb.NewClearingClient(conn))
	}
	return check.Settle(ctx, dir, doors, timed)
}
