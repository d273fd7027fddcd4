package probe

import (
	"os"
	"strings"
	"sync/atomic"
)

var Asked, Paid, Resync, Lost, Rewind, Bytes, Backlog, Beat, Leads, Pass, Round atomic.Int64

func on(s string) bool { return strings.Contains(os.Getenv("PROBE"), s) }

var R, T, H = on("R"), on("T"), on("H")

func Max(a *atomic.Int64, v int64) {
	if v > a.Load() {
		a.Store(v)
	}
}

var P = on("P")
