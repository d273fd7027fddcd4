package main

import (
	"context"
	"fmt"
	"os/exec"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/rearrange"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func machineCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "machine", Short: "Add servers, spread the shards over them, or remove them, while the cluster runs"}
	cmd.AddCommand(addMachineCommand(), spreadCommand(), removeMachineCommand())
	return cmd
}

func addMachineCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add HOST[=SITE]",
		Short: "Add a door, or a server to move replicas and witnesses to",
		Long: `Make the bundle of a new server, which joins as soon as it is started. It holds nothing until "tollgate machine spread" or "tollgate move" gives it something.

With --door-only it never does, and its certificate lets it do only what a door does. Terminals then keep to
such doors. A door is still trusted to say who its callers are: whoever has its key can act as any terminal.`,
		Example: "  tollgate machine add door3=north --door-only\n  tollgate machine add db7=east",
		Args:    cobra.ExactArgs(1),
	}
	change := authorityFlags(cmd)
	doorOnly := cmd.Flags().Bool("door-only", false, "it is to be only a door")
	port := cmd.Flags().Int("port", 0, "the first of its three ports (default: the next on its host)")
	as := cmd.Flags().String("as", "0.1", "an `operator` who is enrolled in --dir")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return change(func(folder *provision.Folder) error {
			catchUp(cmd, folder, *as)
			add := folder.AddServer
			if *doorOnly {
				add = folder.AddDoor
			}
			id, err := add(clusterfile.ParseHost(args[0]), *port)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), `Server %d is added, at %s. Next:
  Copy %s to its host and run "tollgate server" there. Do not format.
%s`, id, folder.Config.Server(id).Door, folder.Bundle(id), howOthersHear(folder.Config))
			return nil
		})
	}
	return cmd
}

// howOthersHear says what is left to do after a change of addresses, which a command does not publish.
func howOthersHear(config *clusterfile.Config) string {
	switch {
	case config.FromFiles:
		return "  Copy " + clusterfile.FileName + " to every other server's bundle. They need no restart.\n"
	case config.Published.Edition == 0:
		return "  It tells the others itself. Only before version 4 must you copy " + clusterfile.FileName + " to their bundles.\n"
	}
	return "  It tells the others itself.\n"
}

func spreadCommand() *cobra.Command {
	cmd := spreading(&cobra.Command{
		Use:   "spread",
		Short: "Share the shards evenly among the servers, after adding some",
		Long: `Move replicas and witnesses until every group of servers has as many shards, while payments go on. A group has
a server for each of a shard's replicas, in different sites, so add three at a time. Once there are two groups,
--add-witnesses gives witnesses to the shards that have none.

It prints its plan, and works in rounds. Each is published through shard 0,
and waits until every shard is whole again. If it is cut short, run it again.`,
		Example: "  tollgate machine spread --plan\n  tollgate machine spread",
		Args:    cobra.NoArgs,
	})
	cmd.Flags().Bool("add-witnesses", false, "give witnesses to shards that have none; the cluster then needs twice as many servers as replicas, for good")
	return cmd
}

func removeMachineCommand() *cobra.Command {
	return spreading(&cobra.Command{
		Use:   "remove SERVER...",
		Short: "Move what some servers hold to the others, and remove them",
		Long: `Move the servers' replicas and witnesses away, as "tollgate machine spread" does, and remove them.
They may be down. The others then refuse them, and their numbers are not used again.

Their receipts stay good. If a key is out of your hands, also run "tollgate authority revoke-server".`,
		Example: "  tollgate machine remove 9\n  tollgate machine remove 4 5 6",
		Args:    cobra.MinimumNArgs(1),
	})
}

