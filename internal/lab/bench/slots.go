package bench

import (
	"cmp"
	"fmt"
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
	slotHost   = make([]string, len(slots))
)

func hostTimes() (busy, stolen float64) {
	fs, _ := procfs.NewDefaultFS()
	stat, _ := fs.Stat()
	self, _ := fs.Self()
	status, _ := self.NewStatus()
	for _, n := range status.CpusAllowedList {
		s := stat.CPU[int64(n)]
		busy += s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ
		stolen += s.Steal
	}
	return
}

func (l *Load) turnKnobs() {
	for i, slot := range slots {
		os.WriteFile(os.Getenv("KNOBS")+".new", []byte(slot), 0o644)
		os.Rename(os.Getenv("KNOBS")+".new", os.Getenv("KNOBS"))
		time.Sleep(time.Until(l.origin.Add(time.Duration(i*slotFor+1) * time.Second)))
		b0, s0 := hostTimes()
		time.Sleep(time.Until(l.origin.Add(time.Duration((i+1)*slotFor)*time.Second + 200*time.Millisecond)))
		b1, s1 := hostTimes()
		span := float64(slotFor) - 0.8
		last := l.meter.gauges[max(l.meter.leader(0), 1)-1].last
		slotHost[i] = fmt.Sprintf("all%.1f st%.1f B%.1f q%.1f", (b1-b0)/span, (s1-s0)/span, float64(last["knob_beat"])/1e6, float64(last["knob_queueing"])/1e6)
	}
}

func (l *Load) printSlots(t *tally) {
	for i, slot := range slots {
		from, to := i*slotFor+1, min((i+1)*slotFor, len(t.waits))
		var all, doors usage
		for n, g := range l.meter.gauges {
			for s := from; s < to; s++ {
				all = all.plus(1/float64(to-from), g.used[s])
				if l.target.Config.Servers[n].DoorOnly {
					doors = doors.plus(1/float64(to-from), g.used[s])
				}
			}
		}
		fmt.Printf("@%s %.0f/%.0f/%.0f h%.1f d%.1f %s p%.0f s%.1f |", slot, quantile(.5, t.waits[from:to]...), medianP99(t.waits[from:to]), quantile(.99, t.waits[from:to]...),
			(all.cpuUS-doors.cpuUS)/1e6, doors.cpuUS/1e6, slotHost[i], all.packets/1e3, all.syncs/1e3)
		slices.SortFunc(slotParts[i], func(a, b breakdown) int { return cmp.Compare(a.total(), b.total()) })
		for part, ms := range around(.5, slotParts[i]) {
			if name := stageName(part); name != "prepare" && name != "apply" && name != "vote_queue" && name != "vote_log" {
				fmt.Printf(" %.1f", ms)
			}
		}
		fmt.Println()
	}
}
