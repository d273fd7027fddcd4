package monitor

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/internal/base/bubbletest"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/shorttest"
	"github.com/tollgate-clearing/tollgate/internal/node/trace"
	"github.com/tollgate-clearing/tollgate/internal/server/accept"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/metrics"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

var (
	authority = must(identity.NewAuthority("test"))
	revoked   = identity.Operator(2)
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A fixed subject has the state's metrics as readings, and two instruments.
type fixed struct{ state *pb.ServerState }

func (f fixed) Measure(context.Context) (*pb.ServerState, metrics.View, error) {
	r := metrics.NewRegistry()
	for name, value := range f.state.Metrics {
		r.Func(name, "A reading.", func() int64 { return value })
	}
	r.Counter("refused_total", "Refusals.", "reason").WithLabelValues("quota").Inc()
	waits := r.Histogram("wait_seconds", "Waits.", []float64{0.005}).WithLabelValues()
	for i := range 9 {
		waits.Observe(0.002 * float64(i))
	}
	s := proto.CloneOf(f.state)
	s.Replicas = []*pb.ReplicaState{{Shard: s.Shard, Role: s.Role, Term: s.Term, Leader: s.Leader}}
	return s, r.View(), nil
}

func (fixed) Revoked(id domain.TerminalID) bool { return id == revoked.Terminal }
func (fixed) TakeSamples() []trace.Sample       { return nil }

func (fixed) KeepsOut(domain.TerminalID, domain.Generation) error { return nil }

// public is a listener that claims not to be on loopback.
type public struct{ net.Listener }

func (public) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }

func serve(t *testing.T, state *pb.ServerState, isPublic bool) string {
	shorttest.Skip(t)
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	address := l.Addr().String()
	if isPublic {
		l = public{l}
	}
	gate := accept.NewGate(netpoll.MaxFiles, slog.New(slog.DiscardHandler))
	go Serve(t.Context(), l, gate, fixed{state}, must(authority.Issue(identity.Server(1))).Keeper())
	return address
}

// get returns status 0 if there is no answer.
func get(url string, as identity.Identity) (int, string) {
	transport := &http.Transport{DisableKeepAlives: true}
	if as.Role != "" {
		transport.TLSClientConfig = must(authority.Issue(as)).ClientTLS()
	}
	r, err := (&http.Client{Transport: transport}).Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer r.Body.Close()
	return r.StatusCode, string(must(io.ReadAll(r.Body)))
}

func TestMetrics(t *testing.T) {
	address := serve(t, &pb.ServerState{Server: 4, Shard: 1, Role: "leader", Leader: 4, Metrics: map[string]int64{
		"cpu_us_total": 2_500_000, "open_payments": 7,
	}}, true)
	_, body := get("http://"+address+"/metrics", identity.Identity{})
	for _, want := range []string{
		`# TYPE tollgate_cpu_seconds_total counter`,
		`tollgate_cpu_seconds_total{server="4",shard="1"} 2.5`,
		`tollgate_open_payments{server="4",shard="1"} 7`,
		`tollgate_refused_total{reason="quota",server="4",shard="1"} 1`,
		`tollgate_leading{server="4",shard="1"} 1`,
		`tollgate_wait_seconds_bucket{server="4",shard="1",le="0.005"} 3`,
		`tollgate_wait_seconds_count{server="4",shard="1"} 9`,
	} {
		if !strings.Contains(body, want+"\n") {
			t.Errorf("no line %s in:\n%s", want, body)
		}
	}
}

func TestReadiness(t *testing.T) {
	for want, state := range map[string]*pb.ServerState{
		"ok\n":                     {Role: "follower", Leader: 2},
		"no leader\n":              {Role: "follower"},
		"draining\n":               {Role: "follower", Leader: 2, Metrics: map[string]int64{"draining": 1}},
		"rejoining\nwaits for 3\n": {Role: "rejoining", HealthProblems: []string{"waits for 3"}},
	} {
		address := serve(t, state, true)
		if code, body := get("http://"+address+"/readyz", identity.Identity{}); body != want || (code == 200) != (want == "ok\n") {
			t.Errorf("readyz gave %d %q, want %q", code, body, want)
		}
		if code, _ := get("http://"+address+"/healthz", identity.Identity{}); code != 200 {
			t.Errorf("healthz gave %d when %q", code, want)
		}
	}
}

func TestAServerWhoseCertificateHasExpiredIsNotReady(t *testing.T) {
	shorttest.Skip(t)
	l, expired := must(net.Listen("tcp", "127.0.0.1:0")), must(identity.NewAuthority("test"))
	expired.Validity = -time.Second
	gate := accept.NewGate(netpoll.MaxFiles, slog.New(slog.DiscardHandler))
	go Serve(t.Context(), l, gate, fixed{&pb.ServerState{Role: "follower", Leader: 2}}, must(expired.Issue(identity.Server(1))).Keeper())
	if code, body := get("http://"+l.Addr().String()+"/readyz", identity.Identity{}); code != 503 || body != "its certificate has expired\n" {
		t.Errorf("readyz gave %d %q", code, body)
	}
}

func TestWhoMayProfile(t *testing.T) {
	for _, c := range []struct {
		public bool
		scheme string
		as     identity.Identity
		want   int
	}{
		{false, "http", identity.Identity{}, 200},
		{true, "http", identity.Identity{}, 403},
		{true, "https", identity.Operator(1), 200},
		{true, "https", revoked, 403},
		{true, "https", identity.Terminal(domain.Terminal(1, 1)), 0},
	} {
		if code, body := get(c.scheme+"://"+serve(t, &pb.ServerState{}, c.public)+"/debug/pprof/heap", c.as); code != c.want {
			t.Errorf("%+v: got %d %.100q", c, code, body)
		}
	}
}

func TestARequestWithABodyIsRefused(t *testing.T) {
	c := must(net.Dial("tcp", serve(t, &pb.ServerState{}, true)))
	defer c.Close()
	io.WriteString(c, "GET /healthz HTTP/1.1\r\nHost: a\r\nContent-Length: 99999999\r\n\r\n")
	if answer, _ := io.ReadAll(c); len(answer) > 0 {
		t.Errorf("got %s", answer)
	}
}

func TestAFloodOfCallersSharesFewAnswers(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		made := 0
		ask := shared(func() (int, error) {
			made++
			return made, nil
		})
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() {
				for want := 1; want <= 3; want++ {
					if got := must(ask()); got != want {
						t.Errorf("got answer %d, want %d", got, want)
					}
				}
			})
		}
		callers.Wait()
	})
}
