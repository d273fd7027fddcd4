package peer

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/beat"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

func TestTheBeatSlowsEverywhereWhileMostLeadersQueue(t *testing.T) {
	const ms, least = time.Millisecond, 2 * time.Millisecond
	n := newNetwork(t)
	for _, m := range n.meshes {
		m.SetLeastBeat(least)
	}
	n.replicas[1].Lead(1)
	n.replicas[4].Lead(1)
	for _, c := range []struct {
		when     string
		busy     int
		queueing map[domain.MachineID]time.Duration
		from, to time.Duration
	}{
		{"one leader and all followers queue", 100, map[domain.MachineID]time.Duration{1: time.Second, 2: time.Second, 3: time.Second, 5: time.Second, 6: time.Second}, least, least},
		{"both leaders queue", 100, map[domain.MachineID]time.Duration{1: time.Second, 4: 5 * ms}, 6 * ms, 12 * ms},
		{"both jitter as much, with processors to spare", 50, map[domain.MachineID]time.Duration{1: 5 * ms, 4: 5 * ms}, least, least},
		{"both stand still", 0, map[domain.MachineID]time.Duration{1: time.Second, 4: time.Second}, maxBeat, maxBeat},
		{"they are idle", 100, nil, least, least},
	} {
		for end := n.now + 5*queueingSpan; n.now < end; n.run(ms) {
			for id, d := range c.queueing {
				n.meshes[id].NoteBusy(c.busy)
				n.meshes[id].NoteQueueing(d)
			}
		}
		for id, m := range n.meshes {
			if got := m.Beat.Length(); got < c.from || got > c.to || got != n.meshes[1].Beat.Length() {
				t.Errorf("when %s, machine %d has a beat of %v and machine 1 of %v", c.when, id, got, n.meshes[1].Beat.Length())
			}
		}
	}
}

func TestTheBeatDoesNotSlowForMachinesThatAreShortOfNothing(t *testing.T) {
	const least = 2 * time.Millisecond
	for _, c := range []struct {
		sharers, busy int
		want          time.Duration
	}{{1, 12, least}, {1, 90, maxBeat}, {3, 12, maxBeat}} {
		n := newNetwork(t)
		m := n.meshes[1]
		m.SetLeastBeat(least)
		m.ShareHostWith(c.sharers)
		m.NoteBusy(c.busy)
		n.replicas[1].Lead(1)
		for end := n.now + 5*queueingSpan; n.now < end; n.run(time.Millisecond) {
			m.NoteQueueing(time.Second)
		}
		if got := m.Beat.Length(); got != c.want {
			t.Errorf("with slow rounds, %d replicas on the host and %d%% busy, the beat is %v, want %v", c.sharers, c.busy, got, c.want)
		}
	}
}

func TestReplicasThatShareAHostShareABudgetOfSyncs(t *testing.T) {
	const ms, least = time.Millisecond, 2 * time.Millisecond
	n := newNetwork(t)
	for _, m := range n.meshes {
		m.SetLeastBeat(least)
	}
	leader := n.replicas[1]
	leader.Lead(1)
	for _, c := range []struct {
		when          string
		sharers, busy int
		every, want   time.Duration
	}{
		{"it has a host to itself", 1, 100, ms, least},
		{"48 are busy", 48, 60, ms, 6500 * time.Microsecond},
		{"processors are tight too", 48, 90, ms, 13 * ms},
		{"very many are busy", 500, 60, ms, maxBeat},
		{"48 keep within the budget anyway", 48, 60, 10 * ms, least},
	} {
		for end := n.now + 10*writingSpan; n.now < end; n.now += ms {
			if n.now%c.every == 0 {
				leader.ShareHostWith(c.sharers)
				leader.NoteBusy(c.busy)
				leader.WriteBegan()
				leader.WriteEnded()
			}
			if n.now%(25*ms) == 0 {
				leader.Tick()
				n.arrive(n.take()...)
				n.meshes[4].Tick()
			}
		}
		if got := n.meshes[4].Beat.Length(); got != c.want {
			t.Errorf("when %s, the beat is %v, want %v", c.when, got, c.want)
		}
	}
}

// A tick or a hurried call may come while the poller is half way through its terminals.
func TestOnlyThePollerUsesUpABusyPathsTurn(t *testing.T) {
	n := newNetwork(t)
	m := n.meshes[1]
	m.SetLeastBeat(time.Millisecond)
	for number := range uint64(beat.Burst + 1) {
		n.send(number)
	}
	n.now += m.Beat.Length()
	m.Flush()
	n.arrive(n.take()...)
	n.expect("0 1 2 3")
	m.Hurry(4)
	m.Send(4, &LinkQuery{Nonce: 5})
	m.Work(func(Delivery) {})
	n.arrive(n.take()...)
	n.expect("4 5")
}

func TestABriskQueueQuickensOnlyABeatThatHasTimeToSpare(t *testing.T) {
	const ms, least = time.Millisecond, 2 * time.Millisecond
	n := newNetwork(t)
	for _, m := range n.meshes {
		m.SetLeastBeat(least)
	}
	n.replicas[1].Lead(1)
	for _, c := range []struct {
		when                       string
		every, queueing, beat, log time.Duration
	}{
		{"a lock changes hands now and then", 100 * ms, 0, least, least},
		{"it does so in every beat", least, 0, least / briskShare, least},
		{"entries queue as well", least, time.Second, maxBeat - least, maxBeat},
		{"it has slowed again", 100 * ms, 0, least, least},
	} {
		for next, end := n.now, n.now+5*queueingSpan; n.now < end; n.run(ms) {
			for next <= n.now {
				n.meshes[1].NoteHandOff()
				next += c.every
			}
			n.meshes[1].NoteQueueing(c.queueing)
		}
		for id, m := range n.meshes {
			if m.Beat.Length() != c.beat || m.LogBeat.Length() != c.log {
				t.Errorf("when %s, machine %d has beats of %v and %v", c.when, id, m.Beat.Length(), m.LogBeat.Length())
			}
		}
	}
}
