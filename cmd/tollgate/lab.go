//go:build !release

package main

import (
	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/lab/lossy"
	"github.com/tollgate-clearing/tollgate/internal/server"
)

// These are in the ordinary build. release.go has what a release has in their place.

// A process that the flaky drill starts has its connections on that drill's network.
func init() { cobra.CheckErr(lossy.JoinFromEnv()) }

func demoCommands() []*cobra.Command { return []*cobra.Command{demoCommand()} }

func testingCommands() []*cobra.Command {
	return []*cobra.Command{benchCommand(), drillCommand(), terminalCommand(), floorCommand(), checkCommand(), scriptedCommand()}
}

func trialReleaseFlag(cmd *cobra.Command, o *server.Options) {
	trial := cmd.Flags().Bool("trial-release", false, "for drills: stand in for the next release, whose rules and formats differ")
	cmd.Flags().Lookup("trial-release").Hidden = true
	cmd.PreRun = func(*cobra.Command, []string) {
		if *trial {
			o.Release = version.This.Next()
		}
	}
}
