package attack

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/clusterfile"
)

// start starts one shard of three servers, each with two threads and a limit on open files.
func start(t testing.TB, files int) *localcluster.Cluster {
	c, err := localcluster.Start(t.Context(), localcluster.Options{Binary: localtest.BinaryWithFiles(t, files), Env: []string{"GOMAXPROCS=2"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	localtest.Open(t, c, client.AccountRun{First: 1, Count: 2, Owner: 1, Currency: "EUR", OpeningBalance: 1e9})
	return c
}

func openFiles(pid int) int {
	files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	return len(files)
}

func fetch(ctx context.Context, url string) error {
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(must(http.NewRequestWithContext(ctx, "GET", url, nil)))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", url, response.Status)
	}
	return nil
}

// flood keeps strangers of every kind at all of a server's ports, so many of each kind that stalls, until it is stopped.
func flood(t *testing.T, victim clusterfile.Server, each int) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var attackers sync.WaitGroup
	for _, address := range []string{victim.Door, victim.Peer, victim.Monitor} {
		attackers.Go(func() { Silence(ctx, address, each, "") })
		attackers.Go(func() { Silence(ctx, address, each, "\x16\x03\x01") })
		attackers.Go(func() { Chain(ctx, address, 10, 10) })
	}
	attackers.Go(func() { Silence(ctx, victim.Monitor, each, "GET /healthz HTTP/1.1\r\n") })
	return func() {
		cancel()
		attackers.Wait()
	}
}

// This is the part of TestStrangersUseUpNeitherFilesNorPorts that holds however slow the machine is, and so under the race detector.
func TestAServerOutlastsAFloodOfStrangers(t *testing.T) {
	const files = 512
	c := start(t, files)
	victim, newcomer := c.Config.Server(3), must(client.LoadCredentials(localtest.Enrol(t, c, "1.2")))
	visit := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		conn, err := client.Connect(ctx, victim.Door, client.Config{TLS: newcomer})
		if err != nil {
			return err
		}
		conn.Close()
		return fetch(ctx, "http://"+victim.Monitor+"/readyz")
	}
	selfMade() // or the flood might be over first
	stop, most := flood(t, victim, files/4), 0
	for range 10 {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		_ = visit(ctx) // a caller that is starved may be taken for a staller
		<-ctx.Done()
		cancel()
		most = max(most, openFiles(c.Pid(3)))
	}
	stop()
	if most > files*3/4 {
		t.Errorf("%d of %d files were open", most, files)
	}
	localtest.Eventually(t, visit)
	if err := c.Crashes(); err != nil {
		t.Error(err)
	}
}

// BenchmarkUnderAttack aims each attack at all three servers for 10 s, and counts what honest users get done
// meanwhile, each one call after another. A call that takes over 3 s has failed. Run it with -benchtime 1x.
func BenchmarkUnderAttack(b *testing.B) {
	type attack func(context.Context, clusterfile.Server) int
	run := func(name string, prepare func(*testing.B, *localcluster.Cluster) attack) {
		b.Run(name, func(b *testing.B) {
			c := start(b, 4096)
			attack := prepare(b, c)
			measure(b, c, attack)
		})
	}
	outsider := func(name string, a attack) { run(name, func(*testing.B, *localcluster.Cluster) attack { return a }) }

	outsider("none", func(context.Context, clusterfile.Server) int { return 0 })
	for i, port := range []string{"door", "peer", "monitor"} {
		address := func(s clusterfile.Server) string { return []string{s.Door, s.Peer, s.Monitor}[i] }
		outsider("chain/"+port, func(ctx context.Context, s clusterfile.Server) int { return Chain(ctx, address(s), 100, 10) })
		outsider("short-chain/"+port, func(ctx context.Context, s clusterfile.Server) int { return Chain(ctx, address(s), 10, 100) })
		outsider("silence/"+port, func(ctx context.Context, s clusterfile.Server) int { return Silence(ctx, address(s), 5000, "") })
	}
	outsider("scrape", func(ctx context.Context, s clusterfile.Server) int {
		return Scrape(ctx, "http://"+s.Monitor+"/metrics", 60)
	})
	for _, who := range []string{"enrolled", "revoked"} {
		run("reflection/"+who, func(b *testing.B, c *localcluster.Cluster) attack {
			credentials := must(client.LoadCredentials(localtest.Enrol(b, c, "2.1")))
			if who == "revoked" {
				localtest.Revoke(b, c, "2.1")
			}
			return func(ctx context.Context, s clusterfile.Server) int { return Reflection(ctx, s.Door, credentials) }
		})
	}
}

func measure(b *testing.B, c *localcluster.Cluster, attack func(context.Context, clusterfile.Server) int) {
	const lasts, patience = 10 * time.Second, 3 * time.Second
	payer := localtest.Dial(b, c, "1.1", client.Config{})
	newcomer := must(client.LoadCredentials(localtest.Enrol(b, c, "1.2")))
	first, cpuBefore := c.Config.Server(1), c.Sum(b.Context(), "cpu_us_total")

	ctx, cancel := context.WithTimeout(b.Context(), lasts)
	defer cancel()
	var group sync.WaitGroup
	var attacked, succeeded, failed [3]atomic.Int64
	for i, id := range c.Servers() {
		group.Go(func() { attacked[i].Store(int64(attack(ctx, c.Config.Server(id)))) })
	}
	time.Sleep(2 * time.Second) // for the attack to build up
	honest := func(i int, pause time.Duration, try func(context.Context) error) {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				attempt, cancel := context.WithTimeout(b.Context(), patience)
				if try(attempt) == nil {
					succeeded[i].Add(1)
				} else {
					failed[i].Add(1)
				}
				cancel()
			}
		})
	}
	honest(0, 0, func(ctx context.Context) error {
		terms := client.Transfer(1, 2, 1, "EUR")
		payment, err := payer.Pay(ctx, payer.NewID(terms), terms)
		if err == nil && !payment.Committed() {
			return fmt.Errorf("not committed: %v", payment)
		}
		return err
	})
	honest(1, 100*time.Millisecond, func(ctx context.Context) error {
		conn, err := client.Connect(ctx, first.Door, client.Config{TLS: newcomer})
		if err == nil {
			conn.Close()
		}
		return err
	})
	honest(2, 100*time.Millisecond, func(ctx context.Context) error { return fetch(ctx, "http://"+first.Monitor+"/metrics") })
	files := 0
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		files = max(files, openFiles(c.Pid(3)))
	}
	group.Wait()

	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(attacked[0].Load()+attacked[1].Load()+attacked[2].Load()), "attacked")
	b.ReportMetric(float64(c.Sum(b.Context(), "cpu_us_total")-cpuBefore)/1e6, "cpu-s")
	b.ReportMetric(float64(files), "files")
	for i, what := range []string{"payments", "connections", "scrapes"} {
		b.ReportMetric(float64(succeeded[i].Load()), what)
		b.ReportMetric(float64(failed[i].Load()), what+"-failed")
	}
}
