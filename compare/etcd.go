package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

const (
	etcdMembers     = 3
	etcdConnections = 8
	etcdLoadBatch   = 5_000
	etcdBackoff     = 100 * time.Millisecond
)

// etcdClients are connections to the leader, which saves each request a hop.
type etcdClients []*etcd.Client

func (c etcdClients) pick() *etcd.Client { return c[rand.N(len(c))] }

func startEtcd(ctx context.Context, y *yard) (etcdClients, error) {
	// This builds etcd if Go has not cached it, and prints where it is.
	build := exec.CommandContext(ctx, "go", "tool", "-n", "go.etcd.io/etcd/server/v3")
	build.Stderr = os.Stderr
	program, err := build.Output()
	if err != nil {
		return nil, fmt.Errorf("build etcd: %w", err)
	}
	ports, err := freePorts(2 * etcdMembers)
	if err != nil {
		return nil, err
	}
	var doors, peers, members []string
	for i := range etcdMembers {
		doors = append(doors, "http://127.0.0.1:"+ports[2*i])
		peers = append(peers, "http://127.0.0.1:"+ports[2*i+1])
		members = append(members, fmt.Sprintf("m%d=%s", i, peers[i]))
	}
	for i := range etcdMembers {
		err := y.serve(syscall.SIGKILL, strings.TrimSpace(string(program)), "--name", fmt.Sprint("m", i),
			"--listen-client-urls", doors[i], "--advertise-client-urls", doors[i],
			"--listen-peer-urls", peers[i], "--initial-advertise-peer-urls", peers[i],
			"--initial-cluster", strings.Join(members, ","),
			"--quota-backend-bytes", strconv.Itoa(8<<30), "--max-txn-ops", strconv.Itoa(etcdLoadBatch),
			"--log-level", "fatal")
		if err != nil {
			return nil, err
		}
	}

	dial := func(endpoints ...string) (*etcd.Client, error) {
		client, err := etcd.New(etcd.Config{Endpoints: endpoints, Context: ctx, Logger: zap.NewNop()})
		if err == nil {
			y.onClose(func() { client.Close() })
		}
		return client, err
	}
	scout, err := dial(doors...)
	if err != nil {
		return nil, err
	}
	var leader string
	err = await(ctx, func(ctx context.Context) error {
		for _, leader = range doors {
			if status, err := scout.Status(ctx, leader); err == nil && status.Leader == status.Header.MemberId {
				return nil
			}
		}
		return errors.New("etcd has no leader")
	})
	clients := make(etcdClients, etcdConnections)
	for i := 0; i < len(clients) && err == nil; i++ {
		clients[i], err = dial(leader)
	}
	return clients, err
}

// An etcdLedger keeps a key for each balance and each transfer, and changes them
// by reading and then writing on condition that nothing has changed.
type etcdLedger struct {
	clients etcdClients

	// Transfers on one account take turns here, so that a hot account is not
	// lost in retries. That is etcd's best case: it needs a single client process.
	turns []sync.Mutex
}

const accountPrefix = "account/"

func accountKey(account int64) string { return fmt.Sprintf("%s%09d", accountPrefix, account) }

func startEtcdLedger(ctx context.Context, y *yard, w *workload.Workload) (system, error) {
	clients, err := startEtcd(ctx, y)
	if err != nil {
		return nil, err
	}
	var loading errgroup.Group
	loading.SetLimit(2)
	for first := 1; first <= w.Size.Accounts; first += etcdLoadBatch {
		loading.Go(func() error {
			var puts []etcd.Op
			for account := first; account < first+etcdLoadBatch && account <= w.Size.Accounts; account++ {
				puts = append(puts, etcd.OpPut(accountKey(int64(account)), strconv.Itoa(workload.OpeningBalance)))
			}
			_, err := clients.pick().Txn(ctx).Then(puts...).Commit()
			return err
		})
	}
	return newDriver(&etcdLedger{clients, make([]sync.Mutex, w.Size.Accounts+1)}, y, w), loading.Wait()
}

type change struct{ account, amount int64 }

// pay takes one transaction, or two around a vote. No account is locked during the vote.
func (l *etcdLedger) pay(ctx context.Context, t transfer) error {
	debit, credit := change{t.payer, -t.amount}, change{t.payee, t.amount}
	if t.vote == 0 {
		// The payee's turn is the scarce one, so it is taken last. Payees never pay, so there is no cycle.
		return l.advance(ctx, t, 0, "committed", debit, credit)
	}
	if err := l.advance(ctx, t, 0, "held", debit); err != nil {
		return err
	}
	time.Sleep(t.vote)
	return l.advance(ctx, t, 1, "committed", credit)
}

// advance makes the changes and writes the transfer's state, if its record is still at this version.
func (l *etcdLedger) advance(ctx context.Context, t transfer, version int, state string, changes ...change) error {
	var reads []etcd.Op
	for _, c := range changes {
		l.turns[c.account].Lock()
		defer l.turns[c.account].Unlock()
		// The write's condition catches a stale read, so the read needs no quorum.
		reads = append(reads, etcd.OpGet(accountKey(c.account), etcd.WithSerializable()))
	}
	client := l.clients.pick()
	read, err := client.Txn(ctx).Then(reads...).Commit()
	if err != nil {
		return err
	}

	record := "transfer/" + t.id
	conditions := []etcd.Cmp{etcd.Compare(etcd.Version(record), "=", version)}
	writes := []etcd.Op{etcd.OpPut(record, fmt.Sprint(state, " ", t.payer, t.payee, t.amount))}
	for i, c := range changes {
		found := read.Responses[i].GetResponseRange().Kvs[0]
		balance, err := strconv.ParseInt(string(found.Value), 10, 64)
		if err != nil || balance+c.amount < 0 {
			return fmt.Errorf("account %d has %q, and cannot change by %d", c.account, found.Value, c.amount)
		}
		conditions = append(conditions, etcd.Compare(etcd.ModRevision(string(found.Key)), "=", found.ModRevision))
		writes = append(writes, etcd.OpPut(string(found.Key), strconv.FormatInt(balance+c.amount, 10)))
	}
	for {
		written, err := client.Txn(ctx).If(conditions...).Then(writes...).Commit()
		switch {
		case errors.Is(err, rpctypes.ErrTooManyRequests): // refused, with no effect
			time.Sleep(etcdBackoff)
		case err == nil && !written.Succeeded:
			return errors.New("a conflict, though transfers take turns: has the leader changed?")
		default:
			return err
		}
	}
}

func (l *etcdLedger) balances(ctx context.Context, each func(account, balance int64)) error {
	all, err := l.clients.pick().Get(ctx, accountPrefix, etcd.WithPrefix())
	if err != nil {
		return err
	}
	for _, found := range all.Kvs {
		account, badKey := strconv.ParseInt(string(found.Key[len(accountPrefix):]), 10, 64)
		balance, badValue := strconv.ParseInt(string(found.Value), 10, 64)
		if err := errors.Join(badKey, badValue); err != nil {
			return err
		}
		each(account, balance)
	}
	return nil
}
