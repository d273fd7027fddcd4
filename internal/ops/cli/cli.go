// Package cli is the command line for terminals and operators. It reaches a
// cluster only through the public API.
package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
)

// PaymentCommands returns the commands that make and read payments and accounts.
func PaymentCommands() []*cobra.Command {
	return []*cobra.Command{accountCommand(), payCommand(), listenCommand(), voteCommand(), invitersCommand(), confinementCommand(), captureCommand(), holdCommand(), cancelCommand(), paymentCommand(), receiptCommand(), settlementCommand()}
}

// LeaseCommands returns the commands that take leases and write under them.
func LeaseCommands() []*cobra.Command {
	return []*cobra.Command{lockCommand(), holdersCommand(), poolCommand(), maxHoldCommand(), deletePoolCommand(), putCommand(), getCommand(), deleteCommand(), checkTokenCommand()}
}

// OperatorCommands returns the commands that watch and mend a running cluster.
func OperatorCommands() []*cobra.Command {
	return []*cobra.Command{
		contextCommand(), statusCommand(), keysCommand(), topCommand(), slowCommand(), budgetCommand(), consoleCommand(), settleCommand(), auditCommand(), backupCommand(), closeGapCommand(), handOverCommand(),
		drainCommand(), upgradeCommand(), vouchCommand(), actsCommand(), evidenceCommand(), revokeCommand(), memberCommand(), endLeaseCommand(),
	}
}

// Exit codes. A script must tell a payment that did not happen from one that may have.
const (
	exitFailed  = 1 // refused, or a mistake in the command
	exitAborted = 3
	exitUnknown = 4
	exitLost    = 5 // `lock` lost its lease
)

// An exit ends the program with a code of its own.
type exit struct {
	code int
	error
}

// ExitCode returns the exit code for a command's error.
func ExitCode(err error) int {
	if e, ok := errors.AsType[exit](err); ok {
		return e.code
	}
	switch {
	case err == nil:
		return 0
	case errors.Is(err, client.ErrUnknown):
		return exitUnknown
	}
	return exitFailed
}

func family(use, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: use, Short: short,
		Args: cobra.NoArgs, // so that a mistyped subcommand fails
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(commands...)
	return cmd
}
