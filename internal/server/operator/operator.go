// Package operator serves the Operator service, to callers that the door has
// authenticated as operators.
package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A Backend is the server that the operator has reached. Its methods may be
// called from any goroutine, and their errors are *domain.Problem.
type Backend interface {
	Describe(context.Context) (*pb.ServerState, error)
	Top(ctx context.Context, limit int) (*pb.Costs, error)
	// ConfirmOperator fails unless the cluster, and not only this server's replica, knows of no revocation.
	ConfirmOperator(context.Context, domain.TerminalID) error
	// Operate confirms the operator, does the act if the version is current, and has it recorded. The act is on
	// this server, unless it names a door. The shard names one of its replicas, and may be nil if there is only one.
	Operate(_ context.Context, operator domain.TerminalID, shard *uint32, _ call.ServerAct) error
	// RegisterRevoked returns nil once no restore can forget a revocation.
	RegisterRevoked(context.Context, domain.TerminalID) error
	Cuts
	Layouts
}

// A Caller is an operator, with the means to call shards in its name.
type Caller interface {
	ID() domain.TerminalID
	// Address is the one that it calls from.
	Address() netip.Addr
	// Forward serves a call that one shard answers.
	Forward(context.Context, proto.Message) (proto.Message, *domain.Problem)
	// Ask returns the answer of the shard that a request names.
	Ask(call.Request) call.Answer
	// AskAll returns every shard's answer, by shard, and the gravest problem among them.
	AskAll(func(call.OnShard) call.Request) ([]call.Answer, *domain.Problem)
}

// A Service answers operators at one server.
type Service struct {
	Topology *domain.Topology
	Limits   *domain.Limits // of the cluster file
	Backend  Backend
	Log      *slog.Logger
	// Version returns the highest that any shard is known to have reached.
	Version func() version.Number
	// Warranted returns what the cluster's folder has signed. It may be nil.
	Warranted func(warrant []byte) (statement []byte, ok bool)
}

// Serve answers any of the service's requests.
func (o *Service) Serve(ctx context.Context, c Caller, in proto.Message) (proto.Message, *domain.Problem) {
	done := new(pb.Done)
	switch in := in.(type) {
	case *pb.OpenAccountsRequest:
		if len(in.Runs) > 0 && len(in.RunsToCheck) > 0 {
			return nil, domain.Refuse(domain.Malformed, "give either runs or runs_to_check")
		}
		return o.openAccounts(c, wire.RunsIn(append(in.Runs, in.RunsToCheck...)), len(in.Runs) == 0)
	case *pb.RevokeRequest:
		target := wire.TerminalIn(in.Terminal)
		o.Log.Info("revoking", "operator", c.ID(), "terminal", target)
		if p := changeAll(c, func(s call.OnShard) call.Request { return &call.Revoke{OnShard: s, Terminal: target} }); p != nil {
			return done, p
		}
		return done, problemOf(o.Backend.RegisterRevoked(ctx, target))
	case *pb.EndLeaseRequest:
		o.Log.Info("ending a lease", "operator", c.ID(), "resource", fmt.Sprintf("%.200v", wire.ResourceIn(c.ID(), in.Resource)), "token", in.Token)
	case *pb.UpgradeRequest:
		if in.Version == 0 || in.Version > math.MaxUint8 {
			return nil, domain.Refuse(domain.Malformed, "there is no version %d: see tollgate version", in.Version)
		}
		return done, upgrade(c, version.Number(in.Version))
	case *pb.ActivateRequest:
		return done, o.activate(c, in)
	case *pb.CloseGapRequest:
		return done, changeAll(c, func(s call.OnShard) call.Request { return &call.CloseGap{OnShard: s} })
	case *pb.GetBudgetsRequest:
		return o.getBudgets(c)
	case *pb.SetBudgetRequest:
		return done, changeAll(c, func(s call.OnShard) call.Request { return wire.SetBudgetIn(s, in) })
	case *pb.GetLayoutRequest:
		return o.getLayout(ctx, c)
	case *pb.PublishLayoutRequest:
		return o.publishLayout(ctx, c, in)
	case *pb.TopRequest:
		if err := o.Backend.ConfirmOperator(ctx, c.ID()); err != nil {
			return nil, problemOf(err)
		}
		costs, err := o.Backend.Top(ctx, int(min(cmp.Or(in.Limit, domain.MaxPage), domain.MaxPage)))
		return costs, problemOf(err)
	case *pb.SurveyRequest:
		out, p := c.Forward(ctx, in)
		if p == nil {
			out.(*pb.ShardSurvey).Shard = in.Shard
		}
		return out, p
	case *pb.DescribeRequest:
		return o.describe(ctx, c)
	case *pb.VouchRequest:
		if in.AcceptLoss {
			return nil, domain.Refuse(domain.Malformed, "accept_loss has been removed, and nothing was done: keep every disk that is left, and see tollgate salvage --help")
		}
		return done, problemOf(o.Backend.Operate(ctx, c.ID(), in.Shard, &call.Vouch{OnServer: call.OnServer{Version: in.StateVersion}}))
	case *pb.HandOverRequest:
		if in.To > uint32(o.Topology.LastMachine()) {
			return nil, o.noSuchServer(in.To)
		}
		return done, problemOf(o.Backend.Operate(ctx, c.ID(), in.Shard, &call.HandOver{OnServer: call.OnServer{Version: in.StateVersion}, Successor: domain.MachineID(in.To)}))
	case *pb.DrainRequest:
		if in.Door > uint32(o.Topology.LastMachine()) {
			return nil, o.noSuchServer(in.Door)
		}
		where := call.OnServer{Server: domain.MachineID(in.Door), Version: in.StateVersion}
		return done, problemOf(o.Backend.Operate(ctx, c.ID(), nil, &call.Drain{OnServer: where, Undo: in.Undo}))
	case *pb.TakeCutRequest:
		return o.takeCut(c)
	case *pb.ReadCutRequest:
		return readCut(ctx, o, c, o.Backend.ReadCut, in)
	case *pb.SummariseCutRequest:
		return readCut(ctx, o, c, o.Backend.SummariseCut, in)
	case *pb.SumCutRequest:
		return readCut(ctx, o, c, o.Backend.SumCut, in)
	case *pb.ChecksumCutRequest:
		return readCut(ctx, o, c, o.Backend.ChecksumCut, in)
	case *pb.CheckSegmentRequest:
		return readCut(ctx, o, c, o.Backend.CheckSegment, in)
	case *pb.ReadSegmentRequest:
		return readCut(ctx, o, c, o.Backend.ReadSegment, in)
	case *pb.ReleaseCutRequest:
		return readCut(ctx, o, c, o.Backend.ReleaseCut, in)
	}
	return c.Forward(ctx, in)
}

