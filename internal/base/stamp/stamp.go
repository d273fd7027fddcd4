// Package stamp is an experiment: it notes where slow calls waited.
package stamp

import (
	"fmt"
	"os"
	"runtime/pprof"
	"sync"
	"time"
)

var (
	dir = os.Getenv("STAMPS")
	mu  sync.Mutex
	buf []byte
)

func init() {
	if dir == "" {
		return
	}
	f, _ := os.Create(fmt.Sprint(dir, "/", os.Getpid()))
	go func() {
		for range time.Tick(500 * time.Millisecond) {
			mu.Lock()
			b := buf
			buf = nil
			mu.Unlock()
			f.Write(b)
		}
	}()
}

// Now is in milliseconds.
func Now() int64 { return time.Now().UnixMilli() }

// Note adds a line.
func Note(kind string, a ...any) {
	if dir == "" {
		return
	}
	line := fmt.Appendln(nil, append([]any{kind, Now()}, a...)...)
	mu.Lock()
	buf = append(buf, line...)
	mu.Unlock()
}

// Profile profiles the next seconds.
func Profile(name string) {
	if to := os.Getenv("PROFILES"); to != "" {
		f, _ := os.Create(fmt.Sprint(to, "/", name, ".pb.gz"))
		pprof.StartCPUProfile(f)
		time.AfterFunc(9*time.Second, pprof.StopCPUProfile)
	}
}

// Knob reads a number from the environment.
func Knob(name string, usual int) int {
	fmt.Sscan(os.Getenv(name), &usual)
	return usual
}
