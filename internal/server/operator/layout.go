package operator

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
	"github.com/tollgate-clearing/tollgate/internal/server/layout"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Layouts is the part of a Backend that keeps the cluster's layout.
type Layouts interface {
	Holding() *layout.Holding
	// CheckLayout fails unless this server could start with a layout.
	CheckLayout(call.Layout) error
	// CheckKeepers fails if a server says that it could not keep a layout's moves.
	CheckKeepers(context.Context, call.Layout) error
	// SpreadLayout follows an edition that shard 0 has logged, and passes it on.
	SpreadLayout(call.Layout) error
}

func (o *Service) getLayout(ctx context.Context, c Caller) (proto.Message, *domain.Problem) {
	if err := o.Backend.ConfirmOperator(ctx, c.ID()); err != nil {
		return nil, problemOf(err)
	}
	file, err := o.Backend.Holding().Published()
	return &pb.Layout{File: file}, problemOf(err)
}

// publishLayout needs the authority's warrant for anything but seats. Settings say where backups go, and who can read them.
func (o *Service) publishLayout(ctx context.Context, c Caller, in *pb.PublishLayoutRequest) (proto.Message, *domain.Problem) {
	if o.Version() < version.Fourth {
		return nil, domain.Refuse(domain.NotPermitted, "the cluster keeps its layout only from version 4: run tollgate upgrade finish, or copy the file to every bundle")
	}
	if len(in.File) > call.MaxLayout {
		return nil, domain.Refuse(domain.TooLarge, "the cluster file has %d bytes: send at most %d", len(in.File), call.MaxLayout)
	}
	if err := o.Backend.ConfirmOperator(ctx, c.ID()); err != nil {
		return nil, problemOf(err)
	}
	signed := o.Warranted != nil && slices.ContainsFunc(in.Warrants[:min(len(in.Warrants), 2)], func(warrant []byte) bool { // a rotation has two keys
		statement, ok := o.Warranted(warrant)
		return ok && bytes.Equal(statement, layout.Statement(in.File))
	})
	if len(in.Warrants) > 0 && !signed {
		return nil, domain.Refuse(domain.NotPermitted, "the file has no warrant from an authority that this server trusts: run tollgate publish, with the cluster's own folder")
	}
	set, problem := o.Backend.Holding().Propose(in.File, signed)
	if problem != nil {
		return nil, problem
	}
	if set == nil {
		return o.getLayout(ctx, c)
	}
	if err := o.Backend.CheckLayout(set.Layout); err != nil {
		return nil, domain.Refuse(domain.Malformed, "servers could not start with that file: %v", err)
	}
	if file, err := clusterfile.Parse(set.File); signed && err == nil && file.ProxyList().Has(c.Address()) {
		return nil, domain.Refuse(domain.Malformed, "proxies has your own address, %v, so every door would refuse you, and you could not undo that: list only the balancers", c.Address())
	}
	if err := o.Backend.CheckKeepers(ctx, set.Layout); err != nil {
		return nil, domain.Refuse(domain.NotPermitted, "%s", strings.ToValidUTF8(err.Error(), "?"))
	}
	if problem, failed := c.Ask(set).(*domain.Problem); failed {
		return nil, problem
	}
	o.Log.Info("published the layout", "operator", c.ID(), "edition", set.Edition, "changes", set.Changes)
	return &pb.Layout{File: set.File}, problemOf(o.Backend.SpreadLayout(set.Layout))
}
