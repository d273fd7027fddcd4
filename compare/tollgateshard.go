package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/check"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const currency = "EUR"

type shardSettings struct {
	options                  localcluster.Options
	gateways, callers, batch int
	window                   time.Duration
	segmentRows              int // 0 for the default
	history                  bool
}

func (s *shardSettings) declare(flags *flag.FlagSet) {
	declareTollgate(flags, &s.options)
	flags.IntVar(&s.gateways, "gateways", 16, "how many members pay Tollgate, each through one gateway")
	flags.IntVar(&s.callers, "callers", 2, "how many batches each gateway keeps under way")
	flags.IntVar(&s.batch, "batch", 256, "the payments in each of those")
	flags.DurationVar(&s.window, "window", 2*time.Second, "Tollgate's id window, after which it seals history")
	flags.IntVar(&s.segmentRows, "segment-rows", 250_000, "how many rows it seals at a time; so few that sealing is steady in a short run")
	flags.BoolVar(&s.history, "history", true, "record what Tollgate's clients send and get, at their own cost, and check it")
}

// A shard is driven by the Go client. Each member has an equal run of the payers, and the next member's gateway is its voter.
type shard struct {
	*market
	shardSettings
	cluster  *localcluster.Cluster
	operator *client.Client
	clients  []*client.Client
	folder   string // of the history
	records  []*recording.Writer
}

func (s *shardSettings) start(ctx context.Context, y *yard, m *market) (batchLedger, error) {
	return s.open(ctx, y, m)
}

func (s *shardSettings) open(ctx context.Context, y *yard, m *market) (_ *shard, err error) {
	if min(s.gateways-1, s.callers, s.batch) < 1 || uint64(s.gateways) > m.payers {
		return nil, errors.New("give at least two gateways, one caller and a batch of one, and no more gateways than payers")
	}
	limits := domain.DefaultLimits()
	limits.Shard.Window = s.window
	limits.Shard.SegmentRows = cmp.Or(s.segmentRows, limits.Shard.SegmentRows)
	t := &shard{market: m, shardSettings: *s, folder: y.path("history")}
	t.options.Limits = &limits
	t.cluster, err = startCluster(ctx, y, t.options)
	if err != nil {
		return nil, err
	}
	t.operator, err = dial(ctx, y, t.cluster, identity.Operator(1), client.Config{})
	if err != nil {
		return nil, err
	}
	runs := []client.AccountRun{{First: 1, Count: m.firstPayer - 1, Owner: 1, Currency: currency}}
	for i := range s.gateways {
		first, count := t.payersOf(i)
		runs = append(runs, client.AccountRun{First: first, Count: count, Owner: uint32(i + 1), Currency: currency, OpeningBalance: openingBalance})
		if err := t.addGateway(ctx, y); err != nil {
			return nil, err
		}
	}
	if s.history {
		for _, r := range runs {
			t.records[0].Opened(&pb.AccountRun{First: r.First, Count: uint32(r.Count), Owner: r.Owner, Currency: currency, OpeningBalance: r.OpeningBalance})
		}
	}
	return t, t.operator.OpenInBulk(ctx, slices.Values(runs), nil)
}

func (t *shard) payersOf(gateway int) (first, count uint64) {
	bound := func(i int) uint64 { return t.firstPayer + t.payers*uint64(i)/uint64(t.gateways) }
	return bound(gateway), bound(gateway+1) - bound(gateway)
}

func (t *shard) addGateway(ctx context.Context, y *yard) error {
	member, doors := len(t.clients)+1, t.cluster.Config.ForTerminals()
	config := client.Config{First: doors[member%len(doors)]}
	if t.kind == withVote {
		config.VoteAll = func(_ context.Context, ballots []client.Ballot) {
			for i := range ballots {
				ballots[i].Choice = client.Yes
			}
		}
	}
	if t.history {
		record, err := recording.Create(t.folder, "gateway")
		if err != nil {
			return err
		}
		t.records = append(t.records, record)
		config.Observer = record.BytesObserver(&pb.Terminal{Member: uint32(member), Number: 1})
	}
	c, err := dial(ctx, y, t.cluster, identity.Gateway(domain.Terminal(domain.MemberID(member), 1)), config)
	t.clients = append(t.clients, c)
	return err
}

func (t *shard) lanes() (lanes []lane) {
	for i := range t.gateways * t.callers {
		lanes = append(lanes, func(ctx context.Context, watch *stopwatch) error { return t.pay(ctx, i%t.gateways, watch) })
	}
	return lanes
}

func (t *shard) pay(ctx context.Context, gateway int, watch *stopwatch) error {
	for batch := t.newBatch(gateway); !watch.stopped.Load(); {
		began := time.Now()
		if err := t.payBatch(ctx, gateway, batch); err != nil {
			return err
		}
		watch.done(len(batch), began)
	}
	return nil
}

// newBatch leaves the accounts and the ids to payBatch.
func (t *shard) newBatch(gateway int) []client.Proposal {
	voter := t.clients[(gateway+1)%t.gateways].Self()
	proposals := make([]client.Proposal, t.batch)
	for i := range proposals {
		terms := client.Transfer(0, 0, price, currency)
		switch t.kind {
		case withFee:
			terms.Legs[1].Amount -= fee
			terms.Legs = append(terms.Legs, client.Leg{Account: feeAccount, Amount: fee, Currency: currency})
		case withVote:
			terms.Voters = []client.Terminal{voter}
		}
		proposals[i].Terms = terms
	}
	return proposals
}

func (t *shard) payBatch(ctx context.Context, gateway int, batch []client.Proposal) (err error) {
	first, count := t.payersOf(gateway)
	for i := range batch {
		legs := batch[i].Terms.Legs
		legs[0].Account, legs[1].Account = t.draw(first, count)
	}
	t.clients[gateway].NewIDs(batch)
	t.clients[gateway].PayEach(ctx, batch, func(_ int, r client.Result) {
		if !r.Committed() {
			err = cmp.Or(err, r.Err, fmt.Errorf("a payment did not commit: %+v", r.Payment))
		}
	})
	return err
}

func (t *shard) balances(ctx context.Context, accounts []uint64) ([]int64, error) {
	balances := make([]int64, len(accounts))
	return balances, each(len(accounts), 256, func(i int) error {
		account, err := t.operator.Account(ctx, accounts[i])
		if err == nil {
			balances[i] = account.Balance.Int64()
		}
		return err
	})
}

func (t *shard) check(ctx context.Context) error {
	sealed := t.cluster.Sum(ctx, "segments_sealed")
	log.Printf("%d segments of history have been sealed", sealed/int64(len(t.cluster.Servers())))
	err := t.cluster.Crashes()
	if err != nil || !t.history {
		return err
	}
	for i, c := range t.clients {
		c.Close()
		err = errors.Join(err, t.records[i].Close())
	}
	if err := errors.Join(err, check.Settle(ctx, t.folder, t.cluster.Clearing(), false)); err != nil {
		return err
	}
	report, err := check.Run(t.folder, check.Options{})
	if err != nil {
		return err
	}
	if report.Violations > 0 {
		return errors.New(report.String())
	}
	log.Print(report)
	return nil
}
