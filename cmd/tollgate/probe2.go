package main

import (
	"fmt"
	"os"
	"runtime/metrics"
	"syscall"
	"time"

	p "github.com/tollgate-clearing/tollgate/internal/base/probe"
)

func init() {
	dir := os.Getenv("PROBE_DIR")
	if dir == "" {
		return
	}
	f, _ := os.Create(fmt.Sprint(dir, "/s-", os.Getpid()))
	go func() {
		var cpu0, mu0 float64
		var gc0 uint64
		for {
			next := time.Now().Truncate(time.Second).Add(time.Second)
			time.Sleep(time.Until(next))
			var u syscall.Rusage
			syscall.Getrusage(0, &u)
			cpu := float64(u.Utime.Nano()+u.Stime.Nano()) / 1e9
			s := []metrics.Sample{{Name: "/sync/mutex/wait/total:seconds"}, {Name: "/gc/cycles/total:gc-cycles"}}
			metrics.Read(s)
			mu, gc := s[0].Value.Float64(), s[1].Value.Uint64()
			fmt.Fprintln(f, next.Unix(), p.Asked.Swap(0), p.Paid.Swap(0), p.Resync.Swap(0), p.Lost.Swap(0), p.Rewind.Swap(0), p.Bytes.Swap(0)>>20, cpu-cpu0, mu-mu0, gc-gc0, p.Backlog.Swap(0)>>20, p.Beat.Load()/1e6, p.Leads.Load(), p.Pass.Swap(0)/1e6, cpu-cpu0)
			cpu0, mu0, gc0 = cpu, mu, gc
		}
	}()
}
