package door

import (
	"context"
	"crypto/rand"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/admission"
	"github.com/tollgate-clearing/tollgate/internal/server/operator"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	// lastWait is how long a plain call waits for shards, once no voter is awaited.
	lastWait = 500 * time.Millisecond
	// askGap keeps a plain call from spinning if its requests are not held.
	askGap = 250 * time.Millisecond
	// maxPlain is several times the longest valid request of a terminal's, even as indented JSON.
	maxPlain = 64 << 10
)

// The proto files are the only list of calls, for gRPC and for JSON.
var (
	operatorService = pb.File_tollgate_v1_operator_proto.Services().ByName("Operator")
	services        = []protoreflect.ServiceDescriptor{pb.File_tollgate_v1_clearing_proto.Services().ByName("Clearing"), operatorService}
)

type method struct {
	protoreflect.MethodDescriptor
	input protoreflect.MessageType
	rules wire.JSONRules
}

func methodsOf(service protoreflect.ServiceDescriptor) iter.Seq[method] {
	return func(yield func(method) bool) {
		for i := range service.Methods().Len() {
			m := service.Methods().Get(i)
			input, err := protoregistry.GlobalTypes.FindMessageByName(m.Input().FullName())
			if err != nil {
				panic(err)
			}
			if !yield(method{m, input, wire.RulesFor(m.Input())}) {
				return
			}
		}
	}
}

// A visit is one call over gRPC or JSON, from its headers to its answer.
type visit struct {
	conn      *conn
	submitted bool          // so its request has been counted and charged, as one on a stream is
	queued    time.Duration // how long its last message waited for turns to be read and decoded
}

type visitKey struct{}

func visitOf(ctx context.Context) *visit { return ctx.Value(visitKey{}).(*visit) }

// waited returns how long the door took to get to the visit's last message.
func (v *visit) waited() time.Duration { return v.conn.under.unread() + v.queued }

// decodePlain refuses what no terminal needs to send, since decoding can make fifty bytes of each, which nothing counts.
func (v *visit) decodePlain(data []byte, decode func([]byte) *domain.Problem) *domain.Problem {
	if len(data) > maxPlain && !v.conn.caller().id.Operator() {
		return domain.Refuse(domain.TooLarge, "a request of %d bytes: send at most %d", len(data), maxPlain)
	}
	return v.decodeInTurn(data, decode)
}

// admit counts a call among its caller's open ones, until the returned function is called.
func (d *Door) admit(from *conn, stream bool) (func(), *domain.Problem) {
	c := from.caller()
	if p := d.checkRevoked(c); p != nil {
		return nil, p
	}
	d.chargeMember(c, plainCost, d.now())
	if from.crowded() {
		d.counts.overQuota.Add(1)
		return nil, domain.Refuse(domain.Quota, "your member's open calls and unread answers fill its part of this server: let some end first").After(admission.RetryAfter)
	}
	vacate, p := c.open(stream)
	if p != nil {
		d.counts.overQuota.Add(1)
	}
	return vacate, p
}

// settle gives back what a served call cost, or charges for a refusal that asked no leader. The debt slows the connection's reads.
func (d *Door) settle(v *visit, refused bool) {
	switch c := v.conn.caller(); {
	case v.submitted && !refused:
		d.refundCredit(c, plainCost, nil) // twice over, which pays for the call that made its id
	case !v.submitted && refused:
		c.chargeRequests(refusalCost, d.now())
		d.addRefusal(c)
	}
}

// plain serves any call but Connect.
func (d *Door) plain(ctx context.Context, from *conn, m method, in proto.Message) (proto.Message, *domain.Problem) {
	if p := d.permit(from, string(m.Name()), in); p != nil {
		return nil, p
	}
	c := from.caller()
	if request, ok := in.(*pb.NewIdRequest); ok {
		return d.newID(c, domain.AccountID(request.Anchor))
	}
	if request, ok := in.(*pb.PollRequest); ok {
		return d.poll(ctx, from, request)
	}
	if m.Parent() != operatorService {
		return d.forward(ctx, from, in)
	}
	if !c.id.Operator() {
		return nil, domain.Refuse(domain.NotPermitted, "%s is not an operator: use an operator's credentials", c.id)
	}
	out, p := d.operate(ctx, from, in)
	if state, ok := out.(*pb.ServerState); ok && p == nil && from.mustWait() != nil {
		operator.RemoveNames(state)
	}
	return out, p
}

