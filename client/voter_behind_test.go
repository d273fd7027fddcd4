//go:build heavy

package client_test

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
)

// gatewayWork is what a gateway does for each invitation, by what it is short of.
var gatewayWork = map[string]func(){
	"processor": func() {
		hashing.note(1)
		defer hashing.note(-1)
		var block [4096]byte
		for range 200 {
			hashing.time(func() {
				for range 5 {
					sum := sha256.Sum256(block[:])
					copy(block[:], sum[:])
				}
			})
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

// A speedometer measures how fast the host lets the gateway hash. On a shared host that changes from second to second:
// the processor itself slows, and the gateway is kept waiting for it. What the client wastes counts as neither.
type speedometer struct {
	steps, inSteps atomic.Int64

	sync.Mutex
	wanted, got time.Duration
	working     int // votes that have begun and not ended
	at          time.Time
	used        time.Duration // by then
}

var hashing speedometer

// A reading is a speedometer's totals.
type reading struct {
	steps   int64
	inSteps time.Duration // processor time
	// While a vote is under way the gateway wants a processor all the time, and gets one for a part of it.
	wanted, got time.Duration
}

// speedSince returns the steps that a second would have held since an earlier reading, or 1 if there were none.
func (r reading) speedSince(earlier reading) float64 {
	if r.steps == earlier.steps || r.wanted == earlier.wanted {
		return 1
	}
	share := min(1, (r.got-earlier.got).Seconds()/(r.wanted-earlier.wanted).Seconds())
	return share * float64(r.steps-earlier.steps) / (r.inSteps - earlier.inSteps).Seconds()
}

// note counts votes that begin or end.
func (s *speedometer) note(votes int) reading {
	s.Lock()
	defer s.Unlock()
	at, used := time.Now(), processorTime()
	if s.working > 0 {
		s.wanted += at.Sub(s.at)
		s.got += used - s.used
	}
	s.at = at
	s.used = used
	s.working += votes
	return reading{s.steps.Load(), time.Duration(s.inSteps.Load()), s.wanted, s.got}
}

// time leaves out a step in which the gateway turned to other work.
func (s *speedometer) time(step func()) {
	const longestStep = 200 * time.Microsecond // of processor time, which is ten times the usual
	before := processorTime()
	step()
	if used := processorTime() - before; used < longestStep {
		s.steps.Add(1)
		s.inSteps.Add(int64(used))
	}
}

// processorTime makes a raw call, so it gives no other goroutine a turn.
func processorTime() time.Duration {
	var used syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &used); err != nil {
		panic(err)
	}
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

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
	for asked := bufio.NewScanner(os.Stdin); asked.Scan(); {
		r := hashing.note(0)
		fmt.Printf("%d %d %d %d\n", r.steps, r.inSteps, r.wanted, r.got)
	}
	os.Exit(0)
}

// A market is a cluster, two shops, and a bank whose gateway votes on all their payments.
type market struct {
	t     *testing.T
	shops [2]*client.Client
	group sync.WaitGroup

	asking      sync.Mutex
	toGateway   io.Writer
	fromGateway io.Reader
}

// read reads the gateway's speedometer.
func (m *market) read() (r reading) {
	m.asking.Lock()
	defer m.asking.Unlock()
	must(fmt.Fprintln(m.toGateway))
	must(fmt.Fscanln(m.fromGateway, &r.steps, &r.inSteps, &r.wanted, &r.got))
	return r
}

// follow keeps reading the speedometer until stop is called. speed returns that of the last half second or so in which the gateway hashed.
func (m *market) follow() (speed func() float64, stop func()) {
	var latest atomic.Pointer[float64]
	last := m.read()
	latest.Store(new(last.speedSince(reading{})))
	ctx, stop := context.WithCancel(m.t.Context())
	m.group.Go(func() {
		for ctx.Err() == nil {
			time.Sleep(500 * time.Millisecond)
			if now := m.read(); now.steps > last.steps {
				latest.Store(new(now.speedSince(last)))
				last = now
			}
		}
	})
	return func() float64 { return *latest.Load() }, stop
}

func newMarket(t *testing.T, shortOf string) *market {
	c := localtest.Start(t, localcluster.Options{Shards: 2, Replicas: 1})
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 20, Owner: 1, Delegates: []uint32{2}, Currency: "EUR", OpeningBalance: opening})
	gateway := exec.Command(os.Args[0])
	gateway.Env = append(os.Environ(), "GOMAXPROCS=1",
		"TOLLGATE_TEST_GATEWAY="+shortOf+" "+localtest.EnrolGateway(t, c, "9.1")+" "+strings.Join(c.Config.Doors(), " "))
	gateway.Stderr = t.Output()
	m := &market{t: t, toGateway: must(gateway.StdinPipe()), fromGateway: must(gateway.StdoutPipe())}
	if err := gateway.Start(); err != nil {
		t.Fatal(err)
	}
	m.shops = [2]*client.Client{localtest.DialGateway(t, c, "1.1", client.Config{}), localtest.DialGateway(t, c, "2.1", client.Config{})}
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

// offer starts payments at a rate, whatever becomes of them.
func (m *market) offer(shop int, rate func() float64, lasts time.Duration, into *tally) {
	began := time.Now()
	var due time.Duration
	for n := range math.MaxInt {
		if due >= lasts {
			return
		}
		time.Sleep(due - time.Since(began))
		m.group.Go(func() { m.pay(shop, n, into) })
		due += time.Duration(float64(time.Second) / rate())
	}
}

func steady(rate float64) func() float64 { return func() float64 { return rate } }

// The storm outlasts the time to vote, so a queue that was left to grow would have come to commit nothing.
func TestAGatewayThatIsOfferedThriceItsBestKeepsNineTenthsOfItAndRecovers(t *testing.T) {
	for _, shortOf := range []string{"processor", "database"} {
		t.Run(shortOf, func(t *testing.T) {
			const storm = 20 * time.Second
			m := newMarket(t, shortOf)
			best := m.best()
			beforeStorm := m.read()
			speedAtBest := beforeStorm.speedSince(reading{})
			// Each load goes by what the host lets the gateway do just then, but the storm never eases.
			speed, stop := m.follow()
			thrice := func() float64 { return 3 * best * max(1, speed()/speedAtBest) }
			half := func() float64 { return best * speed() / speedAtBest / 2 }
			var flood, modest, meanwhile, after tally
			m.group.Go(func() { m.offer(1, steady(best/10), storm, &modest) })
			m.offer(0, thrice, storm, &flood)
			kept := float64(flood.committed.Load()+modest.committed.Load()) / storm.Seconds() / best
			host := m.read().speedSince(beforeStorm) / speedAtBest
			kept /= host
			m.offer(0, half, 5*time.Second, &meanwhile)
			m.offer(0, half, 2*time.Second, &after)
			stop()
			m.group.Wait()

			t.Logf("%s: best %.0f a second, kept %.3f at %.3f of that speed; refused %d, timed out %d", shortOf, best, kept, host, flood.refused.Load(), flood.timedOut.Load())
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
	m.offer(0, steady(50), 5*time.Second, &all)
	m.offer(0, steady(500), 5*time.Second, &all)
	m.group.Wait()
	if all.refused.Load()+all.timedOut.Load() > 0 {
		t.Errorf("%d were refused, and %d timed out", all.refused.Load(), all.timedOut.Load())
	}
}
