package server

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/tollgate-clearing/tollgate/internal/base/metric"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Top names those that have cost this server most, as a leader and as a door.
func (s *server) Top(ctx context.Context, limit int) (*pb.Costs, error) {
	descriptions, err := s.describeReplicas(ctx)
	if err != nil {
		return nil, err
	}
	members, terminals := admission.Costliest(s.rates(descriptions), limit)
	return &pb.Costs{Members: costsOut(members), Terminals: costsOut(terminals)}, nil
}

func (s *server) rates(replicas []description) []admission.Rate {
	rates := s.door.Rates()
	for _, d := range replicas {
		rates = append(rates, d.rates...)
	}
	return rates
}

func costsOut(rates []admission.Rate) (costs []*pb.Cost) {
	for _, r := range rates {
		costs = append(costs, &pb.Cost{
			Member: uint32(r.Who.Member()), Terminal: r.Who.Number(),
			Work: r.PerSecond[admission.WorkServed], Refused: r.PerSecond[admission.Refusals],
			KeptBytes: r.PerSecond[admission.KeptBytes], Invitations: r.PerSecond[admission.Invitations],
		})
	}
	return costs
}

// labelledMembers is how many members have metrics of their own, by each measure.
const labelledMembers = 5

// memberReadings keeps the number of series small, however many members there are.
func memberReadings(parts []admission.Rate) (readings []metric.Reading) {
	parts = slices.DeleteFunc(parts, func(r admission.Rate) bool { return r.Who.Number() != 0 })
	report := func(member string, r admission.Rate) {
		labels := map[string]string{"member": member}
		readings = append(readings,
			metric.Reading{Name: "member_work_per_second", Labels: labels, Value: int64(math.Ceil(r.PerSecond[admission.WorkServed])),
				Help: "Work that this leader has lately served, counted in small payments, for the members that cost most and for the others together."},
			metric.Reading{Name: "member_refused_per_second", Labels: labels, Value: int64(math.Ceil(r.PerSecond[admission.Refusals])),
				Help: "Calls through this door that have lately been refused, for the members that cost most and for the others together."})
	}
	named, _ := admission.Costliest(parts, labelledMembers)
	var others admission.Rate
	for _, part := range parts {
		if !slices.ContainsFunc(named, func(r admission.Rate) bool { return r.Who == part.Who }) {
			others.Add(part)
		}
	}
	for _, r := range named {
		report(fmt.Sprint(r.Who.Member()), r)
	}
	report("others", others)
	return readings
}
