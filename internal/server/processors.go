package server

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tollgate-clearing/tollgate/internal/node/peer"
	"github.com/tollgate-clearing/tollgate/internal/server/netpoll"
)

const (
	measureProcessorsEvery = time.Second
	// What a host withholds is averaged over about this many measurements, since a moment of it is no reason to move.
	withheldMemory = 5
	// How busy they are rises at once, and falls over about this many. Otherwise the beat would quicken as soon as slowing it had helped.
	busyMemory = 4
	// leastWanted is the least work, in processors, that the withheld time is taken for a share of. An idle machine loses a little at each wake-up, even on a sound host.
	leastWanted = 0.8
)

// processorTimes are totals, in seconds: of this process, and of all the machine's processors.
type processorTimes struct {
	at                      time.Time
	own, busy, idle, stolen float64
	// These are of the processors on which this process may run.
	allowedBusy, allowedIdle float64
}

func readProcessorTimes() (processorTimes, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return processorTimes{}, err
	}
	stat, err := fs.Stat()
	if err != nil {
		return processorTimes{}, err
	}
	self, err := fs.Self()
	if err != nil {
		return processorTimes{}, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return processorTimes{}, err
	}
	t := processorTimes{at: time.Now(), own: processorTime().Seconds(), stolen: stat.CPUTotal.Steal}
	t.busy, t.idle = busyAndIdle(stat.CPUTotal)
	for _, number := range status.CpusAllowedList {
		busy, idle := busyAndIdle(stat.CPU[int64(number)])
		t.allowedBusy += busy
		t.allowedIdle += idle
	}
	return t, nil
}

func busyAndIdle(s procfs.CPUStat) (busy, idle float64) {
	return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ, s.Idle + s.Iowait
}

// A processorMeter turns totals into what a machine reports.
type processorMeter struct {
	last     processorTimes
	withheld float64
	busy     float64 // the share of the allowed processors' time
}

func (m *processorMeter) take(now processorTimes, threads int) peer.Processors {
	last, elapsed := m.last, now.at.Sub(m.last.at).Seconds()
	m.last = now
	rate := func(now, last float64) float64 { return max(now-last, 0) / elapsed }
	used, stolen := rate(now.own, last.own), rate(now.stolen, last.stolen)
	spare := min(max(float64(threads)-used, 0), rate(now.idle, last.idle))
	// A virtual network takes about as much again, outside the process. Any more is taken to be other programs'.
	used = min(max(float64(threads)-spare, used), 2*used)
	m.withheld += (stolen/max(stolen+rate(now.busy, last.busy), leastWanted) - m.withheld) / withheldMemory
	busy := rate(now.allowedBusy, last.allowedBusy)
	busy /= max(busy+rate(now.allowedIdle, last.allowedIdle), leastWanted)
	m.busy = max(busy, m.busy+(busy-m.busy)/busyMemory)
	return peer.Processors{Used: peer.Millicores(1000 * used), Spare: peer.Millicores(1000 * spare), Withheld: uint32(100 * m.withheld)}
}

// reportProcessors tells the other machines how much processor time this one has, until ctx ends.
func (s *server) reportProcessors(ctx context.Context) {
	var meter processorMeter
	for ticks := time.Tick(measureProcessorsEvery); ctx.Err() == nil; <-ticks {
		switch times, err := readProcessorTimes(); {
		case err != nil: // without /proc, a machine is taken to have time to spare
		case meter.last.at.IsZero():
			meter.last = times
		default:
			s.node.Mesh.SetProcessors(meter.take(times, netpoll.Threads()))
			s.node.Mesh.NoteBusy(int(100 * meter.busy))
		}
	}
}

// An exertionMeter times the door's ticks.
type exertionMeter struct {
	poller *netpoll.Poller
	// These are as of the last.
	at                 time.Time
	reading, computing time.Duration
}

func (s *server) newExertionMeter() *exertionMeter {
	return &exertionMeter{s.poller, time.Now(), s.poller.Worked(), processorTime()}
}

// sleep waits for the next tick, and returns what the server has done since the last.
func (m *exertionMeter) sleep(planned time.Duration) peer.Exertion {
	time.Sleep(planned)
	last := *m
	*m = exertionMeter{m.poller, time.Now(), m.poller.Worked(), processorTime()}
	elapsed := m.at.Sub(last.at)
	return peer.Exertion{Elapsed: elapsed, Late: elapsed - planned, Reading: m.reading - last.reading,
		Computing: (m.computing - last.computing) / time.Duration(netpoll.Threads())}
}
