package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/cli"
	"github.com/tollgate-clearing/tollgate/internal/ops/export"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/archive"
)

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export FROM TO",
		Short: "Write sealed history as Parquet, without touching the cluster",
		Long: `Write sealed history as Parquet files, in the folders postings and payments under TO.

FROM is the address of one of the archive's places or, with --shard, a replica's history folder.
Each segment is verified first. Those that TO has already are skipped, so run it again for what is new.
It prints the times through which each shard's postings and payments are complete, and keeps them in TO/complete.jsonl.`,
		Example: `  tollgate export tollgate-cluster/archive parquet
  tollgate export 's3://ledger/history?region=eu-west-1' parquet
  tollgate export /var/lib/tollgate/4/history parquet --shard 1`,
		Args: cobra.ExactArgs(2),
	}
	cluster := cmd.Flags().String("cluster-id", "", "whose history to export, if the archive has that of several clusters, or the cluster has been replaced")
	shard := cmd.Flags().Uint16("shard", 0, "the shard whose history folder FROM is")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		from, err := archive.Open(args[0])
		if err != nil {
			return err
		}
		objects, err := from.List(cmd.Context())
		if err != nil {
			return err
		}
		var parts []export.Part
		if cmd.Flags().Changed("shard") {
			parts, err = export.InFolder(objects, domain.ShardID(*shard))
			if err == nil {
				err = export.CheckShard(from, domain.ShardID(*shard), presentOr(*cluster))
			}
			var inherited uint64
			if err == nil {
				inherited, err = export.Inherited(cmd.Context(), from, parts, args[1])
			}
			parts = slices.DeleteFunc(parts, func(p export.Part) bool { return p.Number <= inherited })
			if err == nil {
				err = export.CheckNoGap(parts, inherited+1, args[1])
			}
		} else {
			parts, err = export.InArchive(objects, *cluster)
		}
		if err == nil {
			err = export.CheckNoneLater(parts, !cmd.Flags().Changed("shard"), args[1])
		}
		if err != nil {
			return fmt.Errorf("%s: %w", from, err)
		}
		err = export.MendNulls(args[1], func(path string) { fmt.Fprintf(cmd.ErrOrStderr(), "%s is written again, with exact nulls\n", path) })
		if err != nil {
			return err
		}
		fresh := 0
		err = export.All(cmd.Context(), parts, from, args[1], func(part export.Part) {
			fresh++
			fmt.Fprintf(cmd.ErrOrStderr(), "shard %d, segment %d\n", part.Shard, part.Number)
		})
		if err != nil {
			return err
		}
		if err := export.Sync(args[1]); err != nil {
			return err
		}
		reaches, err := export.StoreReach(args[1])
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Exported %d segments to %s, which had %d already.\n", fresh, args[1], len(parts)-fresh)
		for _, reach := range reaches {
			fmt.Fprintln(cmd.ErrOrStderr(), reach)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "It has no segment of a shard that is not listed. The list is kept in %s.\n", filepath.Join(args[1], export.ReachFile))
		return nil
	}
	return cmd
}

// presentOr refuses the data folder of a cluster that has been replaced, unless that is the one asked for. Its segments may have been given up.
func presentOr(wanted string) func(id, dataFolder string) error {
	return func(id, dataFolder string) error {
		if id == wanted {
			return nil
		}
		if wanted != "" {
			return fmt.Errorf("it is the history of cluster %s, and not of %s", id, wanted)
		}
		around := filepath.Join(dataFolder, "..", "..", "..") // where a cluster on one machine has its folder
		if err := cmp.Or(cli.CheckPresent(id), provision.CheckPresent(around, id)); err != nil {
			return fmt.Errorf("it may have payments that a restore gave up, so give --cluster-id %s if you want those: %w", id, err)
		}
		return nil
	}
}
