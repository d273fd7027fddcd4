package main

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/base/exactjson"
	"github.com/tollgate-clearing/tollgate/internal/server"
	"github.com/tollgate-clearing/tollgate/internal/server/logqueue"
)

func formatCommand() *cobra.Command {
	var o server.Options
	cmd := &cobra.Command{
		Use:   "format --bundle DIR",
		Short: "Create a server's data folder, once, for a new cluster",
		Long: `Format creates a server's replicas of new, empty shards. Run it once on each
server of a new cluster. If the server has been started already, stop it first.
A server that replaces a lost one needs no format: start it on an empty folder,
and it copies from the others.`,
		Example: "  tollgate format --bundle /etc/tollgate",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
			if err := server.Format(o); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Formatted. Start it with: tollgate server --bundle %s\n", o.Bundle)
			return nil
		},
	}
	bundleFlags(cmd, &o)
	return cmd
}

func serverCommand() *cobra.Command {
	var o server.Options
	var level slog.Level
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "server --bundle DIR",
		Short: "Run one server",
		Long: `Server runs a machine's replicas and witnesses, and a door for terminals. On SIGTERM or
Ctrl-C it hands its leadership and its terminals to others before it stops.
It reads its cluster file every two seconds, and on SIGHUP, which also logs whether all of it is in force.

If its only replica's disk fails, it exits. If it has several, only that one stops, and is tried again
after a pause, or at once on SIGHUP.`,
		Example: "  tollgate server --bundle /etc/tollgate --data /var/lib/tollgate",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			reload := make(chan os.Signal, 1)
			signal.Notify(reload, syscall.SIGHUP)
			o.Reload = reload
			options := &slog.HandlerOptions{Level: level}
			log := logqueue.New(cmd.ErrOrStderr())
			log.Dropped = func(lines int) { o.Log.Warn("the log stalled, and lines were dropped", "lines", lines) }
			cmd.Root().SetErr(log) // for the last words too, which main flushes
			o.Log = slog.New(slog.NewTextHandler(log, options))
			if asJSON {
				o.Log = slog.New(slog.NewJSONHandler(exactjson.Writer(log), options))
			}
			return server.Run(cmd.Context(), o)
		},
	}
	bundleFlags(cmd, &o)
	cmd.Flags().StringVar(&o.SyncMarker, "sync-marker", "", "a memory-backed folder (default: the cluster file's, or /dev/shm)")
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "debug, info, warn or error")
	cmd.Flags().BoolVar(&asJSON, "log-json", false, "write the log as JSON lines")
	trialReleaseFlag(cmd, &o)
	return cmd
}

func bundleFlags(cmd *cobra.Command, o *server.Options) {
	cmd.Flags().StringVar(&o.Bundle, "bundle", "", "the server's folder from tollgate init")
	cmd.Flags().StringVar(&o.Data, "data", "", "the data folder (default: the cluster file's)")
	cobra.CheckErr(cmd.MarkFlagRequired("bundle"))
}
