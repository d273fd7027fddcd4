package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	beetleCluster, beetleReplicas = 7, 3
	beetleBatch                   = 8189 // the most that a request holds
)

type beetleSettings struct {
	program, flags string
	clients        int
}

func (s *beetleSettings) declare(flags *flag.FlagSet) {
	flags.StringVar(&s.program, "tigerbeetle", "", "the `path` of TigerBeetle 0.17, with its libtb_client.so in the same folder")
	flags.StringVar(&s.flags, "tigerbeetle-flags", "--experimental --cache-accounts=512MiB", "further flags for its start command")
	flags.IntVar(&s.clients, "tigerbeetle-clients", 4, "how many clients each keep a full batch under way")
}

// A beetle is given ids that rise, as its manual advises.
type beetle struct {
	*market
	clients []*beetleClient
	lastID  atomic.Uint64
}

func (s *beetleSettings) start(ctx context.Context, y *yard, m *market) (batchLedger, error) {
	if s.program == "" || s.clients < 1 {
		return nil, errors.New("give -tigerbeetle the program's path, and at least one client; or leave it out of -systems")
	}
	program, err := filepath.Abs(s.program)
	if err != nil {
		return nil, err
	}
	ports, err := freePorts(beetleReplicas)
	if err != nil {
		return nil, err
	}
	addresses := "127.0.0.1:" + strings.Join(ports, ",127.0.0.1:")
	y.quiet = true
	for i := range beetleReplicas {
		file := fmt.Sprint(i, ".tigerbeetle")
		err := runQuietly(y.command(program, "format", fmt.Sprint("--cluster=", beetleCluster), fmt.Sprint("--replica=", i), fmt.Sprint("--replica-count=", beetleReplicas), file))
		if err == nil {
			err = y.serve(syscall.SIGKILL, program, slices.Concat([]string{"start", "--addresses=" + addresses}, strings.Fields(s.flags), []string{file})...)
		}
		if err != nil {
			return nil, err
		}
	}
	for address := range strings.SplitSeq(addresses, ",") { // or its client complains many times a second
		if err := await(ctx, func(context.Context) error { return knock(address) }); err != nil {
			return nil, y.explain(err)
		}
	}
	b := &beetle{market: m}
	for range s.clients {
		c, err := dialBeetle(y, filepath.Join(filepath.Dir(program), "libtb_client.so"), addresses)
		if err != nil {
			return nil, err
		}
		b.clients = append(b.clients, c)
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute) // its client never gives up
	defer cancel()
	return b, y.explain(b.open(ctx))
}

func knock(address string) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	return conn.Close()
}

// open funds the payers from one further account, which may be overdrawn.
func (b *beetle) open(ctx context.Context) error {
	bank := b.firstPayer + b.payers
	accounts := []beetleAccount{{id: uint128{low: bank}, ledger: 1, code: 1}}
	var funds []beetleTransfer
	for id := uint64(1); id < bank; id++ {
		accounts = append(accounts, beetleAccount{id: uint128{low: id}, ledger: 1, code: 1, flags: noOverdraft})
		if id >= b.firstPayer {
			funds = append(funds, newBeetleTransfer(bank, id, openingBalance, 0))
		}
	}
	for batch := range slices.Chunk(accounts, beetleBatch) {
		if err := create(ctx, b.clients[0], createAccounts, batch); err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(funds, beetleBatch) {
		if err := b.send(ctx, b.clients[0], batch); err != nil {
			return err
		}
	}
	return nil
}

func newBeetleTransfer(from, to, amount uint64, flags uint16) beetleTransfer {
	return beetleTransfer{debit: uint128{low: from}, credit: uint128{low: to}, amount: uint128{low: amount}, ledger: 1, code: 1, flags: flags}
}

func (b *beetle) send(ctx context.Context, c *beetleClient, batch []beetleTransfer) error {
	before := b.lastID.Add(uint64(len(batch))) - uint64(len(batch))
	for i := range batch {
		batch[i].id.low = before + 1 + uint64(i)
	}
	return create(ctx, c, createTransfers, batch)
}

func (b *beetle) lanes() (lanes []lane) {
	for _, c := range b.clients {
		lanes = append(lanes, func(ctx context.Context, watch *stopwatch) error {
			if b.kind == withVote {
				return b.holdAndPost(ctx, c, watch)
			}
			return b.pay(ctx, c, watch)
		})
	}
	return lanes
}

func (b *beetle) pay(ctx context.Context, c *beetleClient, watch *stopwatch) error {
	for batch := []beetleTransfer{}; !watch.stopped.Load(); {
		began, payments := time.Now(), 0
		batch = batch[:0]
		for len(batch)+2 <= beetleBatch {
			payments++
			payer, merchant := b.draw(b.firstPayer, b.payers)
			if b.kind == withFee {
				batch = append(batch, newBeetleTransfer(payer, merchant, price-fee, linked), newBeetleTransfer(payer, feeAccount, fee, 0))
			} else {
				batch = append(batch, newBeetleTransfer(payer, merchant, price, 0))
			}
		}
		if err := b.send(ctx, c, batch); err != nil {
			return err
		}
		watch.done(payments, began)
	}
	return nil
}

// holdAndPost fills half of each batch with pending transfers, and posts them in the next.
func (b *beetle) holdAndPost(ctx context.Context, c *beetleClient, watch *stopwatch) error {
	var batch, posts []beetleTransfer
	var heldSince time.Time
	for {
		began := time.Now()
		batch = append(batch[:0], posts...)
		for len(batch) < len(posts)+beetleBatch/2 && !watch.stopped.Load() {
			payer, merchant := b.draw(b.firstPayer, b.payers)
			hold := newBeetleTransfer(payer, merchant, price, pending)
			hold.timeoutSeconds = 10 // Tollgate's default for a vote
			batch = append(batch, hold)
		}
		if len(batch) == 0 {
			return nil
		}
		if err := b.send(ctx, c, batch); err != nil {
			return err
		}
		watch.done(len(posts), heldSince)
		holds := batch[len(posts):]
		posts = posts[:0]
		for _, hold := range holds {
			posts = append(posts, beetleTransfer{pendingID: hold.id, amount: hold.amount, flags: postPending})
		}
		heldSince = began
	}
}

func (b *beetle) balances(ctx context.Context, accounts []uint64) (balances []int64, _ error) {
	for batch := range slices.Chunk(accounts, beetleBatch) {
		ids := make([]uint128, len(batch))
		for i, account := range batch {
			ids[i].low = account
		}
		found, err := ask[beetleAccount](ctx, b.clients[0], lookupAccounts, ids)
		if err != nil || len(found) != len(ids) {
			return nil, errors.Join(err, fmt.Errorf("found %d accounts of %d", len(found), len(ids)))
		}
		for _, a := range found {
			if a.debitsPending.low != 0 || a.creditsPending.low != 0 {
				return nil, fmt.Errorf("account %d still has an amount pending", a.id.low)
			}
			balances = append(balances, int64(a.creditsPosted.low-a.debitsPosted.low))
		}
	}
	return balances, nil
}

func (*beetle) check(context.Context) error { return nil }
