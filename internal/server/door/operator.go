package door

import (
	"context"
	"errors"
	"math"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// operate serves the Operator service, to a caller that is known to be one.
func (d *Door) operate(ctx context.Context, c *caller, in proto.Message) (proto.Message, *domain.Problem) {
	done := new(pb.Done)
	switch in := in.(type) {
	case *pb.OpenAccountsRequest:
		return done, d.openAccounts(c, wire.RunsIn(in.Runs))
	case *pb.RevokeRequest:
		target := wire.TerminalIn(in.Terminal)
		d.Log.Info("revoking", "operator", c.id, "terminal", target)
		return done, d.changeAll(c, func(s call.OnShard) call.Request { return &call.Revoke{OnShard: s, Terminal: target} })
	case *pb.EndLeaseRequest:
		d.Log.Info("ending a lease", "operator", c.id, "resource", wire.ResourceIn(c.id, in.Resource), "token", in.Token)
	case *pb.UpgradeRequest:
		if in.Version == 0 || in.Version > math.MaxUint8 {
			return nil, domain.Refuse(domain.Malformed, "there is no version %d: see tollgate version", in.Version)
		}
		return done, d.changeAll(c, func(s call.OnShard) call.Request {
			return &call.Upgrade{OnShard: s, Version: version.Number(in.Version)}
		})
	case *pb.SurveyRequest:
		out, p := d.forward(ctx, c, in)
		if p == nil {
			out.(*pb.ShardSurvey).Shard = in.Shard
		}
		return out, p
	case *pb.DescribeRequest:
		state, err := d.Backend.Describe(ctx)
		return state, problemOf(err)
	case *pb.VouchRequest:
		return done, problemOf(d.Backend.Operate(ctx, c.id, &call.Vouch{OnServer: call.OnServer{Version: in.StateVersion}}))
	case *pb.HandOverRequest:
		if in.To > uint32(d.Topology.Servers()) {
			return nil, domain.Refuse(domain.Malformed, "there is no server %d: they are numbered from 1 to %d", in.To, d.Topology.Servers())
		}
		return done, problemOf(d.Backend.Operate(ctx, c.id, &call.HandOver{OnServer: call.OnServer{Version: in.StateVersion}, Successor: domain.ServerID(in.To)}))
	case *pb.DrainRequest:
		return done, problemOf(d.Backend.Operate(ctx, c.id, &call.Drain{OnServer: call.OnServer{Version: in.StateVersion}, Undo: in.Undo}))
	case *pb.TakeCutRequest:
		return d.takeCut(c)
	case *pb.ReadCutRequest:
		return readCut(ctx, d, c, d.Backend.ReadCut, in)
	case *pb.SummariseCutRequest:
		return readCut(ctx, d, c, d.Backend.SummariseCut, in)
	case *pb.SumCutRequest:
		return readCut(ctx, d, c, d.Backend.SumCut, in)
	case *pb.ChecksumCutRequest:
		return readCut(ctx, d, c, d.Backend.ChecksumCut, in)
	}
	return d.forward(ctx, c, in)
}

// openAccounts asks every shard first, so that a conflict on one changes none.
func (d *Door) openAccounts(c *caller, runs []domain.AccountRun) *domain.Problem {
	p := firstProblem(d.askAll(c, func(s call.OnShard) call.Request {
		return &call.OpenAccounts{OnShard: s, Runs: runs, CheckOnly: true}
	}))
	if p != nil {
		refusal := *p
		refusal.Unknown = false
		return &refusal
	}
	return d.changeAll(c, func(s call.OnShard) call.Request { return &call.OpenAccounts{OnShard: s, Runs: runs} })
}

// changeAll makes a change on every shard. It is refused only if every shard refused it.
func (d *Door) changeAll(c *caller, request func(call.OnShard) call.Request) *domain.Problem {
	answers := d.askAll(c, request)
	p := firstProblem(answers)
	if p == nil {
		return nil
	}
	for _, answer := range answers {
		if other, failed := answer.(*domain.Problem); !failed || other.Unknown {
			return p.InDoubt()
		}
	}
	return p
}

// firstProblem prefers a problem that asking again will not cure.
func firstProblem(answers []call.Answer) (first *domain.Problem) {
	for _, answer := range answers {
		if p, ok := answer.(*domain.Problem); ok && (first == nil || passing(first) && !passing(p)) {
			first = p
		}
	}
	return first
}

// SetDraining asks terminals to leave, or ends that. Those that stay are still served.
func (d *Door) SetDraining(on bool) {
	d.draining.Store(on)
	serving := healthpb.HealthCheckResponse_SERVING
	if on {
		serving = healthpb.HealthCheckResponse_NOT_SERVING
		d.SayLeave()
	}
	d.health.SetServingStatus("", serving)
}

func problemOf(err error) *domain.Problem {
	if err == nil {
		return nil
	}
	if p, ok := errors.AsType[*domain.Problem](err); ok {
		return p
	}
	return domain.Refuse(domain.Unavailable, "%v: ask again", err).InDoubt()
}
