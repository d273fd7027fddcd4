package load

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"

	"github.com/tollgate-clearing/tollgate/internal/lab/loadclient"
)

// A load that needs thriftyFrom processes beside the servers competes with them for processor time.
const thriftyFrom = 4

// A Process is a Host that has a process to itself, which is `tollgate terminal`.
type Process struct {
	Options
	// Collector is the address of a bench on another machine. If set, it gives
	// the start time, and is sent the records at the end.
	Collector string
	// Wait leaves starting and ending to the orders.
	Wait bool
	// Profile is a file for a CPU profile.
	Profile string
}

// Run connects the terminals and runs them under orders. If Records is empty, none are kept.
func (p Process) Run(ctx context.Context, orders io.Reader, reports, complaints io.Writer) (err error) {
	if p.Records == "" {
		p.Records, err = os.MkdirTemp("", "tollgate-terminal-")
		if err != nil {
			return err
		}
		defer func() { _ = os.RemoveAll(p.Records) }() // tidying up
	}
	p.tuneForConnecting()
	host, err := Connect(ctx, p.Options)
	if err != nil {
		return err
	}
	p.tuneRuntime()
	if p.Collector == "" && p.Part.Count >= thriftyFrom {
		host.agenda.BeThrifty()
	}
	if len(host.terminals) > loadclient.Crowd {
		useHugePages()
	}
	if p.Collector == "" {
		return p.converse(ctx, host, orders, reports, complaints)
	}
	conn, err := CallCollector(ctx, p.Collector)
	if err != nil {
		return errors.Join(err, host.Close())
	}
	defer conn.Close()
	p.Wait = true
	if err := p.converse(ctx, host, conn, conn, complaints); err != nil {
		return err
	}
	return Send(conn, p.Records)
}

// converse closes the host when the conversation ends.
func (p Process) converse(ctx context.Context, host *Host, orders io.Reader, reports, complaints io.Writer) (err error) {
	defer func() { err = errors.Join(err, host.Close()) }()
	if p.Profile != "" {
		if err := os.MkdirAll(filepath.Dir(p.Profile), 0o755); err != nil {
			return err
		}
		file, err := os.Create(p.Profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return host.Converse(ctx, orders, reports, complaints, p.Wait)
}

// tuneForConnecting shares the machine's processors among its parts, and collects the handshakes' garbage less often.
func (p Process) tuneForConnecting() {
	if os.Getenv("GOMAXPROCS") == "" && p.Collector == "" {
		runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0)/p.Part.Count, 1))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(200)
	}
}

// tuneRuntime clears out the garbage of connecting before the clock starts, and
// lets a small heap grow by some hundreds of megabytes between collections.
func (p Process) tuneRuntime() {
	runtime.GC()
	if os.Getenv("GOMAXPROCS") == "" {
		// A second thread costs two fifths more CPU, which matters only beside the servers.
		threads := 1
		if p.Collector != "" {
			threads = 2
		}
		runtime.GOMAXPROCS(threads)
	}
	if os.Getenv("GOGC") == "" {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		debug.SetGCPercent(int(min(max(100*(256<<20)/stats.HeapAlloc, 100), 800)))
	}
}
