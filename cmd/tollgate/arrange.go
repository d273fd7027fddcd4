package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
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
				err = move{folder, domain.ShardID(*shard), id, domain.MachineID(*to)}.run(cmd, *as)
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

// A move is that of one replica or witness.
type move struct {
	*provision.Folder
	shard    domain.ShardID
	from, to domain.MachineID
}

// askWithin bounds each call that a move makes.
const askWithin = 5 * time.Second

func (m move) run(cmd *cobra.Command, as string) error {
	isWitness := int(m.shard) < m.Config.Shards() && slices.Contains(m.Config.Topology().Witnesses(m.shard), m.from)
	trial := *m.Config // which an edit replaces, and does not change
	what, try, do := "replica", trial.MoveReplica, m.MoveReplica
	if isWitness {
		what = "witness"
		try = trial.MoveWitness
		do = m.MoveWitness
	}
	if err := try(m.shard, m.from, m.to); err != nil {
		return err
	}
	if err := m.prepare(cmd.Context(), as); err != nil {
		return fmt.Errorf("nothing was moved: %w", err)
	}
	left := "Nothing need be deleted"
	if !isWitness {
		replica := m.Config.Topology().ReplicaOn(m.from, m.shard)
		folder := m.Config.DataOf(replica)
		left = fmt.Sprintf("Then its old folder, %s, can go", folder)
		if folder == filepath.Clean(m.Config.Server(m.from).Data) {
			left = fmt.Sprintf("Then log, state and history in %s can go. Keep all else there, which is the server's own", folder)
		}
	}
	if err := do(m.shard, m.from, m.to); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), `Shard %d's %s moves from server %d to server %d. Next:
  1. Copy %s to every server's bundle. They need no restart.
  2. Wait until tollgate status shows no lag and no problem. %[6]s.
`, m.shard, what, m.from, m.to, clusterfile.FileName, left)
	return nil
}

// prepare fails unless the shard can do without what moves, and the server that is to have it is up.
// Otherwise: a second replica is moved before the first has caught up; the shard has one copy, and stops.
func (m move) prepare(ctx context.Context, as string) error {
	operator, err := client.ParseTerminal(as)
	if err != nil {
		return err
	}
	credentials, err := client.LoadCredentials(m.TerminalDir(domain.Terminal(domain.MemberID(operator.Member), operator.Number)))
	if err != nil {
		return err
	}
	ask := func(id domain.MachineID, call func(context.Context, *client.Server) error) error {
		server, err := client.OpenServer(m.Config.Server(id).Door, client.Config{TLS: credentials})
		if err != nil {
			return err
		}
		defer server.Close()
		ctx, cancel := context.WithTimeout(ctx, askWithin)
		defer cancel()
		if err := call(ctx, server); err != nil {
			return fmt.Errorf("server %d: %w", id, err)
		}
		return nil
	}
	if err := ask(m.to, func(ctx context.Context, s *client.Server) error { _, err := s.Describe(ctx); return err }); err != nil {
		return fmt.Errorf("start the server that is to have it: %w", err)
	}
	replicas, inService := m.Config.MachinesOf(m.shard), 0
	var leader uint32
	var failures error
	for _, id := range replicas {
		if id == m.from {
			continue
		}
		failures = errors.Join(failures, ask(id, func(ctx context.Context, s *client.Server) error {
			state, err := s.Shard(uint32(m.shard)).Describe(ctx)
			if err != nil {
				return err
			}
			if state.Leader == 0 || state.Role != "leader" && state.Role != "follower" {
				return fmt.Errorf("its replica is not in service (%s)", state.Role)
			}
			// Otherwise: it is moved away and back; no server has read that; it counts, though it is about to begin on an empty folder.
			if listed := m.Config.Replica(m.Config.Topology().ReplicaOn(id, m.shard)); state.Metrics["replica_moves"] != int64(listed.Moves) {
				return fmt.Errorf("it has yet to follow a move of its replica: give it the newest %s", clusterfile.FileName)
			}
			inService++
			leader = state.Leader
			return nil
		}))
	}
	if inService <= len(replicas)/2 {
		return fmt.Errorf("most of shard %d's replicas must stay in service meanwhile: %w", m.shard, failures)
	}
	if leader != uint32(m.from) {
		return nil
	}
	return ask(m.from, func(ctx context.Context, s *client.Server) error { return s.Shard(uint32(m.shard)).HandOver(ctx, 0) })
}

func machineCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "machine", Short: "Add a server or remove a door, while the cluster runs"}
	cmd.AddCommand(addMachineCommand(), removeMachineCommand())
	return cmd
}

func addMachineCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add HOST[=SITE]",
		Short: "Add a door, or a server to move replicas and witnesses to",
		Long: `Make the bundle of a new server, and list it in every other. It holds nothing until "tollgate move" gives it something.

With --door-only it never does, and its certificate lets it do only what a door does. Terminals then keep to
such doors. A door is still trusted to say who its callers are: whoever has its key can act as any terminal.`,
		Example: "  tollgate machine add door3=north --door-only\n  tollgate machine add db7=east",
		Args:    cobra.ExactArgs(1),
	}
	change := authorityFlags(cmd)
	doorOnly := cmd.Flags().Bool("door-only", false, "it is to be only a door")
	port := cmd.Flags().Int("port", 0, "the first of its three ports (default: the next on its host)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return change(func(folder *provision.Folder) error {
			add := folder.AddServer
			if *doorOnly {
				add = folder.AddDoor
			}
			id, err := add(clusterfile.ParseHost(args[0]), *port)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), `Server %d is added, at %s. Next:
  1. Copy %s to its host and run "tollgate server" there. Do not format.
  2. Copy %s to every other server's bundle. They need no restart.
`, id, folder.Config.Server(id).Door, folder.Bundle(id), clusterfile.FileName)
			return nil
		})
	}
	return cmd
}

func removeMachineCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove SERVER",
		Short: "Remove a server that is only a door",
		Long: `Remove a door from every bundle. The other servers then refuse it, and its number is not used again.
Its receipts stay good. If its key is out of your hands, also run "tollgate authority revoke-server".`,
		Example: "  tollgate machine remove 9",
		Args:    cobra.ExactArgs(1),
	}
	return inFolder(cmd, func(folder *provision.Folder, args []string) error {
		id, err := parseServerID(args[0])
		if err == nil {
			err = folder.RemoveDoor(id)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), `Server %d is removed. Next:
  1. Stop it, or copy %s to its bundle. It sends its terminals to other doors first.
  2. Copy %[2]s to every other server's bundle. They need no restart.
`, id, clusterfile.FileName)
		return nil
	})
}
