//go:build !release

package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/lab/scripted"
)

func scriptedCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "puppet CLUSTER HISTORY",
		Short:  "Send what a drill says to, from a process that it can freeze or kill",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return scripted.Serve(cmd.Context(), args[0], args[1], os.Stdin, os.Stdout)
		},
	}
}
