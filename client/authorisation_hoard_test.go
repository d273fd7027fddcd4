//go:build heavy

package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// Ten members, one after another, authorise cents to themselves for 30 days. The operator then does all that it can about them.
func TestRevokedHoardersLeaveRoomForAuthorisations(t *testing.T) {
	const room, hoarders, newcomer = 1_000, 10, 99
	limits := domain.DefaultLimits()
	limits.Shard.Authorisations = room
	ctx, c := t.Context(), localtest.Start(t, localcluster.Options{Replicas: 1, Limits: &limits})
	operator := localtest.Operator(t, c)
	enrol := func(member uint32) (authorise func() error) {
		first := uint64(10 * member)
		localtest.Open(t, c, client.AccountRun{First: first, Count: 2, Owner: member, Currency: "EUR", OpeningBalance: room})
		till, terms := localtest.Dial(t, c, fmt.Sprint(member, ".1"), client.Config{}), client.Transfer(first, first+1, 1, "EUR")
		terms.CaptureWithin = domain.MaxCaptureWithin
		return func() error {
			id := till.NewID(terms)
			return untilAnswered(t, time.Second, func(ctx context.Context) error {
				p, err := till.Pay(ctx, id, terms)
				if err == nil && p.State != client.Authorised {
					err = fmt.Errorf("it is %v: %v", p.State, p.Reason)
				}
				return err
			})
		}
	}

	var taken []int
	for member := uint32(1); member <= hoarders; member++ {
		authorise, count := enrol(member), 0
		for count < room && authorise() == nil {
			count++
		}
		taken = append(taken, count)
		if err := operator.Revoke(ctx, client.Terminal{Member: member, Number: 1}); err != nil {
			t.Fatal(err)
		}
		if err := operator.Suspend(ctx, member); err != nil {
			t.Fatal(err)
		}
	}
	if err := enrol(newcomer)(); err != nil {
		t.Errorf("the hoarders took %v of %d, and are revoked and suspended. An honest member's first authorisation gets: %v", taken, room, err)
	}
}
