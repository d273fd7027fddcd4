//go:build release

package main

import (
	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/server"
)

// A release runs on machines that hold money. So it has no terminals that lie, no
// way to damage a server, and no way to run the trial version's wrong rules.

func demoCommands() []*cobra.Command { return nil }

func testingCommands() []*cobra.Command { return nil }

func trialReleaseFlag(*cobra.Command, *server.Options) {}
