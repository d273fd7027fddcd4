// Package monitor serves a server's monitor port: metrics, health, readiness and profiles.
//
// Metrics and probes name no account or terminal, and are open to whoever can
// reach the port, so that a scraper need not hold an operator's powers. Profiles and
// samples of payments cost CPU, and need an operator's certificate unless the port is on loopback.
package monitor

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/node/trace"
	"github.com/tollgate-clearing/tollgate/internal/server/accept"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
	"github.com/tollgate-clearing/tollgate/internal/server/metrics"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

const describeTimeout = 2 * time.Second

// A Subject is the server that is monitored.
type Subject interface {
	// Measure returns the server's state, and its metrics apart.
	Measure(context.Context) (*pb.ServerState, metrics.View, error)
	// TakeSamples returns the stages of some of the payments that it has seen since the last call.
	TakeSamples() []trace.Sample
	Revoked(domain.TerminalID) bool
	// KeepsOut says why a caller must wait after a restore, given the first generation of the cluster that enrolled it.
	KeepsOut(domain.TerminalID, domain.Generation) error
}

type monitor struct {
	subject  Subject
	keeper   *identity.Keeper
	loopback bool
	state    func() (*pb.ServerState, error) // for probes
}

// Serve speaks HTTP and HTTPS on l until ctx ends, and then returns nil.
func Serve(ctx context.Context, l net.Listener, gate *accept.Gate, subject Subject, keeper *identity.Keeper) error {
	address, _ := l.Addr().(*net.TCPAddr)
	m := &monitor{subject: subject, keeper: keeper, loopback: address != nil && address.IP.IsLoopback()}
	m.state = shared(func() (*pb.ServerState, error) { return m.describe(ctx) })

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", m.metricsPage())
	mux.HandleFunc("GET /healthz", m.probe(func(*pb.ServerState) string { return "" }))
	mux.HandleFunc("GET /readyz", m.probe(m.whyNotReady))
	mux.HandleFunc("GET /doorz", m.probe(m.whyDoorIsShut))
	mux.HandleFunc("/debug/pprof/", m.operatorsOnly(pprof.Index))
	mux.HandleFunc("/debug/pprof/profile", m.operatorsOnly(pprof.Profile))
	mux.HandleFunc("/debug/pprof/trace", m.operatorsOnly(pprof.Trace))
	mux.HandleFunc("GET /debug/payments", m.operatorsOnly(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(subject.TakeSamples()) // fails only if the caller has gone
	}))
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, "Tollgate's monitor port: /metrics /healthz /readyz /doorz /debug/pprof/\nFor the console, run `tollgate console`.")
	})

	server := &http.Server{
		// A request's own context ends at once, when the server finds nothing more to read.
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			mux.ServeHTTP(w, r.WithContext(context.WithoutCancel(r.Context())))
		}),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, requestKey{}, c) },
	}
	server.SetKeepAlivesEnabled(false)
	requests := accept.NewHandover()
	go func() { _ = server.Serve(requests) }() // returns only when we close its listener
	defer requests.Close()
	return gate.Port(accept.Monitor).Serve(ctx, l, func(s *accept.Stranger) {
		r, err := readRequest(s, keeper.MonitorTLS())
		if err != nil {
			s.Refuse(err)
			return
		}
		requests.Give(r)
	})
}

func (m *monitor) describe(ctx context.Context) (*pb.ServerState, error) {
	state, view, err := m.measure(ctx)
	if err != nil {
		return nil, err
	}
	return state, view.Fill(state)
}

func (m *monitor) measure(ctx context.Context) (*pb.ServerState, metrics.View, error) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	return m.subject.Measure(ctx)
}

// probe answers 200, or 503 with the reason.
func (m *monitor) probe(whyNot func(*pb.ServerState) string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		state, err := m.state()
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else if why := whyNot(state); why != "" {
			http.Error(w, strings.Join(append([]string{why}, problemsOf(state)...), "\n"), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, "ok")
		}
	}
}

// whyNoCallers is empty if the door wants terminals and can take them.
func (m *monitor) whyNoCallers(s *pb.ServerState) string {
	switch {
	case time.Now().After(m.keeper.Current().Expires):
		return "its certificate has expired"
	case s.Metrics["draining"] != 0:
		return "draining"
	case s.Metrics["shards_unlisted"] != 0:
		return "its cluster file lacks a shard"
	}
	return ""
}

// whyDoorIsShut is for balancers. A door serves every shard whose leader it hears, whatever its own server's replicas do.
func (m *monitor) whyDoorIsShut(s *pb.ServerState) string {
	if why := m.whyNoCallers(s); why != "" || s.Metrics["leaders_in_reach"] > 0 {
		return why
	}
	return "no leader"
}

// whyNotReady is empty if the door takes callers, and every replica is up to date with its shard. An unborn shard has nothing to lose, and does not count.
func (m *monitor) whyNotReady(s *pb.ServerState) string {
	born := slices.DeleteFunc(slices.Clone(s.Replicas), func(r *pb.ReplicaState) bool { return r.Shard >= max(s.Shards, 1) })
	if len(born) == 0 {
		return m.whyDoorIsShut(s)
	}
	if why := m.whyNoCallers(s); why != "" {
		return why
	}
	for _, r := range born {
		if why := whyNotInService(r); why != "" && len(s.Replicas) == 1 {
			return why
		} else if why != "" {
			return fmt.Sprintf("shard %d: %s", r.Shard, why)
		}
	}
	return ""
}

func whyNotInService(r *pb.ReplicaState) string {
	switch {
	case r.Role != "leader" && r.Role != "follower":
		return r.Role
	case r.Leader == 0:
		return "no leader"
	}
	return ""
}

// problemsOf returns a server's health problems, with those of all its replicas.
func problemsOf(s *pb.ServerState) []string {
	if len(s.Replicas) == 1 {
		return s.HealthProblems
	}
	problems := slices.Clone(s.HealthProblems)
	for _, r := range s.Replicas {
		for _, problem := range r.HealthProblems {
			problems = append(problems, fmt.Sprintf("shard %d: %s", r.Shard, problem))
		}
	}
	return problems
}

func (m *monitor) operatorsOnly(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		who := requestOf(r).operator
		known := who.Terminal.Operator()
		if known && m.subject.Revoked(who.Terminal) || !known && !m.loopback {
			http.Error(w, "profiles are for operators: use https with an operator's certificate", http.StatusForbidden)
			return
		}
		if err := m.subject.KeepsOut(who.Terminal, requestOf(r).enrolledIn); known && err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		requestOf(r).SetDeadline(time.Time{}) // a profile may take longer than a stranger is given
		next(w, r)
	}
}
