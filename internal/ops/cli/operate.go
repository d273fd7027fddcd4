package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/ops/rearrange"
)

// onServer is like configured, for a command whose argument is a server's number or address.
func onServer(cmd *cobra.Command, do func(*run, *client.Server) error) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	return configured(cmd, func(r *run) error {
		address := r.args[0]
		if !strings.Contains(address, ":") {
			addresses, err := r.addresses()
			if err != nil {
				return err
			}
			n, err := domain.ParseNumber[uint32]("a server", address)
			if err != nil || n < 1 || int(n) > len(addresses) {
				return fmt.Errorf("%q is not a server: give a number from 1 to %d, or an address", address, len(addresses))
			}
			address = addresses[n-1]
			if address == "" {
				return fmt.Errorf("server %d has been removed", n)
			}
		}
		server, err := r.openServer(address)
		if err != nil {
			return err
		}
		defer server.Close()
		// The numbering of a list that was given by hand may not be the cluster's.
		if state, err := server.Describe(r.ctx); err != nil {
			return err
		} else if address != r.args[0] && fmt.Sprint(state.Server) != r.args[0] {
			return fmt.Errorf("%s is server %d: give server %s's address", address, state.Server, r.args[0])
		}
		return do(r, server)
	})
}

// shardFlag adds --shard, and returns what gives the lines to the replicas that a command is for: that one, or else all.
func shardFlag(cmd *cobra.Command, usage string) func(*run, *client.Server) (map[uint32]*client.Server, client.ServerState, error) {
	shard := cmd.Flags().Uint32("shard", 0, usage)
	return func(r *run, server *client.Server) (map[uint32]*client.Server, client.ServerState, error) {
		if cmd.Flags().Changed("shard") {
			server = server.Shard(*shard)
		}
		state, err := server.Describe(r.ctx)
		lines := map[uint32]*client.Server{}
		for _, replica := range state.Replicas {
			lines[replica.Shard] = server.Shard(replica.Shard)
		}
		if err == nil && len(lines) == 0 {
			err = fmt.Errorf("server %d has no replica: see tollgate status", state.Server)
		}
		return lines, state, err
	}
}

// untilLed waits until all of a line's replicas follow others.
func (r *run) untilLed(server *client.Server) (client.ServerState, error) {
	for {
		state, err := server.Describe(r.ctx)
		if r.ctx.Err() != nil {
			return state, fmt.Errorf("no other server has taken the lead (%w): see `tollgate status`", context.Cause(r.ctx))
		}
		mayLead := func(replica client.ReplicaState) bool {
			return replica.Role != "stopped" && (replica.Leader == 0 || replica.Leader == state.Server)
		}
		if err != nil || !slices.ContainsFunc(state.Replicas, mayLead) {
			return state, err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func handOverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "hand-over SERVER",
		Short:   "Move a shard's leadership off a server",
		Example: "  tollgate hand-over 4\n  tollgate hand-over 4 --shard 2 --to 6",
	}
	to := cmd.Flags().Uint32("to", 0, "the `server` that is to lead (default: the most up to date)")
	chosen := shardFlag(cmd, "which shard, if the server has replicas of several")
	return onServer(cmd, func(r *run, server *client.Server) error {
		lines, state, err := chosen(r, server)
		if err != nil {
			return err
		}
		if len(lines) > 1 {
			return fmt.Errorf("server %d has replicas of shards %s: name one with --shard, or drain it", state.Server, list(slices.Sorted(maps.Keys(lines))))
		}
		replica := lines[state.Shard]
		if err := rearrange.HandOver(r.ctx, replica, state, *to); err != nil {
			return err
		}
		state, err = r.untilLed(replica)
		if err != nil {
			return err
		}
		return r.say(object{"shard": state.Shard, "leader": state.Leader}, "server %d leads shard %d", state.Leader, state.Shard)
	})
}

func drainCommand() *cobra.Command {
	var undo bool
	cmd := onServer(&cobra.Command{
		Use:     "drain SERVER",
		Short:   "Send a server's terminals and leadership elsewhere, before work on it",
		Example: "  tollgate drain 4\n  tollgate drain 4 --undo",
	}, func(r *run, server *client.Server) error {
		if err := r.drain(server, !undo); err != nil {
			return err
		}
		if undo {
			return r.say(object{"draining": false}, "server %s serves terminals again", r.args[0])
		}
		state, err := r.untilLed(server)
		if err != nil { // no refusal, since the drain stands, and no success, since the server may still lead
			return cmp.Or(r.say(object{"draining": true}, "server %s is drained, until --undo or a restart", r.args[0]),
				error(exit{exitUnknown, fmt.Errorf("it may still lead its shard: %w", err)}))
		}
		if len(state.Replicas) != 1 {
			return r.say(object{"draining": true}, "server %d sends terminals elsewhere, and leads no shard", state.Server)
		}
		return r.say(object{"draining": true, "leader": state.Leader},
			"server %d sends terminals elsewhere, and server %d leads shard %d", state.Server, state.Leader, state.Shard)
	})
	cmd.Flags().BoolVar(&undo, "undo", false, "let it serve again")
	return cmd
}

// drain goes through another server if this one is only a door.
func (r *run) drain(server *client.Server, on bool) error {
	state, err := server.Describe(r.ctx)
	if err != nil {
		return err
	}
	if !state.DoorOnly {
		return server.Drain(r.ctx, on)
	}
	reports, _ := r.describeAll(state.Servers)
	i := slices.IndexFunc(reports, func(other report) bool { return other.Server != 0 && !other.DoorOnly })
	if i < 0 {
		return fmt.Errorf("server %d is only a door, and no other kind of server answered, to drain it: stop it instead", state.Server)
	}
	other, err := r.openServer(reports[i].Address)
	if err != nil {
		return err
	}
	defer other.Close()
	return other.DrainDoor(r.ctx, server, on)
}

// asksForAVouch reports whether a replica names that remedy, as a leader does that waits for the place of the backups.
func asksForAVouch(replica client.ReplicaState) bool {
	return slices.ContainsFunc(replica.HealthProblems, func(problem string) bool { return strings.Contains(problem, "tollgate vouch") })
}

// awaitsOthers reports whether a replica runs, and knows of no leader.
func awaitsOthers(replica client.ReplicaState) bool {
	return replica.Leader == 0 && slices.Contains([]string{"rejoining", "catching up", "candidate"}, replica.Role)
}

func vouchCommand() *cobra.Command {
	var acceptLoss bool
	cmd := &cobra.Command{
		Use:   "vouch SERVER",
		Short: "Tell a replica that waits to rejoin that its disk is the true one",
		Long: `After a reboot, a replica waits to hear from the others of its shard, because it
cannot tell its disk from an old copy. If one of them is gone, vouch for it.
After a lost disk, tollgate status may ask for a vouch for each disk that is left.
After a blackout, a vouch also ends a shard's wait for the place of the backups.

Vouch only if the disk has not been restored, copied or replaced since the server last
took part in its shard. Otherwise payments that were confirmed can be lost.

A true vouch loses nothing, so it does not restart a shard whose disks lack confirmed
payments. For that, see tollgate salvage.`,
		Example: "  tollgate vouch 4\n  tollgate vouch 4 --shard 2",
	}
	chosen := shardFlag(cmd, "vouch only for its replica of this shard (default: for each that waits)")
	onServer(cmd, func(r *run, server *client.Server) error {
		lines, state, err := chosen(r, server)
		if err != nil {
			return err
		}
		waiting := slices.DeleteFunc(state.Replicas, func(replica client.ReplicaState) bool {
			return len(lines) > 1 && !awaitsOthers(replica) && !asksForAVouch(replica)
		})
		if len(waiting) == 0 {
			return fmt.Errorf("no replica of server %d waits to rejoin: see tollgate status", state.Server)
		}
		for _, replica := range waiting {
			if refused := lines[replica.Shard].Vouch(r.ctx); refused != nil && len(lines) > 1 {
				err = errors.Join(err, fmt.Errorf("shard %d: %w", replica.Shard, refused))
			} else if refused != nil {
				err = refused
			}
		}
		if err != nil {
			return err
		}
		return r.say(object{"vouched": true}, "vouched for server %s", r.args[0])
	})
	cmd.Flags().BoolVar(&acceptLoss, "accept-loss", false, "")
	cmd.Flags().Lookup("accept-loss").Hidden = true
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if acceptLoss {
			return errors.New("--accept-loss has been removed, and nothing was done: keep every disk that is left, and see tollgate salvage --help")
		}
		return nil
	}
	return cmd
}

