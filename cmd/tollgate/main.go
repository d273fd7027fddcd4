// Command tollgate runs, operates, uses and tests a Tollgate cluster.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/base/printable"
	"github.com/tollgate-clearing/tollgate/internal/ops/cli"
	"github.com/tollgate-clearing/tollgate/internal/server/logqueue"
)

// flushLogWithin is how long a server that has stopped waits for its log, which may be on the disk that failed.
const flushLogWithin = 5 * time.Second

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A closed pipe is a failure to print, with its exit code. The signal is not ignored, since a lock's command would inherit that.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	// Results, errors and logs may all hold text that a terminal wrote.
	root := rootCommand()
	root.SetOut(printable.Writer(os.Stdout))
	root.SetErr(printable.Writer(os.Stderr))
	cmd, err := root.ExecuteContextC(ctx)
	stop()
	if err != nil && err != cli.ErrReaderGone { // and not errors.Is, since another failure may be joined to it
		cli.PrintMistake(cmd, os.Args[1:], err)
		fmt.Fprintln(root.ErrOrStderr(), "tollgate:", err)
	}
	if log, ok := root.ErrOrStderr().(*logqueue.Writer); ok {
		log.Flush(flushLogWithin)
	}
	if err != nil {
		os.Exit(cli.ExitCode(err))
	}
}

func rootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false // help lists them in the order in which one meets them
	root := &cobra.Command{
		Use:           "tollgate",
		Short:         "Commit and locking for payments among untrusted terminals",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(explainFlag)
	group := func(title string, commands ...*cobra.Command) {
		if len(commands) == 0 {
			return
		}
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, c := range commands {
			c.GroupID = title
		}
		root.AddCommand(commands...)
	}
	group("Start here", append(demoCommands(), upCommand(), cli.VersionCommand())...)
	group("Payments", cli.PaymentCommands()...)
	group("Leases", cli.LeaseCommands()...)
	group("Deploying", initCommand(), formatCommand(), serverCommand(), requestCommand(), enrolCommand(), renewCommand(), authorityCommand(), moveCommand(), machineCommand(), growCommand(), publishCommand(), advertiseCommand())
	group("After a disaster", cli.RecoverCommand(), cli.SalvageCommand(), cli.MirrorCommand(), restoreCommand(), activateCommand())
	group("Operating", append(cli.OperatorCommands(), cli.ChangesCommand(), exportCommand())...)
	group("Testing", testingCommands()...)
	makeFlagsStrict(root)
	return root
}
