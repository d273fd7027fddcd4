package salvage

import (
	"encoding/json"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/wire"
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
	// Terms are as the JSON API has them. They are absent if only another shard than the coordinator knew of the payment.
	Terms json.RawMessage `json:"terms,omitempty"`

	Caller  string            `json:"caller,omitempty"`
	Act     string            `json:"act,omitempty"`
	Details map[string]string `json:"details,omitempty"`
}

// The kinds of line.
const (
	aPayment = "payment"
	anAct    = "act"
)

// changedAt returns when a payment was decided or authorised, or 0 if it is pending.
func changedAt(r *commit.Record) domain.WallTime {
	if r.State == domain.Authorised {
		return r.Deadline - domain.WallTime(r.Terms.CaptureWithin)
	}
	return r.Decided
}

func paymentLine(of domain.ShardID, r *commit.Record) line {
	l := line{Kind: aPayment, Shard: of, At: date(changedAt(r)), ID: r.ID.String(), State: r.Word(), Captured: r.Captured}
	if r.Reason != domain.OK {
		l.Reason = r.Reason.String()
	}
	l.Terms = must(protojson.MarshalOptions{UseProtoNames: true}.Marshal(wire.TermsOut(&r.Terms)))
	return l
}

func traceLine(coordinator domain.ShardID, at domain.WallTime, d *commit.Decision) line {
	return line{Kind: aPayment, Shard: coordinator, At: date(at), ID: d.ID.String(), State: domain.Committed.String()}
}

func actLine(of domain.ShardID, a call.Act) line {
	kind, details := call.Describe(a.Request)
	return line{Kind: anAct, Shard: of, At: date(a.At), Caller: a.Caller.String(), Act: kind, Details: details}
}
