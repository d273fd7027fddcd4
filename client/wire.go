package client

import (
	"bytes"
	"math"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// This file converts between the package's types and the API's messages.

// Proto returns the terminal as a message, or nil for the zero value.
func (t Terminal) Proto() *pb.Terminal {
	if t == (Terminal{}) {
		return nil
	}
	return &pb.Terminal{Member: t.Member, Number: t.Number}
}

// Proto returns the id as a message.
func (id PaymentID) Proto() *pb.PaymentId {
	return &pb.PaymentId{Proposer: id.Proposer.Proto(), Anchor: id.Anchor, Time: id.Time, Key: id.Key[:]}
}

func (id PaymentID) protoOrNil() *pb.PaymentId {
	if id == (PaymentID{}) {
		return nil
	}
	return id.Proto()
}

// Proto returns the resource as a message.
func (r Resource) Proto() *pb.Resource {
	return &pb.Resource{Account: r.Account, Owner: r.Owner, Name: r.Name}
}

// Proto returns the terms as a message.
func (t Terms) Proto() *pb.Terms {
	return &pb.Terms{
		Legs: each(t.Legs, func(l Leg) *pb.Leg {
			return &pb.Leg{Account: l.Account, Amount: l.Amount, Currency: l.Currency, Signer: l.Signer.Proto()}
		}),
		Voters: each(t.Voters, Terminal.Proto),
		Fences: each(t.Fences, func(f Fence) *pb.Fence {
			return &pb.Fence{Resource: f.Resource.Proto(), Token: f.Token, Holder: f.Holder.Proto()}
		}),
		VoteTimeoutMs:   millis(t.VoteTimeout),
		Memo:            t.Memo,
		Details:         t.Details,
		VoteLater:       t.VoteLater,
		CaptureWithinMs: millisOrTooMany(t.CaptureWithin),
		OnceWithinMs:    millisOrTooMany(t.OnceWithin),
		Reference:       t.Reference,
		Refunds:         t.Refunds.protoOrNil(),
		DrawsOn:         t.DrawsOn.protoOrNil(),
	}
}

func terminalFrom(t *pb.Terminal) Terminal { return Terminal{t.GetMember(), t.GetNumber()} }

func idFrom(m *pb.PaymentId) PaymentID {
	id := PaymentID{Proposer: terminalFrom(m.GetProposer()), Anchor: m.GetAnchor(), Time: m.GetTime()}
	copy(id.Key[:], m.GetKey())
	return id
}

func resourceFrom(r *pb.Resource) Resource {
	return Resource{Account: r.GetAccount(), Owner: r.GetOwner(), Name: r.GetName()}
}

func legFrom(l *pb.Leg) Leg {
	return Leg{Account: l.Account, Amount: l.Amount, Currency: l.Currency, Signer: terminalFrom(l.Signer)}
}

func termsFrom(t *pb.Terms) Terms {
	return Terms{
		Legs:   each(t.GetLegs(), legFrom),
		Voters: each(t.GetVoters(), terminalFrom),
		Fences: each(t.GetFences(), func(f *pb.Fence) Fence {
			return Fence{Resource: resourceFrom(f.Resource), Token: f.Token, Holder: terminalFrom(f.Holder)}
		}),
		VoteTimeout:   time.Duration(t.GetVoteTimeoutMs()) * time.Millisecond,
		Memo:          t.GetMemo(),
		Details:       bytes.Clone(t.GetDetails()),
		VoteLater:     t.GetVoteLater(),
		CaptureWithin: time.Duration(t.GetCaptureWithinMs()) * time.Millisecond,
		Reference:     t.GetReference(),
		Refunds:       idFrom(t.GetRefunds()),
		DrawsOn:       idFrom(t.GetDrawsOn()),
		OnceWithin:    time.Duration(t.GetOnceWithinMs()) * time.Millisecond,
		Proposer:      terminalFrom(t.GetProposer()),
	}
}

func paymentFrom(m *pb.Payment) Payment {
	p := Payment{
		ID:             idFrom(m.GetId()),
		State:          State(m.GetState()),
		Reason:         Code(m.GetReason()),
		Culprit:        terminalFrom(m.GetCulprit()),
		CulpritAccount: m.GetCulpritAccount(),
		Captured:       m.GetCaptured(),
		DeclineCode:    m.GetDeclineCode(),
	}
	if d := m.GetDetail(); d != nil {
		p.Detail = &Detail{
			Terms:         termsFrom(d.Terms),
			Digest:        d.Digest,
			AwaitedVoters: each(d.AwaitedVoters, terminalFrom),
			CastBy:        each(d.CastBy, terminalFrom),
			AwaitedShards: d.AwaitedShards,
			Proposed:      timeFrom(d.ProposedAtUs),
			Deadline:      timeFrom(d.DeadlineUs),
			Decided:       timeFrom(d.DecidedAtUs),
			Settled:       timeFrom(d.SettledAtUs),
			Undrawn:       d.Undrawn,
			Drawn:         d.Drawn,
		}
	}
	return p
}

func timeFrom(micros int64) time.Time {
	if micros == 0 {
		return time.Time{}
	}
	return time.UnixMicro(micros)
}

// millis rounds up, so that a short time does not become zero, which means the default.
func millis(d time.Duration) uint32 {
	d = min(max(d, 0), math.MaxUint32*time.Millisecond)
	return uint32((d + time.Millisecond - 1) / time.Millisecond)
}

func negativeTime(field string) error {
	return refusal(Malformed, "%s is negative: give a length of time, or zero for the default", field)
}

// millisOrTooMany has a negative time refused, since zero would pay at once, or again.
func millisOrTooMany(d time.Duration) uint32 {
	if d < 0 {
		return math.MaxUint32
	}
	return millis(d)
}

func each[A, B any](in []A, convert func(A) B) []B {
	if len(in) == 0 {
		return nil
	}
	out := make([]B, len(in))
	for i, a := range in {
		out[i] = convert(a)
	}
	return out
}
