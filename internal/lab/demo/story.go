package demo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// Tell tells the story, and returns some arguments of tollgate to try next.
// It fails if the cluster does anything but what the story says.
func (d *Demo) Tell(ctx context.Context) (suggestions []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	c := &cast{Demo: d}
	if err := errors.Join(c.play(ctx), c.leave()); err != nil {
		return nil, errors.Join(err, d.Crashes())
	}
	return []string{
		"status",
		fmt.Sprintf("pay --as %s --from %d --to %d --amount 2.50 --currency %s", c.alice.Self(), c.alice.account, c.shop.account, currency),
		fmt.Sprintf("account statement %d", c.alice.account),
		fmt.Sprintf("payment why %s", c.abandoned),
		fmt.Sprintf("lock --as %s stocktake -- echo I hold the lock", c.shop.Self()),
	}, d.verify(ctx)
}

func (c *cast) play(ctx context.Context) error {
	if err := c.enter(ctx); err != nil {
		return err
	}
	c.say("Alice, a shop, a courier and Eve have €100.00 each, on four different shards.")
	for i, scene := range []struct {
		title string
		play  func(context.Context) error
	}{
		{"Three parties pay", c.threeParties},
		{"A liar tries to split a payment", c.liar},
		{"A terminal vanishes", c.vanish},
		{"A lease holder is paused", c.pausedHolder},
		{"A leader is killed", c.killLeader},
	} {
		c.say("\n%d. %s", i+1, scene.title)
		if err := scene.play(ctx); err != nil {
			return fmt.Errorf("scene %d: %w", i+1, err)
		}
	}
	return nil
}

// pay pays, and fails unless the payment commits.
func pay(ctx context.Context, by actor, terms client.Terms) (client.PaymentID, error) {
	id, err := by.FreshID(ctx, terms)
	if err != nil {
		return id, err
	}
	payment, err := by.Pay(ctx, id, terms)
	if err == nil && !payment.Committed() {
		err = fmt.Errorf("%s aborted: %s", id, payment.Reason)
	}
	return id, err
}

func (c *cast) threeParties(ctx context.Context) error {
	for _, voter := range []actor{c.alice, c.courier} {
		listener, err := c.agree(ctx, voter, 25_00)
		if err != nil {
			return err
		}
		defer listener.Close()
	}
	c.say("   The shop asks Alice for €25.00, of which €5.00 goes to the courier. Both must vote.")
	began := time.Now()
	if _, err := pay(ctx, c.shop, client.Terms{Voters: []client.Terminal{c.courier.Self()}, Legs: []client.Leg{
		{Account: c.alice.account, Amount: -25_00, Currency: currency, Signer: c.alice.Self()},
		{Account: c.shop.account, Amount: 20_00, Currency: currency},
		{Account: c.courier.account, Amount: 5_00, Currency: currency},
	}}); err != nil {
		return err
	}
	took := time.Since(began).Round(time.Millisecond)
	balances, err := c.balances(ctx, c.alice, c.shop, c.courier)
	if err != nil {
		return err
	}
	c.say("   Committed on three shards in %v. Alice has %s, the shop %s and the courier %s.", took, balances[0], balances[1], balances[2])
	return nil
}

func (c *cast) liar(ctx context.Context) error {
	terms := client.Transfer(c.eve.account, c.shop.account, 30_00, currency)
	terms.Legs[0].Signer = c.eve.Self()
	id, err := c.shop.FreshID(ctx, terms)
	if err != nil {
		return err
	}
	if _, err := c.shop.Propose(ctx, id, terms); err != nil {
		return err
	}
	payment, err := c.eve.Explain(ctx, id)
	if err != nil {
		return err
	}

	yesDoor, noDoor := c.Topology.MachinesOf(c.shardOf(c.shop.account))[0], c.Topology.MachinesOf(c.shardOf(c.eve.account))[0]
	c.say("   The shop asks Eve for €30.00. She votes yes at server %d and no at server %d, at the same moment.", yesDoor, noDoor)
	var told [2]client.Payment
	var votes errgroup.Group
	for i, door := range []domain.MachineID{yesDoor, noDoor} {
		config := c.eve.config
		config.Servers = []string{c.Config.Server(door).Door}
		config.OnlyThese = true
		face, err := c.dial(ctx, config)
		if err != nil {
			return err
		}
		votes.Go(func() (err error) {
			if door == yesDoor {
				_, err = face.Sign(ctx, id, payment.Detail.Digest, c.eve.upTo(30_00))
			} else {
				_, err = face.Cast(ctx, id, payment.Detail.Digest, false)
			}
			if err == nil {
				told[i], err = face.Wait(ctx, id)
			}
			return err
		})
	}
	if err := votes.Wait(); err != nil {
		return err
	}
	payment, err = c.shop.Wait(ctx, id)
	if err != nil {
		return err
	}
	if told[0].State != payment.State || told[1].State != payment.State {
		return fmt.Errorf("%s was split: %v, %v and %v", id, told[0].State, told[1].State, payment.State)
	}
	balances, err := c.balances(ctx, c.eve, c.shop)
	if err != nil {
		return err
	}
	c.say("   One log put her votes in order. Both servers and the shop say %v. Eve has %s and the shop %s.", payment.State, balances[0], balances[1])
	return nil
}

