package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tollgate-clearing/tollgate/client"
)

// costOrders are the choices for --by. In the sum, 64 kept bytes count as one call, as they do in the cost of a Put.
var costOrders = map[string]func(client.Cost) float64{
	"all":         func(c client.Cost) float64 { return c.Work + c.Refused + c.KeptBytes/64 + c.Invitations },
	"work":        func(c client.Cost) float64 { return c.Work },
	"refused":     func(c client.Cost) float64 { return c.Refused },
	"kept-bytes":  func(c client.Cost) float64 { return c.KeptBytes },
	"invitations": func(c client.Cost) float64 { return c.Invitations },
}

func topCommand() *cobra.Command {
	var (
		by    string
		limit uint16
	)
	cmd := configured(&cobra.Command{
		Use:   "top",
		Short: "Name the members and terminals that cost most",
		Long: `Name the members and terminals that have cost most lately, on all shards together.
Each figure is for one second, averaged over the last 10 to 20:

  work         what was served, counted in small payments, with the votes that it asked for
  refused      calls refused, at a door or by a shard, for any reason but an outage
  kept-bytes   left on disk by calls that committed nothing
  invitations  to its payments, and those sent to it again when it connected

To slow a member down, see tollgate budget. To bar a terminal, see tollgate revoke.`,
		Example: "  tollgate top\n  tollgate top --by kept-bytes --limit 3 --json",
		Args:    cobra.NoArgs,
	}, func(r *run) error {
		measure := costOrders[by]
		if measure == nil {
			return fmt.Errorf("--by takes all, work, refused, kept-bytes or invitations, and not %q", by)
		}
		costs, err := r.clusterCosts()
		if err != nil {
			return err
		}
		first := func(costs []client.Cost) []client.Cost {
			costs = slices.DeleteFunc(costs, func(c client.Cost) bool { return measure(c) == 0 })
			slices.SortStableFunc(costs, func(a, b client.Cost) int { return cmp.Compare(measure(b), measure(a)) })
			return costs[:min(len(costs), int(limit))]
		}
		costs = client.Costs{Members: first(costs.Members), Terminals: first(costs.Terminals)}
		return r.print(costs, func(w io.Writer) {
			writeCosts(w, "MEMBER", costs.Members)
			fmt.Fprintln(w)
			writeCosts(w, "TERMINAL", costs.Terminals)
		})
	})
	cmd.Flags().StringVar(&by, "by", "all", "what to sort by: all, work, refused, kept-bytes or invitations")
	cmd.Flags().Uint16Var(&limit, "limit", 10, "how many members to name, and how many terminals")
	return cmd
}

func writeCosts(w io.Writer, heading string, costs []client.Cost) {
	fmt.Fprintf(w, "%-8s\tWORK/S\tREFUSED/S\tKEPT BYTES/S\tINVITATIONS/S\n", heading)
	for _, c := range costs {
		who := fmt.Sprint(c.Member)
		if c.Terminal != 0 {
			who = client.Terminal{Member: c.Member, Number: c.Terminal}.String()
		}
		fmt.Fprintf(w, "%s\t%.1f\t%.1f\t%.1f\t%.1f\n", who, c.Work, c.Refused, c.KeptBytes, c.Invitations)
	}
}

// clusterCosts adds up the servers that answer, and names those that do not.
func (r *run) clusterCosts() (client.Costs, error) {
	addresses, err := r.addresses()
	if err != nil {
		return client.Costs{}, err
	}
	addresses = distinct(addresses)
	costs, errs := make([]client.Costs, len(addresses)), make([]error, len(addresses))
	var group sync.WaitGroup
	for i, address := range addresses {
		group.Go(func() { costs[i], errs[i] = r.serverCosts(address) })
	}
	group.Wait()
	if !slices.Contains(errs, nil) {
		return client.Costs{}, cmp.Or(cmp.Or(errs...), errors.New("no server to ask: give --servers"))
	}
	for i, err := range errs {
		if err != nil {
			r.note("%s is left out: %v", addresses[i], err)
		}
	}
	return client.SumCosts(costs...), nil
}

func (r *run) serverCosts(address string) (client.Costs, error) {
	server, err := r.openServer(address)
	if err != nil {
		return client.Costs{}, err
	}
	defer server.Close()
	ctx, cancel := context.WithTimeout(r.ctx, describeTime)
	defer cancel()
	return server.Top(ctx, 0)
}
