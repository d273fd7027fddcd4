package leader

import (
	"container/heap"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/peer"
)

// besides has something else happen to each payment, in the step after its voter is invited. It returns a run that does so.
func (m *market) besides(happen func(*domain.Invitation)) (run func(time.Duration) trade) {
	var invitations []domain.Invitation
	invited := m.invited
	m.invited = func(invite *peer.Invite) {
		invitations = append(invitations, invite.Invitation)
		invited(invite)
	}
	return func(d time.Duration) trade {
		all := trade{refused: map[domain.MemberID]int{}}
		for range d / step {
			invitations = nil
			got := m.run(step, 50)
			all.committed += got.committed
			if got.refused[10] > 0 {
				all.refused[10] += got.refused[10]
			}
			for _, i := range invitations {
				happen(&i)
			}
		}
		return all
	}
}

func (m *market) cancel(i *domain.Invitation) {
	m.ask(call.Call{Caller: domain.Terminal(10, 1), Request: &call.Cancel{ID: i.ID}}, time.Second)
}

// For 5 s the payments end before the voter has answered, though it takes only 4 s of the 10 that it has.
func TestVotesThatAreInTimeForEndedPaymentsGetNothingRefused(t *testing.T) {
	t.Parallel()
	other := domain.Terminal(901, 1) // it does not listen, so the market's invitations are not for it
	vote := func(m *market, i *domain.Invitation, yes bool) {
		m.ask(call.Call{Caller: other, Request: &call.Vote{ID: i.ID, Digest: i.Digest, Yes: yes}}, time.Second)
	}
	for name, end := range map[string]func(*market, *domain.Invitation){
		"declined":  func(m *market, i *domain.Invitation) { vote(m, i, false) },
		"cancelled": (*market).cancel,
	} {
		t.Run(name, func(t *testing.T) {
			m, ending := newMarket(0), false
			m.voters = append(m.voters, other)
			m.think = func(*domain.Invitation) time.Duration { return 4 * time.Second }
			run := m.besides(func(i *domain.Invitation) {
				if ending {
					end(m, i)
				} else {
					vote(m, i, true)
				}
			})
			run(6 * time.Second)
			ending = true
			wantNoRefusal(t, run(5*time.Second))
			ending = false
			after := run(10 * time.Second)
			wantNoRefusal(t, after)
			if m.Tally.Aborted < 200 || after.committed < 250 {
				t.Errorf("%d ended early, and then %d committed", m.Tally.Aborted, after.committed)
			}
		})
	}
}

// The voter says yes at once, and again when the payment is over. Then it takes 4 s, so that only its repeats are heard.
func TestRepeatedVotesGetNothingRefused(t *testing.T) {
	t.Parallel()
	for name, others := range map[string][]domain.TerminalID{"committed": nil, "timed out for another": {domain.Terminal(901, 1)}} {
		t.Run(name, func(t *testing.T) {
			m := newMarket(0)
			m.voters = append(m.voters, others...)
			run := m.besides(func(i *domain.Invitation) {
				heap.Push(&m.votes, dueVote{m.time + m.voteTimeout + time.Second, &call.Vote{ID: i.ID, Digest: i.Digest, Yes: true}})
			})
			run(m.voteTimeout + time.Second)
			m.think = func(*domain.Invitation) time.Duration { return 4 * time.Second }
			wantNoRefusal(t, run(10*time.Second))
		})
	}
}

// The shop gives up on each payment after 5 s, so none times out. The voter still needs more than the time to vote.
func TestVotesAfterTheDeadlinesOfCancelledPaymentsAreLate(t *testing.T) {
	t.Parallel()
	m := newMarket(0)
	m.think = func(*domain.Invitation) time.Duration { return 12 * time.Second }
	var open []domain.Invitation
	run := m.besides(func(i *domain.Invitation) {
		open = append(open, *i)
		if len(open) > 5*50 {
			m.cancel(&open[0])
			open = open[1:]
		}
	})
	if got := run(15 * time.Second); got.refused[10] == 0 {
		t.Errorf("the voter is not in arrears: %+v", got)
	}
}
