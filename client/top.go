package client

import (
	"cmp"
	"context"
	"slices"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Cost is what a member or a terminal has cost in a second, averaged over the last 10 to 20.
// Among thousands of callers, a light one's figures may be too low. None is too high.
type Cost struct {
	Member uint32 `json:"member"`
	// Terminal is its number within the member, or zero for the whole member.
	Terminal uint32 `json:"terminal,omitempty"`
	// Work is what was served, counted in small payments, with the votes that it asked for.
	Work float64 `json:"work"`
	// Refused counts calls refused, for any reason but Unavailable.
	Refused float64 `json:"refused"`
	// KeptBytes are left on disk by calls that committed nothing, as deposits count them.
	KeptBytes float64 `json:"kept_bytes"`
	// Invitations are those to its payments, and those sent to it again when it connected.
	Invitations float64 `json:"invitations"`
}

// Costs name those that are among the costliest by any measure, in order of number.
type Costs struct {
	Members   []Cost `json:"members"`
	Terminals []Cost `json:"terminals"`
}

// Top asks the server who has cost it most lately: up to limit by each measure, or 200 if that is zero.
func (s *Server) Top(ctx context.Context, limit uint32) (Costs, error) {
	m, err := pb.NewOperatorClient(s.channel).Top(ctx, &pb.TopRequest{Limit: limit})
	from := func(c *pb.Cost) Cost {
		return Cost{c.Member, c.Terminal, c.Work, c.Refused, c.KeptBytes, c.Invitations}
	}
	return Costs{each(m.GetMembers(), from), each(m.GetTerminals(), from)}, s.explain(err)
}

// SumCosts makes the cluster's costs from those of every server. Nothing is counted at two.
func SumCosts(servers ...Costs) Costs {
	var members, terminals []Cost
	for _, costs := range servers {
		members = append(members, costs.Members...)
		terminals = append(terminals, costs.Terminals...)
	}
	return Costs{sumByCaller(members), sumByCaller(terminals)}
}

func sumByCaller(parts []Cost) []Cost {
	order := func(a, b Cost) int {
		return cmp.Or(cmp.Compare(a.Member, b.Member), cmp.Compare(a.Terminal, b.Terminal))
	}
	slices.SortFunc(parts, order)
	sums := []Cost{}
	for _, part := range parts {
		if len(sums) == 0 || order(sums[len(sums)-1], part) != 0 {
			sums = append(sums, Cost{Member: part.Member, Terminal: part.Terminal})
		}
		sum := &sums[len(sums)-1]
		sum.Work += part.Work
		sum.Refused += part.Refused
		sum.KeptBytes += part.KeptBytes
		sum.Invitations += part.Invitations
	}
	return sums
}
