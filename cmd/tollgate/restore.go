package main

import (
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// restoreFlags are those of the commands that make a cluster.
func restoreFlags(cmd *cobra.Command, r *provision.Restore) {
	cmd.Flags().StringVar(&r.Backup, "restore", "", "a backup's `folder` to start from")
	cmd.Flags().StringVar(&r.Replaces, "replaces", "", "with --restore: the `folder` of the cluster that ran last, which must have stopped for good")
	cmd.Flags().Uint32Var((*uint32)(&r.Generation), "generation", 0, "with --restore, if that folder is lost: a `number` above that of every cluster restored so far")
}

func sayGeneration(out io.Writer, config *clusterfile.Config) {
	switch r := config.Restore; {
	case r == nil:
	case r.Rehearsal:
		fmt.Fprint(out, "This is a rehearsal, and grants no leases. To replace a cluster, restore with --replaces.\n\n")
	default:
		fmt.Fprintf(out, "This is generation %d, whose fencing tokens are above %d. Write that down: if this\n"+
			"cluster's folder is lost, the next restore must be given a higher generation.\n\n", r.Generation, r.Generation.Floor())
	}
}

func restoreCommand() *cobra.Command {
	var o server.Options
	var from string
	cmd := &cobra.Command{
		Use:   "restore --bundle DIR --from BACKUP",
		Short: "Create a server's data folder from a backup, once, for a new cluster",
		Long: `Restore takes the place of format in a cluster made by tollgate init --restore. Run it
once on each server. It needs the backup's manifest and that server's shard's file.

Whatever happened after the backup was taken is lost. Every lease ends, and no
fencing token is issued twice.

Never run it again for a cluster that has run, which would repeat that cluster's tokens.
If its disks are lost too, make another with tollgate init --restore.`,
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
	cobra.CheckErr(cmd.MarkFlagRequired("from"))
	return cmd
}
