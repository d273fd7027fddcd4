package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/server"
)

func restoreCommand() *cobra.Command {
	var o server.Options
	var from string
	cmd := &cobra.Command{
		Use:   "restore --bundle DIR --from BACKUP",
		Short: "Create a server's data folder from a backup, once, for a new cluster",
		Long: `Restore takes the place of format in a cluster made by tollgate init --restore. Run it
once on each server. It needs the backup's manifest and that server's shard's file.

Whatever happened after the backup was taken is lost. Every lease ends, and no
fencing token is issued twice.`,
		Example: "  tollgate restore --bundle /etc/tollgate --from /backups/monday",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			if err := server.Restore(o, from); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Restored. Start it with: tollgate server --bundle %s\n", o.Bundle)
			return nil
		},
	}
	bundleFlags(cmd, &o)
	cmd.Flags().StringVar(&from, "from", "", "the backup's `folder`")
	cmd.MarkFlagRequired("from")
	return cmd
}
