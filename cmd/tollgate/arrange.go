package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/rearrange"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

func moveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move SERVER [HOST[=SITE]]",
		Short: "Give a server a new address, or move one of its replicas or witnesses",
		Long: `With a host, give a server a new address in every bundle, and a certificate for it. This is also how a lost
machine is replaced. Its data may come along or not: on an empty folder it catches up from the rest of its shards.

With --shard and --to, move the server's replica or witness of that shard to another server, while payments go on.
No server may have two of a shard's replicas and witnesses. It first asks the shard's other replicas whether
they can carry on meanwhile, and hands over the lead.`,
		Example: "  tollgate move 7 db9=west\n  tollgate move 4 --shard 3 --to 7",
		Args:    cobra.RangeArgs(1, 2),
	}
	change := authorityFlags(cmd)
	port := cmd.Flags().Int("port", clusterfile.DefaultPort, "with a host: the first of its three ports")
	shard := cmd.Flags().Uint16("shard", 0, "the shard whose replica or witness is to move")
	to := cmd.Flags().Uint16("to", 0, "with --shard: the `server` that is to have it")
	as := cmd.Flags().String("as", "0.1", "with --shard: an `operator` who is enrolled in --dir")
	cmd.MarkFlagsRequiredTogether("shard", "to")
	cmd.MarkFlagsMutuallyExclusive("shard", "port")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := parseServerID(args[0])
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("shard") == (len(args) == 2) {
			return errors.New("give either a host for the whole server, or --shard and --to")
		}
		return change(func(folder *provision.Folder) (err error) {
			if len(args) == 2 {
				err = moveServer(cmd.OutOrStdout(), folder, id, clusterfile.ParseHost(args[1]), *port)
			} else {
				err = moveOne(cmd, folder, folder.Config.MoveOf(domain.ShardID(*shard), id, domain.MachineID(*to)), *as)
			}
			if err == nil {
				warnOfWeakSpot(cmd, folder.Config)
			}
			return err
		})
	}
	return cmd
}

func moveServer(out io.Writer, folder *provision.Folder, id domain.MachineID, to clusterfile.Host, port int) error {
	if err := folder.Move(id, to, port); err != nil {
		return err
	}
	fmt.Fprintf(out, `Server %d is now at %s. Next:
  1. Stop it on the old host, if it still runs.
  2. Copy %s to every other server's bundle. They need no restart.
  3. Copy %s to the new host and run "tollgate server" there. Do not format.
`, id, folder.Config.Server(id).Door, clusterfile.FileName, folder.Bundle(id))
	return nil
}

func moveOne(cmd *cobra.Command, folder *provision.Folder, m clusterfile.Move, as string) error {
	if _, err := folder.Config.After(m); err != nil {
		return err
	}
	servers, err := serversOf(folder, as)
	if err == nil {
		err = servers.Prepare(cmd.Context(), m)
	}
	if err != nil {
		return fmt.Errorf("nothing was moved: %w", err)
	}
	left := "Nothing need be deleted"
	if !m.Witness {
		left = "Then " + rearrange.Leftover(folder.Config, m)
	}
	if err := folder.Make(m); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), `%s. Next:
  1. Copy %s to every server's bundle. They need no restart.
  2. Wait until tollgate status shows no lag and no problem. %s.
`, m, clusterfile.FileName, left)
	return nil
}

// serversOf returns a folder's servers, as an operator who is enrolled there reaches them.
func serversOf(folder *provision.Folder, as string) (rearrange.Servers, error) {
	operator, err := client.ParseTerminal(as)
	if err != nil {
		return rearrange.Servers{}, err
	}
	credentials, err := client.LoadCredentials(folder.TerminalDir(domain.Terminal(domain.MemberID(operator.Member), operator.Number)))
	return rearrange.Servers{Config: folder.Config, Operator: credentials}, err
}