// spreadFlags gives a command the flags for a rearrangement. The one that open returns cannot reach the servers if its operator is unenrolled.
func spreadFlags(cmd *cobra.Command) (open func() (s *rearrange.Spread, unenrolled, _ error), onlyPlan *bool) {
	dir := folderFlag(cmd)
	as := cmd.Flags().String("as", "0.1", "an `operator` who is enrolled in --dir")
	onlyPlan = cmd.Flags().Bool("plan", false, "print the plan, and change nothing")
	copier := cmd.Flags().String("copy", "", "a shell `command` that copies cluster.yaml to every server's bundle, which is needed only before version 4, or with from_files")
	return func() (*rearrange.Spread, error, error) {
		folder, err := provision.OpenWithoutAuthority(*dir)
		if err != nil {
			return nil, nil, err
		}
		s := &rearrange.Spread{Dir: *dir, Out: cmd.OutOrStdout(), Copy: copyBy(cmd, *copier)}
		s.Config = folder.Config
		servers, unenrolled := serversOf(folder, *as)
		s.Operator = servers.Operator
		if unenrolled != nil && folder.Config.Published.Edition > 0 {
			return nil, nil, unenrolled
		}
		_, err = s.Fetch(cmd.Context())
		return s, unenrolled, err
	}, onlyPlan
}

// spreading has a command spread the shards over all but the servers that it names, and then remove those.
func spreading(cmd *cobra.Command) *cobra.Command {
	newSpread, onlyPlan := spreadFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, unenrolled, err := newSpread()
		if err != nil {
			return err
		}
		s.AddWitnesses, _ = cmd.Flags().GetBool("add-witnesses") // remove has no such flag
		named, err := parseLeaving(s.Config, args)
		if err != nil {
			return err
		}
		s.Leaving = slices.DeleteFunc(slices.Clone(named), func(id domain.MachineID) bool { return s.Config.Server(id).Removed })
		// A server that holds nothing by the folder's file may still have what no other has copied yet.
		if len(args) == 0 || slices.ContainsFunc(s.Leaving, func(id domain.MachineID) bool { return !s.Config.Server(id).DoorOnly }) {
			if unenrolled != nil {
				return unenrolled
			}
			target, err := s.Plan(cmd.Context())
			if err == nil && !*onlyPlan {
				err = s.Run(cmd.Context(), target)
			}
			if err != nil {
				return err
			}
			warnOfWeakSpot(cmd, s.Config)
		} else if *onlyPlan {
			fmt.Fprintln(s.Out, "Nothing needs to move.")
		}
		if len(args) == 0 || *onlyPlan {
			return nil
		}
		return removeLeaving(cmd, s, unenrolled, named)
	}
	return cmd
}

// parseLeaving takes a server that the folder has removed already, since that file may not have been copied.
func parseLeaving(config *clusterfile.Config, args []string) (named []domain.MachineID, _ error) {
	for _, arg := range args {
		id, err := parseServerID(arg)
		if err != nil {
			return nil, err
		}
		if id == 0 || int(id) > len(config.Servers) {
			return nil, config.Known(id)
		}
		if !slices.Contains(named, id) {
			named = append(named, id)
		}
	}
	return named, nil
}

func copyBy(cmd *cobra.Command, line string) func(context.Context) error {
	return func(ctx context.Context) error {
		if line == "" {
			return nil
		}
		shell := exec.CommandContext(ctx, "sh", "-c", line)
		shell.Stdout, shell.Stderr = cmd.ErrOrStderr(), cmd.ErrOrStderr()
		if err := shell.Run(); err != nil {
			return fmt.Errorf("the folder has been changed, but --copy failed (%v): copy %s yourself, or mend that and run this again", err, clusterfile.FileName)
		}
		return nil
	}
}

func removeLeaving(cmd *cobra.Command, s *rearrange.Spread, unenrolled error, named []domain.MachineID) error {
	if err := s.Change(cmd.Context(), func(folder *provision.Folder) error { return folder.Remove(s.Leaving...) }); err != nil {
		return err
	}
	if cmd.Flags().Changed("copy") || s.Publishes() {
		if unenrolled != nil {
			return unenrolled
		}
		if err := s.AwaitFile(cmd.Context()); err != nil {
			return err
		}
	}
	for _, id := range named {
		fmt.Fprintf(s.Out, "Server %d is removed. ", id)
	}
	if s.Publishes() {
		fmt.Fprintln(s.Out, "Next:\n  Nothing need be copied. A removed server sends its terminals elsewhere and stops.")
		return nil
	}
	fmt.Fprintf(s.Out, `Next:
  Copy %s to every bundle, unless --copy has. A removed server sends its terminals elsewhere and stops. The others need no restart.
`, clusterfile.FileName)
	return nil
}
