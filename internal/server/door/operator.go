package door

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/operator"
)

// operate serves the Operator service, to a caller that is known to be one.
func (d *Door) operate(ctx context.Context, from *conn, in proto.Message) (proto.Message, *domain.Problem) {
	service := operator.Service{Topology: d.Topology, Limits: d.presentLimits(), Warranted: d.Warranted, Backend: d.Backend, Version: d.Backend.Version, Log: d.Log}
	return service.Serve(ctx, operatorCaller{d, from}, in)
}

// permit refuses a call that is outside the role in a connection's certificate.
func (d *Door) permit(from *conn, method string, request proto.Message) *domain.Problem {
	if p := from.mustWait(); p != nil && method != "Describe" { // a server with an empty disk cannot tell that the wait is over
		return p
	}
	if d.DoorOnly && from.caller().id.Operator() && !slices.Contains([]string{"Connect", "Describe", "Top"}, method) {
		return domain.Refuse(domain.Unavailable, "server %d is only a door, and takes no operator's call but Describe and Top: ask one such as %s", d.Server, d.Addresses(true)[0])
	}
	p := operator.Permit(from.role, method, request)
	if p != nil {
		d.port.Note(from.RemoteAddr(), &identity.Refusal{Reason: identity.OutsideRole, Err: fmt.Errorf("%s: %w", from.caller().id, p)})
	}
	return p
}

// An operatorCaller is an operator.Caller whose calls go through the door.
type operatorCaller struct {
	door *Door
	from *conn
}

func (o operatorCaller) ID() domain.TerminalID { return o.from.caller().id }

func (o operatorCaller) Address() netip.Addr {
	from, _ := netip.ParseAddrPort(o.from.RemoteAddr().String()) // one that is no IP address is in no list
	return from.Addr().Unmap()
}

func (o operatorCaller) Forward(ctx context.Context, in proto.Message) (proto.Message, *domain.Problem) {
	return o.door.forward(ctx, o.from, in)
}

func (o operatorCaller) Ask(r call.Request) call.Answer { return <-o.door.errandFor(o.from).ask(r) }

func (o operatorCaller) AskAll(request func(call.OnShard) call.Request) ([]call.Answer, *domain.Problem) {
	answers := o.door.errandFor(o.from).askAll(request)
	return answers, firstProblem(answers)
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
