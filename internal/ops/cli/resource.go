package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// onResource is like connected, for a command whose first argument is a resource.
func onResource(cmd *cobra.Command, do func(*run, client.Resource) error) *cobra.Command {
	cmd.Long = cmp.Or(cmd.Long, cmd.Short+".") + "\n" + resourceHelp
	return connected(cmd, func(r *run) error {
		resource, err := client.ParseResource(r.args[0])
		if err != nil {
			return err
		}
		return do(r, resource)
	})
}

func holdersCommand() *cobra.Command {
	var watch bool
	cmd := connected(&cobra.Command{
		Use:     "holders [RESOURCE]",
		Aliases: []string{"inspect"},
		Short:   "Show who holds a resource and who waits for it",
		Long:    "Show who holds a resource and who waits for it. With none, show an operator the longest queues.\n" + resourceHelp,
		Example: `  tollgate holders end-of-day
  tollgate holders account:7
  tollgate holders scheduler --watch
  tollgate holders --as operator`,
		Args: cobra.MaximumNArgs(1),
	}, func(r *run) error {
		if len(r.args) == 0 && watch {
			return errors.New("name the resource to watch")
		}
		if len(r.args) == 0 {
			return r.printContended()
		}
		resource, err := client.ParseResource(r.args[0])
		if err != nil {
			return err
		}
		if watch {
			return r.watchHolders(resource)
		}
		state, err := r.Inspect(r.ctx, resource)
		if err != nil {
			return err
		}
		return r.printResource(state)
	})
	cmd.Flags().BoolVar(&watch, "watch", false, "show it again whenever its holders change, until interrupted")
	return cmd
}

func (r *run) watchHolders(resource client.Resource) error {
	for state, err := range r.Watch(r.cmd.Context(), resource) {
		if err == nil {
			err = r.printResource(state)
		}
		if err != nil && r.cmd.Context().Err() == nil {
			return err
		}
	}
	return nil
}

func (r *run) printContended() error {
	var cutShort atomic.Bool
	survey, incomplete := r.survey(func(shard uint32) (client.Survey, error) {
		s, err := r.mostUrgent(shard)
		if len(s.Contended) == domain.MaxPage {
			cutShort.Store(true)
		}
		return s, err
	})
	if cutShort.Load() {
		r.note("these are only the %d longest queues of each shard: name any other resource to see its own", domain.MaxPage)
	}
	slices.SortFunc(survey.Contended, func(a, b client.ResourceState) int { return b.WaiterCount - a.WaiterCount })
	return cmp.Or(incomplete, printRows(r, survey.Contended, "RESOURCE\tSLOTS\tHOLDERS\tWAITERS", func(s client.ResourceState) string {
		return fmt.Sprintf("%q\t%d\t%d\t%d", s.Resource, s.Slots, s.HolderCount, s.WaiterCount)
	}))
}

func (r *run) printResource(s client.ResourceState) error {
	const shownWaiters = 20
	return r.print(s, func(w io.Writer) {
		fmt.Fprintf(w, "%s: %d of %d held, %d waiting\n", s.Resource, s.HolderCount, s.Slots, s.WaiterCount)
		if len(s.SharedWith) > 0 {
			fmt.Fprintf(w, "  shared with\tmember %s\n", list(s.SharedWith))
		}
		if s.MaxHold == client.Forever {
			fmt.Fprint(w, "  max hold\tforever\n")
		} else if s.MaxHold > 0 {
			fmt.Fprintf(w, "  max hold\t%v\n", s.MaxHold)
		}
		for _, h := range s.Holders {
			fmt.Fprintf(w, "  slot %d\t%s\n", h.Slot, holding(h))
		}
		if s.Draining > 0 {
			fmt.Fprintf(w, "  draining\t%d, until the last holder's payments settle\n", s.Draining)
		}
		if s.WaiterCount > min(shownWaiters, len(s.Waiters)) {
			fmt.Fprintf(w, "  queue\t%s, ...\n", list(s.Waiters[:min(shownWaiters, len(s.Waiters))]))
		} else if s.WaiterCount > 0 {
			fmt.Fprintf(w, "  queue\t%s\n", list(s.Waiters))
		}
		if s.BlockedDebits > 0 {
			fmt.Fprintf(w, "  debits\t%d wait for the next handover\n", s.BlockedDebits)
		}
	})
}

func holding(h client.Holding) string {
	return fmt.Sprintf("held by %s with token %d, %v left", h.Holder, h.Token, h.ValidFor.Round(time.Millisecond))
}

