package check

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

type (
	instant  = recording.Time
	terminal = recording.Terminal
)

const never = recording.Never

type event struct{ recording.Event }

// refused reports whether the server said that the attempt had no effect.
func (e *event) refused() bool { return e.Response.GetProblem().GetFate() == pb.Fate_FATE_REFUSED }

func (e *event) refusedAs(code pb.Code) bool {
	return e.refused() && e.Response.GetProblem().GetCode() == code
}

// succeeded reports whether the attempt got a result.
func (e *event) succeeded() bool { return e.Response != nil && e.Response.GetProblem() == nil }

// doneBy returns when an attempt that was not refused had had its effect.
func (e *event) doneBy() instant {
	if e.succeeded() {
		return e.End
	}
	return never
}

// told returns what the terminal was told of a payment, or nil.
func (e *event) told() *pb.Payment { return cmp.Or(e.Outcome, e.Response.GetPayment()) }

func (e *event) String() string {
	switch e.Kind {
	case recording.KindInvitation:
		return fmt.Sprintf("%v %v was invited to %s", e.End, e.Terminal, brief(e.Invitation.GetTerms()))
	case recording.KindOutcome:
		return fmt.Sprintf("%v %v was notified of %s", e.End, e.Terminal, brief(e.Outcome))
	case recording.KindForced:
		return fmt.Sprintf("%v an operator ended %s", e.Start, brief(e.Forced))
	}
	answer := "no answer"
	if e.Response != nil {
		answer = brief(e.Response)
	}
	return fmt.Sprintf("%v %v sent %s; %v got %s", e.Start, e.Terminal, brief(e.Request), e.End, answer)
}

// brief prints a message on one line, without the parts that a whole trace shares.
func brief(m proto.Message) string {
	m = proto.Clone(m)
	switch m := m.(type) {
	case *pb.Request:
		m.Tag = 0
		if pay := m.GetPay(); pay != nil {
			pay.Id = nil
		} else if vote := m.GetVote(); vote != nil {
			vote.Id = nil
			vote.Digest = fmt.Appendf(nil, "%.4x", vote.Digest)
		} else if status := m.GetStatus(); status != nil {
			status.Id = nil
		}
	case *pb.Response:
		m.Tag = 0
		if payment := m.GetPayment(); payment != nil {
			payment.Id, payment.Detail = nil, nil
		}
	case *pb.Payment:
		m.Id = nil
	}
	return fmt.Sprintf("%.400s", strings.Join(strings.Fields(prototext.MarshalOptions{}.Format(m)), " "))
}

// orCaller fills in a terminal that was left out.
func orCaller(t *pb.Terminal, caller terminal) terminal {
	return cmp.Or(recording.TerminalOf(t), caller)
}

// orDefault reads a vote timeout or a lease's length. The cluster may cut a lease.
func orDefault(ms uint32) time.Duration {
	return cmp.Or(time.Duration(ms)*time.Millisecond, defaultTimeout)
}

// lessDrift returns the least that a recording clock can advance while a
// server's clock advances by d.
func lessDrift(d time.Duration) time.Duration { return d - d/1000 }

// A paymentID belongs to a member. The terminal's number that comes with it is only a label.
type paymentID struct {
	anchor uint64
	time   uint64
	key    [16]byte
	member uint32
	// A liar's key may have another length. Then it is the oddKey.
	keySize uint32
	oddKey  string
}

func (id paymentID) keyBytes() []byte {
	if int(id.keySize) == len(id.key) {
		return id.key[:]
	}
	return []byte(id.oddKey)
}

// label returns a terminal to write the id with. Any of its member's would do.
func (id paymentID) label() terminal {
	return recording.TerminalOf(&pb.Terminal{Member: id.member, Number: 1})
}

func (id paymentID) String() string {
	return fmt.Sprintf("payment %v:%d:%d:%x", id.label(), id.anchor, id.time, id.keyBytes())
}

func (id paymentID) proto() *pb.PaymentId {
	return &pb.PaymentId{Proposer: id.label().Proto(), Anchor: id.anchor, Time: id.time, Key: id.keyBytes()}
}

// paymentOf returns the payment that an event is about, if any.
func paymentOf(e *event) (paymentID, bool) {
	r := e.Request
	id := cmp.Or(r.GetPay().GetId(), r.GetVote().GetId(), r.GetCancel().GetId(), r.GetStatus().GetId(),
		e.Invitation.GetId(), e.Outcome.GetId())
	if id == nil {
		return paymentID{}, false
	}
	return newPaymentID(id, e.Terminal), true
}

func newPaymentID(id *pb.PaymentId, caller terminal) paymentID {
	found := paymentID{member: orCaller(id.Proposer, caller).Member(), anchor: id.Anchor, time: id.Time, keySize: uint32(len(id.Key))}
	if len(id.Key) == len(found.key) {
		found.key = [16]byte(id.Key)
	} else {
		found.oddKey = string(id.Key)
	}
	return found
}

type doorID uint32

func (id doorID) String() string { return fmt.Sprintf("server %d", uint32(id)) }

type resourceID struct {
	account uint64
	owner   uint32
	name    string
}

func newResourceID(r *pb.Resource, caller terminal) resourceID {
	if r.GetAccount() != 0 {
		return resourceID{account: r.GetAccount(), name: r.GetName()}
	}
	return resourceID{owner: cmp.Or(r.GetOwner(), caller.Member()), name: r.GetName()}
}

func (id resourceID) String() string {
	if id.account != 0 {
		return fmt.Sprintf("account %d", id.account)
	}
	return fmt.Sprintf("resource %d/%q", id.owner, id.name)
}

// resourceOf returns the resource that an event is about, if any.
func resourceOf(e *event) (resourceID, bool) {
	r := e.Request
	resource := cmp.Or(r.GetAcquire().GetResource(), r.GetAwait().GetResource(), r.GetRenew().GetResource(),
		r.GetRelease().GetResource(), r.GetInspect().GetResource(), r.GetDeclarePool().GetResource(),
		r.GetDeletePool().GetResource(), r.GetWatch().GetResource(),
		r.GetPut().GetResource(), r.GetGet().GetResource(), r.GetCheckToken().GetResource(), e.Forced.GetResource())
	return newResourceID(resource, e.Terminal), resource != nil
}
