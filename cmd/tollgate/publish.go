package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/rearrange"
)

func publishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "publish",
		Short: "Give every server the settings in the folder's cluster file",
		Long: `Edit cluster.yaml in the cluster's folder, and then run this. It needs the authority, and a leader in shard 0.
Limits take effect at once, and a server that is down takes them when it is back. "tollgate status" names any setting that waits for a restart.

It overrules what has been edited in bundles, but for each server's addresses, site and folders.`,
		Example: "  tollgate publish --dir prod",
		Args:    cobra.NoArgs,
	}
	dir := folderFlag(cmd)
	as := cmd.Flags().String("as", "0.1", "an `operator` who is enrolled in --dir")
	overwrite := cmd.Flags().Bool("overwrite", false, "replace settings that another copy of the folder has published")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		s := &rearrange.Spread{Dir: *dir, Out: cmd.OutOrStdout()}
		var changed []string
		err := provision.Change(cmd.Context(), *dir, func(folder *provision.Folder) (err error) {
			s.Servers, err = serversOf(folder, *as)
			if err == nil {
				changed, err = s.PublishSettings(cmd.Context(), folder, *overwrite)
			}
			return err
		})
		if err == nil {
			err = s.AwaitFile(cmd.Context())
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(s.Out, "Every server that answers has edition %d.\n", s.Config.Published.Edition)
		waiting := s.Config.NeedRestart(changed)
		if changed != nil {
			fmt.Fprintf(s.Out, "Changed: %s.\n", strings.Join(changed, ", "))
		}
		if waiting != nil {
			fmt.Fprintf(s.Out, "Restart the servers one at a time, for: %s.\n", strings.Join(waiting, ", "))
		}
		return nil
	}
	return cmd
}
