package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

// VersionCommand returns the command that describes this program.
func VersionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "version",
		Short:   "Show this program's release, and the versions of the rules that it has",
		Example: "  tollgate version",
		Args:    cobra.NoArgs,
	}
	p := addPrinter(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		r := version.This
		return p.say(object{"release": r.Name, "oldest_version": r.Oldest, "newest_version": r.Newest},
			"tollgate %s, for clusters at version %s", r.Name, list(r.Versions()))
	}
	return cmd
}

func upgradeCommand() *cobra.Command {
	return family("upgrade", "Finish an upgrade, once every server runs the new release", connected(&cobra.Command{
		Use:   "finish",
		Short: "Raise the cluster to the newest version that its servers have",
		Long: `A new release goes on applying the old version's rules, so that the old release can come back,
unless that is the first. Finishing switches every shard to the new rules, for good. Every server must be up.
It returns when no server needs the old rules any more, and the next release may be installed.`,
		Example: "  tollgate upgrade finish",
		Args:    cobra.NoArgs,
	}, finishUpgrade))
}

func finishUpgrade(r *run) error {
	status, err := r.clusterStatus()
	if err != nil {
		return err
	}
	newest := status.versions().Newest
	if newest == 0 {
		return fmt.Errorf("no server said which release it runs: see tollgate status")
	}
	if err := r.Upgrade(r.ctx, newest); err != nil {
		return err
	}
	for status.Up < len(status.Servers) || status.versions().OldestNeeded != newest {
		if r.ctx.Err() != nil {
			return exit{exitUnknown, fmt.Errorf("the cluster is at version %v, but not every server has let go of the one before (%w): run this again",
				version.Number(newest), context.Cause(r.ctx))}
		}
		time.Sleep(100 * time.Millisecond)
		status, err = r.clusterStatus()
		if err != nil {
			return err
		}
	}
	return r.say(object{"version": newest}, "every server is at version %v, and the next release may be installed", version.Number(newest))
}

// versions sums up the servers that answered: the highest of their versions, and the oldest that any needs.
func (s *clusterStatus) versions() (all client.Versions) {
	for _, server := range s.Servers {
		if v := server.Versions; v.Current != 0 {
			all.Newest = max(all.Newest, v.Newest)
			all.Current = max(all.Current, v.Current)
			all.OldestNeeded = min(cmp.Or(all.OldestNeeded, v.OldestNeeded), v.OldestNeeded)
		}
	}
	return all
}

// upgradeAdvice says how far an upgrade has come. It is empty if none is under way.
func (s *clusterStatus) upgradeAdvice() string {
	all := s.versions()
	var waiting []uint32
	for _, server := range s.Servers {
		if server.Versions.Newest != all.Newest {
			waiting = append(waiting, server.Server)
		}
	}
	switch newest := version.Number(all.Newest); {
	case all.OldestNeeded == all.Newest:
		return ""
	case all.Current == all.Newest:
		return fmt.Sprintf("The upgrade to version %v is being finished. Install no newer release yet.", newest)
	case len(waiting) > 0:
		return fmt.Sprintf("An upgrade to version %v is under way. Start the new release on server %s.", newest, list(waiting))
	default:
		return fmt.Sprintf("Every server has version %v. When you are sure of the release, run: tollgate upgrade finish", newest)
	}
}
