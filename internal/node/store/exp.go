package store

import (
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"syscall"
	"time"
)

var experiment = os.Getenv("X")

// X says whether an experiment's switch is on.
func X(s string) bool { return strings.Contains(experiment, s) }

// Ev logs an event.
func Ev(kind string, v int64) { evAt(time.Now(), kind, v) }

func evAt(t time.Time, kind string, v int64) { fmt.Fprintln(os.Stderr, "EV", t.UnixMilli(), kind, v) }

// Sample logs faults and collections.
func Sample() {
	var last syscall.Rusage
	var n int64
	for range time.Tick(250 * time.Millisecond) {
		var u syscall.Rusage
		syscall.Getrusage(0, &u)
		Ev("flt", u.Minflt-last.Minflt)
		Ev("csw", u.Nvcsw-last.Nvcsw)
		Ev("cpu", (u.Utime.Nano()+u.Stime.Nano()-last.Utime.Nano()-last.Stime.Nano())/1000)
		last = u
		var g debug.GCStats
		debug.ReadGCStats(&g)
		if g.NumGC != n {
			n = g.NumGC
			evAt(g.LastGC, "gc", n)
		}
	}
}
