package drill

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// A paybook remembers what its own payers were told, from one cluster to the next. The history checker cannot follow a restore.
type paybook struct {
	r        *run
	accounts [][]uint64

	mu                  sync.Mutex
	payments            []*bookedPayment
	confirmations, lost int
}

type bookedPayment struct {
	id    client.PaymentID
	terms client.Terms
	// confirmed is when it was told "committed", or zero. A restore that loses it clears that.
	confirmed time.Time
}

const bookPayers = 24

func (r *run) newPaybook() *paybook {
	_, accounts := r.openUnrecorded(ownMember, 3)
	return &paybook{r: r, accounts: accounts}
}

func (b *paybook) dial() *client.Client {
	credentials, err := b.r.cluster.Authority.Issue(identity.Gateway(domain.Terminal(ownMember, 1)))
	b.r.must(err)
	return b.r.dial(client.Config{Servers: b.r.cluster.Config.ForTerminals(), TLS: credentials.ClientTLS()})
}

// keepPaying makes payments of three legs, on one, two or three shards. Some wait for a vote, so that they are open at any cut.
func (b *paybook) keepPaying() (stop func()) {
	c, shards := b.dial(), len(b.accounts)
	ctx, cancel := context.WithCancel(b.r.ctx)
	wait := b.r.crowd(bookPayers, func(payer int) {
		for n := 0; ctx.Err() == nil; n++ {
			terms := client.Transfer(b.accounts[payer%shards][0], b.accounts[n%shards][1], 2, workload.Currency)
			terms.Legs[1].Amount = 1
			terms.Legs = append(terms.Legs, client.Leg{Account: b.accounts[n/shards%shards][2], Amount: 1, Currency: workload.Currency})
			terms.VoteLater = n%5 == 0
			terms.VoteTimeout = 3 * time.Second
			b.pay(ctx, c, &bookedPayment{id: c.NewID(terms), terms: terms})
			time.Sleep(50 * time.Millisecond)
		}
	})
	return func() {
		cancel()
		c.Close()
		wait()
	}
}

func (b *paybook) pay(ctx context.Context, c *client.Client, p *bookedPayment) {
	var outcome client.Payment
	if p.terms.VoteLater {
		_, _ = c.Propose(ctx, p.id, p.terms) // whatever becomes of it, settle finds out
		time.Sleep(200 * time.Millisecond)
		outcome, _ = c.Vote(ctx, p.id, nil, true)
	} else {
		outcome, _ = c.Pay(ctx, p.id, p.terms)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.payments = append(b.payments, p)
	if outcome.Committed() {
		p.confirmed = time.Now()
		b.confirmations++
	}
}

// settle asks a restored cluster about every payment, and returns those that were confirmed and are lost.
// It tries to cancel each of those and then makes it again, as a member might. Then the balances must be those of the payments that are there.
func (b *paybook) settle() (lost []bookedPayment) {
	r, c := b.r, b.dial()
	defer c.Close()
	moved := map[uint64]int64{}
	r.each(len(b.payments), 16, func(i int) {
		p := b.payments[i]
		ctx, cancel := context.WithTimeout(r.ctx, patience)
		defer cancel()
		now, err := c.Wait(ctx, p.id)
		if !errors.Is(err, client.NotFound) && !errors.Is(err, client.Lost) {
			r.must(err)
		}
		isLost := !p.confirmed.IsZero() && !now.Committed()
		if isLost {
			now = b.makeAgain(ctx, c, p, err)
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		if isLost {
			lost = append(lost, *p)
		}
		p.confirmed = time.Time{}
		if now.Committed() {
			p.confirmed = time.Now()
			for _, leg := range p.terms.Legs {
				moved[leg.Account] += leg.Amount
			}
		}
	})
	for _, accounts := range b.accounts {
		for _, id := range accounts {
			b.checkBalance(c, id, workload.OpeningBalance+moved[id])
		}
	}
	b.lost += len(lost)
	r.say("of %d payments, %d were confirmed and lost", len(b.payments), len(lost))
	return lost
}

// makeAgain takes the error that a lost payment's status gave.
func (b *paybook) makeAgain(ctx context.Context, c *client.Client, p *bookedPayment, status error) client.Payment {
	_, cancelling := c.Cancel(ctx, p.id)
	_, signing := c.Receipt(ctx, p.id)
	if status == nil || cancelling == nil || signing == nil {
		b.r.violate("payment %v had committed, and is called aborted: its status, cancelling and receipt give errors %v; %v; %v", p.id, status, cancelling, signing)
	}
	if p.terms.VoteLater || !errors.Is(status, client.NotFound) {
		return client.Payment{}
	}
	now, err := c.Pay(ctx, p.id, p.terms)
	if !now.Committed() {
		b.r.violate("payment %v was lost, and cannot be made again: it is %v, with error %v", p.id, now.State, err)
	}
	return now
}

// checkBalance first waits for the aborts, which nobody waits for otherwise.
func (b *paybook) checkBalance(c *client.Client, id uint64, want int64) {
	var account client.Account
	b.r.must(localcluster.Poll(b.r.ctx, func() (err error) {
		account, err = c.Account(b.r.ctx, id)
		if err == nil && account.Held.Sign() != 0 {
			return fmt.Errorf("account %d still has %v held", id, account.Held)
		}
		return err
	}))
	if account.Balance.String() != fmt.Sprint(want) {
		b.r.violate("account %d has %v, and the payments that are there leave it %d", id, account.Balance, want)
	}
}
