package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/ops/cli"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server"
)

// restoreFlags are those of the commands that make a cluster.
func restoreFlags(cmd *cobra.Command, r *provision.Restore) {
	cmd.Flags().StringVar(&r.Backup, "restore", "", "a backup's folder, or the `place` of a cluster's backups and logs, to start from")
	cli.PointFlags(cmd, &r.Key, &r.Until, &r.Cluster)
	cli.CopyHistoryFlag(cmd, &r.History)
	cmd.Flags().StringVar(&r.Replaces, "replaces", "", "with --restore: the `folder` of the cluster that ran last, which must have stopped, and cannot be started again")
	cmd.Flags().Uint32Var((*uint32)(&r.Generation), "generation", 0, "with --restore, if that folder is lost: a `number` above that of every cluster restored so far")
	cmd.Flags().StringVar(&r.Authority, "authority", "", "with --generation: a copy of the old cluster's authority `folder`, so that terminals need not be enrolled again")
	cli.StoppedFlag(cmd, &r.Stopped)
	// With this, a thief of the old authority's key cannot enter the restored cluster; there is nothing to measure. It is off because every
	// terminal must then be enrolled again. Give it when that key may be stolen. See journal/authorities.md.
	cmd.Flags().BoolVar(&r.NewAuthority, "new-authority", false, "with --replaces: shut out every old certificate, as after the theft of the authority's key")
}

func sayGeneration(out io.Writer, folder *provision.Folder) {
	config := folder.Config
	if config.Restore != nil {
		defer fmt.Fprintln(out, folder.DescribeRestore())
	}
	switch r := config.Restore; {
	case r == nil:
	case r.Rehearsal:
		fmt.Fprint(out, "This is a rehearsal, and grants no leases. To replace a cluster, restore with --replaces.\n\n")
	default:
		fmt.Fprintf(out, "This is generation %d, whose fencing tokens are above %d. Write that down: if this\n"+
			"cluster's folder is lost, the next restore must be given a higher generation.\n\n", r.FirstGeneration, r.FirstGeneration.Floor())
		if config.AuthorityID() == config.ID {
			fmt.Fprint(out, "It has a new authority, so every terminal must be enrolled again.\n\n")
		} else {
			fmt.Fprint(out, "It has the old authority, so terminals keep their credentials. They are kept out until tollgate\n"+
				"activate has repeated the revocations since the backup: see its --revoked.\n\n")
		}
		fmt.Fprint(out, "An old server's key can still sign receipts. If one may be in other hands, run tollgate authority revoke-server.\n\n")
	}
}

func restoreCommand() *cobra.Command {
	var o server.Options
	var from, key string
	cmd := &cobra.Command{
		Use:   "restore --bundle DIR",
		Short: "Create a server's data folder from a backup, once, for a new cluster",
		Long: `Restore takes the place of format in a cluster made by tollgate init --restore. Run it
once on each server. Of a backup's folder it needs the manifest and that server's shard's files.
From a place it takes the point that init wrote in the cluster file, and applies logs only if init could not store that.

Whatever happened after that point is lost, and every lease ends. When
every shard is up, run tollgate activate: until then the cluster serves only recent outcomes.`,
		Example: "  tollgate restore --bundle /etc/tollgate --from /backups/monday",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			if err := server.Restore(cmd.Context(), o, from, key); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Restored. Start it with: tollgate server --bundle %s\nWhen every shard is up, run once: tollgate activate\n", o.Bundle)
			return nil
		},
	}
	bundleFlags(cmd, &o)
	cmd.Flags().StringVar(&from, "from", "", "the backup's folder or `place`, if this machine finds it elsewhere than tollgate init did")
	cli.KeyFlag(cmd, &key)
	return cmd
}

func activateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "activate --dir DIR",
		Short: "Let a restored cluster serve, with a new generation of fencing tokens",
		Long: `A restored cluster serves only recent outcomes until it is activated. Activating takes the next generation
from the cluster's folder, records that there, and then gives it to every shard. So no fencing
token is issued twice. Once the cluster has served, its servers cannot be restored and activated again:
replace it with tollgate recover.

It first revokes again everyone who is known to have been revoked, from the register that the
servers kept with the backups or the archive. Each server also lists them in revoked.txt in its data
folder. Name copies of all that survive with --revoked, or an empty file. Until you do, terminals that
were enrolled before the restore are kept out.

The aborts and paid orders in later.jsonl bind the cluster. If there are any, one that was restored to a
point before version 4 is upgraded to that, for good, and every server must be up.

Leases are granted only once those from before the restore must have ended, which takes max_lease.

Every shard must be up. If it fails, run it again, which takes another generation.
Use the folder itself, and never an older copy of it.`,
		Example: "  tollgate activate --dir prod2",
		Args:    cobra.NoArgs,
	}
	dir := folderFlag(cmd)
	as := cmd.Flags().String("as", "0.1", "an `operator` enrolled in the folder")
	revoked := cmd.Flags().StringArray("revoked", nil, "a `file` that lists who had been revoked when the last cluster stopped, one to a line; may be repeated")
	// This is off by default, since an id that was told "aborted" could then commit. It keeps the way back to an earlier
	// release, and lets such a point be activated with a server down. See journal/recorded-answers.md.
	keep := cmd.Flags().Bool("keep-version", false, "upgrade nothing, and let no answer in later.jsonl bind")
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "how long to keep trying each step")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		operators, err := provision.ParseTerminals([]string{*as})
		if err != nil {
			return err
		}
		if len(operators) != 1 {
			return errors.New("--as names several operators: name one")
		}
		return provision.Change(cmd.Context(), *dir, func(folder *provision.Folder) error {
			if len(*revoked) > 0 {
				if err := folder.AddRevoked(*revoked...); err != nil {
					return err
				}
			}
			admits := folder.Admits()
			folder.StepTimeout = max(*timeout, time.Nanosecond)
			folder.KeepsVersion = *keep
			generation, err := folder.Activate(cmd.Context(), operators[0])
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The cluster is at generation %d, whose fencing tokens are above %d.\n"+
				"Write that down, and back the folder up again.\n", generation, generation.Floor())
			if !admits {
				fmt.Fprintln(cmd.OutOrStdout(), "Terminals from before the restore are kept out, unless you have run this with --revoked since.")
			}
			return nil
		})
	}
	return cmd
}
