package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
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

// untilLed waits until the server follows another.
func (r *run) untilLed(server *client.Server) (client.ServerState, error) {
	for {
		state, err := server.Describe(r.ctx)
		if r.ctx.Err() != nil {
			return state, fmt.Errorf("no other server has taken the lead (%w): see `tollgate status`", context.Cause(r.ctx))
		}
		if err != nil || state.Leader != 0 && state.Leader != state.Server {
			return state, err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func handOverCommand() *cobra.Command {
	var to uint32
	cmd := onServer(&cobra.Command{
		Use:     "hand-over SERVER",
		Short:   "Move a shard's leadership off a server",
		Example: "  tollgate hand-over 4\n  tollgate hand-over 4 --to 6",
	}, func(r *run, server *client.Server) error {
		if err := server.HandOver(r.ctx, to); err != nil {
			return err
		}
		state, err := r.untilLed(server)
		if err != nil {
			return err
		}
		return r.say(object{"shard": state.Shard, "leader": state.Leader}, "server %d leads shard %d", state.Leader, state.Shard)
	})
	cmd.Flags().Uint32Var(&to, "to", 0, "the `server` that is to lead (default: the most up to date)")
	return cmd
}

func drainCommand() *cobra.Command {
	var undo bool
	cmd := onServer(&cobra.Command{
		Use:     "drain SERVER",
		Short:   "Send a server's terminals and leadership elsewhere, before work on it",
		Example: "  tollgate drain 4\n  tollgate drain 4 --undo",
	}, func(r *run, server *client.Server) error {
		if err := server.Drain(r.ctx, !undo); err != nil {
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
		return r.say(object{"draining": true, "leader": state.Leader},
			"server %d sends terminals elsewhere, and server %d leads shard %d", state.Server, state.Leader, state.Shard)
	})
	cmd.Flags().BoolVar(&undo, "undo", false, "let it serve again")
	return cmd
}

func vouchCommand() *cobra.Command {
	var acceptLoss bool
	cmd := onServer(&cobra.Command{
		Use:   "vouch SERVER",
		Short: "Tell a replica that waits to rejoin that its disk is the true one",
		Long: `After a reboot, a replica waits to hear from the others of its shard, because it
cannot tell its disk from an old copy. If one of them is gone, vouch for it.

Vouch only if the disk has not been restored, copied or replaced since the server last
took part in its shard. Otherwise payments that were confirmed can be lost.

A true vouch loses nothing, so it does not restart a shard whose disks lack confirmed
payments. For that, see tollgate salvage.`,
		Example: "  tollgate vouch 4",
	}, func(r *run, server *client.Server) error {
		if err := server.Vouch(r.ctx); err != nil {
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
		Long:    "List terminals that voted both ways on a payment, or proposed one id with different terms.\nEach shard keeps its own evidence, so a terminal may have several lines.\nIt lists the newest 200 of each shard, and fails if there may be more.",
		Example: "  tollgate evidence",
		Args:    cobra.NoArgs,
	}, func(r *run) error {
		survey, incomplete := r.survey(client.Terminal{}, func(s client.Survey) error { return checkWhole(len(s.Evidence)) })
		slices.SortFunc(survey.Evidence, func(a, b client.Evidence) int { return b.Last.Compare(a.Last) })
		return cmp.Or(incomplete, printRows(r, survey.Evidence, "TERMINAL\tDOUBLE VOTES\tDOUBLE TERMS\tLAST\tPAYMENT", func(e client.Evidence) string {
			return fmt.Sprintf("%s\t%d\t%d\t%s\t%s", e.Terminal, e.DoubleVotes, e.DoubleTerms, timestamp(e.Last), e.LastPayment)
		}))
	})
}