func (o *Service) noSuchServer(id uint32) *domain.Problem {
	return domain.Refuse(domain.Malformed, "there is no server %d: they are numbered from 1 to %d", id, o.Topology.LastMachine())
}

// activate needs the folder's warrant.
//
// Invariant (durability, exclusion): no shard reaches a generation that the cluster's folder has not recorded.
// Otherwise one call takes the last generation, and leaves none for a restore.
func (o *Service) activate(c Caller, in *pb.ActivateRequest) *domain.Problem {
	var warranted call.Activate
	var statement []byte
	signed := false
	if o.Warranted != nil {
		statement, signed = o.Warranted(in.Warrant)
	}
	if !signed || warranted.ReadStatement(statement) != nil || uint32(warranted.Generation) != in.Generation {
		return domain.Refuse(domain.NotPermitted, "generation %d has no warrant from an authority that this server trusts: run tollgate activate, with the cluster's own folder", in.Generation)
	}
	if warranted.Recorded != nil && o.Version() < version.Fourth {
		if problem := o.raiseToBind(c); problem != nil {
			return problem
		}
	}
	problem := changeAll(c, func(s call.OnShard) call.Request {
		one := warranted
		one.OnShard = s
		return &one
	})
	if problem == nil && !warranted.OnlyRevokes && o.Version() >= version.Fourth {
		_ = traceOlderRaises(c) // a dormant shard cannot. If it fails, finishing the upgrade tries again
	}
	return problem
}

// raiseToBind upgrades a cluster that was restored to a point before version 4, since no earlier entry can hold recorded answers.
func (o *Service) raiseToBind(c Caller) *domain.Problem {
	if problem := raise(c, version.Fourth); problem != nil {
		explained := *problem
		explained.Message = "recorded answers bind only from version 4, so activating upgrades the cluster unless you give --keep-version: " + problem.Message
		return &explained
	}
	if o.Version() < version.Fourth {
		return domain.Refuse(domain.Unavailable, "this server has yet to hear of the upgrade: ask again").InDoubt()
	}
	return nil
}

// confirmWithin is how long a description waits for the cluster to confirm its operator.
const confirmWithin = 200 * time.Millisecond

// describe has to work when nothing else does. So an operator who cannot be confirmed gets it without names.
func (o *Service) describe(ctx context.Context, c Caller) (proto.Message, *domain.Problem) {
	state, err := o.Backend.Describe(ctx)
	if err != nil || len(state.SlowPayments)+len(state.Keys.GetBehind()) == 0 {
		return state, problemOf(err)
	}
	ctx, cancel := context.WithTimeout(ctx, confirmWithin)
	defer cancel()
	if o.Backend.ConfirmOperator(ctx, c.ID()) != nil {
		RemoveNames(state)
	}
	return state, nil
}

// RemoveNames takes out of a description whatever names an account or a terminal.
func RemoveNames(state *pb.ServerState) {
	state.SlowPayments = nil
	if state.Keys != nil {
		state.Keys.Behind = nil
	}
}

// changeAll makes a change on every shard. It is refused only if every shard refused it.
func changeAll(c Caller, request func(call.OnShard) call.Request) *domain.Problem {
	answers, p := c.AskAll(request)
	if p != nil && !call.AllRefused(answers) {
		return p.InDoubt()
	}
	return p
}

// upgrade raises every shard, and then has each learn the orders of its raises from version 2.
func upgrade(c Caller, to version.Number) *domain.Problem {
	if problem := raise(c, to); problem != nil || to < version.Fourth {
		return problem
	}
	return traceOlderRaises(c)
}

func raise(c Caller, to version.Number) *domain.Problem {
	return changeAll(c, func(s call.OnShard) call.Request { return &call.Upgrade{OnShard: s, Version: to} })
}

func traceOlderRaises(c Caller) *domain.Problem {
	_, problem := c.AskAll(func(s call.OnShard) call.Request { return &call.ListOlderRaises{OnShard: s, Trace: true} })
	if problem != nil {
		return problem.InDoubt()
	}
	return nil
}

// getBudgets makes do with the shards that answer, so that one that is down does not keep an operator from protecting the rest.
func (o *Service) getBudgets(c Caller) (proto.Message, *domain.Problem) {
	answers, p := c.AskAll(func(s call.OnShard) call.Request { return &call.GetBudgets{OnShard: s} })
	budgets := wire.MergeBudgets(answers, o.Limits)
	if len(budgets.SilentShards) == len(answers) || p != nil && p.Reason != domain.Unavailable {
		return nil, p
	}
	return budgets, nil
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
