package client_test

import (
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster"
	"github.com/tollgate-clearing/tollgate/internal/lab/localcluster/localtest"
	"github.com/tollgate-clearing/tollgate/internal/server/identity"
)

// BenchmarkIdleClient measures what a connected, listening client keeps. Run it with -benchtime 2000x.
func BenchmarkIdleClient(b *testing.B) {
	c := localtest.Start(b, localcluster.Options{Shards: 1, Replicas: 1})
	var configs []client.Config
	for n := range uint32(b.N) {
		credentials := must(c.Authority.Issue(identity.Terminal(domain.Terminal(1, n+1))))
		configs = append(configs, client.Config{Servers: c.Config.Doors(), TLS: credentials.ClientTLS(), Listen: true})
	}
	inUse := func() float64 {
		var m runtime.MemStats
		for range 3 { // each collection halves a stack at most
			runtime.GC()
		}
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc + m.StackInuse)
	}
	memory, goroutines := inUse(), runtime.NumGoroutine()
	b.ResetTimer()
	for _, cfg := range configs {
		b.Cleanup(must(client.Dial(b.Context(), cfg)).Close)
	}
	b.StopTimer()
	b.ReportMetric((inUse()-memory)/float64(b.N)/1024, "KiB/client")
	b.ReportMetric(float64(runtime.NumGoroutine()-goroutines)/float64(b.N), "goroutines/client")
}

// BenchmarkReconnect resumes a session and is welcomed. Its cpu-µs are the client's own.
func BenchmarkReconnect(b *testing.B) {
	c := realCluster(b)
	localtest.Enrol(b, c, "1.1")
	settings := must(client.LoadCredentials(filepath.Join(c.Dir, "terminals", "1.1")))
	terminal := must(client.Dial(b.Context(), client.Config{Servers: c.Config.Doors(), TLS: settings}))
	defer terminal.Close()
	used := func() time.Duration {
		var usage syscall.Rusage
		must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := used()
	for b.Loop() {
		must(terminal.Conn(b.Context())).Close()
	}
	b.ReportMetric(float64((used()-before).Microseconds())/float64(b.N), "cpu-µs/op")
}
