// Package wire converts between the public API's protobuf messages and the calls
// and answers that servers work with. It keeps no state and admits nothing.
package wire

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// This file turns the API's messages into calls. It refuses only what a call
// cannot express; Request.Check does the rest.

// BodyOf returns what a stream's request would be as a plain call, or nil.
func BodyOf(r *pb.Request) proto.Message {
	switch b := r.Body.(type) {
	case *pb.Request_Pay:
		return b.Pay
	case *pb.Request_Vote:
		return b.Vote
	case *pb.Request_Cancel:
		return b.Cancel
	case *pb.Request_Status:
		return b.Status
	case *pb.Request_GetReceipt:
		return b.GetReceipt
	case *pb.Request_GetAccount:
		return b.GetAccount
	case *pb.Request_SetDelegates:
		return b.SetDelegates
	case *pb.Request_ListAccounts:
		return b.ListAccounts
	case *pb.Request_Statement:
		return b.Statement
	case *pb.Request_Feed:
		return b.Feed
	case *pb.Request_GetSettlement:
		return b.GetSettlement
	case *pb.Request_Acquire:
		return b.Acquire
	case *pb.Request_Await:
		return b.Await
	case *pb.Request_Renew:
		return b.Renew
	case *pb.Request_Release:
		return b.Release
	case *pb.Request_Inspect:
		return b.Inspect
	case *pb.Request_DeclarePool:
		return b.DeclarePool
	case *pb.Request_DeletePool:
		return b.DeletePool
	case *pb.Request_Watch:
		return b.Watch
	case *pb.Request_Put:
		return b.Put
	case *pb.Request_Get:
		return b.Get
	case *pb.Request_CheckToken:
		return b.CheckToken
	case *pb.Request_GetInviters:
		return b.GetInviters
	case *pb.Request_SetInviters:
		return b.SetInviters
	case *pb.Request_SetScreening:
		return b.SetScreening
	case *pb.Request_SetGuard:
		return b.SetGuard
	case *pb.Request_SetControls:
		return b.SetControls
	case *pb.Request_GetConfinement:
		return b.GetConfinement
	case *pb.Request_SetConfinement:
		return b.SetConfinement
	case *pb.Request_GetRefunds:
		return b.GetRefunds
	case *pb.Request_SetDailyLimit:
		return b.SetDailyLimit
	case *pb.Request_GetRequirement:
		return b.GetRequirement
	case *pb.Request_SetRequirement:
		return b.SetRequirement
	case *pb.Request_ListHolds:
		return b.ListHolds
	case *pb.Request_GetOrder:
		return b.GetOrder
	}
	return nil
}

