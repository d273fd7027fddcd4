package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// A locker has a session or a certificate of its own. It waits for a lock, and returns the way to let it go.
type locker func(ctx context.Context, name string) (release func() error, _ error)

// A lockService makes locker number i.
type lockService func(i int) (locker, error)

// joinEvery spaces the lockers' first requests. To join a peer's queue is to read it all, so thousands that joined at once would time out.
const joinEvery = time.Millisecond

// compareLocks times lockers that let go at once and ask again. In a row queue:N they share one lock, and in free:N each has its own.
func compareLocks(ctx context.Context, args []string) error {
	var (
		flags     = flag.NewFlagSet("locks", flag.ExitOnError)
		systems   = flags.String("systems", "bare,etcd,zookeeper,tollgate", "the systems to run")
		rows      = flags.String("lockers", "queue:1000,free:256,free:1", "how many share one lock, or have one each")
		rounds    = flags.Int("rounds", 3, "how often to run each, in turn")
		warmup    = flags.Duration("warmup", 15*time.Second, "how long to run before timing, which Java needs")
		length    = flags.Duration("duration", 5*time.Second, "how long to time")
		classPath = flags.String("zookeeper", "", "ZooKeeper's class `path`, such as /usr/share/java/zookeeper.jar")
		options   localcluster.Options
	)
	declareTollgate(flags, &options)
	_ = flags.Parse(args) // it exits on an error
	starters := map[string]func(*yard) (lockService, error){
		"bare":      func(y *yard) (lockService, error) { return startBareLocks(ctx, y) },
		"etcd":      func(y *yard) (lockService, error) { return startEtcdLocks(ctx, y) },
		"zookeeper": func(y *yard) (lockService, error) { return startZooKeeper(ctx, y, *classPath) },
		"tollgate":  func(y *yard) (lockService, error) { return startTollgateLocks(ctx, y, options) },
	}
	return inTurn(*rounds, list(*rows), list(*systems), func(y *yard, row, system string) (timing, error) {
		sharing, number, _ := strings.Cut(row, ":")
		count, _ := strconv.Atoi(number)
		if sharing != "queue" && sharing != "free" || count < 1 || starters[system] == nil {
			return timing{}, fmt.Errorf("give lockers as in %s, and choose from %s", flags.Lookup("lockers").DefValue, flags.Lookup("systems").DefValue)
		}
		service, err := starters[system](y)
		if err != nil {
			return timing{}, err
		}
		holders := make([]atomic.Int32, 1)
		if sharing == "free" {
			holders = make([]atomic.Int32, count)
		}
		lanes := make([]lane, count)
		err = each(count, 8, func(i int) error {
			lock, err := service(i)
			lanes[i] = func(ctx context.Context, watch *stopwatch) error {
				sleep(ctx, time.Duration(i)*joinEvery)
				return contend(ctx, watch, lock, fmt.Sprint("lock", i%len(holders)), &holders[i%len(holders)])
			}
			return err
		})
		if err != nil {
			return timing{}, err
		}
		return timeLanes(ctx, y, time.Duration(count)*joinEvery+*warmup, *length, lanes)
	})
}

func contend(ctx context.Context, watch *stopwatch, lock locker, name string, holders *atomic.Int32) error {
	for !watch.stopped.Load() {
		asked := time.Now()
		release, err := lock(ctx, name)
		if err != nil {
			return err
		}
		holding := holders.Add(1)
		if holding > 1 {
			return errors.New("two holders at once")
		}
		watch.done(1, asked)
		holders.Add(-1)
		if err := release(); err != nil {
			return err
		}
	}
	return nil
}

func startEtcdLocks(ctx context.Context, y *yard) (lockService, error) {
	clients, err := startEtcd(ctx, y)
	return func(int) (locker, error) {
		session, err := concurrency.NewSession(clients.pick())
		return func(ctx context.Context, name string) (func() error, error) {
			mutex := concurrency.NewMutex(session, name)
			return func() error { return mutex.Unlock(ctx) }, mutex.Lock(ctx)
		}, err
	}, err
}

// startTollgateLocks leaves every setting of the clients and the leases as it comes.
func startTollgateLocks(ctx context.Context, y *yard, options localcluster.Options) (lockService, error) {
	cluster, err := startCluster(ctx, y, options)
	return func(i int) (locker, error) {
		c, err := dial(ctx, y, cluster, identity.Terminal(domain.Terminal(1, uint32(i+1))), client.Config{})
		return func(ctx context.Context, name string) (func() error, error) {
			lease, err := c.Acquire(ctx, client.Resource{Name: name}, client.LeaseOptions{})
			return func() error { return lease.Release(ctx) }, err
		}, err
	}, err
}
