package drill

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A lateStory makes a call whose first attempt is caught, and then later calls that the attempt
// must not undo. It returns a check, to be made once the attempt has arrived.
type lateStory struct {
	name string
	call string // see trap
	play func(*straggler) (check func() error)
}

var lateStories = []lateStory{
	{"a delegate is added and removed", "set_delegates", (*straggler).addAndRemoveDelegate},
	{"an account is opened with a delegate, who is removed", "OpenAccounts", (*straggler).openAndRemoveDelegate},
	{"a pool is declared and shrunk", "declare_pool", (*straggler).declareAndShrink},
	{"a lease is acquired and released", "acquire", (*straggler).acquireAndRelease},
	{"a ticket is withdrawn before it arrives", "acquire", (*straggler).acquireAndWithdraw},
	{"a lease is renewed and released", "renew", (*straggler).renewAndRelease},
	{"a lease is released and acquired again", "release", (*straggler).releaseAndAcquire},
	{"a lease is ended and acquired again", "EndLease", (*straggler).endAndAcquire},
	{"a value is written twice", "put", (*straggler).putTwice},
	{"a payment is sent again", "pay", (*straggler).payAgain},
	{"a payment is cancelled before it arrives", "pay", (*straggler).payAndCancel},
	{"a capture is overtaken by a cancel", "vote", (*straggler).captureAndCancel},
	{"a cancel is overtaken by a capture", "cancel", (*straggler).cancelAndCapture},
}

const (
	// Stragglers stay out of the history, whose checker knows nothing of operators' acts.
	// So their members and accounts are apart from all that it reads.
	firstStraggler   = 2 * ownMember
	stragglerAccount = 2 * ownAccount
	stragglersFriend = firstStraggler
)

// A straggler is a member that plays one story. It has two accounts, and a third that is not open yet.
type straggler struct {
	*run
	story lateStory
	trap  *trap
	// own is the member's terminal. It or the operator is behind the trap, as the story's call needs.
	own, operator *client.Client
	member        domain.MemberID
	account       uint64
	lock          client.Resource
	// impatient ends once the attempt is caught, so a call made with it is never tried again.
	impatient context.Context
	giveUp    context.CancelFunc
}

func (r *run) newStraggler(story lateStory, n int, operator *client.Client, server domain.MachineID) *straggler {
	s := &straggler{run: r, story: story, operator: operator, member: firstStraggler + domain.MemberID(n), account: stragglerAccount + 3*uint64(n)}
	s.lock = client.Resource{Owner: uint32(s.member), Name: "late"}
	s.impatient, s.giveUp = context.WithCancel(r.ctx)
	r.must(operator.OpenAccounts(r.ctx, s.accounts(s.account, 2)))

	terminal := identity.Terminal(domain.Terminal(s.member, 1))
	if story.call == "EndLease" || story.call == "OpenAccounts" {
		s.trap = r.setTrap(story.call, identity.Operator(1), server)
		s.operator = s.dialTrap()
		s.own = s.dialPastTrap(terminal)
	} else {
		s.trap = r.setTrap(story.call, terminal, server)
		s.own = s.dialTrap()
	}
	return s
}