// RequestIn returns the call that a message asks for. It means nothing if there is a problem.
func RequestIn(t *domain.Topology, caller domain.TerminalID, m proto.Message) (call.Request, *domain.Problem) {
	on := func(r *pb.Resource) call.OnResource { return call.OnResource{Resource: ResourceIn(caller, r)} }
	account := func(id uint64) call.OnAccount { return call.OnAccount{Account: domain.AccountID(id)} }

	switch m := m.(type) {
	case *pb.PayRequest:
		id, p := idIn(caller, m.Id)
		return &call.Pay{ID: id, Terms: TermsIn(caller, m.Terms), Wait: m.Wait}, p
	case *pb.VoteRequest:
		id, p := idIn(caller, m.Id)
		vote := &call.Vote{ID: id, Yes: m.Yes, Wait: m.Wait, Amount: m.GetAmount(), ForMember: m.ForMember}
		if p == nil {
			vote.DeclineCode, p = domain.ParseDeclineCode(m.DeclineCode)
		}
		// Behind the door, zero stands for all that is held. Only the proposer's member captures, so from any other it means nothing.
		if p == nil && m.Amount != nil && vote.Amount == 0 && vote.Yes && id.Maker.Member() == caller.Member() {
			p = domain.Refuse(domain.BadAmount, "an amount of 0 could mean nothing or everything: cancel the payment to take nothing, or leave the amount out to take all")
		}
		if n := len(m.Digest); p == nil && n != 0 && n != len(vote.Digest) {
			p = domain.Refuse(domain.Malformed, "a digest of %d bytes: send the invitation's %d unchanged", n, len(vote.Digest))
		}
		// Behind the door, zeros stand for a digest that was left out.
		if copy(vote.Digest[:], m.Digest) > 0 && p == nil && vote.Digest == (domain.Digest{}) {
			p = domain.Refuse(domain.WrongDigest, "a digest of zeros: send the invitation's unchanged")
		}
		return vote, p
	case *pb.CancelRequest:
		id, p := idIn(caller, m.Id)
		return &call.Cancel{ID: id}, p
	case *pb.StatusRequest:
		id, p := idIn(caller, m.Id)
		return &call.Status{ID: id, Wait: m.Wait, Detail: m.Detail}, p
	case *pb.GetReceiptRequest:
		id, p := idIn(caller, m.Id)
		return &call.Status{ID: id, Detail: true, Receipt: true}, p
	case *pb.GetRefundsRequest:
		id, p := idIn(caller, m.Id)
		return &GetRefunds{call.Status{ID: id, Detail: true}}, p
	case *pb.GetOrderRequest:
		return &call.FindOrder{OnAccount: account(m.Account), Reference: m.Reference}, nil
	case *pb.ListHoldsRequest:
		on, after, p := listCursorIn(t, m.Cursor)
		return &call.ListHolds{OnShard: on, After: after, Member: domain.MemberID(m.Member)}, p
	case *pb.GetRequirementRequest:
		return &call.GetRequirement{Member: domain.MemberID(m.Member)}, nil
	case *pb.SetRequirementRequest:
		return setRequirementIn(m), nil
	case *pb.SetDailyLimitRequest:
		return setDailyLimitIn(m)
	case *pb.GetInvitersRequest:
		return &call.GetInviters{}, nil
	case *pb.SetInvitersRequest:
		return setInvitersIn(m)
	case *pb.GetConfinementRequest:
		return &call.GetConfinement{Terminal: TerminalIn(m.Terminal)}, nil
	case *pb.SetConfinementRequest:
		return setConfinementIn(m)

	case *pb.GetAccountRequest:
		return &call.GetAccount{OnAccount: account(m.Account), ToChange: m.ToChange}, nil
	case *pb.SetDelegatesRequest:
		return &call.SetDelegates{OnAccount: account(m.Account), Delegates: numbers[domain.MemberID](m.Delegates), Replaces: domain.Revision(m.Replaces)}, nil
	case *pb.SetScreeningRequest:
		return &call.SetScreening{OnAccount: account(m.Account), Screened: m.Screened, Replaces: domain.Revision(m.Replaces)}, nil
	case *pb.SetGuardRequest:
		return &call.SetGuard{OnAccount: account(m.Account), Guarded: m.Guarded, Replaces: domain.Revision(m.Replaces)}, nil
	case *pb.SetControlsRequest:
		return &call.SetControls{OnAccount: account(m.Account), Controls: domain.Controls{Frozen: m.Frozen, Closing: m.Closing, Floor: m.Floor},
			Replaces: domain.Revision(m.Replaces)}, nil
	case *pb.ListAccountsRequest:
		return listAccountsIn(t, m)
	case *pb.StatementRequest:
		return statementIn(m)
	case *pb.FeedRequest:
		return feedIn(m, t.Fixed())
	case *pb.GetSettlementRequest:
		return &call.GetSettlement{Period: domain.Period(m.Period), Member: domain.MemberID(m.Member), From: domain.MemberID(m.FromMember)}, nil

	case *pb.AcquireRequest:
		return &call.Acquire{OnResource: on(m.Resource), Ticket: domain.Ticket(m.Ticket), Serial: domain.Serial(m.Serial),
			TTL: millisIn(m.TtlMs), WaitLimit: millisIn(m.WaitLimitMs)}, nil
	case *pb.AwaitRequest:
		return &call.Await{OnResource: on(m.Resource), Ticket: domain.Ticket(m.Ticket), Wait: m.Wait, Renews: m.Renews}, nil
	case *pb.RenewRequest:
		return &call.Renew{OnResource: on(m.Resource), Token: domain.Token(m.Token), TTL: millisIn(m.TtlMs)}, nil
	case *pb.ReleaseRequest:
		return &call.Release{OnResource: on(m.Resource), Token: domain.Token(m.Token), Ticket: domain.Ticket(m.Ticket), Serial: domain.Serial(m.Serial)}, nil
	case *pb.InspectRequest:
		return &call.Inspect{OnResource: on(m.Resource)}, nil
	case *pb.DeclarePoolRequest:
		return &call.DeclarePool{OnResource: on(m.Resource), Slots: m.Slots, SharedWith: numbers[domain.MemberID](m.SharedWith), Replaces: domain.Revision(m.Replaces),
			MaxHold: millisIn(m.MaxHoldMs)}, nil
	case *pb.DeletePoolRequest:
		return &call.DeletePool{OnResource: on(m.Resource), Replaces: domain.Revision(m.Replaces)}, nil
	case *pb.WatchRequest:
		return &call.Watch{OnResource: on(m.Resource), NewestToken: domain.Token(m.NewestToken), HolderCount: m.HolderCount, Wait: m.Wait}, nil
	case *pb.PutRequest:
		return &call.Put{OnResource: on(m.Resource), Value: domain.Value{Version: m.Version, Token: domain.Token(m.Token), Data: m.Data, Deleted: m.Delete}, Cell: cellIn(m.Slot)}, nil
	case *pb.GetRequest:
		return &call.Get{OnResource: on(m.Resource), Cell: cellIn(m.Slot)}, nil
	case *pb.CheckTokenRequest:
		return &call.CheckToken{OnResource: on(m.Resource), Token: domain.Token(m.Token), Holder: TerminalIn(m.Holder)}, nil

	case *pb.EndLeaseRequest:
		return &call.EndLease{OnResource: on(m.Resource), Token: domain.Token(m.Token)}, nil
	case *pb.ClosePeriodRequest:
		return &call.ClosePeriod{Period: domain.Period(m.Period)}, nil
	case *pb.SplitRequest:
		return splitIn(t, m.Child)
	case *pb.SurveyRequest:
		on, p := shardIn(t, m.Shard)
		r := &call.Survey{OnShard: on, Limit: int(m.Limit), AuthorisedBy: TerminalIn(m.AuthorisedBy), AllEvidence: m.AllEvidence}
		if p == nil && m.After != nil {
			r.After = new(domain.PaymentID)
			*r.After, p = idIn(0, m.After)
		}
		return r, p
	case *pb.ListActsRequest:
		on, p := shardIn(t, m.Shard)
		acts := &call.ListActs{OnShard: on, After: m.After}
		if m.ByMembers {
			acts.List = call.ByMembers
		}
		return acts, p
	}
	return nil, domain.Refuse(domain.Malformed, "the request has no body that this server knows: set one, or upgrade the server")
}

