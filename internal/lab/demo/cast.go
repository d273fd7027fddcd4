package demo

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const (
	currency       = "EUR"
	openingBalance = 100_00
)

// An actor is one named terminal, and its member's account.
type actor struct {
	*client.Client
	config  client.Config
	account uint64
}

// The cast's members come after the crowd's, and their accounts before.
type cast struct {
	*Demo
	record                    *recording.Writer
	alice, shop, courier, eve actor
	till                      actor // the shop's second terminal
	clients                   []*client.Client
	abandoned                 client.PaymentID // the vanished terminal's
}

func (c *cast) enter(ctx context.Context) (err error) {
	c.record, err = recording.Create(c.crowd.History(), "cast")
	if err != nil {
		return err
	}
	account := uint64(0)
	for i, a := range []*actor{&c.alice, &c.shop, &c.courier, &c.eve} {
		// Each account is on a shard of its own.
		account++
		for c.shardOf(account) != domain.ShardID(i) {
			account++
		}
		member := domain.MemberID(11 + i)
		run := &pb.AccountRun{First: account, Count: 1, Owner: uint32(member), Currency: currency, OpeningBalance: openingBalance}
		c.record.Opened(run)
		if err := c.open(ctx, run); err != nil {
			return err
		}
		*a, err = c.enrol(ctx, domain.Terminal(member, 1), account)
		if err != nil {
			return err
		}
	}
	c.till, err = c.enrol(ctx, domain.Terminal(domain.MemberID(c.shop.Self().Member), 2), c.shop.account)
	return err
}

func (c *cast) open(ctx context.Context, run *pb.AccountRun) error {
	return localcluster.Poll(ctx, func() error {
		_, err := c.Operate(1).OpenAccounts(ctx, &pb.OpenAccountsRequest{Runs: []*pb.AccountRun{run}})
		return err
	})
}

// enrol leaves the credentials on disk, for the commands that the demo suggests.
func (c *cast) enrol(ctx context.Context, id domain.TerminalID, account uint64) (actor, error) {
	if err := c.Enrol(identity.Terminal(id)); err != nil {
		return actor{}, err
	}
	tls, err := client.LoadCredentials(c.TerminalDir(id))
	if err != nil {
		return actor{}, err
	}
	self := &pb.Terminal{Member: uint32(id.Member()), Number: id.Number()}
	a := actor{account: account, config: client.Config{Servers: c.Config.Doors(), TLS: tls, Observer: c.record.Observer(self)}}
	a.Client, err = c.dial(ctx, a.config)
	return a, err
}

func (c *cast) dial(ctx context.Context, config client.Config) (*client.Client, error) {
	dialled, err := client.Dial(ctx, config)
	if err == nil {
		c.clients = append(c.clients, dialled)
	}
	return dialled, err
}

// agree connects the actor again as a voter that says yes to paying up to an amount, until the result is closed.
func (c *cast) agree(ctx context.Context, a actor, most int64) (*client.Client, error) {
	a.config.Vote = func(context.Context, client.Invitation) (bool, error) { return true, nil }
	a.config.Consent = func(context.Context, client.Invitation) (client.Consent, error) { return a.upTo(most), nil }
	return c.dial(ctx, a.config)
}

// upTo lets a payment take so much from the actor's account.
func (a actor) upTo(most int64) client.Consent {
	return client.Consent{Debits: []client.Debit{{Account: a.account, Currency: currency, AtMost: most}}}
}

func (c *cast) leave() error {
	for _, dialled := range c.clients {
		dialled.Close()
	}
	if c.record == nil {
		return nil
	}
	return c.record.Close()
}

func (c *cast) shardOf(account uint64) domain.ShardID {
	return c.Topology.ShardOfAccount(domain.AccountID(account))
}

// balances returns what each actor has, once none of it is held.
func (c *cast) balances(ctx context.Context, actors ...actor) (balances []any, err error) {
	for _, a := range actors {
		err = errors.Join(err, localcluster.Poll(ctx, func() error {
			account, err := a.Account(ctx, a.account)
			if err != nil {
				return err
			}
			if account.Held.Sign() != 0 {
				return fmt.Errorf("%s is still held in account %d", euros(account.Held), a.account)
			}
			balances = append(balances, euros(account.Available))
			return nil
		}))
	}
	return balances, err
}

func euros(cents *big.Int) string { return fmt.Sprintf("€%.2f", float64(cents.Int64())/100) }
