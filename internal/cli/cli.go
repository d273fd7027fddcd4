// Package cli is the command line for terminals and operators. It reaches a
// cluster only through the public API.
package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
)

// AddCommands adds the commands to root, in groups for its help.
func AddCommands(root *cobra.Command) {
	group := func(id, title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: id, Title: title})
		for _, c := range commands {
			c.GroupID = id
			root.AddCommand(c)
		}
	}
	group("payments", "Payments:",
		payCommand(), listenCommand(), voteCommand(), cancelCommand(), paymentCommand(), accountCommand())
	group("leases", "Leases:",
		lockCommand(), holdersCommand(), poolCommand(), putCommand(), getCommand(), checkTokenCommand())
	group("operating", "Operating:",
		statusCommand(), consoleCommand(), handOverCommand(), drainCommand(), vouchCommand(),
		evidenceCommand(), revokeCommand(), endLeaseCommand(), auditCommand(), backupCommand(), contextCommand())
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