func poolCommand() *cobra.Command {
	var shared []string
	cmd := onResource(&cobra.Command{
		Use:     "pool NAME SLOTS",
		Short:   "Create, resize or share a pool",
		Long:    "Create, resize or share a pool. Shrinking ends no lease. Members that --share leaves out lose their access.",
		Example: "  tollgate pool card-network 8 --share 12,15",
		Args:    cobra.ExactArgs(2),
	}, func(r *run, resource client.Resource) error {
		slots, err := domain.ParseNumber[uint32]("a number of slots", r.args[1])
		if err != nil {
			return err
		}
		members, err := parseAll(shared, parseMember)
		if err != nil {
			return err
		}
		state, err := r.DeclarePool(r.ctx, resource, slots, members...)
		if err != nil {
			return err
		}
		return r.printResource(state)
	})
	cmd.Flags().StringSliceVar(&shared, "share", nil, "a further `member` that may lease and read it")
	return cmd
}

func maxHoldCommand() *cobra.Command {
	return onResource(&cobra.Command{
		Use:   "max-hold RESOURCE DURATION|forever|default",
		Short: "Set how long a holder may keep a resource while others wait",
		Long: `Set how long a holder may keep a resource while others wait. Only its owner or an operator may.
It stops renewals, and never cuts short the --ttl of a grant. A holder that dies still loses its lease after its --ttl.`,
		Example: `  tollgate max-hold end-of-day 4h
  tollgate max-hold scheduler forever`,
		Args: cobra.ExactArgs(2),
	}, func(r *run, resource client.Resource) error {
		hold, err := parseMaxHold(r.args[1])
		if err != nil {
			return err
		}
		state, err := r.SetMaxHold(r.ctx, resource, hold)
		if err != nil {
			return err
		}
		return r.printResource(state)
	})
}

func parseMaxHold(text string) (time.Duration, error) {
	switch text {
	case "forever":
		return client.Forever, nil
	case "default":
		return 0, nil
	}
	hold, err := time.ParseDuration(text)
	if err != nil || hold <= 0 || hold >= client.Forever {
		return 0, fmt.Errorf("%q is not a maximum hold: write a time of up to 49 days such as 90m, or forever, or default", text)
	}
	return hold, nil
}

func deletePoolCommand() *cobra.Command {
	return onResource(&cobra.Command{
		Use:   "delete-pool RESOURCE",
		Short: "Delete a pool's or a lock's settings, and all its values",
		Long: `Delete a pool's or a lock's settings, and all its values. Only its owner or an operator may,
and only while it is not leased. If it is used again, its tokens go on rising.`,
		Example: "  tollgate delete-pool card-network",
		Args:    cobra.ExactArgs(1),
	}, func(r *run, resource client.Resource) error {
		if err := r.DeletePool(r.ctx, resource); err != nil {
			return err
		}
		return r.say(object{"deleted": resource}, "deleted the settings and values of %s", resource)
	})
}

func checkTokenCommand() *cobra.Command {
	var holder string
	cmd := onResource(&cobra.Command{
		Use: "check-token RESOURCE TOKEN", Short: "Fail unless a token is a current lease's",
		Example: "  tollgate check-token 12/card-network 41 --holder 15.2",
		Args:    cobra.ExactArgs(2),
	}, func(r *run, resource client.Resource) (err error) {
		fence := client.Fence{Resource: resource}
		fence.Token, err = parseToken(r.args[1])
		if err != nil {
			return err
		}
		if holder != "" {
			fence.Holder, err = client.ParseTerminal(holder)
			if err != nil {
				return err
			}
		}
		h, err := r.CheckToken(r.ctx, fence)
		if err != nil {
			return err
		}
		return r.say(h, "%s is %s", resource, holding(h))
	})
	cmd.Flags().StringVar(&holder, "holder", "", "the `terminal` that must hold it")
	return cmd
}

func endLeaseCommand() *cobra.Command {
	return onResource(&cobra.Command{
		Use:   "end-lease RESOURCE TOKEN",
		Short: "End a lease by force",
		Long: `End a lease by force. Its token is rejected from then on, but its holder finds out
only when it next renews or writes. "tollgate holders" shows the token.`,
		Example: "  tollgate end-lease 12/end-of-day 41",
		Args:    cobra.ExactArgs(2),
	}, func(r *run, resource client.Resource) error {
		token, err := parseToken(r.args[1])
		if err != nil {
			return err
		}
		ended, err := r.EndLease(r.ctx, resource, token)
		if err != nil {
			return err
		}
		if !ended {
			err := r.say(object{"ended": false}, "%s has no lease with token %d", resource, token)
			return cmp.Or[error](err, exit{exitFailed, errors.New("it has ended already, or the name or the token is wrong: see tollgate holders")})
		}
		return r.say(object{"ended": true}, "ended the lease on %s with token %d", resource, token)
	})
}
