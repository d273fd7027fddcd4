//go:build heavy

package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/clientcore"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// untilAnswered makes a call again only if the client gave up for want of an answer, which says nothing of the room.
// Whatever a server said is returned. The call must use the same id each time, so that it takes one place at most.
func untilAnswered(t *testing.T, limit time.Duration, call func(context.Context) error) (err error) {
	_ = localcluster.Poll(t.Context(), func() error { // err has the last word either way
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		err = call(ctx)
		if hadNoAnswer(err) {
			return err
		}
		return nil
	})
	return err
}

// hadNoAnswer knows the client's own words for a call whose time ran out: before it was sent, on its way, or while it waited for an outcome.
func hadNoAnswer(err error) bool {
	e, ok := errors.AsType[*client.Error](err)
	if !ok || !errors.Is(e, context.DeadlineExceeded) {
		return false
	}
	own := []string{"not sent", clientcore.NoServer.Message, clientcore.Unanswered.Message + " from ", clientcore.StillPending.Message}
	return slices.ContainsFunc(own, func(words string) bool { return strings.HasPrefix(e.Message, words) })
}

// Members come one after another, and each takes all that it may of a shared room. A newcomer must still get one place.
func TestMembersInTurnCannotTakeAWholeRoom(t *testing.T) {
	const hoarders, newcomer, small = 16, 99, 256
	const limit = 500 * time.Millisecond
	shop := client.Terminal{Member: 50, Number: 1}
	own := func(c *client.Client) uint64 { return 2 * uint64(c.Self().Member) }
	propose := func(c *client.Client, change func(*client.Terms)) error {
		terms := client.Transfer(own(c), own(c)+1, 1, "EUR")
		terms.VoteTimeout = 5 * time.Minute
		change(&terms)
		id := c.NewID(terms)
		return untilAnswered(t, limit, func(ctx context.Context) error {
			p, err := c.Propose(ctx, id, terms)
			if err == nil && p.State == client.Aborted {
				err = fmt.Errorf("aborted as %v", p.Reason)
			}
			return err
		})
	}
	var leases sync.Map
	var tickets atomic.Uint64
	for _, room := range []struct {
		name   string
		shrink func(*domain.ShardLimits)
		lease  bool
		take   func(*client.Client) error
	}{
		{"fences, with the default limits", func(*domain.ShardLimits) {}, true, func(c *client.Client) error {
			lease, _ := leases.Load(c)
			return propose(c, func(terms *client.Terms) {
				terms.Fences = []client.Fence{lease.(*client.Lease).Fence()}
				terms.VoteLater = c.Self().Member != newcomer
			})
		}},
		{"open_payments", func(l *domain.ShardLimits) { l.OpenPayments = small }, false, func(c *client.Client) error {
			return propose(c, func(terms *client.Terms) { terms.VoteLater = c.Self().Member != newcomer })
		}},
		{"invitations_per_voter", func(l *domain.ShardLimits) { l.InvitationsPerVoter = small }, false, func(c *client.Client) error {
			return propose(c, func(terms *client.Terms) { terms.Voters = []client.Terminal{shop} })
		}},
		{"claims", func(l *domain.ShardLimits) { l.Claims = small }, false, func(c *client.Client) error {
			n := tickets.Add(1)
			return untilAnswered(t, limit, func(ctx context.Context) error {
				r, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Acquire{Acquire: &pb.AcquireRequest{
					Resource: client.Resource{Name: fmt.Sprint(n)}.Proto(), Ticket: n, TtlMs: 60_000}}})
				if err == nil && r.GetStanding().GetLease() == nil {
					err = errors.New("no lease")
				}
				return err
			})
		}},
	} {
		t.Run(room.name, func(t *testing.T) {
			limits := domain.DefaultLimits()
			room.shrink(&limits.Shard)
			c := localtest.Start(t, localcluster.Options{Replicas: 1, Limits: &limits})
			fill := func(member uint32, most int64) (got int64, refusal error) {
				localtest.Open(t, c, client.AccountRun{First: 2 * uint64(member), Count: 2, Owner: member, Currency: "EUR", OpeningBalance: 1e9})
				credentials, err := c.Authority.Issue(identity.Identity{Role: identity.RoleGateway, Terminal: domain.Terminal(domain.MemberID(member), 1)})
				if err != nil {
					t.Fatal(err)
				}
				g, err := client.Dial(t.Context(), client.Config{Servers: c.Config.Doors(), TLS: credentials.ClientTLS()})
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(g.Close)
				if room.lease {
					lease, err := g.Acquire(t.Context(), client.Resource{Account: own(g)}, client.LeaseOptions{TTL: time.Minute})
					if err != nil {
						t.Fatal(err)
					}
					leases.Store(g, lease)
				}
				var taken atomic.Int64
				var first sync.Once
				var group sync.WaitGroup
				for range min(most, 64) {
					group.Go(func() {
						for taken.Load() < most {
							err := room.take(g)
							if err != nil {
								first.Do(func() { refusal = err })
								return
							}
							taken.Add(1)
						}
					})
				}
				group.Wait()
				return taken.Load(), refusal
			}
			var shares []int64
			for member := range uint32(hoarders) {
				got, _ := fill(1+member, 1e6)
				shares = append(shares, got)
				if got == 0 {
					break
				}
			}
			if got, err := fill(newcomer, 1); got == 0 {
				t.Errorf("members took %v, and a newcomer's first was refused: %v", shares, err)
			}
		})
	}
}
