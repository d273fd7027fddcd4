package shard_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// A stranger makes the same call on two clusters. One has another member's account,
// payment, pool and leases, and the other has none. The answers must be equal in every field.
func TestAStrangerCannotTellWhatExists(t *testing.T) {
	const theirs, theirOther, own, ownOther = 1, 2, 3, 4
	stranger := domain.Terminal(9, 1)
	account := call.OnAccount{Account: theirs}
	lock := call.OnResource{Resource: domain.Resource{Account: theirs}}
	pool := call.OnResource{Resource: domain.Resource{Owner: payer.Member(), Name: "pool"}}
	payment := shardtest.Transfer(payer, 1, theirOther, theirs, 10, domain.Terminal(2, 1))
	id := payment.Request.(*call.Pay).ID

	answer := func(request call.Request, exists bool) call.Answer {
		c := shardtest.New(t, 1)
		c.Open(own, shardtest.Euros(9, 100))
		c.Open(ownOther, shardtest.Euros(9, 100))
		if exists {
			c.Open(theirs, shardtest.Euros(1, 100))
			c.Open(theirOther, shardtest.Euros(1, 100))
			for _, r := range []call.Request{
				payment.Request,
				&call.Acquire{OnResource: lock, Ticket: 1, Serial: 1}, // token 1
				&call.Acquire{OnResource: pool, Ticket: 1, Serial: 1}, // token 2
			} {
				if problem, refused := c.Call(call.Call{Caller: payer, Request: r}).(*domain.Problem); refused {
					t.Fatal(problem)
				}
			}
		}
		return c.Call(call.Call{Caller: stranger, Request: request})
	}
	fenced := func(on call.OnResource, token domain.Token) call.Request {
		pay := shardtest.Transfer(stranger, 1, own, ownOther, 1).Request.(*call.Pay)
		pay.Terms.Fences = []domain.Fence{{Resource: on.Resource, Token: token}}
		return pay
	}

	requests := []call.Request{
		&call.Status{ID: id, Detail: true},
		&call.Vote{ID: id, Yes: true},
		&call.Vote{ID: id},
		&call.Cancel{ID: id},
		payment.Request,
		&call.GetAccount{OnAccount: account},
		&call.Statement{OnAccount: account},
		&call.Statement{OnAccount: account, Cursor: 1},
		&call.SetDelegates{OnAccount: account, Delegates: []domain.MemberID{9}},
		&call.SetGuard{OnAccount: account, Guarded: true},
		&call.SetScreening{OnAccount: account, Screened: true},
		shardtest.Transfer(stranger, 1, theirs, own, 1).Request,
	}
	for i, on := range []call.OnResource{lock, pool} {
		token := domain.Token(i + 1)
		requests = append(requests,
			&call.Acquire{OnResource: on, Ticket: 1, Serial: 1},
			&call.Await{OnResource: on, Ticket: 1},
			&call.Renew{OnResource: on, Token: token},
			&call.Release{OnResource: on, Token: token},
			&call.Release{OnResource: on, Ticket: 1},
			&call.Put{OnResource: on, Value: domain.Value{Token: token, Version: 1}},
			&call.Get{OnResource: on},
			&call.Inspect{OnResource: on},
			&call.Watch{OnResource: on},
			&call.DeclarePool{OnResource: on, Slots: 2},
			&call.DeclarePool{OnResource: on, Slots: 1, MaxHold: domain.NoMaxHold},
			&call.DeletePool{OnResource: on},
			&call.CheckToken{OnResource: on, Token: token},
			fenced(on, token))
	}
	for _, request := range requests {
		with, without := answer(request, true), answer(request, false)
		if !reflect.DeepEqual(with, without) {
			t.Errorf("%T%+v\n   if it exists: %+v\n   if not:       %+v", request, request, with, without)
		}
	}
}

func TestAVoteTimeoutOverTheCapIsRefusedUnlessThePaymentWasAccepted(t *testing.T) {
	c := shardtest.New(t, 1)
	c.Open(1, shardtest.Euros(1, 100))
	c.Open(2, shardtest.Euros(2, 0))
	pay := func(key uint64, timeout time.Duration) call.Answer {
		transfer := shardtest.Transfer(payer, key, 1, 2, 1)
		transfer.Request.(*call.Pay).Terms.VoteTimeout = timeout
		return c.Call(transfer)
	}
	limits := domain.DefaultLimits().Shard
	accepted := limits.MaxVoteTimeout
	pay(1, accepted)
	limits.MaxVoteTimeout = 90 * time.Second
	c.SetLimits(limits)

	if p, ok := pay(1, accepted).(*domain.Payment); !ok || p.State != domain.Committed {
		t.Errorf("a repeat got %+v", pay(1, accepted))
	}
	answer := pay(2, limits.MaxVoteTimeout+time.Millisecond)
	if p, ok := answer.(*domain.Problem); !ok || p.Reason != domain.TooLarge || !strings.Contains(p.Message, "at most 1m30s") {
		t.Errorf("a new payment got %+v", answer)
	}
}
