package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

// etcdHandoffs returns how many times a second etcd's own mutex changes hands.
// Each holder lets go at once and joins the queue again, so the queue keeps its length.
func etcdHandoffs(ctx context.Context, waiters int, length time.Duration) (float64, error) {
	const name = "lock"
	y, err := newYard()
	if err != nil {
		return 0, err
	}
	defer y.close()
	clients, err := startEtcd(ctx, y)
	if err != nil {
		return 0, err
	}
	newMutex := func() (*concurrency.Mutex, error) {
		session, err := concurrency.NewSession(clients.pick())
		return concurrency.NewMutex(session, name), err
	}

	// The first holder keeps the lock until everyone is queued.
	gate, err := newMutex()
	if err == nil {
		err = gate.Lock(ctx)
	}
	if err != nil {
		return 0, err
	}

	var handoffs, holders atomic.Int64
	contend := func(ctx context.Context) error {
		mutex, err := newMutex()
		for err == nil {
			if err = mutex.Lock(ctx); err != nil {
				break
			}
			holding := holders.Add(1)
			if holding > 1 {
				return errors.New("two holders at once")
			}
			handoffs.Add(1)
			holders.Add(-1)
			err = mutex.Unlock(ctx)
		}
		return err
	}

	ctx, stop := context.WithCancelCause(ctx)
	var contending sync.WaitGroup
	defer contending.Wait()
	defer stop(nil)
	for n := 1; n <= waiters && err == nil; n++ {
		contending.Go(func() { stop(contend(ctx)) })
		// Joining reads the whole queue, so thousands joining at once would time out.
		if n%100 == 0 || n == waiters {
			err = awaitKeys(ctx, clients.pick(), name+"/", 1+n)
		}
	}
	if err == nil {
		err = gate.Unlock(ctx)
	}
	if err != nil {
		return 0, cmp.Or(context.Cause(ctx), err)
	}

	time.Sleep(time.Second) // warm-up
	before := handoffs.Load()
	time.Sleep(length)
	return float64(handoffs.Load()-before) / length.Seconds(), context.Cause(ctx)
}

func awaitKeys(ctx context.Context, client *etcd.Client, prefix string, want int) error {
	return await(ctx, func(ctx context.Context) error {
		found, err := client.Get(ctx, prefix, etcd.WithPrefix(), etcd.WithCountOnly())
		if err == nil && found.Count < int64(want) {
			return fmt.Errorf("only %d of %d have queued", found.Count, want)
		}
		return err
	})
}