func revokeCommand() *cobra.Command {
	return connected(&cobra.Command{
		Use:     "revoke TERMINAL",
		Short:   "Bar a terminal or an operator for ever, and close its streams",
		Example: "  tollgate revoke 12.3\n  tollgate revoke 0.2    # operator 2",
		Args:    cobra.ExactArgs(1),
	}, func(r *run) error {
		terminal, err := client.ParseTerminal(r.args[0])
		if err != nil {
			return err
		}
		if terminal == r.Self() {
			return fmt.Errorf("%s is the caller: revoke it with another operator's credentials", terminal)
		}
		if err := r.Revoke(r.ctx, terminal); err != nil {
			return err
		}
		if dir := r.chosen.Cluster; dir != "" {
			if err := provision.NoteRevoked(dir, domain.Terminal(domain.MemberID(terminal.Member), terminal.Number)); err != nil {
				r.note("the servers' lists have it, but those in the cluster's folder may not: %v", err)
			}
		}
		return r.say(object{"revoked": terminal}, "revoked %s", terminal)
	})
}

func evidenceCommand() *cobra.Command {
	return connected(&cobra.Command{
		Use:     "evidence",
		Short:   "List terminals that contradicted themselves",
		Long:    "List terminals that voted both ways on a payment, or proposed one id with different terms.\nEach shard keeps its own evidence, so a terminal may have several lines.\nA shard keeps the last 1,024 terminals that did so.",
		Example: "  tollgate evidence",
		Args:    cobra.NoArgs,
	}, func(r *run) error {
		survey, incomplete := r.survey(func(shard uint32) (s client.Survey, err error) {
			s.Evidence, err = r.AllEvidence(r.surveyPages(), shard)
			return s, err
		})
		slices.SortFunc(survey.Evidence, func(a, b client.Evidence) int { return b.Last.Compare(a.Last) })
		return cmp.Or(incomplete, printRows(r, survey.Evidence, "TERMINAL\tDOUBLE VOTES\tDOUBLE TERMS\tLAST\tPAYMENT", func(e client.Evidence) string {
			return fmt.Sprintf("%s\t%d\t%d\t%s\t%s", e.Terminal, e.DoubleVotes, e.DoubleTerms, timestamp(e.Last), e.LastPayment)
		}))
	})
}
