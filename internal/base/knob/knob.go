// Package knob lets an experiment change settings while a cluster runs.
package knob

import (
	"fmt"
	"os"
	"runtime/metrics"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

type Knob struct {
	atomic.Int64
	usual int64
}

func (k *Knob) On() bool              { return k.Load() != 0 }
func (k *Knob) Micros() time.Duration { return time.Duration(k.Load()) * time.Microsecond }

var all = map[string]*Knob{}

func def(name string, usual int64) *Knob {
	k := &Knob{usual: usual}
	k.Store(usual)
	all[name] = k
	return k
}

var (
	Old, Meek, Doze, Warm   = def("old", 0), def("meek", 0), def("doze", 700), def("w", 0)
	DoorPass, Gateway, Beat = def("dp", 0), def("gw", 0), def("b", 0)
	First                   = def("first", 0)
	Count                   [7]atomic.Int64
	Kind                    = "H"
)

// Follow reads the file KNOBS for ever.
func Follow() {
	cycles, seen := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}, uint64(0)
	for path := os.Getenv("KNOBS"); path != ""; time.Sleep(300 * time.Millisecond) {
		text, _ := os.ReadFile(path)
		metrics.Read(cycles)
		if cycles[0].Value.Uint64() != seen {
			seen = cycles[0].Value.Uint64()
			file, _ := os.OpenFile(path+".gc", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
			fmt.Fprintln(file, time.Now().UnixMilli()-200, Kind)
			file.Close()
		}
		set := map[string]int64{}
		for _, word := range strings.Split(strings.ReplaceAll(strings.TrimSpace(string(text)), "X", "f,g=5000,late,tray,comb"), ",") {
			name, value, has := strings.Cut(word, "=")
			set[name] = 1
			if has {
				set[name], _ = strconv.ParseInt(value, 10, 64)
			}
		}
		for name, k := range all {
			if v, has := set[name]; has {
				k.Store(v)
			} else {
				k.Store(k.usual)
			}
		}
	}
}

// Stalls notes each turn of a loop that came over 10 ms late, and why.
type Stalls struct {
	Kind string
	at   time.Time
	used syscall.Rusage
	tid  uintptr
	file *os.File
}

func (s *Stalls) Turn(rest time.Duration) {
	var u syscall.Rusage
	syscall.Getrusage(1, &u)
	tid, _, _ := syscall.RawSyscall(syscall.SYS_GETTID, 0, 0, 0)
	now := time.Now()
	if gap := now.Sub(s.at) - rest; gap > 10*time.Millisecond && gap < time.Minute {
		why := "s" // slept, or waited for a core on waking
		switch cpu := time.Duration(u.Utime.Nano() + u.Stime.Nano() - s.used.Utime.Nano() - s.used.Stime.Nano()); {
		case tid != s.tid:
			why = "g" // the runtime moved it
		case cpu > gap/2:
			why = "c" // computed
		case u.Nivcsw > s.used.Nivcsw:
			why = "p" // lost its core
		}
		if s.file == nil {
			s.file, _ = os.OpenFile(os.Getenv("KNOBS")+".stalls", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
		}
		fmt.Fprintln(s.file, now.UnixMilli(), s.Kind+why, gap.Milliseconds(), os.Getpid())
	}
	s.at, s.used, s.tid = now, u, tid
}
