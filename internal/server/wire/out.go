package wire

import (
	"fmt"
	"math"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// This file turns answers into the API's messages.

// ResponseOut returns an answer as a stream carries it.
func ResponseOut(tag uint64, answer call.Answer) *pb.Response {
	out := &pb.Response{Tag: tag}
	switch m := AnswerOut(answer).(type) {
	case *pb.Payment:
		out.Body = &pb.Response_Payment{Payment: m}
	case *pb.Problem:
		out.Body = &pb.Response_Problem{Problem: m}
	case *pb.Account:
		out.Body = &pb.Response_Account{Account: m}
	case *pb.AccountPage:
		out.Body = &pb.Response_Accounts{Accounts: m}
	case *pb.PostingPage:
		out.Body = &pb.Response_Postings{Postings: m}
	case *pb.Receipt:
		out.Body = &pb.Response_Receipt{Receipt: m}
	case *pb.Settlement:
		out.Body = &pb.Response_Settlement{Settlement: m}
	case *pb.Standing:
		out.Body = &pb.Response_Standing{Standing: m}
	case *pb.Lease:
		out.Body = &pb.Response_Lease{Lease: m}
	case *pb.Released:
		out.Body = &pb.Response_Released{Released: m}
	case *pb.ResourceState:
		out.Body = &pb.Response_Resource{Resource: m}
	case *pb.Value:
		out.Body = &pb.Response_Value{Value: m}
	case *pb.Inviters:
		out.Body = &pb.Response_Inviters{Inviters: m}
	case *pb.Confinement:
		out.Body = &pb.Response_Confinement{Confinement: m}
	case *pb.Refunds:
		out.Body = &pb.Response_Refunds{Refunds: m}
	case *pb.Requirement:
		out.Body = &pb.Response_Requirement{Requirement: m}
	case *pb.HoldPage:
		out.Body = &pb.Response_Holds{Holds: m}
	default:
		panic(fmt.Sprintf("a stream cannot carry a %T", m))
	}
	return out
}

// AnswerOut returns an answer as a plain call returns it.
func AnswerOut(answer call.Answer) proto.Message {
	switch a := answer.(type) {
	case *domain.Payment:
		return paymentOut(a)
	case *domain.Problem:
		return ProblemOut(a)
	case *domain.Account:
		return accountOut(a)
	case *domain.Accounts:
		return accountsOut(a)
	case *domain.Postings:
		return &pb.PostingPage{Postings: postingsOut(a), Cursor: statementCursor(a), More: a.More}
	case *feedPage:
		return a.page
	case *Receipt:
		return a.Signed
	case *settlementPage:
		return a.page
	case *domain.Done:
		return new(pb.Done)
	case *mergedInviters:
		return &pb.Inviters{Members: numbers[uint32](a.Members), Version: uint32(a.Version), Partial: a.partial}
	case *mergedConfinement:
		return confinementOut(a)
	case *mergedRequirement:
		return requirementOut(a)
	case *Refunds:
		return &pb.Refunds{Totals: a.totals}
	case *domain.Holds:
		return holdsOut(a)
	case *domain.Standing:
		out := &pb.Standing{Position: a.Position}
		if a.Lease != nil {
			out.Lease = leaseOut(*a.Lease)
		}
		return out
	case *domain.Lease:
		return leaseOut(*a)
	case *domain.Released:
		return &pb.Released{Ended: a.Ended}
	case *domain.ResourceState:
		return resourceStateOut(*a)
	case *domain.Value:
		return &pb.Value{Version: a.Version, Token: uint64(a.Token), Data: a.Data, Deleted: a.Deleted}
	case *call.Acts:
		return &pb.ActPage{Acts: each(a.Acts, actOut), Count: a.Count, Cursor: a.Cursor}
	case *domain.Survey:
		return &pb.ShardSurvey{
			OpenPayments:     each(a.Open, func(p domain.Payment) *pb.Payment { return paymentOut(&p) }),
			Contended:        each(a.Contended, resourceStateOut),
			Evidence:         each(a.Evidence, evidenceOut),
			AwaitsActivation: a.AwaitsActivation,
			ActivationBegun:  a.ActivationBegun,
			AllEvidence:      a.AllEvidence,
		}
	}
	panic(fmt.Sprintf("the API has no message for a %T", answer))
}

// ProblemOut returns a message that is valid whatever bytes the problem quotes.
func ProblemOut(p *domain.Problem) *pb.Problem {
	out := &pb.Problem{Fate: fateOut(p), Code: pb.Code(p.Reason), Message: messageOut(p), RetryAfterMs: millisOut(p.RetryAfter),
		FromShard: p.FromShard, Current: p.Current, WillRecall: p.WillRecall}
	return out
}

// messageOut keeps only the ends of a message that quotes overlong text. The last has the remedy.
func messageOut(p *domain.Problem) string {
	const end = 1 << 10
	message := p.Message
	if len(message) > 2*end {
		message = message[:end] + "..." + message[len(message)-end:]
	}
	return strings.ToValidUTF8(message, "?")
}

func fateOut(p *domain.Problem) pb.Fate {
	if p.Unknown {
		return pb.Fate_FATE_UNKNOWN
	}
	return pb.Fate_FATE_REFUSED
}

func paymentOut(p *domain.Payment) *pb.Payment {
	out := &pb.Payment{Id: IDOut(&p.ID), State: pb.State(p.State), Reason: pb.Code(p.Reason),
		Culprit: TerminalOut(p.Culprit), CulpritAccount: uint64(p.Account), Captured: p.Captured, DeclineCode: p.DeclineCode.String()}
	if p.Digest != (domain.Digest{}) {
		out.Digest = p.Digest[:]
	}
	if d := p.Detail; d != nil {
		out.Detail = &pb.PaymentDetail{
			AwaitedVoters: each(d.AwaitedVoters, TerminalOut), AwaitedShards: numbers[uint32](d.AwaitedShards), CastBy: each(d.CastBy, TerminalOut),
			ProposedAtUs: microsOut(d.Proposed), DeadlineUs: microsOut(d.Deadline),
			DecidedAtUs: microsOut(d.Decided), SettledAtUs: microsOut(d.Settled), Undrawn: d.Undrawn, Drawn: d.Drawn,
		}
		if len(d.Terms.Legs) > 0 {
			out.Detail.Terms = TermsOut(&d.Terms)
			out.Detail.Digest = d.Digest[:]
		}
	}
	return out
}

func invitationOut(i *domain.Invitation) *pb.Invitation {
	return &pb.Invitation{Id: IDOut(&i.ID), Terms: TermsOut(&i.Terms), Digest: i.Digest[:], RemainingMs: millisOut(i.Remaining), AsOf: uint64(i.AsOf),
		ForMember: i.ForMember}
}

// IDOut returns a message that shares the id's key.
func IDOut(id *domain.PaymentID) *pb.PaymentId {
	return &pb.PaymentId{Proposer: TerminalOut(id.Maker), Anchor: uint64(id.Anchor), Key: id.Key[:], Time: uint64(id.Time)}
}

// TermsOut returns terms as the API has them.
func TermsOut(t *domain.Terms) *pb.Terms {
	reference, refunds, drawsOn := purposeOut(t.Remittance)
	return &pb.Terms{
		Legs: each(t.Legs, legOut),
		Fences: each(t.Fences, func(f domain.Fence) *pb.Fence {
			return &pb.Fence{Resource: resourceOut(f.Resource), Token: uint64(f.Token), Holder: TerminalOut(f.Holder)}
		}),
		Voters: each(t.Voters, TerminalOut), VoteTimeoutMs: millisOut(t.VoteTimeout), Memo: t.Memo, VoteLater: t.VoteLater,
		Proposer: TerminalOut(t.Proposer), Reference: reference, Refunds: refunds, DrawsOn: drawsOn, CaptureWithinMs: millisOut(t.CaptureWithin),
		OnceWithinMs: millisOut(t.Remittance.Purpose().OnceWithin), Details: detailsOut(t.Details),
	}
}

func detailsOut(details string) []byte {
	if details == "" {
		return nil
	}
	return []byte(details)
}

func legOut(l domain.Leg) *pb.Leg {
	return &pb.Leg{Account: uint64(l.Account), Amount: l.Amount, Currency: l.Currency.String(), Signer: TerminalOut(l.Signer)}
}

func purposeOut(r domain.Remittance) (reference string, refunds, drawsOn *pb.PaymentId) {
	purpose := r.Purpose()
	if purpose.Refunds != nil {
		refunds = IDOut(purpose.Refunds)
	}
	if purpose.DrawsOn != nil {
		drawsOn = IDOut(purpose.DrawsOn)
	}
	return purpose.Reference, refunds, drawsOn
}

func accountOut(a *domain.Account) *pb.Account {
	return &pb.Account{
		Id: uint64(a.ID), Owner: uint32(a.Owner), Delegates: numbers[uint32](a.Delegates), Currency: a.Currency.String(), Floor: a.Floor,
		Balance: a.Balance.String(), Held: a.Held.String(), Available: a.Available().String(), Incoming: a.Incoming.String(),
		DelegatesVersion: uint32(a.DelegatesVersion), Frozen: a.Frozen, Closing: a.Closing, Closed: a.Closed, ControlsVersion: uint32(a.ControlsVersion),
		Guarded: a.Guarded, GuardVersion: uint32(a.GuardVersion), Screened: a.Screened, ScreeningVersion: uint32(a.ScreeningVersion),
		DailyLimit: a.DailyLimits.Owners.Amount, DailyLimitVersion: uint32(a.DailyLimits.Owners.Version), SpentToday: a.SpentToday,
		OperatorDailyLimit: a.DailyLimits.Operators.Amount, OperatorDailyLimitVersion: uint32(a.DailyLimits.Operators.Version),
	}
}

func postingsOut(page *domain.Postings) []*pb.Posting {
	return each(page.Postings, func(p domain.Posting) *pb.Posting {
		out := &pb.Posting{
			Shard: uint32(page.Shard), Number: p.Number, Act: p.Act, Period: uint32(p.Period), Account: uint64(p.Account),
			Amount: p.Amount, Currency: p.Currency.String(), Balance: p.Balance.String(), PostedAtUs: microsOut(p.At),
		}
		if p.Act == 0 {
			out.Payment = IDOut(&p.Payment)
			out.Reference, out.Refunds, out.DrawsOn = purposeOut(p.Remittance)
		}
		return out
	})
}

func leaseOut(l domain.Lease) *pb.Lease {
	return &pb.Lease{Resource: resourceOut(l.Resource), Holder: TerminalOut(l.Holder), Token: uint64(l.Token), Slot: l.Slot,
		ValidForUs: l.ValidFor.Microseconds()}
}

func resourceStateOut(s domain.ResourceState) *pb.ResourceState {
	return &pb.ResourceState{
		Resource: resourceOut(s.Resource), Version: uint32(s.Version), Slots: s.Slots, SharedWith: numbers[uint32](s.SharedWith),
		Holders: each(s.Holders, leaseOut), Waiters: each(s.Waiters, TerminalOut),
		HolderCount: s.HolderCount, WaiterCount: s.WaiterCount, Draining: s.Draining, BlockedDebits: s.BlockedDebits,
		MaxHoldMs: millisOut(s.MaxHold), NewestToken: uint64(s.NewestToken),
	}
}

func actOut(a call.Act) *pb.Act {
	kind, details := call.Describe(a.Request)
	return &pb.Act{Number: a.Number, AtUs: microsOut(a.At), Caller: TerminalOut(a.Caller), Kind: kind, Details: details}
}

func evidenceOut(e domain.Evidence) *pb.Evidence {
	return &pb.Evidence{Terminal: TerminalOut(e.Terminal), DoubleVotes: e.DoubleVotes, DoubleTerms: e.DoubleTerms,
		LastPayment: IDOut(&e.LastPayment), LastAtUs: microsOut(e.LastAt)}
}

func resourceOut(r domain.Resource) *pb.Resource {
	return &pb.Resource{Account: uint64(r.Account), Owner: uint32(r.Owner), Name: r.Name}
}

// TerminalOut returns nil for zero.
func TerminalOut(t domain.TerminalID) *pb.Terminal {
	if t == 0 {
		return nil
	}
	return &pb.Terminal{Member: uint32(t.Member()), Number: t.Number()}
}

func millisOut(d time.Duration) uint32 { return uint32(min(max(d.Milliseconds(), 0), math.MaxUint32)) }

func microsOut(t domain.WallTime) int64 { return int64(t) / 1000 }
