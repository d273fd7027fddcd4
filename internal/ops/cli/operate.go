package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/ops/provision"
	"github.com/tollgate-clearing/tollgate/internal/server/backup"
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
			n, err := parseNumber[uint32]("a server", address)
			if err != nil || n < 1 || int(n) > len(addresses) {
				return fmt.Errorf("%q is not a server: give a number from 1 to %d, or an address", address, len(addresses))
			}
			address = addresses[n-1]
		}
		server, err := client.OpenServer(address, r.config)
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

A true vouch loses nothing, so it does not restart a shard that has lost most of its
disks. --accept-loss does, from the best log that is left. Confirmed payments that only
the lost disks had are then gone for good, and the shard may disagree with the others.`,
		Example: "  tollgate vouch 4",
	}, func(r *run, server *client.Server) error {
		if acceptLoss {
			if err := server.AcceptLoss(r.ctx); err != nil {
				return err
			}
			repeated, err := r.repeatRevocations(server)
			if errors.Is(err, client.NotPermitted) {
				return fmt.Errorf("the loss is accepted, but your role may not repeat the folder's revocations, "+
					"so keep terminals out until an operator with every power has run this command: %w", err)
			}
			if err != nil {
				return fmt.Errorf("the loss is accepted, but the folder's revocations were not all repeated, so run this again: %w", err)
			}
			return r.say(object{"loss_accepted": true, "revocations_repeated": repeated}, "server %s's shard goes on with what is left: run tollgate audit", r.args[0])
		}
		if err := server.Vouch(r.ctx); err != nil {
			return err
		}
		return r.say(object{"vouched": true}, "vouched for server %s", r.args[0])
	})
	// With this, a shard that has lost most of its disks serves again; there is nothing to measure. It is off because confirmed payments may
	// go. Give it only when those disks are gone for good, and a backup would lose more. See journal/bugs/vouch-forgets.md.
	cmd.Flags().BoolVar(&acceptLoss, "accept-loss", false, "let the shard go on without its lost disks, and lose whatever only they had")
	return cmd
}

// repeatRevocations gives the cluster those in its folder, since every shard may have lost them: each has a replica in each site.
// It reports false if there is no folder, or another shard has no leader, as one has whose loss is yet to be accepted.
func (r *run) repeatRevocations(accepted *client.Server) (bool, error) {
	if r.chosen.Cluster == "" {
		r.note("revocations have NOT been repeated: if every shard has lost data, run this again with --cluster")
		return false, nil
	}
	list, err := backup.ReadRevoked(filepath.Join(r.chosen.Cluster, backup.RevokedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if len(list.Terminals) == 0 {
		return true, nil
	}
	leaderless, err := r.otherLeaderless(accepted)
	if err != nil {
		return false, err
	}
	if len(leaderless) > 0 {
		r.note("the folder's revocations have NOT been repeated, since shards %v have no leader: keep terminals out, "+
			"and accept those shards' losses too, or run this again once they serve", leaderless)
		return false, nil
	}
	if err := r.connect(r.ctx); err != nil {
		return false, err
	}
	for _, terminal := range list.Terminals {
		ctx, cancel := r.step()
		err := r.Revoke(ctx, client.Terminal{Member: uint32(terminal.Member()), Number: terminal.Number()})
		cancel()
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

// otherLeaderless returns the shards that have no leader, but for a server's own. It gives them time for an election.
func (r *run) otherLeaderless(server *client.Server) ([]int, error) {
	const electionTime = 3 * time.Second
	own, err := server.Describe(r.ctx)
	if err != nil {
		return nil, err
	}
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		status, err := r.clusterStatus()
		if err != nil {
			return nil, err
		}
		others := slices.DeleteFunc(status.Leaderless, func(shard int) bool { return shard == int(own.Shard) })
		if len(others) == 0 || time.Since(began) > electionTime {
			return others, nil
		}
	}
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