// newID makes an id for a caller that has no stream to tell it the time. It refuses one that the caller could not use.
func (d *Door) newID(c *caller, anchor domain.AccountID) (proto.Message, *domain.Problem) {
	id := domain.PaymentID{Time: d.Backend.IDTime(), Maker: c.id, Anchor: anchor}
	rand.Read(id.Key[:])
	if p := (&call.Cancel{ID: id}).Check(c.id); p != nil {
		return nil, p
	}
	return wire.IDOut(&id), nil
}

// forward serves a plain call that shards answer.
func (d *Door) forward(ctx context.Context, from *conn, in proto.Message) (proto.Message, *domain.Problem) {
	c := from.caller()
	k, p := wire.RequestIn(d.Topology, c.id, in)
	if p != nil {
		return nil, p
	}
	v, reply := visitOf(ctx), make(chan call.Answer, 1)
	r := &request{door: d, caller: c, gateway: from.gateway(), call: k, unread: v.waited(), reply: reply}
	came := d.now() - r.unread
	v.submitted = true
	v.conn.noteClaim(k)
	r.submit(d.now())
	d.Backend.Flush()
	answer := <-reply
	v.conn.noteGrant(answer)
	if w, ok := in.(interface{ GetWait() bool }); ok && w.GetWait() {
		answer = d.keepWaiting(ctx, from, k, came, answer)
	}
	if p, ok := answer.(*domain.Problem); ok {
		return nil, p
	}
	return wire.AnswerOut(answer), nil
}

// keepWaiting asks again while only voters are awaited. The call has been admitted, and asks about twice a second, so
// it is not admitted again. An Await is never repeated: a leader takes each as a sign that the waiter is alive.
func (d *Door) keepWaiting(ctx context.Context, from *conn, first call.Request, came time.Duration, answer call.Answer) call.Answer {
	if payment, ok := answer.(*domain.Payment); ok {
		status, _ := first.(*call.Status)
		answer = d.awaitOutcome(ctx, from, came, payment, status != nil && status.Detail)
		if status != nil {
			return answer // it names only the id
		}
		if now, ok := answer.(*domain.Payment); ok && now.State != domain.Aborted && now.Digest != payment.Digest {
			answer = otherTerms(first, payment.ID)
		}
		if p, ok := answer.(*domain.Problem); ok {
			return p.InDoubt() // the first attempt had effect
		}
	}
	return answer
}

// otherTerms is for a call whose pending payment was lost by its shard, and whose id has been proposed again.
func otherTerms(first call.Request, id domain.PaymentID) *domain.Problem {
	if _, pays := first.(*call.Pay); pays { // another till may have repeated it, which changes the digest too
		return domain.Refuse(domain.Unavailable, "payment %s was lost, and has been proposed again: ask again with the same id and terms", id)
	}
	return domain.Refuse(domain.IDReused, "payment %s was lost, and its id now has other terms: ask the operator whether the first committed", id)
}

func (d *Door) awaitOutcome(ctx context.Context, from *conn, came time.Duration, payment *domain.Payment, detail bool) call.Answer {
	// Only a voter may keep a call past 2 s, and none is known to be awaited yet.
	noVoter := time.After(min(lastWait, call.TimeLeft(d.now()-came)))
	for payment.State == domain.Pending && d.stopping.Err() == nil && ctx.Err() == nil {
		asked := d.now()
		// The detail is asked for beside the wait, so that a shard which has
		// just failed costs the call one timeout and not two.
		held := d.ask(from, &call.Status{ID: payment.ID, Wait: true, Detail: detail})
		var answer call.Answer
		select {
		case answer = <-d.ask(from, &call.Status{ID: payment.ID, Detail: true}):
		case <-noVoter:
			return payment
		}
		now, ok := answer.(*domain.Payment)
		if !ok {
			return answer
		}
		if now.State == domain.Pending && !awaitsVoter(now.Detail) {
			select {
			case answer = <-held:
				return answer
			case <-noVoter:
				return payment
			case <-time.After(lastWait - (d.now() - asked)):
				return payment
			}
		}
		answer = <-held
		noVoter = nil
		payment, ok = answer.(*domain.Payment)
		if !ok {
			return answer
		}
		if payment.State == domain.Pending {
			sleep(ctx, askGap-(d.now()-asked))
		}
	}
	return payment
}

// awaitsVoter is for a pending payment. An authorisation's payee has yet to say yes, but cannot until it is authorised.
func awaitsVoter(d *domain.PaymentDetail) bool {
	return d != nil && slices.ContainsFunc(d.AwaitedVoters, func(voter domain.TerminalID) bool {
		return voter != d.Terms.Proposer || !d.Terms.Authorisation()
	})
}

// ask submits a request that needs no admission, with a deadline of its own.
func (d *Door) ask(from *conn, r call.Request) <-chan call.Answer { return d.errandFor(from).ask(r) }
