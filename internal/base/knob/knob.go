// Package knob lets an experiment change settings while a cluster runs.
package knob

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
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
	Beat  = def("b", 0) // µs, or by itself
	Free  = def("f", 0) // gaps, and no steps
	Two   = def("two", 0)
	Grace = def("g", 500)
	// Gaps, in per cent of a beat.
	Log, Answer, Link, Settle       = def("log", 100), def("ans", 50), def("link", 12), def("settle", 25)
	DoorPass, Pass, Gateway, Call   = def("dp", 50), def("mp", 12), def("gw", 90), def("call", 40)
	LogGrid, Self, Late, Tray, Comb = def("grid", 0), def("self", 0), def("late", 0), def("tray", 0), def("comb", 0)
	OwnAnswers                      = def("own", 0)
)

// Follow reads the file KNOBS for ever.
func Follow() {
	for path := os.Getenv("KNOBS"); path != ""; time.Sleep(300 * time.Millisecond) {
		text, _ := os.ReadFile(path)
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

// What a server shows the experiment.
var Length, Queueing atomic.Int64