func (c *cast) vanish(ctx context.Context) error {
	card, err := c.dial(ctx, c.alice.config)
	if err != nil {
		return err
	}
	terms := client.Transfer(c.alice.account, c.shop.account, 40_00, currency)
	terms.VoteLater = true
	terms.VoteTimeout = 3 * time.Second
	c.abandoned, err = card.FreshID(ctx, terms)
	if err != nil {
		return err
	}
	if _, err := card.Propose(ctx, c.abandoned, terms); err != nil {
		return err
	}
	card.Close()
	account, err := c.alice.Account(ctx, c.alice.account)
	if err != nil {
		return err
	}
	c.say("   Alice's terminal authorises €40.00 and disappears. %s is held, and %s is available.", euros(account.Held), euros(account.Available))

	payment, err := c.alice.Wait(ctx, c.abandoned)
	if err != nil {
		return err
	} else if payment.Reason != client.TimedOut {
		return fmt.Errorf("%s should have timed out, and is %v", c.abandoned, payment.State)
	}
	balances, err := c.balances(ctx, c.alice)
	if err != nil {
		return err
	}
	c.say("   After %v the payment times out and the hold comes back. Alice has %s again.", terms.VoteTimeout, balances[0])
	return nil
}

func (c *cast) pausedHolder(ctx context.Context) error {
	const ttl = time.Second
	resource := client.Resource{Account: c.shop.account}
	refund := func(lease *client.Lease) client.Terms {
		terms := client.Transfer(c.shop.account, c.alice.account, 10_00, currency)
		terms.Fences = []client.Fence{lease.Fence()}
		return terms
	}
	stale, err := c.shop.Acquire(ctx, resource, client.LeaseOptions{TTL: ttl, NoRenewal: true})
	if err != nil {
		return err
	}
	c.say("   One till leases the shop's account for %v to make a refund (token %d), and then stalls.", ttl, stale.Token)
	fresh, err := c.till.Acquire(ctx, resource, client.LeaseOptions{})
	if err != nil {
		return err
	}
	if _, err := pay(ctx, c.till, refund(fresh)); err != nil {
		return err
	}
	c.say("   Its lease runs out. A second till gets token %d, and makes the refund.", fresh.Token)

	id, err := c.shop.FreshID(ctx, refund(stale))
	if err != nil {
		return err
	}
	payment, err := c.shop.Pay(ctx, id, refund(stale))
	if err != nil {
		return err
	} else if payment.Reason != client.StaleToken {
		return fmt.Errorf("the write under token %d should have been fenced out, and is %v", stale.Token, payment.State)
	}
	c.say("   The first wakes and makes it too: %v, %s. Alice is refunded once.", payment.State, payment.Reason.String())
	return fresh.Release(ctx)
}

func (c *cast) killLeader(ctx context.Context) error {
	shard, terms := c.shardOf(c.alice.account), client.Transfer(c.alice.account, c.shop.account, 1_00, currency)
	leader, err := c.Leader(ctx, shard)
	if err != nil {
		return err
	}
	before, err := pay(ctx, c.alice, terms)
	if err != nil {
		return err
	}
	c.Kill(leader)
	killed := time.Now()
	c.say("   Alice pays €1.00, and the instant it commits her shard's leader, server %d, gets SIGKILL.", leader)

	if _, err := pay(ctx, c.alice, terms); err != nil {
		return err
	}
	took := time.Since(killed).Round(time.Millisecond)
	successor, err := c.Leader(ctx, shard)
	if err != nil {
		return err
	}
	payment, err := c.alice.Status(ctx, before)
	if err != nil {
		return err
	} else if !payment.Committed() {
		return fmt.Errorf("%s was lost", before)
	}
	c.say("   Server %d takes over, and her next payment commits %v later. The first is still committed.", successor, took)
	return c.Restart(leader)
}