func shardIn(t *domain.Topology, number uint32) (call.OnShard, *domain.Problem) {
	switch shards := t.Shards(); {
	case number >= uint32(t.ListedShards()):
		return call.OnShard{}, domain.Refuse(domain.Malformed, "there is no shard %d: they are numbered from 0 to %d", number, shards-1)
	case number >= uint32(shards): // another server may have heard of its birth already
		return call.OnShard{}, domain.Refuse(domain.Unavailable, "shard %d has yet to be split off, as far as this server knows: ask again", number)
	}
	return call.OnShard{To: domain.ShardID(number)}, nil
}

func idIn(caller domain.TerminalID, in *pb.PaymentId) (id domain.PaymentID, _ *domain.Problem) {
	if in == nil {
		return id, domain.Refuse(domain.Malformed, "no payment id: give one from NewId")
	}
	if len(in.Key) != len(id.Key) {
		return id, domain.Refuse(domain.Malformed, "a key of %d bytes: use exactly %d, such as a UUID's", len(in.Key), len(id.Key))
	}
	return domain.PaymentID{Time: domain.IDTime(in.Time), Maker: cmp.Or(TerminalIn(in.Proposer), caller), Anchor: domain.AccountID(in.Anchor), Key: [16]byte(in.Key)}, nil
}