// dialTrap returns a client that leaves the trap only when it hangs up, however slow the machine is.
func (s *straggler) dialTrap() *client.Client {
	config := s.trap.config
	config.Silence = patience
	// A starved door may tell it to leave, or say only "unavailable". It must then come back.
	config.Servers = append([]string{s.trap.address}, config.Servers...)
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if address != s.trap.address && !s.trap.sprung.Load() {
			return nil, errors.New("the trap has caught nothing yet")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	return s.dial(config)
}

func (s *straggler) dialPastTrap(id identity.Identity) *client.Client {
	credentials, err := s.cluster.Authority.Issue(id)
	s.must(err)
	return s.dial(client.Config{Servers: s.trap.config.Servers, OnlyThese: true, TLS: credentials.ClientTLS()})
}

func (s *straggler) accounts(first, count uint64, delegates ...uint32) client.AccountRun {
	return client.AccountRun{First: first, Count: count, Owner: uint32(s.member), Delegates: delegates,
		Currency: workload.Currency, OpeningBalance: workload.OpeningBalance}
}

// done ends the script if a call failed.
func (s *straggler) done(_ any, err error) { s.must(err) }

func (s *straggler) addAndRemoveDelegate() func() error {
	s.done(s.own.SetDelegates(s.ctx, s.account, uint32(stragglersFriend)))
	s.done(s.own.SetDelegates(s.ctx, s.account))
	return func() error { return s.friendCannotDebit(s.account) }
}

func (s *straggler) openAndRemoveDelegate() func() error {
	s.must(s.operator.OpenAccounts(s.ctx, s.accounts(s.account+2, 1, uint32(stragglersFriend))))
	s.done(s.own.SetDelegates(s.ctx, s.account+2))
	return func() error { return s.friendCannotDebit(s.account + 2) }
}

func (s *straggler) friendCannotDebit(account uint64) error {
	friend := s.dialPastTrap(identity.Terminal(domain.Terminal(stragglersFriend, uint32(s.member))))
	terms := client.Transfer(account, s.account+1, workload.OpeningBalance, workload.Currency)
	payment, err := friend.Pay(s.ctx, friend.NewID(terms), terms)
	if payment.Reason != client.NotPermitted && !errors.Is(err, client.NotPermitted) {
		return fmt.Errorf("the removed delegate's debit of the whole balance is %v, with error %v", payment.State, err)
	}
	return nil
}

func (s *straggler) declareAndShrink() func() error {
	s.done(s.own.DeclarePool(s.ctx, s.lock, 2))
	s.done(s.own.DeclarePool(s.ctx, s.lock, 1))
	return func() error {
		s.acquire()
		other := s.dialPastTrap(identity.Terminal(domain.Terminal(s.member, 2)))
		if _, err := other.Acquire(s.ctx, s.lock, client.LeaseOptions{Try: true}); !errors.Is(err, client.Busy) {
			return fmt.Errorf("a pool of one slot did not turn a second holder away: the error is %v", err)
		}
		return nil
	}
}

// longLease outlasts a story, so that a check cannot pass because a lease ran out.
const longLease = time.Minute

func (s *straggler) acquire() *client.Lease {
	lease, err := s.own.Acquire(s.ctx, s.lock, client.LeaseOptions{TTL: longLease, NoRenewal: true})
	s.must(err)
	return lease
}

func (s *straggler) acquireAndRelease() func() error {
	s.must(s.acquire().Release(s.ctx))
	return s.nobodyHolds
}

// acquireAndWithdraw sends what Client.Acquire does when its context ends, and waits for the answer.
func (s *straggler) acquireAndWithdraw() func() error {
	const ticket = 7
	_, _ = s.own.Do(s.impatient, acquireRequest(s.lock, ticket, longLease, 0))
	s.do(s.own, &pb.Request{Body: &pb.Request_Release{Release: &pb.ReleaseRequest{Resource: s.lock.Proto(), Ticket: ticket}}})
	return s.nobodyHolds
}

func (s *straggler) renewAndRelease() func() error {
	lease := s.acquire()
	s.do(s.own, renewRequest(s.lock, lease.Token, longLease))
	s.must(lease.Release(s.ctx))
	return s.nobodyHolds
}

func (s *straggler) nobodyHolds() error {
	state, err := s.own.Inspect(s.ctx, s.lock)
	s.must(err)
	if state.HolderCount+state.WaiterCount > 0 {
		return fmt.Errorf("the released lock has holders %v and waiters %v", state.Holders, state.Waiters)
	}
	return nil
}

func (s *straggler) releaseAndAcquire() func() error {
	s.must(s.acquire().Release(s.ctx))
	return s.stillHolds(s.acquire())
}

func (s *straggler) endAndAcquire() func() error {
	s.done(s.operator.EndLease(s.ctx, s.lock, s.acquire().Token))
	return s.stillHolds(s.acquire())
}

func (s *straggler) stillHolds(lease *client.Lease) func() error {
	return func() error {
		if _, err := s.own.CheckToken(s.ctx, lease.Fence()); err != nil && lease.Err() == nil {
			return fmt.Errorf("the next lease has ended early: %w", err)
		}
		return nil
	}
}

func (s *straggler) putTwice() func() error {
	lease := s.acquire()
	s.done(lease.Put(s.ctx, 1, []byte("first")))
	s.done(lease.Put(s.ctx, 2, []byte("second")))
	return func() error {
		value, err := s.own.Get(s.ctx, s.lock)
		s.must(err)
		if value.Version != 2 || string(value.Data) != "second" {
			return fmt.Errorf("the value is %q, at version %d", value.Data, value.Version)
		}
		return nil
	}
}

func (s *straggler) payment() (client.PaymentID, client.Terms) {
	terms := client.Transfer(s.account, s.account+1, 1, workload.Currency)
	return s.own.NewID(terms), terms
}

func (s *straggler) authorise() client.PaymentID {
	id, terms := s.payment()
	terms.VoteLater = true
	s.done(s.own.Propose(s.ctx, id, terms))
	return id
}

func (s *straggler) payAgain() func() error {
	id, terms := s.payment()
	return s.stands(s.own.Pay(s.ctx, id, terms))
}

func (s *straggler) payAndCancel() func() error {
	id, terms := s.payment()
	_, _ = s.own.Pay(s.impatient, id, terms)
	return s.stands(s.own.Cancel(s.ctx, id))
}

func (s *straggler) captureAndCancel() func() error {
	id := s.authorise()
	_, _ = s.own.Capture(s.impatient, id)
	return s.stands(s.own.Cancel(s.ctx, id))
}

func (s *straggler) cancelAndCapture() func() error {
	id := s.authorise()
	_, _ = s.own.Cancel(s.impatient, id)
	return s.stands(s.own.Capture(s.ctx, id))
}

// stands returns a check that an outcome is still the one that was told, and that the payer has paid once or not at all, to match.
func (s *straggler) stands(told client.Payment, err error) func() error {
	s.must(err)
	balance := int64(workload.OpeningBalance)
	if told.Committed() {
		balance--
	}
	return func() error {
		now, err := s.own.Status(s.ctx, told.ID)
		s.must(err)
		payer, err := s.own.Account(s.ctx, s.account)
		s.must(err)
		if now.State != told.State || payer.Balance.Int64() != balance {
			return fmt.Errorf("the payment was %v and is now %v, and the payer has %v where %d is due", told.State, now.State, payer.Balance, balance)
		}
		return nil
	}
}
