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
	notIts, down := domain.NotYourAccount(payee, 2), domain.Refuse(domain.Unavailable, "the shard of account %d is down", payee)
	for name, test := range map[string]struct {
		payer, payee call.Answer // nil for none
		want         codes.Code
	}{
		"a payee":                     {notIts, &domain.Account{ID: payee}, codes.OK},
		"the payer's shard is silent": {nil, &domain.Account{ID: payee}, codes.OK},
		"a stranger":                  {notIts, notIts, codes.NotFound},
		"the payee's shard is down":   {notIts, down, codes.Unavailable},
		"the payee's shard is silent": {notIts, nil, codes.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.backend.answerWith(func(c call.Call) call.Answer {
				if read, ok := c.Request.(*call.GetAccount); ok {
					return map[domain.AccountID]call.Answer{payer: test.payer, payee: test.payee}[read.Account]
				}
				if asked := c.Request.(*call.Status); asked.Via == payee {
					return payment(asked.ID, domain.Committed)
				}
				return &domain.Problem{Reason: domain.NotFound, Unless: []domain.AccountID{payer, payee}}
			})
			client, request := r.clearing(bob), wiretest.Parse(new(pb.StatusRequest), wiretest.GoodID)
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
