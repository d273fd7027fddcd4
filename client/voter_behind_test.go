//go:build heavy

package client_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// gatewayWork is what a gateway does for each invitation, by what it is short of.
var gatewayWork = map[string]func(){
	"processor": func() {
		var block [4096]byte
		for range 1000 {
			sum := sha256.Sum256(block[:])
			copy(block[:], sum[:])
		}
	},
	"database": func() {
		databasePool <- struct{}{}
		time.Sleep(20 * time.Millisecond)
		<-databasePool
	},
	"nothing": func() { time.Sleep(4 * time.Second) },
}

var databasePool = make(chan struct{}, 4)

// A gateway is a process of its own, with one thread, so that it can be short of processor time while the rest is not.
func init() {
	args := strings.Fields(os.Getenv("TOLLGATE_TEST_GATEWAY"))
	if len(args) == 0 {
		return
	}
	must(client.Dial(context.Background(), client.Config{Servers: args[2:], TLS: must(client.LoadCredentials(args[1])), ForMember: true,
		Vote: func(context.Context, client.Invitation) (bool, error) {
			gatewayWork[args[0]]()
			return true, nil
		}}))
	io.Copy(io.Discard, os.Stdin)
	os.Exit(0)
}

// A market is a cluster, two shops, and a bank whose gateway votes on all their payments.
type market struct {
	t     *testing.T
	shops [2]*client.Client
	group sync.WaitGroup
}

func newMarket(t *testing.T, shortOf string) *market {
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 20, Owner: 1, Delegates: []uint32{2}, Currency: "EUR", OpeningBalance: opening})
	gateway := exec.Command(os.Args[0])
	gateway.Env = append(os.Environ(), "GOMAXPROCS=1",
		"TOLLGATE_TEST_GATEWAY="+shortOf+" "+localtest.EnrolGateway(t, c, "9.1")+" "+strings.Join(c.Config.Doors(), " "))
	gateway.Stderr = t.Output()
	must(gateway.StdinPipe())
	if err := gateway.Start(); err != nil {
		t.Fatal(err)
	}
	m := &market{t: t, shops: [2]*client.Client{localtest.DialGateway(t, c, "1.1", client.Config{}), localtest.DialGateway(t, c, "2.1", client.Config{})}}
	t.Cleanup(func() {
		m.group.Wait()
		gateway.Process.Kill()
		gateway.Wait()
	})
	m.pay(0, 0, new(tally))
	return m
}

// A tally counts payments as they end.
type tally struct{ committed, refused, timedOut atomic.Int64 }

func (m *market) pay(shop, n int, into *tally) {
	terms := client.Transfer(uint64(1+n%19), 20, 1, "EUR")
	terms.Voters = []client.Terminal{client.Member(9)}
	switch p, err := m.shops[shop].Pay(m.t.Context(), m.shops[shop].NewID(terms), terms); {
	case p.Committed():
		into.committed.Add(1)
	case errors.Is(err, client.VoterBehind) && errors.Is(err, client.ErrRefused):
		into.refused.Add(1)
	case p.Reason == client.TimedOut:
		into.timedOut.Add(1)
	case m.t.Context().Err() == nil:
		m.t.Error(p, err)
	}
}

// best returns how many payments a second commit when only a few are open at a time.
func (m *market) best() float64 {
	const lasts = 3 * time.Second
	var all tally
	began := time.Now()
	for n := range 16 {
		m.group.Go(func() {
			for time.Since(began) < lasts {
				m.pay(0, n, &all)
			}
		})
	}
	m.group.Wait()
	return float64(all.committed.Load()) / time.Since(began).Seconds()
}

// offer starts payments at a steady rate, whatever becomes of them.
func (m *market) offer(shop int, rate float64, lasts time.Duration, into *tally) {
	began := time.Now()
	for n := range int(rate * lasts.Seconds()) {
		time.Sleep(time.Duration(float64(n)/rate*float64(time.Second)) - time.Since(began))
		m.group.Go(func() { m.pay(shop, n, into) })
	}
}

// The storm outlasts the time to vote, so a queue that was left to grow would have come to commit nothing.
func TestAGatewayThatIsOfferedThriceItsBestKeepsNineTenthsOfItAndRecovers(t *testing.T) {
	for _, shortOf := range []string{"processor", "database"} {
		t.Run(shortOf, func(t *testing.T) {
			const storm = 20 * time.Second
			m := newMarket(t, shortOf)
			best := m.best()
			var flood, modest, meanwhile, after tally
			m.group.Go(func() { m.offer(1, best/10, storm, &modest) })
			m.offer(0, 3*best, storm, &flood)
			kept := float64(flood.committed.Load()+modest.committed.Load()) / storm.Seconds() / best
			m.offer(0, best/2, 5*time.Second, &meanwhile)
			m.offer(0, best/2, 2*time.Second, &after)
			m.group.Wait()

			t.Logf("%s: best %.0f a second, kept %.3f; refused %d, timed out %d", shortOf, best, kept, flood.refused.Load(), flood.timedOut.Load())
			if kept < 0.9 || flood.refused.Load() == 0 {
				t.Errorf("it kept %.2f of its best, and %d were refused", kept, flood.refused.Load())
			}
			if lost := modest.refused.Load() + modest.timedOut.Load(); lost > 0 {
				t.Errorf("the other shop had %d refused, and %d timed out", modest.refused.Load(), modest.timedOut.Load())
			}
			if lost := after.refused.Load() + after.timedOut.Load(); lost > 0 {
				t.Errorf("%d failed more than 5 s after the storm", lost)
			}
		})
	}
}

func TestAGatewayThatThinksForLongIsRefusedNothing(t *testing.T) {
	m := newMarket(t, "nothing")
	var all tally
	m.offer(0, 50, 5*time.Second, &all)
	m.offer(0, 500, 5*time.Second, &all)
	m.group.Wait()
	if all.refused.Load()+all.timedOut.Load() > 0 {
		t.Errorf("%d were refused, and %d timed out", all.refused.Load(), all.timedOut.Load())
	}
}
