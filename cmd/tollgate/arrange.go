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
		Long: `With a host, give a server a new address, and a certificate for it. This is also how a lost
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
	as := cmd.Flags().String("as", "0.1", "an `operator` who is enrolled in --dir")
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
		change := change
		if len(args) == 1 { // it issues no certificate
			change = func(do func(*provision.Folder) error) error {
				return provision.ChangeWithoutAuthority(cmd.Context(), cmd.Flag("dir").Value.String(), do)
			}
		}
		return change(func(folder *provision.Folder) (err error) {
			if len(args) == 2 {
				catchUp(cmd, folder, *as)
				err = moveServer(cmd.OutOrStdout(), folder, id, clusterfile.ParseHost(args[1]), *port)
			} else {
				err = moveOne(cmd, folder, domain.ShardID(*shard), id, domain.MachineID(*to), *as)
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
  Stop it on the old host, if it still runs.
  Copy %s to the new host and run "tollgate server" there. Do not format.
%s`, id, folder.Config.Server(id).Door, folder.Bundle(id), howOthersHear(folder.Config))
	return nil
}

func moveOne(cmd *cobra.Command, folder *provision.Folder, shard domain.ShardID, from, to domain.MachineID, as string) error {
	servers, err := serversOf(folder, as)
	if err != nil {
		return fmt.Errorf("nothing was moved: %w", err)
	}
	m, left, err := servers.Move(cmd.Context(), folder, shard, from, to)
	if err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	fmt.Fprintf(out, "%s. Next:\n", m)
	if !servers.Publishes() {
		fmt.Fprintf(out, "  Copy %s to every server's bundle. They need no restart.\n", clusterfile.FileName)
	}
	fmt.Fprintf(out, "  Wait until tollgate status shows no lag and no problem. %s.\n", left)
	return nil
}

// catchUp gives a folder the machines and seats that it lacks, if the cluster answers.
func catchUp(cmd *cobra.Command, folder *provision.Folder, as string) {
	if servers, unenrolled := serversOf(folder, as); unenrolled == nil {
		servers.CatchUp(cmd.Context())
		folder.Config = servers.Config
	}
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
