// Package call is what a door asks of a shard on a caller's behalf, and what it
// gets back. The public API documents each request; this is its inner form.
package call

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A Call is a request and who made it. Servers only crash, so the door's word
// on the caller is enough.
type Call struct {
	Caller  domain.TerminalID
	Gateway bool
	// Resumptions is what its door's router had counted when its connection began. It does not leave that machine.
	Resumptions uint32
	Request     Request
}

// Check is its request's, and also refuses what the caller's role forbids.
func (k *Call) Check() *domain.Problem {
	if vote, ok := k.Request.(*Vote); ok && vote.ForMember && !k.Gateway {
		return OnlyGatewaysStandForMembers(k.Caller)
	}
	return k.Request.Check(k.Caller)
}

// OnlyGatewaysStandForMembers refuses any other terminal that would vote for its member, or be invited to.
func OnlyGatewaysStandForMembers(caller domain.TerminalID) *domain.Problem {
	return domain.Refuse(domain.NotPermitted, "%s is not a gateway, so it cannot vote for its member: use a gateway's credentials", caller)
}

// A Request is one of the pointer types in this package. Each may be repeated safely,
// however late: one that changes anything has an id that is remembered, names the
// version that it replaces, or cannot be undone. docs/protocol.md lists which.
type Request interface {
	codec.Value
	// Check fills in defaults, and refuses what is wrong whatever the state.
	// Nothing reaches a shard without passing it.
	Check(caller domain.TerminalID) *domain.Problem
	// Shard returns the shard that answers.
	Shard(*domain.Topology) domain.ShardID
}

// An Answer is a *domain.Problem, or the type that its request names.
type Answer interface{ codec.Value }

// Requests codes any request.
var Requests = codec.NewUnion[Request](
	&Pay{}, &Vote{}, &Cancel{}, &Status{},
	&GetAccount{}, &SetDelegates{}, &Statement{}, &Feed{},
	&Acquire{}, &Await{}, &Renew{}, &Release{}, &Inspect{}, &DeclarePool{}, &Put{}, &Get{}, &CheckToken{},
	&OpenAccounts{}, &Revoke{}, &EndLease{}, &Survey{}, &Cut{},
	&ListActs{}, &Drain{}, &HandOver{}, &Vouch{}, &LastCut{},
	&Upgrade{},
	&GetBudgets{}, &SetBudget{}, &GetInviters{}, &SetInviters{},
	&Activate{}, &CloseGap{},
	&Watch{}, &DeletePool{},
	&SetControls{}, &GetConfinement{}, &SetConfinement{},
	&ListAccounts{},
	&ClosePeriod{}, &GetSettlement{},
	&SetGuard{}, &FindReadable{},
	&GetRefunded{}, &SetDailyLimit{}, &GetRequirement{}, &SetRequirement{}, &ListHolds{},
	&Split{},
	&FindOrder{},
	&ListOlderRaises{}, &PassOrders{},
	&SetLayout{},
	&SetScreening{},
	&ConsentToRepair{},
)

// Answers codes any answer.
var Answers = codec.NewUnion[Answer](
	&domain.Problem{}, &domain.Payment{}, &domain.Account{}, &domain.Postings{}, &domain.Standing{},
	&domain.Lease{}, &domain.Released{}, &domain.ResourceState{}, &domain.Value{}, &domain.Survey{}, &domain.Done{},
	&Acts{}, &domain.CutNumber{}, &Budgets{}, &domain.Inviters{},
	&InHistory{},
	&domain.Confinement{},
	&domain.Accounts{},
	&domain.Settlement{},
	&Closures{},
	&Readable{},
	&domain.Refunded{}, &domain.Requirement{}, &domain.Holds{},
	&domain.PaymentID{},
)

func (k *Call) Fields(c *codec.Coder) {
	k.Caller.Fields(c)
	c.Bool(&k.Gateway)
	Requests.Fields(c, &k.Request)
}

// Reads reports whether a request changes nothing, and so need not be logged.
func Reads(r Request) bool {
	switch r := r.(type) {
	case *Status, *GetAccount, *ListAccounts, *Statement, *Feed, *Await, *Inspect, *Watch, *Get, *CheckToken, *Survey, *ListActs, *LastCut, *GetBudgets, *GetInviters:
		return true
	case *GetConfinement, *GetSettlement, *FindReadable, *GetRefunded, *FindOrder, *GetRequirement, *ListHolds, *ListOlderRaises:
		return true
	case *OpenAccounts:
		return r.CheckOnly
	}
	return false
}

// AllRefused reports whether a call that went to several shards certainly had no effect on any.
func AllRefused(answers []Answer) bool {
	for _, answer := range answers {
		if problem, failed := answer.(*domain.Problem); !failed || problem.Unknown {
			return false
		}
	}
	return true
}

func terminalsOnly(caller domain.TerminalID) *domain.Problem {
	if caller.Operator() {
		return domain.Refuse(domain.NotPermitted, "operators do not pay, vote or lease: use a terminal's credentials")
	}
	return nil
}

func operatorsOnly(caller domain.TerminalID) *domain.Problem {
	if !caller.Operator() {
		return domain.Refuse(domain.NotPermitted, "%s is not an operator: use an operator's credentials", caller)
	}
	return nil
}

// refuseIf returns a problem if wrong is set. The message is not formatted, so
// a good request costs no allocation.
func refuseIf(wrong bool, code domain.Code, message string) *domain.Problem {
	if wrong {
		return &domain.Problem{Reason: code, Message: message}
	}
	return nil
}

func checkMembers(members []domain.MemberID, most int) *domain.Problem {
	if len(members) > most {
		return domain.Refuse(domain.TooLarge, "%d members: name at most %d", len(members), most)
	}
	for _, m := range members {
		if m == 0 {
			return domain.Refuse(domain.Malformed, "members are numbered from 1: leave out the 0")
		}
	}
	return nil
}
