package salvage

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/commit"
)

// A line is one of LaterFile. Every number that may pass 2^53 is a string.
type line struct {
	Kind  string         `json:"kind"`
	Shard domain.ShardID `json:"shard"`
	At    time.Time      `json:"at"`

	ID       string `json:"id,omitempty"`
	State    string `json:"state,omitempty"`
	Reason   string `json:"reason,omitempty"`
	Captured int64  `json:"captured,omitempty,string"`
	// These are an abort's, as the JSON API has them.
	DeclineCode string           `json:"decline_code,omitempty"`
	Culprit     string           `json:"culprit,omitempty"`
	Account     domain.AccountID `json:"account,omitempty,string"`
	Drawn       int64            `json:"drawn,omitempty,string"`
	// Terms are as the JSON API has them. They are absent if only another shard than the coordinator knew of the payment, or its id was cancelled first.
	Terms json.RawMessage `json:"terms,omitempty"`
	// Order is what a raise has from its hold, if the line comes from a log.
	Order *inheritedOrder `json:"order,omitempty"`
	// Unconfirmed says that a later leader may have replaced its entry. Only a caller who was given that answer may repeat it.
	Unconfirmed bool `json:"unconfirmed,omitempty"`

	Caller  string            `json:"caller,omitempty"`
	Act     string            `json:"act,omitempty"`
	Details map[string]string `json:"details,omitempty"`

	// number is an act's place in its list.
	number uint64
}

// An inheritedOrder is a reference that is paid once.
type inheritedOrder struct {
	Reference    string `json:"reference"`
	OnceWithinMs int64  `json:"once_within_ms"`
}

// changeLine is of a payment that an entry has authorised or decided.
func changeLine(s *shard.Shard, p *commit.Payment, state domain.State) (l line) {
	if state == domain.Authorised {
		l = holdLine(s.Self, s.Now.Wall, &p.Record)
	} else {
		l = outcomeLine(s.Self, &p.Record)
	}
	if once := p.InheritedOrder(); once != nil {
		l.Order = &inheritedOrder{once.Reference, once.Within.Milliseconds()}
	}
	return l
}

// subject is the same wherever a payment or an act is met: in a log or in rows, on a parent or its child, on either side of a fork.
func (l *line) subject() string {
	if l.Kind == anAct {
		return fmt.Sprintln(l.Kind, l.At.UnixNano(), l.number, l.Caller)
	}
	return fmt.Sprintln(l.Kind, l.ID)
}

// The kinds of line.
const (
	aPayment = "payment"
	anAct    = "act"
)

// authorisedAt returns about when a payment was authorised, or 0 if it never was. Only its deadline shows that.
func authorisedAt(r *commit.Record) domain.WallTime {
	stillVoting := r.Deadline == r.Proposed+domain.WallTime(r.Terms.VoteTimeout) && r.Terms.VoteTimeout != r.Terms.CaptureWithin
	if !r.Terms.Authorisation() || r.State == domain.Pending || r.State == domain.Aborted && stillVoting {
		return 0
	}
	at := max(r.Proposed, r.Deadline-domain.WallTime(r.Terms.CaptureWithin))
	return min(at, cmp.Or(r.Decided, at))
}

// holdLine is an authorisation's first. Its end has another.
func holdLine(of domain.ShardID, at domain.WallTime, r *commit.Record) line {
	return line{Kind: aPayment, Shard: of, At: date(at), ID: r.ID.String(), State: domain.Authorised.String(), Terms: termsOf(r)}
}

func outcomeLine(of domain.ShardID, r *commit.Record) line {
	l := line{Kind: aPayment, Shard: of, At: date(r.Decided), ID: r.ID.String(), State: r.Word(), Captured: r.Captured, Terms: termsOf(r)}
	if r.Reason != domain.OK {
		l.Reason = r.Reason.String()
		l.DeclineCode = r.DeclineCode.String()
		l.Account = r.Account
		l.Drawn = r.Drawn()
	}
	if r.Culprit != 0 {
		l.Culprit = r.Culprit.String()
	}
	return l
}

func termsOf(r *commit.Record) json.RawMessage {
	if len(r.Terms.Legs) == 0 {
		return nil
	}
	return must(protojson.MarshalOptions{UseProtoNames: true}.Marshal(wire.TermsOut(&r.Terms)))
}

func traceLine(coordinator domain.ShardID, at domain.WallTime, id domain.PaymentID) line {
	return line{Kind: aPayment, Shard: coordinator, At: date(at), ID: id.String(), State: domain.Committed.String()}
}

func actLine(of domain.ShardID, a call.Act) line {
	kind, details := call.Describe(a.Request)
	return line{Kind: anAct, Shard: of, At: date(a.At), Caller: a.Caller.String(), Act: kind, Details: details, number: a.Number}
}
