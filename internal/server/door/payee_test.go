package door

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/server/wire/wiretest"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestACallerThatIsNoPartyIsAnsweredByWhatTheAccountsShardsSay(t *testing.T) {
	const payer, payee = 7777, 8888
	notIts, down := &call.Readable{}, domain.Refuse(domain.Unavailable, "the shard of account %d is down", payee)
	committed := []domain.AccountID{payer, payee}
	for name, test := range map[string]struct {
		accounts       []domain.AccountID // the payment's
		others, payees call.Answer        // what those shards say; nil for nothing
		want           codes.Code
	}{
		"a payee":                         {committed, notIts, &call.Readable{Account: payee}, codes.OK},
		"the payer's shard is silent":     {committed, nil, &call.Readable{Account: payee}, codes.OK},
		"a stranger":                      {committed, notIts, notIts, codes.NotFound},
		"the payee's shard is down":       {committed, notIts, down, codes.Unavailable},
		"the payee's shard is silent":     {committed, notIts, nil, codes.Unavailable},
		"no payment":                      {nil, notIts, notIts, codes.NotFound},
		"no payment, and a shard is down": {nil, notIts, down, codes.Unavailable},
		"no payment, and one is silent":   {nil, notIts, nil, codes.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.backend.answerWith(func(c call.Call) call.Answer {
				if find, ok := c.Request.(*call.FindReadable); ok && find.To == 1 {
					return test.payees
				} else if ok {
					return test.others
				}
				if asked := c.Request.(*call.Status); asked.Via == payee {
					return payment(asked.ID, domain.Committed)
				}
				return &domain.Problem{Reason: domain.NotFound, Unless: test.accounts}
			})
			client, request := r.clearing(bob), wiretest.Parse(new(pb.StatusRequest), wiretest.GoodID)
			request.Id.Proposer = &pb.Terminal{Member: 99, Number: 1} // not bob's member
			_, err := client.Status(t.Context(), request)
			for tries := 1; tries < 5 && status.Code(err) == codes.Unavailable && test.want != codes.Unavailable; tries++ { // a busy machine may have run out of time
				_, err = client.Status(t.Context(), request)
			}
			if status.Code(err) != test.want || err != nil && strings.Contains(err.Error(), "8888") {
				t.Errorf("got %v, want %v and no account's number", err, test.want)
			}
		})
	}
}
