package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/ops/cli"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a lasting cluster on this machine",
		Long: `Run a cluster on this machine until Ctrl-C, each server a process of its own.

The first run makes the cluster's folder. Later runs restart from it, with all its data.
If the first is cut short, the next finishes its work.

With --restore alone it is a rehearsal, which grants no leases. With --replaces
or --generation too, the restored cluster is activated. After --replaces the earlier terminals
are let in too, if a register shows who was revoked, and no lost act is listed.`,
		Example: "  tollgate up\n  tollgate up --dir big --shards 16 --machines 6 --port 8100",
		Args:    cobra.NoArgs,
	}
	options := localcluster.Options{Admits: true}
	dir := folderFlag(cmd)
	cmd.Flags().IntVar(&options.Shards, "shards", 4, "how many shards")
	cmd.Flags().IntVar(&options.Replicas, "replicas", 3, "servers for each shard: 1, 3 or 5")
	machineFlags(cmd, &options.Machines, &options.Doors)
	cmd.Flags().IntVar(&options.Port, "port", clusterfile.DefaultPort, "the first port, or 0 for any that are free")
	backups := backupFlags(cmd.Flags())
	restoreFlags(cmd, &options.Restore)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		options.Dir = *dir
		for _, flag := range []string{"shards", "replicas", "machines", "doors", "port", "backups", "encrypt-to", "restore", "replaces", "generation", "authority", "new-authority", "until", "cluster-id", "copy-history", "stopped"} {
			if cmd.Flags().Changed(flag) && provision.Exists(*dir) && !localcluster.Unfinished(*dir) {
				return fmt.Errorf("%s holds a cluster already: leave out --%s to restart it, or name another --dir", *dir, flag)
			}
		}
		if provision.Exists(*dir) && localcluster.Unfinished(*dir) {
			fmt.Fprintf(cmd.ErrOrStderr(), "The first run in %s was cut short. This one finishes it, with the size and the generation that it chose.\n", *dir)
		}
		options.Backups, err = backups(true)
		if err != nil {
			return err
		}
		restore := &options.Restore
		restore.Rehearsal = restore.Backup != "" && restore.Replaces == "" && restore.Generation == 0
		c, err := localcluster.Start(cmd.Context(), options)
		if err != nil {
			return err
		}
		c.HangUp()
		out := cmd.OutOrStdout()
		fmt.Fprintf(out, "%d shards on %d servers are up, with their data and logs in %s.\n", c.Topology.Shards(), len(c.Servers()), c.Dir)
		sayGeneration(out, c.Folder)
		context := "local"
		if c.Config.Rehearsal() {
			context = "" // it has the real cluster's accounts, so a command that reached it by mistake would look right
		}
		defer suggest(out, context, c.Dir, []string{
			"status",
			"enrol 1.1 --dir " + c.Dir,
			"account open 7 --owner 1 --currency EUR --balance 10.00",
			"account open 8 --owner 2 --currency EUR",
			"pay --as 1.1 --from 7 --to 8 --amount 2.50 --currency EUR",
		})()
		fmt.Fprintln(out, "Ctrl-C stops the servers and keeps their data.")
		<-cmd.Context().Done()
		return errors.Join(c.Crashes(), c.Close())
	}
	return cmd
}

// suggest prints commands to try on a local cluster. If it is given a context's name and no
// other is current, it points the command line at the cluster until the result is called.
func suggest(out io.Writer, context, dir string, suggestions []string) (forget func()) {
	program := os.Args[0]
	if strings.Contains(program, "go-build") {
		program = "go run ./cmd/tollgate"
	}
	current := false
	forget = func() {}
	if context != "" {
		current, forget = cli.LendContext(context, dir)
	}
	if current {
		fmt.Fprintf(out, "It is now the current context, %q. ", context)
	} else {
		program = "TOLLGATE_CLUSTER=" + dir + " " + program
	}
	fmt.Fprint(out, "In another shell, try:\n\n")
	for _, arguments := range suggestions {
		fmt.Fprintf(out, "  %s %s\n", program, arguments)
	}
	fmt.Fprintln(out)
	return forget
}