// TermsIn converts terms that caller proposes.
func TermsIn(caller domain.TerminalID, in *pb.Terms) domain.Terms {
	return domain.Terms{
		Legs: each(in.GetLegs(), func(l *pb.Leg) domain.Leg {
			return domain.Leg{Account: domain.AccountID(l.Account), Amount: l.Amount, Currency: domain.CurrencyOf(l.Currency), Signer: TerminalIn(l.Signer)}
		}),
		Fences: each(in.GetFences(), func(f *pb.Fence) domain.Fence {
			return domain.Fence{Resource: ResourceIn(caller, f.Resource), Token: domain.Token(f.Token), Holder: TerminalIn(f.Holder)}
		}),
		Voters:        each(in.GetVoters(), TerminalIn),
		VoteTimeout:   millisIn(in.GetVoteTimeoutMs()),
		Memo:          in.GetMemo(),
		Details:       string(in.GetDetails()),
		Remittance:    purposeIn(in).Remittance(),
		CaptureWithin: millisIn(in.GetCaptureWithinMs()),
		VoteLater:     in.GetVoteLater(),
	}
}

func purposeIn(in *pb.Terms) domain.Purpose {
	purpose := domain.Purpose{Reference: in.GetReference(), OnceWithin: millisIn(in.GetOnceWithinMs())}
	if in.GetRefunds() != nil {
		id, _ := idIn(0, in.Refunds) // if it is not whole, Check refuses the terms
		purpose.Refunds = &id
	}
	if in.GetDrawsOn() != nil {
		id, _ := idIn(0, in.DrawsOn) // likewise
		purpose.DrawsOn = &id
	}
	return purpose
}

// ResourceIn fills in a name's owner, which the door needs to find its shard.
func ResourceIn(caller domain.TerminalID, in *pb.Resource) domain.Resource {
	r := domain.Resource{Account: domain.AccountID(in.GetAccount()), Owner: domain.MemberID(in.GetOwner()), Name: in.GetName()}
	if r.Name != "" {
		r.Owner = cmp.Or(r.Owner, caller.Member())
	}
	return r
}

func cellIn(slot *uint32) domain.Cell {
	if slot == nil {
		return 0
	}
	return domain.CellOf(*slot)
}

// RunsIn converts the accounts that an operator opens.
func RunsIn(in []*pb.AccountRun) []domain.AccountRun { return each(in, runIn) }

func runIn(in *pb.AccountRun) domain.AccountRun {
	return domain.AccountRun{
		First: domain.AccountID(in.First), Count: in.Count, Delegates: numbers[domain.MemberID](in.Delegates),
		AccountSettings: domain.AccountSettings{
			Owner: domain.MemberID(in.Owner), Currency: domain.CurrencyOf(in.Currency), Floor: in.Floor, Opening: in.OpeningBalance,
		},
	}
}

// TerminalIn returns zero for nil.
func TerminalIn(in *pb.Terminal) domain.TerminalID {
	return domain.Terminal(domain.MemberID(in.GetMember()), in.GetNumber())
}

func millisIn(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

// each converts a list, and leaves an empty one nil.
func each[From, To any](from []From, convert func(From) To) []To {
	if len(from) == 0 {
		return nil
	}
	to := make([]To, len(from))
	for i := range from {
		to[i] = convert(from[i])
	}
	return to
}

func numbers[To, From ~uint16 | ~uint32 | ~uint64](from []From) []To {
	return each(from, func(n From) To { return To(n) })
}
