package bench

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

var (
	slots      = strings.Fields(os.Getenv("SLOTS"))
	slotFor, _ = strconv.Atoi(os.Getenv("SLOT"))
	slotParts  = make([][]breakdown, len(slots)+1)
	slotHost   = make([][5]float64, len(slots))
)

// hostTimes returns the seconds of holders, doors, the load and the host's other tenants, and thousands of segments.
func hostTimes(kinds map[int]int) (t [5]float64) {
	fs, _ := procfs.NewDefaultFS()
	for pid, kind := range kinds {
		p, _ := fs.Proc(pid)
		s, _ := p.Stat()
		t[kind] += s.CPUTime()
	}
	stat, _ := fs.Stat()
	t[3] = stat.CPUTotal.Steal
	self, _ := fs.Self()
	snmp, _ := self.Snmp()
	t[4] = *snmp.Tcp.OutSegs / 1000
	return
}

func (l *Load) turnKnobs() {
	kinds := map[int]int{}
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if s, _ := p.Stat(); s.PPID == os.Getpid() {
			args, _ := p.CmdLine()
			if args[1] == "terminal" {
				kinds[p.PID] = 2
			} else if args[1] == "server" {
				n, _ := strconv.Atoi(args[3][strings.LastIndex(args[3], "/")+1:])
				kinds[p.PID] = 0
				if l.target.Config.Servers[n-1].DoorOnly {
					kinds[p.PID] = 1
				}
			}
		}
	}
	for i, slot := range slots {
		os.WriteFile(os.Getenv("KNOBS")+".new", []byte(slot), 0o644)
		os.Rename(os.Getenv("KNOBS")+".new", os.Getenv("KNOBS"))
		time.Sleep(time.Until(l.origin.Add(time.Duration(i*slotFor)*time.Second + 500*time.Millisecond)))
		before, began := hostTimes(kinds), time.Now()
		time.Sleep(time.Until(l.origin.Add(time.Duration((i+1)*slotFor) * time.Second)))
		for k, after := range hostTimes(kinds) {
			slotHost[i][k] = (after - before[k]) / time.Since(began).Seconds()
		}
	}
}

func (l *Load) printSlots(t *tally) {
	text, _ := os.ReadFile(os.Getenv("KNOBS") + ".stalls")
	os.WriteFile(os.Getenv("KNOBS")+".origin", fmt.Append(nil, l.origin.UnixMilli()), 0o644)
	for s := range t.waits {
		fmt.Printf("%% %d %.0f\n", s, quantile(.99, t.waits[s]))
	}
	for first, slot := range slots {
		if slices.Index(slots, slot) != first {
			continue
		}
		var waits []sample
		var parts []breakdown
		var host [5]float64
		stalls, n := map[string]int64{}, 0.0
		for i := range slots {
			if slots[i] != slot {
				continue
			}
			n++
			from, to := i*slotFor+1, min((i+1)*slotFor, len(t.waits))
			waits, parts = append(waits, t.waits[from:to]...), append(parts, slotParts[i]...)
			for k := range host {
				host[k] += slotHost[i][k]
			}
			for line := range strings.Lines(string(text)) {
				var at, ms int64
				var why string
				fmt.Sscan(line, &at, &why, &ms)
				if s := time.UnixMilli(at).Sub(l.origin).Seconds(); s >= float64(from) && s < float64(to) {
					stalls[why] += ms
				}
			}
		}
		fmt.Printf("@%s %.0f/%.0f/%.0f h%.2f d%.2f l%.2f st%.1f seg%.0f", slot, quantile(.5, waits...), medianP99(waits), quantile(.99, waits...), host[0]/n, host[1]/n, host[2]/n, host[3]/n, host[4]/n)
		slices.SortFunc(parts, func(a, b breakdown) int { return cmp.Compare(a.total(), b.total()) })
		for _, q := range []float64{.5, .99} {
			ms := around(q, parts)
			fmt.Printf(" |%.1f %.1f %.1f %.1f", ms[0], ms[1], ms[2], ms[6])
		}
		for _, why := range slices.Sorted(maps.Keys(stalls)) {
			if each := stalls[why] / int64(len(waits)); each > 2 {
				fmt.Printf(" %s%d", why, each)
			}
		}
		fmt.Println()
	}
	fmt.Print("@k/s pings, gw, answers, invites, other, owed pongs, pongs, moves:")
	for _, name := range []string{"knob_0", "knob_1", "knob_2", "knob_3", "knob_4", "knob_5", "knob_6", "moves_total"} {
		var sum int64
		for _, g := range l.meter.gauges {
			sum += g.at[len(slots)*slotFor-1][name] - g.at[0][name]
		}
		fmt.Printf(" %.2f", float64(sum)/1000/float64(len(slots)*slotFor-1))
	}
	fmt.Println()
}
