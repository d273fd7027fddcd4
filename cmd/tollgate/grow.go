package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func growCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "grow --shards N",
		Short: "Split shards, while payments go on",
		Long: `Add shards, each of which takes half of an older one's accounts, with their history and leases. Double the number
to keep them even. They are placed on the servers that hold least, so run "tollgate machine add" first.

A new shard copies its parent while that works. The parent then pauses for a moment, and calls wait. Clients need
do nothing, unless they fix the number of shards or are reading a list. Shards cannot be merged again.

If it is cut short, run it again.`,
		Example: "  tollgate grow --shards 16 --plan\n  tollgate grow --shards 16",
		Args:    cobra.NoArgs,
	}
	newSpread, onlyPlan := spreadFlags(cmd)
	shards := cmd.Flags().Int("shards", 0, "how many the cluster is to have in all")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		s, unenrolled, err := newSpread()
		if err != nil {
			return err
		}
		if *shards == 0 {
			return fmt.Errorf("give --shards: the cluster file lists %d, of which %d are unborn", s.Config.Shards(), s.Config.Unborn)
		}
		if err := s.PlanGrowth(*shards); err != nil || *onlyPlan {
			return err
		}
		if unenrolled != nil {
			return unenrolled
		}
		return s.Grow(cmd.Context(), *shards)
	}
	return cmd
}
