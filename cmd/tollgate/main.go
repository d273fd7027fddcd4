// Command tollgate runs, operates, uses and tests a Tollgate cluster.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "tollgate:", err)
		os.Exit(cli.ExitCode(err))
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "tollgate",
		Short:         "Commit and locking for payments among untrusted terminals",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(initCommand(), enrolCommand(), renewCommand(), moveCommand(), upCommand(), formatCommand(), restoreCommand(), serverCommand())
	root.AddCommand(benchCommand(), terminalCommand(), checkCommand(), puppetCommand(), drillCommand(), demoCommand())
	cli.AddCommands(root)
	return root
}
